"""Charges the downlinks that ChirpStack sends besides the fragments, where the backend keeps the duty cycle.

No event reports a frame without a payload, such as a MAC command or an acknowledgement, but each advances its
device's downlink counter. So an uplink counts as answered by one until the counter has been read, after its
receive windows (journal/unreported-downlinks.md).
"""

from collections import deque
from collections.abc import Sequence

from msgspec import Struct

from cuesta.lorawan.events import DownlinkCounters, DownlinkSent, Join, NetworkEvent, Reception, Uplink
from cuesta.lorawan.regions import REGIONS
from cuesta.reconciler.airtime.gateways import Gateway, RanchGateways
from cuesta.reconciler.airtime.ledger import FRAME_CHARGE_DURATION_S
from cuesta.reconciler.airtime.reservation import Reservation
from cuesta.reconciler.links.routes import list_candidates
from cuesta.reconciler.links.windows import Window, find_reported_window, list_windows
from cuesta.reconciler.settings import DeliverySettings

READ_DELAY_S = 7.0  # With an RX1 delay of 5 s, RX2 opens 6 s after the uplink.
MAX_DEVICE_COUNT = 200_000
# Payloads of data frames as long as a frame with 15 bytes of MAC commands, and as a join accept.
_MAC_FRAME_PAYLOAD_BYTES = 14
_JOIN_ACCEPT_PAYLOAD_BYTES = 20
_UPLINKS_PER_HOUR = 12


class _UnreadUplink(Struct, gc=False):
    received_at: float
    timestamp: float  # On the network server's clock.
    gateways: tuple[Gateway, ...]  # The server selects one at random.
    window: Window
    reservation: Reservation | None  # That of the fragment that should answer it.

    def add_unread_airtime(self, sign: int) -> None:
        airtime_s = sign * self.window.compute_airtime_s(_MAC_FRAME_PAYLOAD_BYTES)
        for gateway in () if self.reservation else self.gateways:
            charges = gateway.get_account(self.window.sub_band).unread
            charges.add_charge(self.received_at + FRAME_CHARGE_DURATION_S, airtime_s)


class _Device(Struct, gc=False):
    session_id: str = ""
    frame_counter: int = -1
    counters: DownlinkCounters | None = None  # As last read in this session.
    uplink_count: int = 0  # Since then, with those that no node has handled.
    reported_counters: tuple[int, ...] = ()  # Of the sent events since then.
    unread_uplinks: tuple[_UnreadUplink, ...] = ()
    latest_uplink: _UnreadUplink | None = None
    join_count: int = 0  # Not charged yet, because no uplink has shown the device's gateways.


