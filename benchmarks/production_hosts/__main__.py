"""Installs three hosts under systemd by the manual, upgrades them under load, and injects faults.

Usage, as root in a clone: python -m benchmarks.production_hosts DIRECTORY [--only PART]
It needs debootstrap, systemd-nspawn and 20 GB. DIRECTORY caches the image, and gets the hosts' journals.
"""

import argparse
import asyncio
import os
import shutil
import sys
from pathlib import Path

from benchmarks.production_hosts.containers import BRIDGE, BRIDGE_ADDRESS
from benchmarks.production_hosts.image import build_image, run_shell
from benchmarks.production_hosts.manual import Operator
from benchmarks.production_hosts.outages import run_layouts, run_outages, run_upgrade
from benchmarks.production_hosts.own_database import install_with_own_database, run_own_database
from benchmarks.production_hosts.restores import run_restores

PARTS = "upgrade", "outages", "restores", "layouts"
OWN_DATABASE_PART = "own-database"  # This needs another installation, so it runs only by itself.


async def run_hosts(options):
    run_shell(f"""
        ip link set lo up; ip link add {BRIDGE} address 02:00:00:00:00:01 type bridge
        ip address add {BRIDGE_ADDRESS}/24 dev {BRIDGE}; ip link set {BRIDGE} up
    """)
    shutil.rmtree(options.directory / "shared", ignore_errors=True)
    operator = Operator(options.directory)
    try:
        for container in operator.containers:
            container.replace_disk()
            await container.power_on()
        await operator.start_object_store()
        parts = [options.only] if options.only else PARTS
        if OWN_DATABASE_PART in parts:
            await install_with_own_database(operator)
        elif "upgrade" in parts:
            await operator.install_previous_release()
        else:
            await operator.install_everywhere()
        os.environ["SSL_CERT_FILE"] = str(operator.output_directory / "public-authority.crt")
        bench_options = f"--collars {options.collars} --rate {options.rate}"
        if OWN_DATABASE_PART in parts:
            await run_own_database(operator, bench_options)
        if "upgrade" in parts:
            await run_upgrade(operator, bench_options)
        if "outages" in parts:
            await run_outages(operator, bench_options)
        await operator.wait_until_checks_pass()
        if "restores" in parts:
            await run_restores(operator)
        if "layouts" in parts:
            await run_layouts(operator, bench_options)
    finally:
        for container in operator.containers:
            await container.save_journal()
            await container.cut_power()
            for path in (container.disk, container.disk.with_suffix(".old")):
                path.unlink(missing_ok=True)
    print("passed")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=lambda text: Path(text).resolve())
    parser.add_argument("--only", choices=[*PARTS, OWN_DATABASE_PART])
    parser.add_argument("--collars", type=int, default=20_000)
    parser.add_argument("--rate", type=int, default=1100, help="webhooks per second")
    parser.add_argument("--isolated", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.isolated:
        asyncio.run(run_hosts(options))
    else:
        options.directory.mkdir(parents=True, exist_ok=True)
        build_image(options.directory / "image")
        # The bridge and the mounts exist only in these namespaces.
        os.execvp("unshare", ["unshare", "--net", "--mount", *sys.orig_argv, "--isolated"])


if __name__ == "__main__":
    main()
