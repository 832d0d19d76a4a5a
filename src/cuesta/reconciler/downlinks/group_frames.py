"""Reserves gateways for frames to groups, which have an absolute time.

Capacity goes to whoever reserves it first. A collar's uplink can be answered only within seconds, so a frame
that is reserved a minute ahead precedes all unicast.
"""

from collections.abc import Sequence

from cuesta.lorawan.events import DownlinkFailed
from cuesta.lorawan.multicast import MIN_LEAD_TIME_S, MulticastFrame
from cuesta.reconciler.airtime.gateways import RanchGateways
from cuesta.reconciler.airtime.reservation import Transmission, build_reservation
from cuesta.reconciler.downlinks.machine import Downlink, DownlinkState, Signal
from cuesta.reconciler.downlinks.tracker import DownlinkTracker
from cuesta.reconciler.links.windows import Window
from cuesta.reconciler.settings import DeliverySettings

_FEW_SLOT_COUNT = 2
_MAX_WRITE_DELAY_S = 0.5  # The part of MIN_LEAD_TIME_S that the network server does not need.


class _GroupTransmission(Transmission):
    is_multicast = True


class GroupFrames:
    def __init__(self, settings: DeliverySettings, gateways: RanchGateways, tracker: DownlinkTracker) -> None:
        self._rx1_delay_s = settings.rx1_delay_s or DeliverySettings.rx1_delay_s
        self._gateways = gateways
        self._tracker = tracker
        self._submitted: dict[int, Downlink] = {}  # These frames have no result yet. The key is their id.

    def has_capacity(
        self,
        gateway_id: str,
        window: Window,
        transmit_at: float,
        payload_bytes: int,
        now: float,
        has_slot: bool = False,
    ) -> bool:
        frame = self._build_transmission(gateway_id, window, transmit_at, payload_bytes)
        gateway = frame.gateway
        off_time_factor = max(window.off_time_factor, window.gateway_off_time_factor)
        return (
            (has_slot or gateway.get_free_frame_count(frame.start) >= 1)
            and frame.airtime_s <= self._gateways.get_free_airtime_s(gateway, window.sub_band, now)
            and not gateway.schedule.find_overlap(frame.start, frame.airtime_s)
            and not gateway.schedule.breaks_off_time(frame.frame, off_time_factor)
        )

    def estimate_cost_s(self, gateway_id: str, transmit_at: float, now: float) -> float:
        return self._gateways.table[gateway_id].estimate_slot_cost_s(transmit_at - self._rx1_delay_s, now)

    def has_few_slots(self, gateway_id: str, transmit_at: float) -> bool:
        gateway = self._gateways.table[gateway_id]
        return gateway.get_free_frame_count(transmit_at - self._rx1_delay_s) <= _FEW_SLOT_COUNT

    def has_interference(
        self, gateway_id: str, window: Window, transmit_at: float, payload_bytes: int
    ) -> bool:
        transmission = self._build_transmission(gateway_id, window, transmit_at, payload_bytes)
        return transmission.gateway.find_interference(transmission.frame) is not None

    def reserve_frame(
        self,
        queue_key: str,
        gateway_ids: Sequence[str],
        window: Window,
        transmit_at: float,
        payload_bytes: int,
        now: float,
        has_slot: bool = False,
    ) -> Downlink | None:
        """Return None unless all gateways have capacity. A frame that is not submitted is released later.

        With `has_slot`, the frame replaces one that was reserved for this time. The count of frames
        has a margin, so it could refuse that slot now, although every later frame has left room for it.
        """
        self._tracker.expire_downlinks(now)
        if not all(
            self.has_capacity(gateway_id, window, transmit_at, payload_bytes, now, has_slot)
            for gateway_id in gateway_ids
        ):
            return None
        transmissions = [
            self._build_transmission(gateway_id, window, transmit_at, payload_bytes)
            for gateway_id in gateway_ids
        ]
        downlink = Downlink(
            queue_key,
            decided_at=now,
            timeout_at=transmit_at,
            payload_bytes=payload_bytes,
            reservation=build_reservation(transmissions),
            write_deadline=transmit_at - MIN_LEAD_TIME_S + _MAX_WRITE_DELAY_S,
            gateway_id=gateway_ids[0],
        )
        self._tracker.add_downlink(downlink)
        return downlink

    def cancel_frame(self, downlink: Downlink) -> None:
        self._tracker.cancel_downlink(downlink)

    def submit_frame(self, downlink: Downlink, frame: MulticastFrame) -> None:
        """Raise ValueError if `frame` needs more than was reserved. All of the reservation stays charged."""
        if downlink.state is not DownlinkState.RESERVED or downlink.reservation is None:
            return
        reserved_ids = {
            transmission.gateway.gateway_id for transmission in downlink.reservation.transmissions
        }
        if len(frame.payload) > downlink.payload_bytes or not reserved_ids.issuperset(frame.gateway_ids):
            raise ValueError(
                f"frame has {len(frame.payload)} bytes for {frame.gateway_ids}, but only "
                f"{downlink.payload_bytes} bytes are reserved on {sorted(reserved_ids)}"
            )
        downlink.request = frame
        self._submitted[downlink.downlink_id] = downlink
        self._tracker.schedule_write(downlink)

    def record_failure(self, event: DownlinkFailed) -> None:
        """The Things Stack accepts a frame, and then reports if no gateway can transmit it.

        The frame keeps its slot, because the usual cause is a downlink that the backend has not counted.
        """
        downlink = self._submitted.get(event.downlink_id or 0)
        if downlink and downlink.apply_signal(Signal.FAILED):
            downlink.error = event.reason

    def record_results(self, now: float) -> None:
        """Tell each gateway the results of its frames. One that is not refused by its time counts as sent."""
        for downlink in list(self._submitted.values()):
            if downlink.gateway_id and (downlink.error or downlink.timeout_at < now):
                del self._submitted[downlink.downlink_id]
                support = self._gateways.table[downlink.gateway_id].group_frames
                support.record_submission(bool(downlink.error), now)

    def _build_transmission(
        self, gateway_id: str, window: Window, transmit_at: float, payload_bytes: int
    ) -> Transmission:
        gateway = self._gateways.table[gateway_id]
        airtime_s = window.compute_airtime_s(payload_bytes)
        return _GroupTransmission(gateway, window, transmit_at - self._rx1_delay_s, airtime_s)