class OtherDownlinks:
    """Its owner reads the counters of `new_dev_euis` at once, and those of `due_reads` at their times."""

    def __init__(self, settings: DeliverySettings, gateways: RanchGateways) -> None:
        self.new_dev_euis: list[str] = []
        self.due_reads: deque[tuple[float, str]] = deque()
        self._settings = settings
        self._gateways = gateways
        self._devices: dict[str, _Device] = {}

    def record_uplink(
        self,
        uplink: Uplink,
        received_at: float,
        missed_count: int = 0,
        reservation: Reservation | None = None,
    ) -> None:
        """`missed_count` uplinks directly before this one have reached no node."""
        device = self._get_device(uplink.dev_eui)
        if (uplink.session_id, uplink.frame_counter) == (device.session_id, device.frame_counter):
            return
        if uplink.session_id != device.session_id or device.frame_counter < 0:
            self._charge_answers(self._pop_unread_uplinks(device, received_at), 1.0)
            device.counters = None if uplink.frame_counter else DownlinkCounters(0, 0)
            device.uplink_count = 0
            if uplink.frame_counter:
                self.new_dev_euis.append(uplink.dev_eui)
        device.session_id, device.frame_counter = uplink.session_id, uplink.frame_counter
        device.uplink_count += min(missed_count, _UPLINKS_PER_HOUR) + 1
        channel = uplink.frequency_hz, uplink.spreading_factor, uplink.bandwidth_hz
        if uplink.receptions and (windows := list_windows(self._settings, *channel)):
            gateways = self._list_gateways(uplink.receptions, uplink.spreading_factor)
            unread = _UnreadUplink(received_at, uplink.received_at, gateways, windows[0], reservation)
            unread.add_unread_airtime(1)
            if device.unread_uplinks:
                self._pop_unread_uplinks(device, received_at - FRAME_CHARGE_DURATION_S)
            device.unread_uplinks += (unread,)
            device.latest_uplink = unread
            self.due_reads.append((received_at + READ_DELAY_S, uplink.dev_eui))
            self._charge_join_accepts(device, received_at)

    def record_copy(self, uplink: Uplink, receptions: Sequence[Reception]) -> None:
        """`receptions` are those of all copies of the device's latest uplink."""
        for unread in self._get_device(uplink.dev_eui).unread_uplinks[-1:]:
            unread.add_unread_airtime(-1)
            unread.gateways = self._list_gateways(receptions, uplink.spreading_factor) or unread.gateways
            unread.add_unread_airtime(1)

    def record_event(self, event: NetworkEvent, now: float, is_fragment: bool = False) -> None:
        if isinstance(event, Join):
            device = self._get_device(event.dev_eui)
            device.join_count += 1
            self._charge_join_accepts(device, now)
        elif isinstance(event, DownlinkSent):
            self._record_sent(self._get_device(event.dev_eui), event, now, is_fragment)

    def pop_due_reads(self, now: float) -> list[str]:
        """Return the DevEUIs whose counters are due. An uplink with a sent event needs no read."""
        dev_euis = []
        while self.due_reads and self.due_reads[0][0] <= now:
            dev_eui = self.due_reads.popleft()[1]
            if self._get_device(dev_eui).unread_uplinks:
                dev_euis.append(dev_eui)
        return dev_euis

    def record_counters(self, dev_eui: str, counters: DownlinkCounters, requested_at: float) -> None:
        device = self._get_device(dev_eui)
        previous, device.counters = device.counters, counters
        uplinks = self._pop_unread_uplinks(device, requested_at - READ_DELAY_S)
        uplink_count = device.uplink_count - len(device.unread_uplinks)
        device.uplink_count -= uplink_count
        if previous is None:
            if device.latest_uplink and uplink_count:  # They were answered like those of the whole session.
                ratio = min(sum(counters) / max(device.frame_counter, 1), 1.0)
                self._charge_answers([device.latest_uplink], ratio, uplink_count)
            return
        reported_counters, device.reported_counters = device.reported_counters, ()
        frame_count = counters.count_frames_since(previous, reported_counters)
        # A fragment stays charged for as long as its sent event is missing.
        frame_count -= sum(bool(each.reservation and each.reservation.is_charged) for each in uplinks)
        if uplinks and frame_count > 0:
            ratio = min(frame_count, uplink_count) / len(uplinks)
            self._charge_answers(uplinks, min(ratio, 1.0), max(ratio, 1.0))

    def _get_device(self, dev_eui: str) -> _Device:
        device = self._devices.get(dev_eui)
        if device is None:
            if len(self._devices) >= MAX_DEVICE_COUNT:
                self._devices.clear()  # Their unread uplinks stay charged.
            device = self._devices[dev_eui] = _Device()
        return device

    def _list_gateways(self, receptions: Sequence[Reception], spreading_factor: int) -> tuple[Gateway, ...]:
        candidates = list_candidates(self._settings, receptions, spreading_factor)
        return tuple([self._gateways.table[reception.gateway_id] for reception in candidates])

    def _pop_unread_uplinks(self, device: _Device, until: float) -> list[_UnreadUplink]:
        uplinks = [each for each in device.unread_uplinks if each.received_at <= until]
        device.unread_uplinks = tuple([each for each in device.unread_uplinks if each.received_at > until])
        for uplink in uplinks:
            uplink.add_unread_airtime(-1)
        return uplinks

    def _record_sent(self, device: _Device, event: DownlinkSent, now: float, is_fragment: bool) -> None:
        if event.downlink_counter is not None:
            device.reported_counters = (*device.reported_counters[-255:], event.downlink_counter)
        for unread in device.unread_uplinks[-1:]:
            if 0 <= event.sent_at - unread.timestamp < READ_DELAY_S:  # An uplink has at most one answer.
                device.unread_uplinks = device.unread_uplinks[:-1]
                unread.add_unread_airtime(-1)
        if not is_fragment and event.gateway_id and (window := find_reported_window(self._settings, event)):
            account = self._gateways.use_account(self._gateways.table[event.gateway_id], window.sub_band, now)
            # The event omits the payload's length.
            account.charge_frames(now, window.compute_airtime_s(window.payload_limit))

    def _charge_answers(self, uplinks: Sequence[_UnreadUplink], ratio: float, count: float = 1.0) -> None:
        """Charge `count` frames for each of `uplinks`, each of which was sent with probability `ratio`."""
        for uplink in uplinks if ratio else ():
            self._charge_gateways(
                uplink.gateways, uplink.window, uplink.received_at, _MAC_FRAME_PAYLOAD_BYTES, ratio, count
            )

    def _charge_join_accepts(self, device: _Device, now: float) -> None:
        """No event has the route of a join accept, so each sub-band is charged at the latest data rate."""
        if not (device.join_count and (uplink := device.latest_uplink)):
            return
        windows = {
            window.sub_band: window
            for frequency_hz in REGIONS[self._settings.region].uplink_frequencies_hz
            for window in list_windows(self._settings, frequency_hz, *uplink.window.data_rate)[:1]
        }
        for window in windows.values():
            self._charge_gateways(
                uplink.gateways, window, now, _JOIN_ACCEPT_PAYLOAD_BYTES, 1.0, device.join_count
            )
        device.join_count = 0

    def _charge_gateways(
        self,
        gateways: Sequence[Gateway],
        window: Window,
        now: float,
        payload_bytes: int,
        ratio: float,
        count: float,
    ) -> None:
        for gateway in gateways:
            account = self._gateways.use_account(gateway, window.sub_band, now)
            account.charge_frames(now, window.compute_airtime_s(payload_bytes), ratio / len(gateways), count)
