"""Data is refused under another fleet key, and a restore revives no revoked token."""

import asyncio

import pyrage
import pytest

from cuesta.cli.common.errors import CommandError
from cuesta.cli.operations.after_restore import restore_tokens
from cuesta.cli.operations.backup import restore_database
from cuesta.deploy.encryption import derive_recovery_key
from cuesta.storage.backups.backup import restore_backup, write_backup
from cuesta.storage.maintenance.keys import FleetKeyError, list_public_keys, register_keys
from cuesta.storage.maintenance.upgrade import migrate
from cuesta.storage.people.access_changes import revoke_token
from cuesta.storage.people.invitations import accept_invitation
from cuesta.storage.people.tokens import NewToken, find_tokens, save_token
from tests.support.fences import create_paddock
from tests.support.storage import COW_1, FENCE_A, FLEET_KEY

OTHER_KEY = b"\xff" * 32


@pytest.fixture
def path(tmp_path):
    return tmp_path / "backup.zip"


@pytest.fixture
async def token_ids(database, ranch):
    tokens = [NewToken(ranch.id, name, "farmer", None, name.encode()) for name in ("employed", "dismissed")]
    return {token.name: (await save_token(database, token)).id for token in tokens}


async def list_active_names(database):
    tokens = [(await find_tokens(database, secret_hash))[0] for secret_hash in (b"employed", b"dismissed")]
    return [token.name for token in tokens if token.status == "active"]


async def test_database_refuses_a_second_fleet_key(database):
    await register_keys(database, FLEET_KEY, "first")
    with pytest.raises(FleetKeyError):
        await register_keys(database, OTHER_KEY, "refused")
    await register_keys(database, FLEET_KEY, "second")
    assert await list_public_keys(database) == ["second", "first"]


def remove_encryption(path):
    """Convert a backup into the format of earlier releases."""
    path.write_bytes(pyrage.decrypt(path.read_bytes(), [derive_recovery_key(FLEET_KEY)]))


async def test_receipts_identify_the_key_of_data_without_a_fingerprint(
    database, ranch, create_database, path
):
    await ranch.save("cows", FENCE_A)
    await ranch.acknowledge(COW_1)
    await write_backup(database, path, FLEET_KEY)
    with pytest.raises(FleetKeyError):
        await register_keys(database, OTHER_KEY, "public")
    await register_keys(database, FLEET_KEY, "public")

    url = create_database()
    remove_encryption(path)
    with pytest.raises(CommandError, match="CUESTA_FLEET_KEY is not the fleet key"):
        await asyncio.to_thread(restore_database, path, url, fleet_key=OTHER_KEY.hex())


async def test_a_receipt_with_a_handover_identifies_the_key(database, ranch):
    for index in range(2):
        await ranch.save("cows", create_paddock(index))
        await ranch.acknowledge(COW_1)
    assert await database.fetch("SELECT FROM receipts WHERE has_handover")
    with pytest.raises(FleetKeyError):
        await register_keys(database, OTHER_KEY, "refused")
    await register_keys(database, FLEET_KEY, "public")
    assert await list_public_keys(database) == ["public"]


async def test_restore_refuses_the_backup_of_another_fleet_than_the_nodes(
    database, open_database, create_database, path
):
    await register_keys(database, FLEET_KEY, "backed up")
    await write_backup(database, path, FLEET_KEY)
    target = open_database(create_database())
    await migrate(target)
    await register_keys(target, OTHER_KEY, "replaced")
    remove_encryption(path)
    with pytest.raises(FleetKeyError):
        await restore_backup(target, path, replace=True)
    await restore_backup(target, path, replace=True, fleet_key=FLEET_KEY)
    assert await list_public_keys(target) == ["replaced", "backed up"]


async def test_restore_keeps_the_revocations_of_the_replaced_database(database, ranch, token_ids, path):
    await save_token(database, NewToken(ranch.id, "new", "farmer", None, b"code"), is_invitation=True)
    await write_backup(database, path, FLEET_KEY)
    await revoke_token(database, ranch.id, token_ids["dismissed"])
    await accept_invitation(database, b"code", b"first use")
    await restore_backup(database, path, replace=True, fleet_key=FLEET_KEY)
    assert await list_active_names(database) == ["employed"]
    assert await accept_invitation(database, b"code", b"second use") is None


async def test_operator_selects_the_tokens_of_a_new_database(
    database, ranch, token_ids, open_database, create_database, path, capsys
):
    await write_backup(database, path, FLEET_KEY)
    url = create_database()
    target = open_database(url)
    for _ in range(2):
        await restore_backup(target, path, replace=True, fleet_key=FLEET_KEY)
        assert await list_active_names(target) == []
    with pytest.raises(CommandError, match="no suspended token has the id misspelt"):
        await asyncio.to_thread(restore_tokens, url, [token_ids["dismissed"], "misspelt"])
    await asyncio.to_thread(restore_tokens, url, [token_ids["employed"]])
    assert token_ids["dismissed"] in capsys.readouterr().out

    await revoke_token(target, ranch.id, token_ids["dismissed"])
    await asyncio.to_thread(restore_tokens, url, reinstate_all=True)
    assert await list_active_names(target) == ["employed"]
