"""The etcd keys from which Patroni reads its settings, and which database node may be promoted."""

import base64
import json
from dataclasses import dataclass
from typing import Any, Literal, get_args

from cuesta.deploy.probes import Client, fetch_json

# The prefix consists of Patroni's default namespace and the scope in patroni.yml.
KEY_PREFIX = "/service/cuesta/"
LEASE_TTL_S = 20  # This equals `ttl` in patroni.yml.

# Patroni ignores the last three keys.
Key = Literal["leader", "sync", "failover", "config", "initialize", "positions", "resumption", "witness"]
Changes = dict[Key, dict[str, Any] | None]  # A value of None deletes the key.


@dataclass(frozen=True)
class LeaderState:
    """One linearizable read of all keys. An absent key has the value "" and the revision 0."""

    api_url: str
    values: dict[Key, str]
    revisions: dict[Key, int]

    @property
    def is_bootstrap_unfinished(self) -> bool:
        return self.revisions["initialize"] > 0 and not self.values["initialize"]

    def get_object(self, key: Key) -> dict[str, Any]:
        return dict(json.loads(self.values[key] or "{}"))

    def list_synchronous_standbys(self) -> list[str]:
        return _parse_standbys(self.values["sync"])

    async def fetch_last_synchronous_standbys(self, client: Client) -> list[str]:
        """Return the last that the current leader has named, or none if etcd has compacted that revision."""
        value, revision = self.values["sync"], self.revisions["sync"]
        while value and json.loads(value).get("leader") == self.values["leader"]:
            if names := _parse_standbys(value):
                return names
            request = {"key": encode_key("sync"), "revision": revision - 1}
            value, revision = _decode_entry(await fetch_json(client, f"{self.api_url}/kv/range", request))
        return []

    async def is_checkpoint_pending(self, client: Client) -> bool:
        """Return whether the leader's first checkpoint, for which Patroni delays a rewind, is unfinished."""
        request = {"key": _encode_text(f"{KEY_PREFIX}members/{self.values['leader']}")}
        value, _ = _decode_entry(await fetch_json(client, f"{self.api_url}/kv/range", request))
        return not value or json.loads(value).get("checkpoint_after_promote") is False

    async def compare_and_set(self, client: Client, changes: Changes) -> bool:
        """Apply `changes` atomically, unless any key has changed since the read."""
        requests = [
            {"request_delete_range": {"key": encode_key(key)}}
            if value is None
            else _build_put(key, json.dumps(value))
            for key, value in changes.items()
        ]
        return await self._commit_requests(client, requests)

    async def transfer_lease(self, client: Client, name: str) -> bool:
        """Make node `name` the leader, unless any key has changed since the read."""
        previous_leases = await fetch_json(client, f"{self.api_url}/lease/leases", {})
        lease = await fetch_json(client, f"{self.api_url}/lease/grant", {"TTL": LEASE_TTL_S})
        if not previous_leases or not lease:
            return False
        # The new revision of the sync key aborts a change of standbys that the former leader has begun.
        requests = [_build_put("leader", name, lease=lease["ID"]), _build_put("sync", self.values["sync"])]
        if not await self._commit_requests(client, requests):
            return False
        # An etcd member with a hung disk renews leases, but reports no change of a key. A Patroni leaves it
        # only when a write times out, so make each of them request a new lease.
        for previous_lease in previous_leases.get("leases", []):
            await fetch_json(client, f"{self.api_url}/lease/revoke", previous_lease)
        return True

    async def _commit_requests(self, client: Client, requests: list[dict[str, Any]]) -> bool:
        comparisons = [
            {"key": encode_key(key), "target": "MOD", "mod_revision": revision}
            for key, revision in self.revisions.items()
            if key != "witness"  # It can change every second, and then only advances.
        ]
        result = await fetch_json(
            client, f"{self.api_url}/kv/txn", {"compare": comparisons, "success": requests}
        )
        return bool(result.get("succeeded"))


async def fetch_leader_state(client: Client, etcd_addresses: list[str]) -> LeaderState | None:
    """Try each etcd member in turn. Return None if none has a quorum."""
    keys = get_args(Key)
    requests = [{"request_range": {"key": encode_key(key)}} for key in keys]
    for address in etcd_addresses:
        url = f"https://{address}/v3"
        if result := await fetch_json(client, f"{url}/kv/txn", {"success": requests}):
            values, revisions = {}, {}
            for key, response in zip(keys, result["responses"], strict=True):
                values[key], revisions[key] = _decode_entry(response["response_range"])
            return LeaderState(url, values, revisions)
    return None


def encode_key(key: Key) -> str:
    return _encode_text(KEY_PREFIX + key)


def _decode_entry(range_response: dict[str, Any]) -> tuple[str, int]:
    """Return the key's value and revision."""
    [entry] = range_response.get("kvs", [{}])
    return base64.b64decode(entry.get("value", "")).decode(), int(entry.get("mod_revision", 0))


def _parse_standbys(sync_value: str) -> list[str]:
    names: str | None = json.loads(sync_value or "{}").get("sync_standby")
    return names.split(",") if names else []


def _build_put(key: Key, value: str, **options: str) -> dict[str, Any]:
    return {"request_put": {"key": encode_key(key), "value": _encode_text(value), **options}}


def _encode_text(text: str) -> str:
    return base64.b64encode(text.encode()).decode()
