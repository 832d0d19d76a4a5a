"""One collar as its ranch's owner knows it: the durable record, and what the latest uplinks reported."""

from collections.abc import Iterable
from operator import attrgetter

from msgspec import Struct, field, structs

from cuesta.lorawan.events import Reception, Uplink
from cuesta.protocol.fence import Assignment
from cuesta.protocol.records import ClaimResult, CollarRecord, Condition, Contact, ReceiptClaim, StorageLoss
from cuesta.protocol.report import (
    NO_TRANSFER,
    ActiveSection,
    Receipt,
    Report,
    TelemetrySection,
    TransferSection,
    TransferState,
)
from cuesta.protocol.tags import ReceiptKind
from cuesta.reconciler.uplink_loss import LinkHistory

_COPY_WINDOW_S = 2.0  # Each gateway's copy of an uplink may have a timestamp of its own.
_get_gateway_id = attrgetter("gateway_id")
_get_signal_dbm = attrgetter("signal_dbm")


class CollarState(Struct, gc=False):
    record: CollarRecord
    last_seen_at: float
    frame_counter: int | None = None
    link: LinkHistory = field(default_factory=LinkHistory)
    # The strongest first. Unlike a list, a tuple of them is not tracked by the garbage collector.
    receptions: tuple[Reception, ...] = ()
    has_separate_copies: bool = False  # The network server sends one webhook per gateway.
    frequency_hz: int = 0
    spreading_factor: int = 0
    bandwidth_hz: int = 0
    active: ActiveSection | None = None
    progress: TransferSection = NO_TRANSFER
    stored: Receipt | None = None
    telemetry: TelemetrySection | None = None
    is_malformed: bool = False
    # Verdicts that `record` does not show, so that repeating the acknowledgement costs no query.
    settled_receipts: tuple[Receipt, ...] = ()
    settled_loss_version: int = 0
    invalid_receipt: Receipt | None = None  # Its tag does not match the registered key.

    def update_record(self, record: CollarRecord) -> None:
        """Replace the record. It may have been read before the latest receipt was committed."""
        known = self.record
        if known.confirmed_version > record.confirmed_version:
            record = structs.replace(
                record, confirmed_version=known.confirmed_version, confirmed_at=known.confirmed_at
            )
        self.record = record
        self.last_seen_at = max(self.last_seen_at, record.last_seen_at, record.confirmed_at)
        self.settled_receipts, self.invalid_receipt = (), None

    def apply_uplink(self, uplink: Uplink, report: Report | None) -> None:
        """Apply an uplink that is newer than all earlier ones. `report` is None if it has none."""
        self.last_seen_at = uplink.received_at
        self.frame_counter = uplink.frame_counter
        self.receptions = _sort_receptions(uplink.receptions)
        self.frequency_hz = uplink.frequency_hz
        self.spreading_factor = uplink.spreading_factor
        self.bandwidth_hz = uplink.bandwidth_hz
        if report is not None:
            self.active = report.active or self.active
            self.progress = report.progress or NO_TRANSFER  # A transfer in progress is in every report.
            self.stored = report.stored or self.stored
            self.telemetry = report.telemetry or self.telemetry

    def merge_copy(self, uplink: Uplink) -> bool:
        """If `uplink` is another copy of the latest one, add its gateways and return True."""
        if (
            uplink.frame_counter != self.frame_counter
            or abs(uplink.received_at - self.last_seen_at) > _COPY_WINDOW_S
        ):
            return False
        receptions = merge_receptions(self.receptions, uplink.receptions)
        self.has_separate_copies |= len(receptions) > len(self.receptions)
        self.receptions = receptions
        return True

    def select_target(self, now: float) -> Assignment | None:
        """Return what the collar should receive: the newest assignment that is due, else the next one."""
        record = self.record
        active_version = max(record.confirmed_version, self.active.receipt.version if self.active else 0)
        target = None
        for assignment in record.assignments:
            if assignment.version > active_version and (not target or (assignment.activate_at or 0) <= now):
                target = assignment
        stored_version = self.stored.version if self.stored else record.stored_version
        return target if target and target.version > stored_version else None

    def list_claims(self, uplink: Uplink, report: Report, received_at: float) -> list[ReceiptClaim]:
        """List the acknowledgements in `report` that are not known to be durable or refused."""
        receipts = []
        if report.active and report.active.receipt.version not in (0, self.record.confirmed_version):
            receipts.append((ReceiptKind.CONFIRMED, report.active.receipt))
        if report.stored and report.stored.version not in (0, self.record.stored_version):
            receipts.append((ReceiptKind.STORED, report.stored))
        if not receipts:
            return []
        if report.active and self.active and report.active.receipt.version > self.active.receipt.version:
            # After an earlier receipt time, a duplicate of the latest uplink would count as a storage loss.
            received_at = max(received_at, self.last_seen_at)
        gateway_ids = tuple(reception.gateway_id for reception in uplink.receptions)
        return [
            ReceiptClaim(uplink.dev_eui, kind, receipt.version, receipt.tag, received_at, gateway_ids)
            for kind, receipt in receipts
            if receipt not in self.settled_receipts
        ]

    def settle_claim(self, claim: ReceiptClaim, result: ClaimResult) -> None:
        record = self.record
        is_recorded = result is ClaimResult.RECORDED
        if is_recorded and claim.kind is ReceiptKind.STORED and claim.version >= record.stored_version:
            self.record = structs.replace(record, stored_version=claim.version)
        elif is_recorded and claim.kind is ReceiptKind.CONFIRMED and claim.version > record.confirmed_version:
            self.record = structs.replace(
                record,
                confirmed_version=claim.version,
                confirmed_at=claim.received_at,
                assignments=tuple(item for item in record.assignments if item.version > claim.version),
            )
        elif (receipt := Receipt(claim.version, claim.tag)) not in self.settled_receipts:
            self.settled_receipts = (receipt, *self.settled_receipts[: len(ReceiptKind) - 1])
            if result is ClaimResult.INVALID_TAG and self._is_reported(receipt):
                self.invalid_receipt = receipt

    def _is_reported(self, receipt: Receipt) -> bool:
        return receipt in (self.stored, self.active and self.active.receipt)

    def detect_storage_loss(self, report: Report, received_at: float) -> StorageLoss | None:
        record = self.record
        if (
            report.active
            and report.active.receipt.version < record.confirmed_version != self.settled_loss_version
            and received_at > record.confirmed_at
        ):
            return StorageLoss(record.dev_eui, record.confirmed_version, received_at)
        return None

    def build_contact(self, condition: Condition | None) -> Contact:
        active, progress, telemetry = self.active, self.progress, self.telemetry
        transfer = progress.transfer if progress.state is TransferState.RECEIVING else None
        reception = self.receptions[0] if self.receptions else None
        if self.invalid_receipt and self._is_reported(self.invalid_receipt):
            condition = Condition.KEY_MISMATCH
        return Contact(
            dev_eui=self.record.dev_eui,
            seen_at=self.last_seen_at,
            position=telemetry.position if telemetry else None,
            battery_percent=telemetry.battery_percent if telemetry else None,
            containment=active.containment if active else None,
            reported_version=active.receipt.version if active else None,
            reported_stored_version=self.stored.version if self.stored else None,
            gateway_id=reception.gateway_id if reception else None,
            rssi_dbm=reception.rssi_dbm if reception else None,
            received_fragment_count=progress.bitmap.bit_count(),
            fragment_count=transfer.fragment_count if transfer else 0,
            condition=Condition.MALFORMED_REPORT if self.is_malformed else condition,
        )


def merge_receptions(receptions: tuple[Reception, ...], others: Iterable[Reception]) -> tuple[Reception, ...]:
    """Add the gateways that only `others` has."""
    merged, gateway_ids = list(receptions), set(map(_get_gateway_id, receptions))
    for other in others:
        if other.gateway_id not in gateway_ids:
            merged.append(other)
    return _sort_receptions(merged)


def _sort_receptions(receptions: Iterable[Reception]) -> tuple[Reception, ...]:
    return tuple(sorted(receptions, key=_get_signal_dbm, reverse=True))
