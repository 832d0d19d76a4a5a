"""The commands of docs/operator/deployment.md."""

import json

from benchmarks.production_hosts.containers import BRIDGE_ADDRESS, Container
from cuesta.cluster.tasks import wait_until
from cuesta.deploy.credentials import TlsIdentity

ADDRESSES = ["10.99.0.1", "10.99.0.2", "10.99.0.3"]
ADDED_ADDRESS = "10.99.0.4"
QUEUE_URL = f"http://{BRIDGE_ADDRESS}:9000"
SETTINGS = (
    f"CUESTA_NETWORK_SERVER=tts\nCUESTA_NETWORK_SERVER_URL={QUEUE_URL}\nCUESTA_NETWORK_SERVER_KEY=test\n"
)
ARCHIVE_SETTINGS = f"""CUESTA_ARCHIVE_URL=s3://backups/test
AWS_ENDPOINT_URL=http://{BRIDGE_ADDRESS}:5000
AWS_ACCESS_KEY_ID=test
AWS_SECRET_ACCESS_KEY=test
AWS_EC2_METADATA_DISABLED=true
"""
# The containers share the kernel's clock, and the queue API exists only while the load runs.
EXPECTED_PROBLEMS = ("this host's clock is not synchronized", f"cannot connect to {BRIDGE_ADDRESS}")


def get_python_path(release):
    return f"/srv/{release}/releases/*/bin/python"


class Operator:
    """`workstation` is also the network server's host, and runs the object store."""

    def __init__(self, directory):
        self.hosts = [
            Container(f"host{index}", address, directory) for index, address in enumerate(ADDRESSES)
        ]
        self.workstation = Container("workstation", BRIDGE_ADDRESS, directory)
        self.added_host = Container("added", ADDED_ADDRESS, directory)
        self.containers = [*self.hosts, self.added_host, self.workstation]
        self.expected_problems = EXPECTED_PROBLEMS
        self.output_directory = directory / "shared/deployment"
        self.output_directory.mkdir(parents=True)
        identity = TlsIdentity.generate([*ADDRESSES, ADDED_ADDRESS])
        for name, content in {
            "public-authority.crt": identity.authority,
            "public.crt": identity.certificate,
            "public.key": identity.private_key,
            "settings.env": SETTINGS,
            "archive.env": ARCHIVE_SETTINGS,
        }.items():
            (self.output_directory / name).write_text(content)

    def read_secrets(self):
        return json.loads((self.output_directory / "secrets.json").read_text())

    async def start_object_store(self):
        await self.workstation.run(f"""
            systemd-run /opt/s3/bin/moto_server --host {BRIDGE_ADDRESS} --port 5000
            export $(cat /mnt/deployment/archive.env) AWS_MAX_ATTEMPTS=10
            /opt/s3/bin/python -c 'import boto3; boto3.client("s3").create_bucket(Bucket="backups")'
        """)

    async def install_previous_release(self):
        await self.render_deployment(release="previous")
        for host in [*self.hosts, self.workstation]:
            await self.install_host(host, "previous")

        async def is_replicating():
            return [member["State"] for member in await self._list_database_members()].count("streaming") == 2

        await wait_until("both standbys are streaming", is_replicating)

    async def install_everywhere(self):
        await self.install_first_hosts()
        await self.install_last_hosts()

    async def install_first_hosts(self):
        await self.render_deployment()
        for host in self.hosts[:-1]:
            await self.install_host(host)

    async def install_last_hosts(self):
        await self.install_host(self.hosts[-1])
        await self.wait_until_checks_pass()
        await self.install_host(self.workstation)

    async def render_deployment(self, added_address="", release="current"):
        addresses = "" if (self.output_directory / "hosts.toml").exists() else " ".join(ADDRESSES)
        arguments = f"deploy render {addresses} {added_address} --output /mnt/deployment"
        await self.workstation.run(f"{get_python_path(release)} -m cuesta {arguments}")

    async def install_host(self, host, release="current"):
        name = "network-server" if host is self.workstation else host.address
        return await host.run(f"""
            cp --archive --no-clobber /srv/{release}/releases /opt/cuesta
            /srv/{release}/install.sh /mnt/deployment/{name} 2>&1
        """)

    async def restore_archive(self, options):
        for host in self.hosts:
            await host.run("systemctl stop 'cuesta-backend*' cuesta-database cuesta-etcd")
        for host in self.hosts:
            await host.run(f"cuesta deploy restore {options}")

    async def wait_until_checks_pass(self, host=None):
        problems = []

        async def has_passed():
            results = json.loads(await (host or self.hosts[0]).run("cuesta deploy check --json", check=False))
            problems[:] = [
                problem
                for found in results.values()
                for problem in found
                if not problem.startswith(self.expected_problems)
            ]
            return not problems

        try:
            await wait_until("`cuesta deploy check` passes", has_passed)
        finally:
            for problem in problems:
                print(problem)

    async def get_timeline(self):
        return max(member["TL"] for member in await self._list_database_members())

    async def find_primary(self):
        [leader] = [member for member in await self._list_database_members() if member["Role"] == "Leader"]
        return self.hosts[ADDRESSES.index(leader["Host"])]

    async def _list_database_members(self):
        command = "patronictl -c /etc/cuesta/database/patroni.yml list --format json"
        return json.loads(await self.hosts[0].run(command, check=False) or "[]")
