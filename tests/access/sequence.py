"""Applies random changes of access to the API and to the model, and compares them after each one."""

from collections import Counter
from contextlib import suppress
from random import Random

from tests.access.model import MANAGING_ROLES, STAFF, AccessModel, Device, Member
from tests.support.api import ADMIN_TOKEN

NAMES = ("Dora", "Dóra", "Luis")
RANCH_ROLES = ("viewer", "farmer", "owner", "owner")
STAFF_ROLES = ("observer", "manager")


def get_prefix(ranch_id):
    return f"/v1/ranches/{ranch_id}" if ranch_id else "/v1/staff"


class NoCandidateError(Exception):
    """The step has nothing to act on, and has sent no change."""


class Sequence:
    def __init__(self, server, seed):
        self._server, self._random, self._model = server, Random(seed), AccessModel()
        self._ranch_ids = [f"access-{seed}-{index}" for index in range(3)]
        self._valid_secrets, self._ended_secrets = set(), set()
        self.steps = []

    async def run_steps(self, step_count):
        weights = {
            self._add_person: 6,
            self._add_member_device: 2,
            self._add_own_device: 3,
            self._accept_invitation: 12,
            self._sign_out: 1,
            self._revoke_own_device: 2,
            self._revoke_token: 1.5,
            self._remove_person: 1,
            self._set_role: 1.5,
        }
        for ranch_id in self._ranch_ids:
            await self._call_api("PUT", get_prefix(ranch_id), ADMIN_TOKEN, {"name": ranch_id})
        while len(self.steps) < step_count:
            [perform_step] = self._random.choices(list(weights), list(weights.values()))
            with suppress(NoCandidateError):
                await perform_step()
                self.steps.append(perform_step.__name__)
                await self._compare_devices()
                await self._compare_members()
        await self._check_ended_secrets(self._ended_secrets)

    async def _call_api(self, method, path, token, body=None, headers=None):
        reply = await self._server.send_request(method, path, body, token=token, headers=headers)
        assert reply.status < 300, (method, path, reply.text)
        return reply.json if reply.text else None

    def _choose(self, items):
        if not items:
            raise NoCandidateError
        return self._random.choice(items)

    def _choose_role(self, ranch_id):
        return self._choose(RANCH_ROLES if ranch_id else STAFF_ROLES)

    def _choose_actor(self, ranch_id):
        """Return the token and the grant of someone who manages `ranch_id`, and whether they manage all."""
        grants = [
            grant
            for grant in self._model.list_grants()
            if grant.ranch_id in (ranch_id, STAFF) and grant.member.role in MANAGING_ROLES
            if not grant.device.is_open
        ]
        if not grants or self._random.random() < 0.2:
            return ADMIN_TOKEN, None, True
        device = self._choose(grants).device
        grant = min(
            (grant for grant in grants if grant.device is device), key=lambda grant: bool(grant.ranch_id)
        )
        return device.secret, grant, grant.ranch_id is STAFF

    async def _add_person(self):
        ranch_id = self._choose([*self._ranch_ids, *self._ranch_ids, STAFF])
        member = Member(ranch_id, self._choose(NAMES), self._choose_role(ranch_id))
        await self._add_device(member, {"name": member.name, "role": member.role})

    async def _add_member_device(self):
        member = self._choose(self._model.list_members())
        await self._add_device(member, {"person_id": member.person_id})

    async def _add_device(self, member, body):
        token, creator, _ = self._choose_actor(member.ranch_id)
        is_direct = self._random.random() < 0.2
        path = f"{get_prefix(member.ranch_id)}/{'tokens' if is_direct else 'invitations'}"
        created = await self._call_api("POST", path, token, body)
        device = Device(created["token" if is_direct else "code"], not is_direct, is_direct)
        member.person_id = member.person_id or created["person_id"]
        self._model.add_grant(device, member, creator, created["id"])

    async def _add_own_device(self):
        device = self._choose(self._model.list_devices())
        created = await self._call_api("POST", "/v1/identity/invitations", device.secret)
        invitation = Device(created["code"], is_open=True)
        for grant in sorted(self._model.list_grants(device), key=lambda grant: grant.ranch_id or ""):
            token_id = created["id"] if grant.ranch_id == created["ranch_id"] else None
            self._model.add_grant(invitation, grant.member, grant, token_id)

    async def _accept_invitation(self):
        invitation = self._choose(self._model.list_devices(is_open=True))
        devices = self._model.list_devices()
        current = self._choose(devices) if self._random.random() < 0.6 and devices else None
        is_same_person = self._random.random() < 0.85
        path = f"/v1/invitation/accept?confirm_{'same_person' if is_same_person else 'person_change'}=true"
        headers = current and {"Current-Token": current.secret}
        created = await self._call_api("POST", path, invitation.secret, headers=headers)
        if current and not is_same_person:
            self._model.sign_out(self._model.list_grants(current))
        self._model.accept_invitation(invitation, created["token"], current if is_same_person else None)

    async def _sign_out(self):
        device = self._choose(self._model.list_devices())
        grants = self._model.list_grants(device)
        await self._end_access(
            ("POST", "/v1/identity/sign-out?", device.secret),
            lambda: self._model.sign_out(grants),
            list(self._model.get_roles(device)),
        )

    async def _revoke_own_device(self):
        caller = self._choose(self._model.list_devices())
        devices = self._model.list_own_devices(caller)
        listed = (await self._call_api("GET", "/v1/identity/devices", caller.secret))["items"]
        assert len(listed) == len(devices)
        device = self._choose([device for device in devices if device is not caller])
        grant = self._choose([grant for grant in self._model.list_grants(device) if grant.id])
        roles = self._model.get_roles(caller)
        other_tokens = await self._list_other_tokens(roles)
        await self._end_access(
            ("DELETE", f"/v1/identity/devices/{grant.id}?", caller.secret),
            lambda: self._model.revoke_own_device(device, caller),
            [STAFF, *self._ranch_ids] if roles.get(STAFF) == "manager" else list(roles),
        )
        if roles.get(STAFF) == "manager":
            assert self._model.get_roles(device) == {}
        elif STAFF not in roles:
            assert await self._list_other_tokens(roles) == other_tokens

    async def _list_other_tokens(self, ranch_ids):
        """Return the valid tokens of the staff and of the ranches that `ranch_ids` lacks."""
        tokens = {}
        for ranch_id in {STAFF, *self._ranch_ids}.difference(ranch_ids):
            people = (await self._call_api("GET", f"{get_prefix(ranch_id)}/people", ADMIN_TOKEN))["items"]
            tokens |= {token["id"]: token["role"] for person in people for token in person["devices"]}
        return tokens

    async def _revoke_token(self):
        grant = self._choose([grant for grant in self._model.list_grants() if grant.id])
        token, actor, is_manager = self._choose_actor(grant.ranch_id)
        all_ranches = is_manager and self._random.random() < 0.3
        await self._end_access(
            ("DELETE", f"{get_prefix(grant.ranch_id)}/tokens/{grant.id}?all_ranches={all_ranches}&", token),
            lambda: self._model.revoke_grants([grant], actor and actor.device, all_ranches),
        )

    async def _remove_person(self):
        member = self._choose(self._model.list_members())
        token, actor, is_manager = self._choose_actor(member.ranch_id)
        all_ranches = is_manager and self._random.random() < 0.3
        path = f"{get_prefix(member.ranch_id)}/people/{member.person_id}?all_ranches={all_ranches}&"
        await self._end_access(
            ("DELETE", path, token),
            lambda: self._model.remove_member(member, actor and actor.device, all_ranches),
        )

    async def _set_role(self):
        member = self._choose(self._model.list_members())
        token, actor, _ = self._choose_actor(member.ranch_id)
        role = self._choose_role(member.ranch_id)
        await self._end_access(
            ("PATCH", f"{get_prefix(member.ranch_id)}/people/{member.person_id}?", token, {"role": role}),
            lambda: self._model.set_role(member, role, actor and actor.device, actor),
        )

    async def _end_access(self, request, update_model, visible_ranch_ids=None):
        """The dry run, which the console shows, must name exactly what then ends."""
        method, path, *arguments = request
        visible_ranch_ids = visible_ranch_ids or [STAFF, *self._ranch_ids]
        preview = await self._call_api(method, f"{path}dry_run=true", *arguments)
        await self._compare_devices()
        grants = self._model.list_grants()
        owned_ids = [ranch_id for ranch_id in self._ranch_ids if self._model.has_owner(ranch_id)]
        await self._call_api(method, path, *arguments)
        update_model()
        ended = [grant for grant in grants if not grant.is_valid]
        visible = [grant for grant in ended if grant.ranch_id in visible_ranch_ids]
        shown = [token for token in preview["ended_tokens"] if token["status"] != "signed_out"]
        assert Counter(token["ranch_id"] for token in shown) == Counter(grant.ranch_id for grant in visible)
        assert {grant.id for grant in visible} - {None} <= {token["id"] for token in shown}
        names = {warning["code"]: warning["parameters"]["names"] for warning in preview["warnings"]}
        assert ("unlisted_ranches_ended" in names) == (visible != ended)
        for ranch_id in set(owned_ids).intersection(visible_ranch_ids):
            assert (ranch_id in names.get("last_owner", [])) != self._model.has_owner(ranch_id)

    async def _compare_devices(self):
        devices, invitations = self._model.list_devices(), self._model.list_devices(is_open=True)
        for device in devices:
            identity = await self._call_api("GET", "/v1/identity", device.secret)
            accesses = {access["ranch_id"]: access for access in (identity, *identity["ranches"])}
            assert {key: access["role"] for key, access in accesses.items()} == self._model.get_roles(device)
            for grant in self._model.list_grants(device):
                assert accesses[grant.ranch_id]["person_id"] == grant.member.person_id
                grant.id = accesses[grant.ranch_id]["token_id"]
        for invitation in invitations:
            roles = (await self._call_api("GET", "/v1/invitation", invitation.secret))["roles"]
            assert {role["ranch_id"]: role["role"] for role in roles} == self._model.get_roles(invitation)
        secrets = {device.secret for device in (*devices, *invitations)}
        await self._check_ended_secrets(self._valid_secrets - secrets)
        self._ended_secrets |= self._valid_secrets - secrets
        self._valid_secrets = secrets

    async def _check_ended_secrets(self, secrets):
        for secret in secrets:
            path = "/v1/invitation" if secret.startswith("invitation_") else "/v1/identity"
            assert (await self._server.send_request("GET", path, token=secret)).status == 401

    async def _compare_members(self):
        """The staff also has the people of other sequences."""
        for ranch_id in self._ranch_ids:
            people = (await self._call_api("GET", f"{get_prefix(ranch_id)}/people", ADMIN_TOKEN))["items"]
            assert sorted(
                (person["id"], person["name"], person["role"], len(person["devices"])) for person in people
            ) == sorted(
                (member.person_id, member.name, member.role, len(self._model.list_grants(member=member)))
                for member in self._model.list_members()
                if member.ranch_id == ranch_id
            )
