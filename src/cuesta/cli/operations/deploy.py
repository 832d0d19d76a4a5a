"""``cuesta deploy``: render, install, check and restore production hosts."""

import asyncio
import os
import sys
from datetime import UTC, datetime
from pathlib import Path
from typing import Annotated

import typer

from cuesta.cli.common.errors import EXIT_FAILURE, CommandError
from cuesta.cli.common.output import JsonOption, print_json, print_table, stderr
from cuesta.cli.operations import deploy_services
from cuesta.cli.operations.deploy_checks import run_checks
from cuesta.cli.operations.deploy_services import translate_cluster_errors
from cuesta.deploy.archive.bootstrap import RecoveryTarget
from cuesta.deploy.credentials import SECRETS_FILE, Secrets
from cuesta.deploy.files import read_environment, read_state
from cuesta.deploy.hosts.installation import install_host, uninstall_added_host
from cuesta.deploy.hosts.layout import BIN_DIRECTORY, DATABASE_START_PATH, ETCD_START_PATH, MANIFEST_PATH
from cuesta.deploy.hosts.rendering import ARCHIVE_FILE, SETTINGS_FILE, remove_added_host, write_deployment
from cuesta.deploy.hosts.reset import reset_host
from cuesta.deploy.hosts.rotation import RotatableSecret, advance_rotation
from cuesta.deploy.process import Command, run_command
from cuesta.deploy.programs import link_programs
from cuesta.deploy.recovery.database_start import DatabaseStartConfig
from cuesta.deploy.recovery.etcd_start import EtcdStartConfig
from cuesta.deploy.recovery.resumption import resume_writes

app = typer.Typer()
app.add_typer(deploy_services.app)

_OutputOption = Annotated[
    Path, typer.Option("--output", file_okay=False, help="Keep it: later runs reuse the secrets in it.")
]


@app.command("render")
@translate_cluster_errors()
def render_configuration(
    hosts: Annotated[
        list[str] | None,
        typer.Argument(
            help="Private IPv4 addresses: the three database hosts, then backend hosts to add. "
            "Omit them if the output directory has hosts.toml."
        ),
    ] = None,
    *,
    output_directory: _OutputOption,
    https_port: Annotated[
        int | None,
        typer.Option(min=1, max=65535, help="The public port of each host. Default: as before, or 443."),
    ] = None,
) -> None:
    """Write the configuration files and systemd units of each host."""
    settings = _read_valid_settings(output_directory / SETTINGS_FILE)
    print(*write_deployment(hosts or [], output_directory, https_port), sep="\n")
    if not (output_directory / ARCHIVE_FILE).exists() and "CUESTA_DATABASE_URL" not in settings:
        stderr.print(f"warning: without {output_directory / ARCHIVE_FILE}, the hosts take no backups")
    stderr.print(f"Keep a copy of {output_directory} elsewhere. No backup opens without its {SECRETS_FILE}.")
    if not settings.get("CUESTA_NETWORK_SERVER_URL") and not settings.get("CUESTA_NETWORK_SERVER_URLS"):
        stderr.print(f"warning: without CUESTA_NETWORK_SERVER_URL in {SETTINGS_FILE}, no fence is delivered")


@app.command("install")
@translate_cluster_errors()
def install_this_host(
    host_directory: Annotated[Path, typer.Argument(help="This host's directory from `render`.")],
    force: Annotated[bool, typer.Option("--force", help="Restart although another host is down.")] = False,
) -> None:
    """Install or upgrade this host, and restart the services that have changed."""
    install_host(host_directory, force=force, report=stderr.print)
    print(f"Installed. When all hosts are, run: {BIN_DIRECTORY}/cuesta deploy check")


@app.command("remove-host")
@translate_cluster_errors()
def remove_host(
    host: Annotated[str, typer.Argument(help="The address of a backend host without a database.")],
    output_directory: _OutputOption,
) -> None:
    """Remove an added backend host from the configuration."""
    remove_added_host(host, output_directory)
    print(f"Run `cuesta deploy uninstall` on {host}. Then render, and install on the three database hosts.")


