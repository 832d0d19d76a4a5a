"""The addresses and credentials with which the simulated parties reach the backend."""

from typing import Self

from msgspec import Struct

from cuesta.client.api import CuestaClient
from cuesta.client.transport import RetryPolicy
from cuesta.cluster.local import LocalCluster

# This policy is for callers that record and repeat each attempt themselves.
SINGLE_ATTEMPT = RetryPolicy(timeout_s=0, attempt_timeout_s=10)
# Many workers that register or read back at once can get 429.
BULK_RETRY = RetryPolicy(timeout_s=300, wait_for_queue=True)


class BackendAccess(Struct, frozen=True):
    load_balancer_urls: list[str]
    webhook_url: str
    node_urls: list[str]  # These reach a node even while it is partitioned from the rest of the cluster.
    node_authority: str | None  # This certificate verifies `node_urls`, if they use TLS.
    admin_token: str
    webhook_token: str
    fleet_key: bytes

    @classmethod
    def from_cluster(cls, cluster: LocalCluster) -> Self:
        secrets = cluster.secrets
        node_urls = [node.direct_url for node in cluster.nodes]
        return cls(
            cluster.urls,
            cluster.webhook_url,
            node_urls,
            cluster.context.identity.authority if cluster.config.is_encrypted else None,
            secrets.admin_token,
            secrets.webhook_token,
            bytes.fromhex(secrets.fleet_key),
        )

    def create_client(self, retry: RetryPolicy | None = None) -> CuestaClient:
        return CuestaClient(self.load_balancer_urls, self.admin_token, retry=retry)
