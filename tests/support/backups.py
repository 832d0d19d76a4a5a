"""Restores the backups that the repository holds."""

import shutil
import tempfile
from pathlib import Path

from cuesta.storage.backups.backup import restore_backup
from tests.support.api import FLEET_KEY


async def restore_copy(database, path):
    """A restore leaves its record beside the backup, where it would affect later tests."""
    with tempfile.TemporaryDirectory() as directory:
        await restore_backup(database, Path(shutil.copy(path, directory)), replace=True, fleet_key=FLEET_KEY)
