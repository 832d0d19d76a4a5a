"""A restore keeps the latest key that the backup or the replaced database has for each collar."""

import pytest

from cuesta.domain.collar_keys import KeyConsent
from cuesta.protocol.tags import derive_collar_key
from cuesta.storage.backups.backup import restore_backup, write_backup
from cuesta.storage.collars.keys import list_collar_keys
from cuesta.storage.registration.registration import update_collar
from tests.support.storage import CONSENT, COW_1, FENCE_A, FLEET_KEY

KEYS = [derive_collar_key(FLEET_KEY, COW_1), bytes(range(1, 17)), bytes(range(2, 18))]


@pytest.fixture
async def backup_paths(ranch, tmp_path):
    """Return a backup with each of `KEYS`. The collar has a receipt under the first."""
    await ranch.save("cows", FENCE_A)
    await ranch.acknowledge(COW_1)
    paths = [tmp_path / f"{index}.zip" for index in range(len(KEYS))]
    for key, path in zip([None, *KEYS[1:]], paths, strict=True):
        await ranch.run(update_collar, COW_1, CONSENT, key=key, key_consent=KeyConsent(True, True))
        await write_backup(ranch.database, path, FLEET_KEY)
    return paths


async def restore_keys(ranch, path):
    await restore_backup(ranch.database, path, replace=True, fleet_key=FLEET_KEY)
    return (await ranch.read(list_collar_keys, FLEET_KEY, "", 99))[COW_1]


async def test_repeated_restores_keep_the_latest_key_and_the_former_ones(ranch, backup_paths):
    for index in (0, 1, 0, 2):
        assert await restore_keys(ranch, backup_paths[index]) == [KEYS[2], *KEYS[:2]]


async def test_key_of_a_later_backup_replaces_that_of_an_earlier_one(ranch, backup_paths):
    async with ranch.database.write(timeout_s=None) as connection:
        await connection.execute("DROP SCHEMA cuesta, cuesta_2 CASCADE")
    assert await restore_keys(ranch, backup_paths[1]) == [KEYS[1], KEYS[0]]
    assert await restore_keys(ranch, backup_paths[2]) == [KEYS[2], *KEYS[:2]]
