"""Commits receipts, storage losses, escapes and keys. A reconciler learns of each once it is durable."""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Hashable, Sequence
from itertools import count
from typing import Any, NamedTuple

from msgspec import structs

from cuesta.node.commits.contact_writes import ContactWrites
from cuesta.node.observability.metrics import Metrics
from cuesta.node.ranches.registry import LoadedRanch
from cuesta.node.runtime.batching import MAX_QUEUE_LENGTH, Batcher
from cuesta.node.runtime.ranch_batching import BATCH_LOCK_TIMEOUT_S, RanchBatcher
from cuesta.protocol.records import ClaimResult, Contact, KeyChange, ReceiptClaim, Rejection, StorageLoss
from cuesta.reconciler.ranch import Commands
from cuesta.service.logs import ThrottledWarning, logger
from cuesta.service.runtime.tasks import BackgroundTasks
from cuesta.storage.connection.database import Database
from cuesta.storage.contacts.contacts import record_rejections, write_contacts
from cuesta.storage.delivery.claims import LoadedAssignment, record_claims, record_loaded_claims
from cuesta.storage.errors import StoreUnavailableError
from cuesta.storage.operations.foreign_versions import record_refused_receipts
from cuesta.storage.operations.repairs import record_storage_loss
from cuesta.storage.registration.key_rotations import record_key_changes

# A transaction costs the node and the database as much as tens of claims.
MIN_COMMIT_INTERVAL_S = 0.025
# Receipts, and reads after a lost uplink, are so frequent that their interval decides how often the three
# database servers flush. It lasts this many intervals between batches of webhooks.
_FREQUENT_COMMIT_BATCH_COUNT = 5


class _LoadedClaim(NamedTuple):
    ranch: LoadedRanch
    claim: ReceiptClaim
    loaded: LoadedAssignment


