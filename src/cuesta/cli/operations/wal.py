"""``cuesta wal``: what PostgreSQL runs for WAL files. It starts often, so this module imports little."""

from pathlib import Path
from typing import Annotated

import typer

from cuesta.cli.common.errors import CommandError
from cuesta.deploy.archive.bucket import Archive, Bucket
from cuesta.deploy.archive.wal import EXIT_NOT_FOUND, download_wal_file, upload_wal_file
from cuesta.deploy.errors import ClusterError
from cuesta.deploy.files import read_state
from cuesta.deploy.hosts.layout import ARCHIVE_PATH

ArchivePathOption = Annotated[Path, typer.Option(envvar="CUESTA_ARCHIVE_PATH")]

app = typer.Typer()


@app.command("upload")
def upload_file(path: Path, archive_path: ArchivePathOption = ARCHIVE_PATH) -> None:
    """Encrypt a WAL file, and store it in the archive."""
    try:
        upload_wal_file(Bucket(read_state(archive_path, Archive)), path)
    except ClusterError as error:
        raise CommandError(str(error)) from None


@app.command("download")
def download_file(
    file_name: str, spool_directory: Path, archive_path: ArchivePathOption = ARCHIVE_PATH
) -> None:
    """Download a WAL file and the next segments into the spool directory."""
    try:
        is_found = download_wal_file(Bucket(read_state(archive_path, Archive)), file_name, spool_directory)
    except ClusterError as error:
        raise CommandError(str(error)) from None
    if not is_found:
        raise typer.Exit(EXIT_NOT_FOUND)
