"""The rules that limit what a group's key permits."""

from math import inf

from cuesta.checker.model.comparison import MismatchError, require_equal

_REVOCATION_DELAY_S = 30  # A frame that the node has already decided can still leave.


class GroupLog:
    def __init__(self):
        self._member_names = {}  # The key is the group address and the member index.
        self._ranches = {}  # The key is the group address.
        self._restored_addresses = set()
        self._revocation_times_s = {}  # The key is the group address.
        self._nonces = set()

    def record_membership(self, ranch, name, membership):
        if membership:
            group = membership.group
            self._ranches.setdefault(group.address, ranch)
            first_name = self._member_names.setdefault((group.address, membership.member_index), name)
            require_equal("holder of a member index", f"group {group.address:08X}", name, first_name)

    def record_restore(self):
        self._restored_addresses.update(self._ranches)

    def revoke_groups(self, now_s):
        """Record the keys that may be in other hands. Call this after the node's timers have run."""
        for (address, _), name in self._member_names.items():
            if address in self._restored_addresses or name not in self._ranches[address].model.collars:
                self._revocation_times_s.setdefault(address, now_s)

    def check_frame(self, nonce, now_s):
        if nonce in self._nonces:
            raise MismatchError("repeated group frame counter", str(nonce))
        self._nonces.add(nonce)
        if now_s > self._revocation_times_s.get(nonce.address, inf) + _REVOCATION_DELAY_S:
            raise MismatchError("frame under a revoked group key", f"{nonce} at {now_s} s")
