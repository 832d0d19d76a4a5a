"""Commits receipts, storage losses, escapes and keys. A reconciler learns of each once it is durable."""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Sequence
from typing import Any

from msgspec import structs

from cuesta.node.commits.contact_writes import ContactWrites
from cuesta.node.observability.metrics import Metrics
from cuesta.node.ranches.registry import LoadedRanch
from cuesta.node.runtime.batching import Batcher
from cuesta.node.runtime.ranch_batching import BATCH_LOCK_TIMEOUT_S, RanchBatcher
from cuesta.protocol.records import ClaimResult, Contact, KeyChange, ReceiptClaim, Rejection, StorageLoss
from cuesta.reconciler.ranch import Commands
from cuesta.service.logs import ThrottledWarning, logger
from cuesta.service.runtime.tasks import BackgroundTasks
from cuesta.storage.connection.database import Database
from cuesta.storage.contacts.contacts import record_rejections, write_contacts
from cuesta.storage.delivery.claims import LoadedAssignment, record_claims, record_loaded_claims
from cuesta.storage.errors import StoreUnavailableError
from cuesta.storage.escapes.escapes import filter_escaped_collars
from cuesta.storage.operations.foreign_versions import record_refused_receipts
from cuesta.storage.operations.repairs import record_storage_loss
from cuesta.storage.registration.key_rotations import record_key_changes

# A transaction costs the node and the database as much as tens of claims.
MIN_COMMIT_INTERVAL_S = 0.025
# Receipts, and reads after a lost uplink, are so frequent that their interval decides how often the three
# database servers flush. It lasts this many intervals between batches of webhooks.
_FREQUENT_COMMIT_BATCH_COUNT = 5


