"""No restore revives access that has ended, or stops a destination's alerts without saying so."""

import contextlib
import uuid
from datetime import UTC, datetime
from random import Random

import pytest

from cuesta.storage.errors import NotFoundError
from cuesta.storage.maintenance.backup import finish_archive_restore, restore_backup, write_backup
from cuesta.storage.maintenance.restored_airtime import backdate_airtime_loss
from cuesta.storage.maintenance.restored_destinations import list_suspended_destinations
from cuesta.storage.maintenance.restored_tokens import list_suspended_tokens
from cuesta.storage.notifications import destinations
from cuesta.storage.people.access_changes import revoke_token
from cuesta.storage.people.invitations import accept_invitation
from cuesta.storage.people.tokens import NewToken, list_tokens, save_token
from tests.storage.test_after_restore import run_guide
from tests.support.storage import FLEET_KEY


class Installation:
    """Its operator remembers what was ended directly, but not what ended with it."""

    def __init__(self, ranch, database_url, directory):
        self.database, self.ranch_id = ranch.database, ranch.id
        self._database_url, self._directory = database_url, directory
        self.backup_paths, self.codes = [], []
        self._revoked_ids, self._ended_ids, self._used_codes, self._removed_names = set(), set(), set(), set()

    async def create_token(self, name, creator=None, is_invitation=False):
        self.codes.append(secret := f"secret {len(self.codes)}".encode())
        token = NewToken(self.ranch_id, name, "owner", None, secret, creator and creator.id)
        return await save_token(self.database, token, is_invitation=is_invitation)

    async def accept_code(self, code):
        if await accept_invitation(self.database, code, uuid.uuid4().bytes):
            assert code not in self._used_codes
            self._used_codes.add(code)

    async def list_valid_tokens(self):
        tokens = sorted(await list_tokens(self.database, self.ranch_id), key=lambda token: token.created_at)
        return {token.id: token for token in tokens if token.status in ("active", "invited")}

    async def revoke_token(self, token):
        valid_ids = set(await self.list_valid_tokens())
        await revoke_token(self.database, self.ranch_id, token.id)
        self._revoked_ids.add(token.id)
        self._ended_ids |= valid_ids.difference(await self.list_valid_tokens())

    async def put_destination(self, name, **settings):
        change = destinations.DestinationChange(self.ranch_id, name, "administrator")
        await destinations.put_destination(
            self.database, change, destinations.Address(name, "", None), settings, True
        )
        self._removed_names.discard(f"{self.ranch_id}/{name}")

    async def remove_destination(self, name):
        with contextlib.suppress(NotFoundError):
            change = destinations.DestinationChange(self.ranch_id, name, "administrator")
            await destinations.delete_destination(self.database, change)
            self._removed_names.add(f"{self.ranch_id}/{name}")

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

    async def restore_backup(self, path, loses_database=False):
        valid_tokens, has_alerts = await self.list_valid_tokens(), await self.list_destinations()
        if loses_database:
            async with self.database.write(timeout_s=None) as connection:
                await connection.execute("DROP SCHEMA cuesta, cuesta_2 CASCADE")
        await restore_backup(self.database, path, replace=True, fleet_key=FLEET_KEY)
        if not loses_database:
            active_ids = {token.id for token in valid_tokens.values() if token.status == "active"}
            assert active_ids <= set(await self.list_valid_tokens())
            assert has_alerts.keys() <= set(await self.list_destinations())
        await self.finish_restore()

    async def finish_restore(self):
        await backdate_airtime_loss(self.database, datetime.fromtimestamp(0, UTC))
        answers = [
            " ".join(str(number) for number, row in enumerate(rows, 1) if row[0] in ended) or "none"
            for rows, ended in [
                (await list_suspended_tokens(self.database), self._revoked_ids),
                (await list_suspended_destinations(self.database), self._removed_names),
            ]
            if rows
        ]
        output = (await run_guide(self._database_url, *answers)).output
        assert "Step 4 of 4" in output
        assert self._ended_ids.isdisjoint(await self.list_valid_tokens())
        for code in list(self._used_codes):
            await self.accept_code(code)
        for name, has_alerts in (await self.list_destinations()).items():
            assert name not in self._removed_names
            assert has_alerts or name in output.partition("get no alerts until an owner")[2]


@pytest.fixture
def installation(ranch, database_url, tmp_path):
    return Installation(ranch, database_url, tmp_path)


async def test_destinations_keep_their_alerts_through_changes_after_the_backup(installation):
    ana, berta = [await installation.create_token(name) for name in ("Ana", "Berta")]
    for name, person in [("new-phone", ana), ("back-to-ranch", berta), ("new-person", None)]:
        await installation.put_destination(name, person_id=person and person.person_id)
    await installation.put_destination("assigned")
    path = await installation.write_backup()
    await installation.put_destination("new-person", person_id=(await installation.create_token("Eva")).id)
    for name in ("back-to-ranch", "assigned", "new"):
        await installation.put_destination(name, person_id=None)
    await installation.create_token("Ana")
    for token in (ana, berta):
        await installation.revoke_token(token)
    await installation.restore_backup(path)
    assert list((await installation.list_destinations()).values()) == [True] * 5


@pytest.mark.parametrize("restores_earlier_backup_first", [False, True])
async def test_ended_token_takes_its_descendants_with_it(installation, restores_earlier_backup_first):
    ana = await installation.create_token("Ana")
    earlier_path = await installation.write_backup()
    await installation.create_token("gate-script", ana)
    path = await installation.write_backup()
    await installation.revoke_token(ana)
    await installation.restore_backup(earlier_path if restores_earlier_backup_first else path, True)
    await installation.restore_backup(path)


async def test_used_invitation_stays_unusable_after_a_second_restore(installation):
    await installation.create_token("Ana", is_invitation=True)
    path = await installation.write_backup()
    await installation.accept_code(installation.codes[0])
    for loses_database in (True, False):
        await installation.restore_backup(path, loses_database)


@pytest.mark.parametrize("seed", range(3))
async def test_random_changes_of_access_between_repeated_restores(installation, seed):
    stream = Random(seed)
    choose = stream.choice
    await installation.write_backup()
    for _ in range(80):
        tokens = list((await installation.list_valid_tokens()).values())
        creator = choose([None, *(token for token in tokens if token.status == "active")])
        name = choose(["ana", "berta", "eva"])
        match stream.choices(range(8), (6, 4, 2, 3, 1, 2, 3, 0.5))[0] if tokens else 0:
            case 0:
                await installation.create_token(name, creator, stream.random() < 0.5)
            case 1:
                await installation.accept_code(choose(installation.codes))
            case 2:
                await installation.revoke_token(choose(tokens))
            case 3:
                settings = choose([{}, {"person_id": None}, {"person_id": choose(tokens).person_id}])
                await installation.put_destination(name, **settings)
            case 4:
                await installation.remove_destination(name)
            case 5:
                await installation.write_backup()
            case 6:
                await installation.restore_backup(choose(installation.backup_paths), stream.random() < 0.3)
            case 7:
                await finish_archive_restore(installation.database)
                await installation.finish_restore()
