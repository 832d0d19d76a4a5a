"""Changes of access, and the checks of what `cuesta after-restore` leaves of them."""

import contextlib
import uuid
from datetime import UTC, datetime

from cuesta.storage.backups.backup import finish_archive_restore, restore_backup, write_backup
from cuesta.storage.errors import InvalidInputError, NotFoundError
from cuesta.storage.notifications import destinations
from cuesta.storage.people.access_changes import revoke_token, set_role
from cuesta.storage.people.devices import sign_out
from cuesta.storage.people.invitations import accept_invitation
from cuesta.storage.people.tokens import NewToken, list_tokens, save_token
from cuesta.storage.restore.restored_airtime import backdate_airtime_loss
from cuesta.storage.restore.restored_destinations import list_suspended_destinations
from cuesta.storage.restore.restored_tokens import list_suspended_tokens
from tests.support.storage import FLEET_KEY

NAMES = ("ana", "berta", "eva")
ACCESS_WEIGHTS = {"create": 6, "accept": 4, "revoke": 2, "put": 3, "remove": 1}


class Installation:
    """Its operator remembers what was ended directly, but not what ended with it."""

    def __init__(self, database, ranch_id, directory, run_guide):
        self.database, self.ranch_id = database, ranch_id
        self._directory, self._run_guide = directory, run_guide
        self._roles = {}  # The key is the person's id.
        self._services = {}  # The key is the qualified name. Each save has a unique service.
        self._changes = {}  # This has a person's id or a qualified name, and the new value, by log entry.
        self.backup_paths, self.codes = [], []
        self._revoked_ids, self._ended_ids, self._used_codes, self._removed_names = set(), set(), set(), set()

    async def perform_random_step(self, stream, weights):
        """`weights` has the frequency of each case below."""
        choose = stream.choice
        tokens = [token for token in (await self.list_valid_tokens()).values() if token.name in NAMES]
        owners = [token for token in tokens if (token.status, token.role) == ("active", "owner")]
        creator, name = choose([None, *owners]), choose(NAMES)
        match stream.choices(list(weights), list(weights.values()))[0] if tokens else "create":
            case "create":
                await self.create_token(name, creator, stream.random() < 0.5)
            case "accept":
                await self.accept_code(choose(self.codes))
            case "revoke":
                await self.revoke_token(choose(tokens))
            case "sign out":
                await self.sign_out(choose(self.codes))
            case "set role":
                await self.set_role(choose(tokens), choose(["owner", "viewer"]))
            case "put":
                settings = choose([{}, {"person_id": None}, {"person_id": choose(tokens).person_id}])
                with contextlib.suppress(InvalidInputError):  # Its person can have lost access.
                    await self.put_destination(name, **settings)
            case "remove":
                await self.remove_destination(name)
            case "back up":
                await self.write_backup()
            case "restore file":
                await self.restore_backup(choose(self.backup_paths), stream.random() < 0.3)
            case "restore archive":
                await finish_archive_restore(self.database)
                await self.finish_restore()

    async def set_role(self, token, role):
        valid_ids = set(await self.list_valid_tokens())
        await set_role(self.database, self.ranch_id, token.person_id, role)
        self._roles[token.person_id] = role
        if role != token.role:
            await self._record_change(token.person_id, role)
        ended_ids = valid_ids.difference(await self.list_valid_tokens())
        self._revoked_ids |= ended_ids
        self._ended_ids |= ended_ids

    async def _record_change(self, key, value):
        [(entry_id,)] = await self.database.fetch("SELECT max(entry_id) FROM access_log")
        self._changes[entry_id] = key, value

    async def _fetch_known_values(self):
        """Return each latest role and service whose change no restore has lost."""
        entry_ids = {row[0] for row in await self.database.fetch("SELECT entry_id FROM access_log")}
        return dict(change for entry_id, change in self._changes.items() if entry_id in entry_ids)

    async def compare_roles(self, roles):
        """Return whether each token has its person's role of `roles`, by its id."""
        rows = await self.database.fetch("SELECT token_id::text, person_id::text, role FROM tokens")
        return {token_id: roles.get(person_id, role) == role for token_id, person_id, role in rows}

    async def create_token(self, name, creator=None, is_invitation=False):
        """An owner who has this name gets a further device."""
        self.codes.append(secret := f"secret {len(self.codes)}".encode())
        token = NewToken(self.ranch_id, name, "owner", None, secret, creator and creator.id)
        for member in (await self.list_valid_tokens()).values():
            if (member.name, member.role) == (name, "owner"):
                token = token._replace(membership_id=member.membership_id)
        return await save_token(self.database, token, is_invitation=is_invitation)

    async def accept_code(self, code):
        if await accept_invitation(self.database, code, uuid.uuid4().bytes):
            assert code not in self._used_codes
            self._used_codes.add(code)

    async def list_valid_tokens(self):
        tokens = sorted(await list_tokens(self.database, self.ranch_id), key=lambda token: token.created_at)
        return {token.id: token for token in tokens if token.grants_access}

    async def revoke_token(self, token):
        valid_ids = set(await self.list_valid_tokens())
        await revoke_token(self.database, self.ranch_id, token.id)
        self._revoked_ids.add(token.id)
        self._ended_ids |= valid_ids.difference(await self.list_valid_tokens())

    async def sign_out(self, secret):
        valid_ids = set(await self.list_valid_tokens())
        await sign_out(self.database, secret, is_dry_run=False)
        ended_ids = valid_ids.difference(await self.list_valid_tokens())
        self._revoked_ids |= ended_ids
        self._ended_ids |= ended_ids

    async def put_destination(self, name, **settings):
        change = destinations.DestinationChange(self.ranch_id, name, "administrator")
        address = destinations.Address(name, uuid.uuid4().hex[:8], None)
        await destinations.put_destination(self.database, change, address, settings, True)
        self._services[f"{self.ranch_id}/{name}"] = address.service
        await self._record_change(f"{self.ranch_id}/{name}", address.service)
        self._removed_names.discard(f"{self.ranch_id}/{name}")

    async def remove_destination(self, name):
        with contextlib.suppress(NotFoundError):
            change = destinations.DestinationChange(self.ranch_id, name, "administrator")
            await destinations.delete_destination(self.database, change, confirm_discard=True)
            self._removed_names.add(f"{self.ranch_id}/{name}")

    async def check_saved_destinations(self, known_values):
        """A destination that was not removed has its latest address, unless no database has that save."""
        records = await destinations.list_destinations(self.database, self.ranch_id, "", 99)
        expected = {service for name, service in self._services.items() if name not in self._removed_names}
        assert expected & set(known_values.values()) <= {each.service for each in records}

    async def list_destinations(self):
        """Return whether each destination gets alerts, by its qualified name."""
        return {
            f"{self.ranch_id}/{each.id}": each.has_access and not (each.is_withheld or each.is_suspended)
            for each in await destinations.list_destinations(self.database, self.ranch_id, "", 99)
        }

    async def write_backup(self):
        self.backup_paths.append(path := self._directory / f"{len(self.backup_paths)}.zip")
        await write_backup(self.database, path, FLEET_KEY)
        return path

    async def drop_schemas(self):
        async with self.database.write(timeout_s=None) as connection:
            await connection.execute("DROP SCHEMA cuesta, cuesta_2 CASCADE")

    async def restore_backup(self, path, loses_database=False):
        if loses_database:
            await self.drop_schemas()
            await restore_backup(self.database, path, replace=False, fleet_key=FLEET_KEY)
        else:
            await self.replace_database(path, FLEET_KEY)
        await self.finish_restore()

    async def replace_database(self, path, fleet_key):
        valid_tokens, has_alerts = await self.list_valid_tokens(), await self.list_destinations()
        entries = await self.database.fetch("SELECT entry_id FROM access_log")
        await restore_backup(self.database, path, replace=True, fleet_key=fleet_key)
        active_ids = {token.id for token in valid_tokens.values() if token.status == "active"}
        assert active_ids <= set(await self.list_valid_tokens())
        assert set(entries) <= set(await self.database.fetch("SELECT entry_id FROM access_log"))
        known_values = await self._fetch_known_values()
        # An earlier restore can have undone a removal, and can have lost the save that followed it.
        for name in has_alerts.keys() - (await self.list_destinations()).keys():
            assert not has_alerts[name]
            assert name in self._removed_names or known_values[name] != self._services[name]
        await self.check_saved_destinations(known_values)
        assert all((await self.compare_roles(known_values)).values())

    async def finish_restore(self):
        await backdate_airtime_loss(self.database, datetime.fromtimestamp(0, UTC))
        outdated_ids = {
            token_id for token_id, has_role in (await self.compare_roles(self._roles)).items() if not has_role
        }
        answers = [
            " ".join(str(number) for number, row in enumerate(rows, 1) if row[0] in ended) or "none"
            for rows, ended in [
                (await list_suspended_tokens(self.database), self._revoked_ids | outdated_ids),
                (await list_suspended_destinations(self.database), self._removed_names),
            ]
            if rows
        ]
        output = (await self._run_guide(*answers)).output
        assert "Step 4 of 4" in output
        assert self._ended_ids.isdisjoint(await self.list_valid_tokens())
        for code in list(self._used_codes):
            await self.accept_code(code)
        for name, has_alerts in (await self.list_destinations()).items():
            assert name not in self._removed_names
            assert has_alerts or name in output.partition("get no alerts until an owner")[2]
