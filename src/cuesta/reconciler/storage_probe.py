"""Distinguishes a collar that has lost its fences from an old report, whatever the order of uplinks.

Both report a version below the confirmed one. The probe is a fragment of the confirmed version, in a transfer
that no fence uses. A collar that holds that version ignores it. One that does not reports the transfer, which
no report from before the confirmation can contain. Any node recognises that answer without stored state.
"""

from cuesta.protocol.fence import Assignment
from cuesta.protocol.fragment import NO_HINT, Fragment, Transfer, TransferPlan, encode_fragment

_FRAGMENT_COUNT = 8  # The largest raw fence has fewer.


def build_probe_transfer(confirmed_version: int) -> Transfer:
    return Transfer(confirmed_version, is_raw=True, fragment_count=_FRAGMENT_COUNT)


class StorageProbe(Assignment):
    """It is delivered like an assignment, within the gateways' airtime and with backoff."""

    def plan_transfer(self) -> TransferPlan:
        transfer = build_probe_transfer(self.version)
        payload_bytes = len(encode_fragment(Fragment(transfer, 0, NO_HINT, bytes(1))))
        return TransferPlan(
            lambda _key, _dev_eui: b"",
            transfer,
            bytes(_FRAGMENT_COUNT),
            data_bytes=1,
            payload_bytes=payload_bytes,
        )