class _PossibleReturn(NamedTuple):
    ranch: LoadedRanch
    dev_eui: str
    digest: int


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
        self._count_failures = metrics.receipt_claims.labels("failed").inc
        # This batch waits for no row lock, so no ranch can delay another.
        self._frequent_items: Batcher[_LoadedClaim | _PossibleReturn, object] = Batcher(
            self._commit_frequent_items, tasks, _FREQUENT_COMMIT_BATCH_COUNT * batch_interval_s
        )
        self._claims = RanchBatcher(self._commit_claims, tasks, commit_interval_s, self._count_failures)
        self._losses_by_ranch: dict[str, Batcher[tuple[LoadedRanch, StorageLoss], bool]] = defaultdict(
            lambda: Batcher(self._commit_losses, tasks, commit_interval_s)
        )
        self._escapes = RanchBatcher(self._commit_escapes, tasks, commit_interval_s)
        self._key_changes = RanchBatcher(self._commit_key_changes, tasks, commit_interval_s)
        self._rejections = RanchBatcher(self._commit_rejections, tasks, commit_interval_s)
        self._refusal_warning = ThrottledWarning("receipt_refused")

    def start_commits(self, ranch: LoadedRanch, commands: Commands) -> list[asyncio.Future[Any]]:
        """Return a shared future for each write in `commands`. Its result is None unless it is durable."""
        commits: list[asyncio.Future[Any]] = [self._submit_claim(ranch, claim) for claim in commands.claims]
        if loss := commands.storage_loss:
            losses = self._losses_by_ranch[ranch.ranch_id]
            commits.append(losses.submit((loss.dev_eui, loss.confirmed_version), (ranch, loss)))
        if contact := commands.escape_contact:
            commits.append(self._submit_escape(ranch, contact))
        if commands.possible_return:  # The key is unique, because a read in progress can precede the escape.
            commits.append(
                self._frequent_items.submit(object(), _PossibleReturn(ranch, *commands.possible_return))
            )
        if change := commands.key_change:
            commits.append(self._key_changes.submit(ranch.ranch_id, change, (ranch, change)))
        if rejection := commands.rejection:
            self._rejections.submit(ranch.ranch_id, rejection, (ranch, rejection))
        return commits

    def _submit_claim(self, ranch: LoadedRanch, claim: ReceiptClaim) -> asyncio.Future[Any]:
        if ranch.revision is None or not (found := ranch.reconciler.find_assignment(claim)):
            return self._submit_unverified_claim(ranch, claim)
        loaded = LoadedAssignment(ranch.ranch_id, ranch.revision, *found)
        # After an overload most uplinks follow a lost one. Their reads must leave room for the receipts.
        item = _LoadedClaim(ranch, claim, loaded)
        return self._frequent_items.submit(_get_claim_key(claim), item, 2 * MAX_QUEUE_LENGTH)

    def _submit_unverified_claim(self, ranch: LoadedRanch, claim: ReceiptClaim) -> asyncio.Future[Any]:
        return self._claims.submit(ranch.ranch_id, _get_claim_key(claim), (ranch, claim))

    def _submit_escape(self, ranch: LoadedRanch, contact: Contact) -> asyncio.Future[bool | None]:
        key = contact.dev_eui, contact.containment_reports
        return self._escapes.submit(ranch.ranch_id, key, (ranch, contact))

    async def _commit_frequent_items(self, batch: list[_LoadedClaim | _PossibleReturn]) -> Sequence[object]:
        claims = [(item.claim, item.loaded) for item in batch if isinstance(item, _LoadedClaim)]
        dev_euis = [item.dev_eui for item in batch if isinstance(item, _PossibleReturn)]
        try:
            with self._metrics.commit_duration.time():
                result = await record_loaded_claims(self._database, claims, self._fleet_key, dev_euis)
        except StoreUnavailableError:
            self._count_failures(len(claims))
            return ()
        claim_indexes = count()
        outcomes: list[object] = []
        for item in batch:
            if isinstance(item, _PossibleReturn):
                ranch, dev_eui, digest = item
                is_escaped = dev_eui in result.escaped_dev_euis
                contact = ranch.reconciler.resolve_possible_return(dev_eui, digest, is_escaped)
                outcomes.append(self._submit_escape(ranch, contact) if contact else True)
            elif next(claim_indexes) in result.recorded_indexes:
                self._resolve_claim(item.ranch, item.claim, ClaimResult.RECORDED)
                outcomes.append(ClaimResult.RECORDED)
            else:
                outcomes.append(self._submit_unverified_claim(item.ranch, item.claim))
        return outcomes

    async def _commit_escapes(self, batch: list[tuple[LoadedRanch, Contact]]) -> Sequence[bool]:
        contacts = [structs.replace(contact, ranch_id=ranch.ranch_id) for ranch, contact in batch]
        if self._contact_writes:
            await self._contact_writes.write_earlier_contacts({contact.dev_eui for contact in contacts})
        escaped_dev_euis = await write_contacts(self._database, contacts, BATCH_LOCK_TIMEOUT_S)
        for ranch, contact in batch:
            ranch.reconciler.resolve_escape(contact, contact.dev_eui in escaped_dev_euis)
        return [True] * len(batch)

    async def _commit_claims(self, batch: list[tuple[LoadedRanch, ReceiptClaim]]) -> Sequence[ClaimResult]:
        claims = [claim for _, claim in batch]
        with self._metrics.commit_duration.time():
            results = await record_claims(self._database, claims, self._fleet_key, BATCH_LOCK_TIMEOUT_S)
        outcomes = zip(claims, results, strict=True)
        if refused := [claim for claim, result in outcomes if result is not ClaimResult.RECORDED]:
            await record_refused_receipts(self._database, refused, BATCH_LOCK_TIMEOUT_S)
        for (ranch, claim), result in zip(batch, results, strict=True):
            self._resolve_claim(ranch, claim, result)
        return results

    def _resolve_claim(self, ranch: LoadedRanch, claim: ReceiptClaim, result: ClaimResult) -> None:
        ranch.reconciler.resolve_claim(claim, result)
        self._result_counters[result].inc()
        if result is not ClaimResult.RECORDED:
            self._refusal_warning.log(
                ranch_id=ranch.ranch_id, dev_eui=claim.dev_eui, version=claim.version, reason=result.value
            )
        elif not ranch.reconciler.is_awaited_in_herd(claim.dev_eui, claim.version):
            self._handle_herd_progress(ranch.ranch_id)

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


def _get_claim_key(claim: ReceiptClaim) -> Hashable:
    return claim.dev_eui, claim.kind, claim.version, claim.tag
