"""One collar's latest uplinks and downlinks, and why it is waiting. Only its owner's memory holds them."""

import struct

from msgspec import Struct

from cuesta.delivery_states import DownlinkState, WaitingReason
from cuesta.reconciler.collars.state import CollarState
from cuesta.reconciler.downlinks.tracker import HISTORY_LENGTH, DownlinkQueue
from cuesta.reconciler.transfers.delivery import Delivery

# The fields of TracedUplink, with an index for the gateway. As objects they would take six times
# the memory.
_UPLINK_RECORD = struct.Struct("<dIB?IIff")
_EARLIER_RECORD_BYTES = (HISTORY_LENGTH - 1) * _UPLINK_RECORD.size
_REASONS_BY_STATE = {
    DownlinkState.SENT: WaitingReason.AWAITING_REPORT,
    DownlinkState.REFUSED: WaitingReason.SERVER_UNAVAILABLE,
    DownlinkState.REJECTED: WaitingReason.SERVER_REJECTS,
    DownlinkState.FAILED: WaitingReason.GATEWAY_FAILED,
    DownlinkState.CANCELLED: WaitingReason.AWAITING_REPORT,
}


class TracedUplink(Struct, frozen=True):
    received_at: float
    frame_counter: int
    spreading_factor: int
    is_late: bool
    gateway_count: int
    gateway_id: str | None
    rssi_dbm: float | None
    snr_db: float | None


class TracedDownlink(Struct, frozen=True):
    downlink_id: int
    decided_at: float
    version: int | None
    fragment_index: int | None
    payload_bytes: int
    gateway_id: str | None
    state: DownlinkState
    error: str | None


class DeliveryTrace(Struct, frozen=True):
    waiting_reason: WaitingReason | None
    retry_at: float | None
    target_version: int | None
    fragment_count: int
    held_fragment_indices: list[int]
    uplinks: list[TracedUplink]  # The lists of a trace have the newest entry first.
    downlinks: list[TracedDownlink]


class UplinkLog:
    def __init__(self) -> None:
        self._gateway_indices: dict[str, int] = {}

    def record_uplink(self, collar: CollarState) -> None:
        gateway_index, rssi_dbm, snr_db = 0, 0.0, 0.0
        if receptions := collar.receptions:
            best, indices = receptions[0], self._gateway_indices
            gateway_index = indices.setdefault(best.gateway_id, len(indices))
            rssi_dbm, snr_db = best.rssi_dbm, best.snr_db
        record = _UPLINK_RECORD.pack(
            collar.uplink_at,
            collar.frame_counter,
            collar.spreading_factor,
            collar.is_webhook_late,
            len(receptions),
            gateway_index,
            rssi_dbm,
            snr_db,
        )
        collar.uplink_records = record + collar.uplink_records[:_EARLIER_RECORD_BYTES]

    def list_uplinks(self, collar: CollarState) -> list[TracedUplink]:
        gateway_ids = list(self._gateway_indices)
        records = _UPLINK_RECORD.iter_unpack(collar.uplink_records)
        return [
            TracedUplink(
                time,
                counter,
                spreading_factor,
                is_late,
                count,
                gateway_id=gateway_ids[index] if count else None,
                rssi_dbm=round(rssi_dbm, 2) if count else None,
                snr_db=round(snr_db, 2) if count else None,
            )
            for time, counter, spreading_factor, is_late, count, index, rssi_dbm, snr_db in records
        ]


def build_trace(
    delivery: Delivery | None, queue: DownlinkQueue, uplinks: list[TracedUplink]
) -> DeliveryTrace:
    downlinks = [
        TracedDownlink(
            downlink.downlink_id,
            downlink.decided_at,
            downlink.fragment.transfer.version if downlink.fragment else None,
            downlink.fragment.fragment_index if downlink.fragment else None,
            downlink.payload_bytes,
            downlink.gateway_id,
            downlink.state,
            downlink.error,
        )
        for downlink in reversed(queue.downlinks)
    ]
    if delivery is None:
        return DeliveryTrace(None, None, None, 0, [], uplinks, downlinks)
    reason = delivery.waiting_reason
    transfer = delivery.plan.transfer
    if reason is WaitingReason.DOWNLINK_QUEUED and downlinks:
        reason = _REASONS_BY_STATE.get(downlinks[0].state, reason)
    missing_indices = delivery.list_missing_fragments(transfer)
    return DeliveryTrace(
        reason,
        delivery.retry_at if reason is WaitingReason.BACKING_OFF else None,
        delivery.assignment.version,
        transfer.fragment_count,
        [index for index in range(transfer.fragment_count) if index not in missing_indices],
        uplinks,
        downlinks,
    )
