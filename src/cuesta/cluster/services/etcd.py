"""The etcd cluster that holds Patroni's leader lease.

A member that lost its disk has forgotten its votes and log, so it must not return under its old id. It is
removed from the cluster and added as a new member, which catches up before it votes.
"""

import signal

from cuesta.cluster.context import ClusterContext
from cuesta.cluster.services.service import Service
from cuesta.cluster.tasks import run_concurrently, wait_until
from cuesta.deploy.configuration import render_template
from cuesta.deploy.files import write_private_file, write_service_files
from cuesta.deploy.probes import fetch_json
from cuesta.deploy.process import Command
from cuesta.deploy.programs import find_program


class EtcdCluster:
    def __init__(self, context: ClusterContext, member_count: int) -> None:
        self._http_client = context.http_client
        self._bootstrap_marker = context.data_directory / "etcd.bootstrapped"
        self.members = [EtcdMember(f"etcd-{index}", context, self) for index in range(member_count)]

    @property
    def is_new(self) -> bool:
        return not self._bootstrap_marker.exists()

    async def start(self) -> None:
        if self.is_new:
            # Discards an interrupted bootstrap. Patroni has not stored anything yet.
            await run_concurrently(member.wipe() for member in self.members)
        await run_concurrently(member.start() for member in self.members)
        write_private_file(self._bootstrap_marker, "")

    async def replace_member(self, member: "EtcdMember") -> bool:
        """Try to register `member` under a new id, through each other member in turn."""
        peer_urls = [f"https://{member.peer_endpoint.address}"]
        for other in self.members:
            api_url = f"{other.client_url}/v3/cluster/member"
            if other is member or not (listing := await fetch_json(self._http_client, f"{api_url}/list", {})):
                continue
            for entry in listing["members"]:
                if entry["peerURLs"] == peer_urls:
                    await fetch_json(self._http_client, f"{api_url}/remove", {"ID": entry["ID"]})
            if await fetch_json(self._http_client, f"{api_url}/add", {"peerURLs": peer_urls}):
                return True
        return False


class EtcdMember(Service):
    # A graceful shutdown spends seconds transferring leadership to members that are stopping too.
    stop_signal = signal.SIGKILL

    def __init__(self, name: str, context: ClusterContext, cluster: EtcdCluster) -> None:
        super().__init__(name, context.data_directory)
        self._context = context
        self._cluster = cluster
        # Peer addresses are stored in the replicated log.
        self.peer_endpoint = context.network.create_endpoint(self, "peer", is_fixed=True)
        self.endpoint = context.network.create_endpoint(self, "client")
        self.client_url = f"https://{self.endpoint.listen_address}"

    async def prepare_command(self) -> Command:
        program = await find_program("etcd")
        if not self._cluster.is_new and not (self.directory / "data" / "member" / "wal").exists():
            await wait_until(
                f"etcd accepts {self.name} as a member", lambda: self._cluster.replace_member(self)
            )
        config = render_template(
            "etcd.yml",
            name=self.name,
            peer_addresses={member.name: member.peer_endpoint.address for member in self._cluster.members},
            peer=self.peer_endpoint,
            client=self.endpoint,
            config_directory=".",
            data_directory="data",
            is_new_cluster=self._cluster.is_new,
        )
        write_service_files(self.directory, {"etcd.yml": config, **self._context.identity.to_files()})
        return Command([program, "--config-file", "etcd.yml"], service_directory=self.directory)

    async def is_ready(self) -> bool:
        response = await fetch_json(self._context.http_client, f"{self.client_url}/health")
        return response.get("health") == "true"
