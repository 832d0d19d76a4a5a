"""A database node, as the recovery code reaches it."""

from typing import Any

import msgspec

from cuesta.deploy.probes import Client, fetch_json


class Peer(msgspec.Struct, frozen=True):
    api_address: str
    superuser_url: str

    async def fetch_status(self, client: Client, check: str = "patroni") -> dict[str, Any]:
        """Return Patroni's status, which is empty unless the node passes the health check `check`."""
        return await fetch_json(client, f"https://{self.api_address}/{check}")


def is_disconnected_standby(status: dict[str, Any]) -> bool:
    is_up = status.get("state") in ("starting", "running")
    return is_up and status.get("role") == "replica" and status.get("replication_state") != "streaming"


def has_streaming_standby(status: dict[str, Any]) -> bool:
    """A base backup has a sender that streams too, under another name."""
    senders = status.get("replication", [])
    return any(
        sender["state"] == "streaming" and sender["application_name"] != "pg_basebackup" for sender in senders
    )
