"""Sends the webhooks of a finished run again, shuffled and across all nodes, and records their effects."""

import asyncio
import contextlib
import time
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Iterator
from typing import Any

from cuesta.checker import events
from cuesta.client.api import CuestaClient
from cuesta.client.ranch import RanchClient
from cuesta.cluster.tasks import run_concurrently
from cuesta.simulator.run.access import BackendAccess
from cuesta.simulator.run.webhooks import WebhookSender, is_success
from cuesta.simulator.scenario import Scenario
from cuesta.simulator.world.messages import Webhook
from cuesta.simulator.world.randomness import create_stream

_CONNECTIONS_PER_NODE = 4
_SNAPSHOT_INTERVAL_S = 2.0  # Four times the interval between batches of contacts.
_MAX_SNAPSHOT_COUNT = 10
# Such a field depends on the time since the last contact, and so can change without any webhook.
_TIME_DEPENDENT_FIELDS = {"probable_cause"}

_Snapshot = dict[tuple[str, ...], dict[str, Any]]


class Replayer:
    def __init__(self, scenario: Scenario, access: BackendAccess) -> None:
        self._scenario = scenario
        self._access = access
        self._enqueued_dev_euis: defaultdict[str, list[str]] = defaultdict(list)
        self._accepted_counts: Counter[str] = Counter()

    def record_enqueue(self, ranch_id: str, dev_eui: str) -> None:
        self._enqueued_dev_euis[ranch_id].append(dev_eui)

    async def replay_webhooks(
        self, client: CuestaClient, webhooks: list[Webhook]
    ) -> AsyncIterator[events.Replay]:
        """Yield one result for each ranch of `webhooks`."""
        if not webhooks:
            return
        ranch_ids = sorted({webhook.ranch_id for webhook in webhooks})
        *_, old_snapshots = await _fetch_snapshots_until_stable(client, ranch_ids)
        shuffled = iter(create_stream(self._scenario.seed, "replay").sample(webhooks, len(webhooks)))
        await run_concurrently(
            self._send_webhooks(url, shuffled) for url in self._access.node_urls * _CONNECTIONS_PER_NODE
        )
        new_reads = await _fetch_snapshots_until_stable(client, ranch_ids)
        for ranch_id, before, *later_snapshots in zip(ranch_ids, old_snapshots, *new_reads, strict=True):
            changes = list_changes(before, later_snapshots)
            accepted_count = self._accepted_counts[ranch_id]
            enqueued = self._enqueued_dev_euis[ranch_id]
            yield events.Replay(time.monotonic(), ranch_id, accepted_count, enqueued, changes)

    async def _send_webhooks(self, node_url: str, webhooks: Iterator[Webhook]) -> None:
        sender = WebhookSender(node_url, self._access, self._scenario.network_server)
        async with contextlib.aclosing(sender):
            for webhook in webhooks:
                status = await sender.send_webhook(webhook)
                self._accepted_counts[webhook.ranch_id] += is_success(status)


def list_changes(
    before: _Snapshot, later_snapshots: list[_Snapshot]
) -> list[tuple[dict[str, Any], dict[str, Any]]]:
    """Return one change for each resource that differs from `before` in any of `later_snapshots`."""
    changes = {
        key: (before.get(key, {}), after.get(key, {}))
        for after in later_snapshots
        for key in before | after
        if before.get(key) != after.get(key)
    }
    return list(changes.values())


async def _fetch_snapshots_until_stable(client: CuestaClient, ranch_ids: list[str]) -> list[list[_Snapshot]]:
    """Return each distinct read of the ranches until two agree: nodes write contacts in delayed batches."""
    reads: list[list[_Snapshot]] = []
    for _ in range(_MAX_SNAPSHOT_COUNT):
        snapshots = [await _fetch_snapshot(client.select_ranch(ranch_id)) for ranch_id in ranch_ids]
        if reads and snapshots == reads[-1]:
            break
        reads.append(snapshots)
        await asyncio.sleep(_SNAPSHOT_INTERVAL_S)
    return reads


async def _fetch_snapshot(ranch: RanchClient) -> _Snapshot:
    """Return the status, position and last contact of every collar, and its receipts for every edit."""
    snapshot: _Snapshot = {}
    async for collar in ranch.list_collars():
        snapshot[(collar.dev_eui,)] = collar.model_dump(mode="json", exclude=_TIME_DEPENDENT_FIELDS)
    async for edit in ranch.list_edits():
        async for progress in ranch.list_edit_collars(edit.id):
            snapshot[progress.dev_eui, edit.id] = progress.model_dump(
                mode="json", exclude=_TIME_DEPENDENT_FIELDS
            )
    return snapshot
