"""The rules that limit what a group's key permits."""

from math import inf

from cuesta.checker.model.comparison import MismatchError, require_equal

_REVOCATION_DELAY_S = 30  # A frame that the node has already decided can still leave.


class GroupLog:
    def __init__(self):
        self._member_names = {}  # By group and member index.
        self._revocation_times_s = {}  # By address.
        self._nonces = set()

    def record_membership(self, name, membership):
        if membership:
            first_name = self._member_names.setdefault((membership.group, membership.member_index), name)
            require_equal(
                "holder of a member index", f"group {membership.group.address:08X}", name, first_name
            )

    def revoke_groups(self, names):
        """Record that the keys which any of `names` has held may now be in other hands."""
        for (group, _), name in self._member_names.items():
            if name in names:
                self._revocation_times_s.setdefault(group.address, inf)

    def start_revocations(self, now_s):
        """Call once the node's timers have run, because it retires a group on a timer."""
        self._revocation_times_s = {
            address: min(time_s, now_s) for address, time_s in self._revocation_times_s.items()
        }

    def check_frame(self, nonce, now_s):
        if nonce in self._nonces:
            raise MismatchError("repeated group frame counter", str(nonce))
        self._nonces.add(nonce)
        if now_s > self._revocation_times_s.get(nonce.address, inf) + _REVOCATION_DELAY_S:
            raise MismatchError("frame under a revoked group key", f"{nonce} at {now_s} s")
