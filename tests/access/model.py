"""Who has which access, by the rules of docs/reference/people.md. It imports nothing of the backend."""

from dataclasses import dataclass, field

STAFF = None
MANAGING_ROLES = ("owner", "manager")


@dataclass(eq=False)
class Member:
    ranch_id: str | None
    name: str
    role: str
    person: object = field(default_factory=object)
    is_signed_out: bool = False
    person_id: str | None = None  # The API's id is recorded when it is first seen.


@dataclass(eq=False)
class Device:
    secret: str  # A token, or the code of an open invitation.
    is_open: bool = False
    is_direct: bool = False  # Its creator has seen its token.


@dataclass(eq=False)
class Grant:
    device: Device
    member: Member
    creator: "Grant | None"
    id: str | None = None
    is_valid: bool = True
    requesters: set = field(default_factory=set)  # These devices have a pending request to revoke it.

    @property
    def ranch_id(self):
        return self.member.ranch_id

    @property
    def is_known_to_creator(self):
        return self.device.is_open or self.device.is_direct


def is_same_name(first, second):
    return first.name.replace("ó", "o") == second.name.replace("ó", "o")


def filter_controlled(grants, caller_grants):
    return [
        grant
        for grant in grants
        if any(
            own.member.role == "manager"
            or (own.ranch_id == grant.ranch_id and is_same_name(own.member, grant.member))
            for own in caller_grants
        )
    ]


class AccessModel:
    def __init__(self):
        self.grants = []

    def list_grants(self, device=None, member=None):
        return [
            grant
            for grant in self.grants
            if grant.is_valid and device in (None, grant.device) and member in (None, grant.member)
        ]

    def list_devices(self, is_open=False):
        devices = dict.fromkeys(grant.device for grant in self.list_grants())
        return [device for device in devices if device.is_open == is_open]

    def list_members(self):
        members = dict.fromkeys(grant.member for grant in self.grants)
        return [member for member in members if member.is_signed_out or self.list_grants(member=member)]

    def get_roles(self, device):
        return {grant.ranch_id: grant.member.role for grant in self.list_grants(device)}

    def is_signed_in(self, member):
        return any(not grant.device.is_open for grant in self.list_grants(member=member))

    def has_owner(self, ranch_id):
        owners = (m for m in self.list_members() if (m.ranch_id, m.role) == (ranch_id, "owner"))
        return any(map(self.is_signed_in, owners))

    def add_grant(self, device, member, creator, token_id=None):
        self.grants.append(Grant(device, member, creator, token_id))
        member.is_signed_out &= device.is_open

    def list_own_grants(self, roots, caller, all_ranches):
        """Return `roots`, the other grants of their devices, and those of the devices added from them."""
        found = list(roots)
        for parent in found:
            found += [
                grant
                for grant in self.grants
                if grant not in found
                and (
                    (grant.device is parent.device and (all_ranches or grant.ranch_id == parent.ranch_id))
                    or (
                        grant.creator is parent
                        and grant.member is parent.member
                        and grant.device is not caller
                    )
                )
            ]
        return found

    def list_own_devices(self, device):
        members = [grant.member for grant in self.list_grants(device)]
        own = self.list_own_grants([grant for grant in self.grants if grant.member in members], None, True)
        controlled = filter_controlled(own, self.list_grants(device))
        return list(dict.fromkeys(grant.device for grant in controlled if grant.is_valid))

    def revoke_grants(self, roots, caller, all_ranches=False):
        """Return the ended grants of the holder of `roots`. What they were shown ends too."""
        own = self.list_own_grants(roots, caller, all_ranches)
        ended = [grant for grant in own if grant.is_valid]
        found = list(own)
        for parent in found:
            shown = [
                grant
                for grant in self.grants
                if grant.creator is parent and grant.is_known_to_creator and grant.device is not caller
            ]
            found += [grant for grant in self.list_own_grants(shown, caller, False) if grant not in found]
        for grant in found:
            grant.is_valid = False
        return ended

    def revoke_own_device(self, device, caller):
        roots = [grant for grant in self.grants if grant.device is device]
        own = self.list_own_grants(roots, caller, all_ranches=True)
        self._end_own_grants(filter_controlled(own, self.list_grants(caller)), caller)
        for grant in own:
            if grant.is_valid:
                grant.requesters.add(caller)

    def _end_own_grants(self, roots, caller, spared=()):
        ended = [grant for grant in self.revoke_grants(roots, caller) if grant not in spared]
        for grant in spared:
            grant.is_valid = True
        self._keep_members(ended)
        for grant in (*roots, *ended):
            grant.requesters.clear()

    def sign_out(self, grants):
        for grant in grants:
            grant.is_valid = False
        self._keep_members(grants)

    def remove_member(self, member, caller, all_ranches):
        roots = [grant for grant in self.grants if grant.member is member]
        member.is_signed_out = False
        if all_ranches:
            devices = [grant.device for grant in roots]
            roots = [g for g in self.grants if g.member.person is member.person or g.device in devices]
            for grant in roots:
                grant.member.is_signed_out &= grant.member.person is not member.person
        self.revoke_grants(roots, caller, all_ranches)

    def set_role(self, member, role, caller, caller_grant=None):
        if role != member.role:
            member.role = role
            shown = [
                grant
                for grant in self.grants
                if grant.creator and grant.creator.member is member and grant.member is not member
                if grant.is_known_to_creator and grant is not caller_grant
            ]
            self.revoke_grants(shown, caller)

    def accept_invitation(self, invitation, secret, current):
        """`current` is the signed-in device of the same person, or None. Return the resulting device."""
        invited = self.list_grants(invitation)
        held = self.list_grants(current) if current else []
        device = current if current and not current.is_direct else invitation
        device.secret, invitation.is_open = secret, False
        for grant in invited:
            grant.device = device
        pending = [g for g in self.grants if current in g.requesters and g.device not in (current, device)]
        self._end_own_grants(filter_controlled(pending, invited), device, spared=held)
        if held and sum(grant.member is invited[0].member for grant in self.grants) == 1:
            self._join_person(invited[0], held)
        for grant in invited:
            grant.member.is_signed_out = False
        ranch_ids = [grant.ranch_id for grant in invited]
        if device is current:
            self.sign_out([grant for grant in held if grant.ranch_id in ranch_ids])
        else:
            for grant in held:
                if grant.ranch_id not in ranch_ids:
                    self.add_grant(device, grant.member, grant)
        return device

    def _join_person(self, grant, held):
        invited, person = grant.member, held[0].member.person
        own = [other.member for other in held if other.ranch_id == grant.ranch_id]
        members = own or [
            m for m in self.list_members() if m.ranch_id == grant.ranch_id and m.person is person
        ]
        if not members:
            invited.person, invited.person_id = person, held[0].member.person_id
        elif own or (is_same_name(members[0], invited) and not self.list_grants(member=members[0])):
            grant.member = members[0]
            grant.member.name = (own or [invited])[0].name
            self.set_role(grant.member, invited.role, grant.device)

    def _keep_members(self, ended):
        for grant in ended:
            if not grant.device.is_open and not self.is_signed_in(grant.member):
                grant.member.is_signed_out = True
