"""The rules for member indices and frame counters, and for the groups that a restore has retired."""

from math import inf

from cuesta.checker.model.comparison import MismatchError, require_equal

_REVOCATION_DELAY_S = 30  # A frame that the node has already decided can still leave.


class GroupLog:
    def __init__(self):
        self._member_names = {}  # The key is the group's key and the member index.
        self._addresses = set()
        self._restored_addresses = set()
        self._revocation_times_s = {}  # The key is the group address.
        self._nonces = set()

    def record_membership(self, name, membership):
        if membership:
            group = membership.group
            self._addresses.add(group.address)
            first_name = self._member_names.setdefault((group.key, membership.member_index), name)
            require_equal("holder of a member index", f"group {group.address:08X}", name, first_name)

    def record_restore(self):
        self._restored_addresses.update(self._addresses)

    def revoke_groups(self, now_s):
        """Call this after the node's timers have run."""
        for address in self._restored_addresses:
            self._revocation_times_s.setdefault(address, now_s)

    def check_frame(self, request, now_s):
        """Each session of a group has its own device."""
        nonce = request.nonce
        if (request.device_id, nonce) in self._nonces:
            raise MismatchError("repeated group frame counter", str(nonce))
        self._nonces.add((request.device_id, nonce))
        if now_s > self._revocation_times_s.get(nonce.address, inf) + _REVOCATION_DELAY_S:
            raise MismatchError("frame under a revoked group key", f"{nonce} at {now_s} s")