class Receipts:
    def __init__(
        self,
        database: Database,
        fleet_key: bytes,
        tasks: BackgroundTasks,
        metrics: Metrics,
        batch_interval_s: float,
        contact_writes: ContactWrites | None = None,
        handle_herd_progress: Callable[[str], None] = lambda _: None,
    ) -> None:
        """`handle_herd_progress` gets the ranch id after a receipt that can have been a herd's last."""
        self._handle_herd_progress = handle_herd_progress
        self._database = database
        self._fleet_key = fleet_key
        self._contact_writes = contact_writes
        self._metrics = metrics
        self._result_counters = {
            result: metrics.receipt_claims.labels(result.value) for result in ClaimResult
        }
        commit_interval_s = MIN_COMMIT_INTERVAL_S if batch_interval_s else 0.0
        frequent_interval_s = _FREQUENT_COMMIT_BATCH_COUNT * batch_interval_s
        self._claims = RanchBatcher(
            self._commit_claims, tasks, frequent_interval_s, metrics.receipt_claims.labels("failed").inc
        )
        self._losses_by_ranch: dict[str, Batcher[tuple[LoadedRanch, StorageLoss], bool]] = defaultdict(
            lambda: Batcher(self._commit_losses, tasks, commit_interval_s)
        )
        self._escapes = RanchBatcher(self._commit_escapes, tasks, commit_interval_s)
        self._returns = Batcher(self._check_returns, tasks, frequent_interval_s)
        self._key_changes = RanchBatcher(self._commit_key_changes, tasks, commit_interval_s)
        self._rejections = RanchBatcher(self._commit_rejections, tasks, commit_interval_s)
        self._refusal_warning = ThrottledWarning("receipt_refused")

    def start_commits(self, ranch: LoadedRanch, commands: Commands) -> list[asyncio.Future[Any]]:
        """Return a shared future for each write in `commands`. Its result is None unless it is durable."""
        commits: list[asyncio.Future[Any]] = [
            self._claims.submit(
                ranch.ranch_id, (claim.dev_eui, claim.kind, claim.version, claim.tag), (ranch, claim)
            )
            for claim in commands.claims
        ]
        if loss := commands.storage_loss:
            losses = self._losses_by_ranch[ranch.ranch_id]
            commits.append(losses.submit((loss.dev_eui, loss.confirmed_version), (ranch, loss)))
        if contact := commands.escape_contact:
            commits.append(self._submit_escape(ranch, contact))
        if commands.possible_return:  # The key is unique, because a read in progress can precede the escape.
            commits.append(self._returns.submit(object(), (ranch, *commands.possible_return)))
        if change := commands.key_change:
            commits.append(self._key_changes.submit(ranch.ranch_id, change, (ranch, change)))
        if rejection := commands.rejection:
            self._rejections.submit(ranch.ranch_id, rejection, (ranch, rejection))
        return commits

    def _submit_escape(self, ranch: LoadedRanch, contact: Contact) -> asyncio.Future[bool | None]:
        key = contact.dev_eui, contact.containment_reports
        return self._escapes.submit(ranch.ranch_id, key, (ranch, contact))

    async def _check_returns(
        self, batch: list[tuple[LoadedRanch, str, int]]
    ) -> Sequence[bool | asyncio.Future[bool | None]]:
        try:
            escaped_dev_euis = await filter_escaped_collars(
                self._database, [dev_eui for _, dev_eui, _ in batch]
            )
        except StoreUnavailableError:
            return ()
        results: list[bool | asyncio.Future[bool | None]] = []
        for ranch, dev_eui, digest in batch:
            contact = ranch.reconciler.resolve_possible_return(dev_eui, digest, dev_eui in escaped_dev_euis)
            results.append(self._submit_escape(ranch, contact) if contact else True)
        return results

    async def _commit_escapes(self, batch: list[tuple[LoadedRanch, Contact]]) -> Sequence[bool]:
        contacts = [structs.replace(contact, ranch_id=ranch.ranch_id) for ranch, contact in batch]
        if self._contact_writes:
            await self._contact_writes.write_earlier_contacts({contact.dev_eui for contact in contacts})
        escaped_dev_euis = await write_contacts(self._database, contacts, BATCH_LOCK_TIMEOUT_S)
        for ranch, contact in batch:
            ranch.reconciler.resolve_escape(contact, contact.dev_eui in escaped_dev_euis)
        return [True] * len(batch)

    async def _commit_claims(self, batch: list[tuple[LoadedRanch, ReceiptClaim]]) -> Sequence[ClaimResult]:
        claims = [(claim, _find_loaded_assignment(ranch, claim)) for ranch, claim in batch]
        with self._metrics.commit_duration.time():
            recorded_indexes = await record_loaded_claims(self._database, claims, self._fleet_key)
            remaining = [claim for index, (claim, _) in enumerate(claims) if index not in recorded_indexes]
            other_results = iter(await self._verify_in_database(remaining) if remaining else ())
        results = [
            ClaimResult.RECORDED if index in recorded_indexes else next(other_results)
            for index in range(len(batch))
        ]
        for (ranch, claim), result in zip(batch, results, strict=True):
            ranch.reconciler.resolve_claim(claim, result)
            self._result_counters[result].inc()
            if result is not ClaimResult.RECORDED:
                self._refusal_warning.log(
                    ranch_id=ranch.ranch_id, dev_eui=claim.dev_eui, version=claim.version, reason=result.value
                )
        for ranch, claim in batch:
            if not ranch.reconciler.is_awaited_in_herd(claim.dev_eui, claim.version):
                self._handle_herd_progress(ranch.ranch_id)
        return results

    async def _verify_in_database(self, claims: list[ReceiptClaim]) -> list[ClaimResult]:
        results = await record_claims(self._database, claims, self._fleet_key, BATCH_LOCK_TIMEOUT_S)
        outcomes = zip(claims, results, strict=True)
        if refused := [claim for claim, result in outcomes if result is not ClaimResult.RECORDED]:
            await record_refused_receipts(self._database, refused, BATCH_LOCK_TIMEOUT_S)
        return results

    async def _commit_key_changes(self, batch: list[tuple[LoadedRanch, KeyChange]]) -> Sequence[bool]:
        for ranch in dict.fromkeys(ranch for ranch, _ in batch):
            changes = [change for owner, change in batch if owner is ranch]
            await record_key_changes(
                self._database, ranch.ranch_id, changes, self._fleet_key, BATCH_LOCK_TIMEOUT_S
            )
            for change in changes:
                ranch.reconciler.resolve_key_change(change)
        return [True] * len(batch)

    async def _commit_rejections(self, batch: list[tuple[LoadedRanch, Rejection]]) -> Sequence[bool]:
        await record_rejections(self._database, [rejection for _, rejection in batch], BATCH_LOCK_TIMEOUT_S)
        for ranch, rejection in batch:
            ranch.reconciler.resolve_rejection(rejection)
        return [True] * len(batch)

    async def _commit_losses(self, batch: list[tuple[LoadedRanch, StorageLoss]]) -> Sequence[bool]:
        try:
            for ranch, loss in batch:
                await record_storage_loss(self._database, ranch.ranch_id, loss)
                ranch.reconciler.resolve_storage_loss(loss)
                event = "collar_storage_lost" if loss.is_proven else "collar_rollback_suspected"
                logger.warning(event, ranch_id=ranch.ranch_id, dev_eui=loss.dev_eui)
        except StoreUnavailableError:
            return ()
        return [True] * len(batch)


def _find_loaded_assignment(ranch: LoadedRanch, claim: ReceiptClaim) -> LoadedAssignment | None:
    if ranch.revision is None or not (found := ranch.reconciler.find_assignment(claim)):
        return None
    return LoadedAssignment(ranch.ranch_id, ranch.revision, *found)
