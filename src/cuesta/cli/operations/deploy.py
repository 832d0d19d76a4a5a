"""``cuesta deploy``: the configuration and programs of production hosts."""

import asyncio
import os
import sys
from pathlib import Path
from typing import Annotated

import typer

from cuesta.cli.common.errors import CommandError
from cuesta.cli.common.output import stderr, stdout
from cuesta.deploy.deployment import BIN_DIRECTORY, write_deployment
from cuesta.deploy.errors import ClusterError
from cuesta.deploy.files import read_state
from cuesta.deploy.programs import link_programs
from cuesta.deploy.rejoin import RejoinConfig, wait_until_safe_to_start

app = typer.Typer()


@app.command("render")
def render_configuration(
    hosts: Annotated[list[str], typer.Argument(help="The private IPv4 addresses of the three hosts.")],
    output_directory: Annotated[
        Path,
        typer.Option("--output", file_okay=False, help="Keep it: later runs reuse the secrets in it."),
    ],
    https_port: Annotated[int, typer.Option(min=1, max=65535, help="The public port of each host.")] = 443,
) -> None:
    """Write the configuration files and systemd units of each host."""
    try:
        directories = write_deployment(hosts, output_directory, https_port)
    except ClusterError as error:
        raise CommandError(str(error)) from None
    for directory in directories:
        stdout.print(str(directory), soft_wrap=True)


@app.command("install-programs")
def install_programs(
    bin_directory: Annotated[
        Path, typer.Option("--bin-dir", file_okay=False, help="Receives a link to each program.")
    ] = BIN_DIRECTORY,
) -> None:
    """Install PostgreSQL, Patroni, etcd and nginx below CUESTA_CACHE_DIR, and link them into a directory."""
    try:
        with stderr.status("Installing programs"):
            asyncio.run(link_programs(bin_directory))
    except ClusterError as error:
        raise CommandError(str(error)) from None
    stdout.print(f"The programs are linked into {bin_directory}.", soft_wrap=True)


@app.command("start-database")
def start_database(
    config_path: Annotated[Path, typer.Argument(dir_okay=False, help="The host's rendered rejoin.json.")],
    command: Annotated[list[str], typer.Argument(help="The path of Patroni, and its arguments.")],
) -> None:
    """Run Patroni as soon as an old or empty disk cannot be promoted. The systemd unit calls this."""
    try:
        asyncio.run(wait_until_safe_to_start(read_state(config_path, RejoinConfig), sys.stderr))
    except ClusterError as error:
        raise CommandError(str(error)) from None
    try:
        os.execv(command[0], command)
    except OSError as error:
        raise CommandError(f"cannot execute {command[0]}: {error.strerror}") from None