@app.command("uninstall")
@translate_cluster_errors()
def uninstall_this_host() -> None:
    """Hand over the ranches of this host without a database, stop its services, and delete its secrets."""
    uninstall_added_host(report=stderr.print)
    print("Uninstalled. The programs in /opt/cuesta can be deleted.")


@app.command("check")
@translate_cluster_errors()
def check_deployment(as_json: JsonOption = False) -> None:
    """Verify versions, clocks, replication, keys, backups and the network server, as far as this host can."""
    if os.geteuid() != 0 or not MANIFEST_PATH.exists():
        raise CommandError("run this command as root, on an installed host")
    results = asyncio.run(run_checks())
    if as_json:
        print_json(results)
    else:
        print_table(
            ["Check", "Result"], ([name, "\n".join(found) or "ok"] for name, found in results.items())
        )
    if any(results.values()):
        raise typer.Exit(EXIT_FAILURE)


@app.command("rotate")
@translate_cluster_errors()
def rotate_secret(secret: RotatableSecret, output_directory: _OutputOption) -> None:
    """Take the next step in replacing a token or the signing key."""
    print(advance_rotation(output_directory, secret))


@app.command("resume")
@translate_cluster_errors()
def resume_with_two_machines(
    yes: Annotated[bool, typer.Option("--yes", help="Confirm that both disks are current.")] = False,
) -> None:
    """Resume writes on two machines that wait for the third."""
    _require_installed_host()
    if not yes:
        print("If either running machine's disk was replaced or restored, this could lose saved edits.")
        typer.confirm("Do both have the disks with which they last ran?", abort=True)
    etcd = read_state(ETCD_START_PATH, EtcdStartConfig)
    with stderr.status("Resuming"):
        asyncio.run(resume_writes(etcd, read_state(DATABASE_START_PATH, DatabaseStartConfig)))
    print("The database has a primary. The third machine can rejoin at any time, with any disk.")


@app.command("restore")
@translate_cluster_errors()
def restore_from_archive(
    time: Annotated[
        datetime | None,
        typer.Option(
            formats=["%Y-%m-%dT%H:%M:%S%z", "%Y-%m-%dT%H:%M%z"],
            metavar="TIME",
            help="Such as 2027-01-08T06:30+01:00. Default: the end of the archive.",
        ),
    ] = None,
    timeline: Annotated[int | None, typer.Option(min=1, help="Default: the last in use.")] = None,
    allow_gap: Annotated[
        bool, typer.Option("--allow-gap", help="Stop at a missing WAL file, and lose all later edits.")
    ] = False,
) -> None:
    """Move this host's data aside. Once all three hosts have, they restore the archive."""
    if time and time > datetime.now(UTC):
        raise CommandError(f"--time {time.isoformat()} is in the future")
    _require_installed_host()
    for directory in reset_host(RecoveryTarget(time, timeline, allow_gap)):
        print(f"Kept the previous data in {directory}.")
    print("The restore starts once all three hosts have run this command: journalctl -fu cuesta-database")
    print("When it has ended, run `cuesta after-restore`.")


@app.command("install-programs")
@translate_cluster_errors()
def install_programs(
    bin_directory: Annotated[
        Path, typer.Option("--bin-dir", file_okay=False, help="Receives a link to each program.")
    ] = BIN_DIRECTORY,
) -> None:
    """Only download the programs into CUESTA_CACHE_DIR and link them, as for a machine image."""
    with stderr.status("Installing programs"):
        asyncio.run(link_programs(bin_directory))
    print(f"The programs are linked into {bin_directory}.")


def _read_valid_settings(path: Path) -> dict[str, str]:
    if settings := read_environment(path):
        generated = Secrets.generate().to_environment() | {"CUESTA_DATABASE_URL": "postgresql://"}
        command = Command([sys.executable, "-P", "-m", "cuesta", "serve", "--check"], generated | settings)
        asyncio.run(run_command(f"the validation of {path}", command))
    return settings


def _require_installed_host() -> None:
    if os.geteuid() != 0 or not DATABASE_START_PATH.exists():
        raise CommandError("run this command as root, on one of the three installed database hosts")
