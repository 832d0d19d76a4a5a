"""Charges the downlinks that the server sends besides the fragments, where the backend keeps the duty cycle.

No event reports a frame without a payload, such as a MAC command, but each advances its device's downlink
counter. So an uplink counts as answered by one until the counter has been read, after its receive windows. If
the counter shows a frame, the device's frame log gives its gateway and length. A frame that the log lacks is
assumed of every gateway that may have sent it (journal/unreported-downlinks.md).

The Things Stack has no such counters, so only the frames that its events report are charged.
"""

from collections import deque
from collections.abc import Callable, Sequence
from functools import lru_cache
from itertools import product
from math import inf

from cuesta.domain.airtime import FRAME_CHARGE_DURATION_S
from cuesta.domain.network_ids import DEFAULT_NETWORK_ID
from cuesta.domain.timestamps import MAX_WEBHOOK_LATENCY_S
from cuesta.lorawan.events import DownlinkSent, Join, NetworkEvent, Reception, Uplink
from cuesta.lorawan.regions import REGIONS
from cuesta.lorawan.server_records import DownlinkCounters, FrameLog, LoggedDownlink
from cuesta.protocol.fragment import PORT
from cuesta.reconciler.airtime.devices import CounterRead, Device, UnreadUplink
from cuesta.reconciler.airtime.gateways import Gateway, RanchGateways
from cuesta.reconciler.airtime.overdue_uplinks import MAX_UNREAD_AGE_S, READ_DELAY_S, OverdueUplinks
from cuesta.reconciler.airtime.reservation import Reservation, Transmission
from cuesta.reconciler.links.routes import list_possible_senders
from cuesta.reconciler.links.windows import Window, find_reported_window, find_window, list_windows
from cuesta.reconciler.settings import DeliverySettings

MAX_DEVICE_COUNT = 200_000
_MAC_FRAME_PAYLOAD_BYTES = 51  # More than 15 bytes of MAC commands are sent as a payload, on port 0.
_UPLINKS_PER_HOUR = 12
_MAX_UPLINKS_PER_HOUR = 3600  # A device waits at least 1 s for RX1. Earlier answers no longer count.
# Faster or shorter frames are too many for a log read each, so they keep the charge of their worst case.
_MIN_LOGGED_SPREADING_FACTOR = 10
_MIN_LOGGED_AIRTIME_S = 0.5
_MAX_INTERNED_TUPLE_COUNT = 4096
_MAX_CHARGED_TIMESTAMP_COUNT = 32


class OtherDownlinks:
    """Its owner reads the counters of `new_dev_euis` at once, and those of `due_reads` at their times."""

    def __init__(self, settings: DeliverySettings, gateways: RanchGateways) -> None:
        self.new_dev_euis: list[str] = []
        self.due_reads: deque[tuple[float, str]] = deque()
        self.overdue = OverdueUplinks()
        self.settings = settings
        self.network_id = DEFAULT_NETWORK_ID  # The caller sets this, and reads the counters there.
        self._gateways = gateways
        self._devices: dict[str, Device] = {}
        # Devices share equal tuples. One for each would lengthen every full garbage collection.
        self._intern_gateways = lru_cache(_MAX_INTERNED_TUPLE_COUNT)(tuple[Gateway, ...])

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
        previous = device.latest_uplink
        has_joined = (
            uplink.session_id != device.session_id
            if previous
            else self.overdue.is_watched(uplink.dev_eui) and uplink.frame_counter <= missed_count
        )
        frame_gap = uplink.frame_counter - previous.frame_counter if previous else 1
        self.overdue.remove_device(uplink.dev_eui, has_gap=has_joined or frame_gap != 1)
        device.has_unread_session |= has_joined
        lacks_join_event = has_joined and not device.has_join_event
        device.join_count += lacks_join_event
        device.has_join_event = False
        if uplink.session_id != device.session_id or not 0 <= device.frame_counter < uplink.frame_counter:
            self._assume_answers(_pop_unread_uplinks(device, inf), received_at)
            device.padded_frames = ()
            device.counters = None if uplink.frame_counter else DownlinkCounters(0, 0)
            device.first_unread_counter = uplink.frame_counter - min(missed_count, _UPLINKS_PER_HOUR)
            if uplink.frame_counter and self.settings.reads_downlink_counters:
                self.new_dev_euis.append(uplink.dev_eui)
        elif uplink.frame_counter > device.frame_counter + 1:
            device.has_missed_uplinks = True
        device.session_id = uplink.session_id
        device.frame_counter = uplink.frame_counter
        channel = uplink.frequency_hz, uplink.spreading_factor, uplink.bandwidth_hz
        if uplink.receptions and (windows := list_windows(self.settings, *channel)):
            gateways = self._list_gateways(uplink.receptions)
            unread = UnreadUplink(
                received_at, uplink.received_at, uplink.frame_counter, gateways, windows, reservation
            )
            device.latest_uplink = unread
            if not self.settings.reads_downlink_counters:
                self._charge_joins(device, received_at)
                return
            self._charge_answer(unread, 1)
            if device.has_failed_read:
                self._assume_answers([unread], received_at)
            if device.unread_uplinks:
                _pop_unread_uplinks(device, received_at - FRAME_CHARGE_DURATION_S)
            device.unread_uplinks += (unread,)
            self.due_reads.append((received_at + READ_DELAY_S, uplink.dev_eui))
            if windows[0].data_rate.spreading_factor >= _MIN_LOGGED_SPREADING_FACTOR:
                # Only two uplinks of one session show the interval, and a fragment shortens it.
                interval_s = 0.0
                if previous and not (reservation or has_joined):
                    interval_s = (received_at - previous.received_at) / max(frame_gap, 1)
                self.overdue.watch_device(uplink.dev_eui, received_at, uplink.received_at, interval_s)

    def record_copy(self, uplink: Uplink, receptions: Sequence[Reception]) -> None:
        """`receptions` are those of all copies of the device's latest uplink."""
        device = self._get_device(uplink.dev_eui)
        if latest := device.latest_uplink:
            is_unread = device.unread_uplinks[-1:] == (latest,)
            self._charge_answer(latest, -is_unread)
            latest.gateways = self._list_gateways(receptions) or latest.gateways
            self._charge_answer(latest, is_unread)

    def record_event(self, event: NetworkEvent, now: float, is_charged: bool = False) -> None:
        """`is_charged` means that `event` reports a frame that its own downlink accounts for."""
        if isinstance(event, Join):
            device = self._get_device(event.dev_eui)
            device.join_count += 1
            device.has_join_event = True
            if self.settings.reads_downlink_counters:
                self.due_reads.append((now + READ_DELAY_S, event.dev_eui))
                self._add_unread_join(device, now)
            else:
                self._charge_joins(device, now)
        elif isinstance(event, DownlinkSent):
            self._record_sent(self._get_device(event.dev_eui), event, now, is_charged)

    def record_own_frame(self, dev_eui: str, frame: Transmission, payload_bytes: int) -> None:
        """Let the next read refund the MAC commands that the answer to the latest uplink did not have."""
        if (
            frame.window.data_rate.spreading_factor >= _MIN_LOGGED_SPREADING_FACTOR
            and frame.airtime_s > frame.window.compute_airtime_s(payload_bytes)
        ):
            device = self._get_device(dev_eui)
            device.padded_frames = (*device.padded_frames[-_UPLINKS_PER_HOUR:], (device.frame_counter, frame))

    def pop_due_reads(self, now: float) -> list[str]:
        """Return the DevEUIs whose counters are due. An uplink with a sent event needs no read."""
        dev_euis = []
        while self.due_reads and self.due_reads[0][0] <= now:
            dev_eui = self.due_reads.popleft()[1]
            device = self._devices.get(dev_eui)
            if device and (
                device.unread_uplinks
                or device.join_count
                or device.has_missed_uplinks
                or device.padded_frames
            ):
                dev_euis.append(dev_eui)
        return dev_euis

    def clear_unanswered(
        self,
        dev_eui: str,
        is_unanswered: Callable[[str, Sequence[Gateway]], bool],
        requested_at: float,
        now: float,
    ) -> bool:
        """Revert the latest uplink's charge if `is_unanswered` holds for its device address and gateways.

        Return whether the device then needs no read. Its next read still covers that uplink.
        """
        device = self._get_device(dev_eui)
        if not device.unread_uplinks:
            return False
        earlier, uplink = device.unread_uplinks[:-1], device.unread_uplinks[-1]
        if (
            is_unanswered(device.session_id, uplink.gateways)
            and now - MAX_UNREAD_AGE_S <= uplink.received_at <= requested_at - READ_DELAY_S
            and abs(uplink.timestamp - uplink.received_at) <= MAX_WEBHOOK_LATENCY_S
            and device.session_id
            and (device.is_unreadable or (device.counters and not (earlier or device.has_failed_read)))
            and not (device.join_count or device.padded_frames or device.needs_log or uplink.reservation)
            and not (device.has_missed_uplinks or device.reported_counters)
        ):
            self._charge_answer(uplink, -1)
            device.unread_uplinks = earlier
            return True
        return False

    def request_reads(self, gateway_id: str, now: float) -> None:
        """Read each device of the gateway whose latest uplink has had no read, or assume its answer."""
        for dev_eui, device in self._devices.items():
            if (
                (latest := device.latest_uplink)
                and device.first_unread_counter <= latest.frame_counter
                and any(gateway.gateway_id == gateway_id for gateway in latest.gateways)
            ):
                device.has_missed_uplinks = True
                self.due_reads.append((now + READ_DELAY_S, dev_eui))
                if device.is_unreadable:
                    self._charge_gateways(latest.gateways, latest.window, now, 1)

    def record_counters(
        self, dev_eui: str, counters: DownlinkCounters, requested_at: float, latency_s: float = 0.0
    ) -> CounterRead | None:
        """Return None if nothing was sent. Otherwise pass the result to `charge_frames`."""
        device = self._get_device(dev_eui)
        device.has_missed_uplinks = device.has_failed_read = device.is_unreadable = False
        if _shows_no_answer(device, counters, requested_at):
            self._charge_answer(device.unread_uplinks[0], -1)
            device.unread_uplinks = device.reported_counters = ()
            device.first_unread_counter = device.frame_counter + 1
            return None
        join_count, device.join_count = device.join_count, 0
        if device.latest_uplink is None:
            return CounterRead(device, range(0), (), (), 0, join_count) if join_count else None
        previous, reported_counters = device.counters, device.reported_counters
        uplinks = _pop_unread_uplinks(device, requested_at - READ_DELAY_S)
        end = device.unread_uplinks[0].frame_counter if device.unread_uplinks else device.frame_counter + 1
        uplink_counters = range(device.first_unread_counter, end)[-_MAX_UPLINKS_PER_HOUR:]
        has_unlocated_fragment = False
        if previous is None:  # The missed uplinks were answered like those of the whole session.
            frame_count = len(uplink_counters) * min(counters.total / max(device.frame_counter, 1), 1.0)
        else:
            frame_count = min(counters.count_frames_since(previous, reported_counters), len(uplink_counters))
            # A fragment whose sent event is missing stays charged to every gateway, unless the log has it.
            reserved = [
                uplink.reservation
                for uplink in uplinks
                if uplink.reservation and uplink.reservation.is_charged
            ]
            has_unlocated_fragment = frame_count > 0 and any(
                airtime_s > _MIN_LOGGED_AIRTIME_S or account.is_busy(requested_at)
                for reservation in reserved
                for account, airtime_s in reservation.airtimes_s.items()
            )
            frame_count -= len(reserved)
        read = CounterRead(
            device, uplink_counters, uplinks, reported_counters, frame_count, join_count, device.padded_frames
        )
        device.first_unread_counter = end
        device.padded_frames = ()
        needs_log = device.needs_log and bool(uplinks)
        if previous is None:
            latest = device.latest_uplink
            answered_at = latest.received_at + self.settings.min_answer_delay_s
            is_slow = latest.window.data_rate.spreading_factor >= _MIN_LOGGED_SPREADING_FACTOR
            device.is_first_read_late = counters.total > 0 and requested_at + latency_s > answered_at
            device.needs_log = device.is_first_read_late or (counters.total > 0 and is_slow)
        elif needs_log:
            device.needs_log = False
        if previous is None or not device.unread_uplinks:  # `counters` can include a later uplink's answer.
            device.counters = counters
            device.reported_counters = ()
        if frame_count > 0 or read.join_count or read.padded_frames or needs_log or has_unlocated_fragment:
            return read
        for uplink in uplinks:
            self._charge_answer(uplink, -1)
        return None

    def record_failed_read(self, dev_eui: str, requested_at: float, is_denied: bool = False) -> None:
        """Assume the worst durably. No read of another tenant's device ever succeeds."""
        device = self._get_device(dev_eui)
        due = [
            uplink for uplink in device.unread_uplinks if uplink.received_at <= requested_at - READ_DELAY_S
        ]
        device.has_failed_read = True
        device.is_unreadable = is_denied and not (device.counters and device.counters.total)
        if device.is_unreadable:
            device.has_missed_uplinks, device.reported_counters = False, ()
        self._assume_answers(due, requested_at)
        self._charge_joins(device, requested_at)

    def charge_frames(self, read: CounterRead, log: FrameLog, now: float) -> None:
        """Charge the frames of `read` exactly if `log` has them, and otherwise at their worst."""
        device = read.device
        log = log.extend_counters(device.frame_counter, max(read.reported_counters, default=0))
        _refund_padding(read, log)
        if read.join_count and not device.join_count:
            _revert_unread_joins(device)
        for uplink in read.uplinks:
            self._charge_answer(uplink, -1)
        located_counters = self._locate_reserved_frames(read, log)
        joins = [accept for accept in log.join_accepts if accept.timestamp not in device.charged_timestamps]
        answers = [
            answer
            for answer in log.answers
            if answer.uplink_counter in read.uplink_counters
            and answer.uplink_counter not in located_counters
            and not _is_reported(answer, read.reported_counters)
        ]
        self._charge_logged_frames(device, joins + answers, now)
        unlogged_count = read.frame_count - len(answers)
        if not read.uplinks:  # The log is better than an estimate, as far back as it reaches.
            unlogged_counters = [
                counter for counter in read.uplink_counters if counter < log.first_uplink_counter
            ]
            unlogged_count = read.frame_count * len(unlogged_counters) / max(len(read.uplink_counters), 1)
        elif device.is_first_read_late and not device.needs_log:
            device.is_first_read_late = False
            unlogged_count += read.uplinks[0].frame_counter < log.first_uplink_counter
        for uplink in read.uplinks if unlogged_count > 0 else ():
            self._charge_gateways(uplink.gateways, uplink.window, now, 1)
        self._charge_unlocated_frames(device, max(unlogged_count - len(read.uplinks), 0), now)
        unlogged_join_count = max(read.join_count - len(joins) - device.charged_join_count, 0)
        if read.join_count:
            device.charged_join_count = 0
        if device.latest_uplink:
            self._charge_unlocated_frames(device, unlogged_join_count, now)
        else:
            device.join_count += unlogged_join_count

    def has_unheard_frames(self, dev_eui: str, counters: DownlinkCounters) -> bool:
        """Return whether `counters`, of an overdue device, can include a frame that is not charged."""
        device = self._get_device(dev_eui)
        return counters != device.overdue_counters and (
            device.counters is None
            or device.has_unread_session
            or counters.session_id not in ("", device.session_id)
            or counters.count_frames_since(device.counters, device.reported_counters) > 0
        )

    def charge_unheard_frames(
        self, dev_eui: str, counters: DownlinkCounters, log: FrameLog, accounted_timestamp: float, now: float
    ) -> None:
        """Charge the frames that an overdue device's `log` has after `accounted_timestamp`."""
        device = self._get_device(dev_eui)
        log = log.extend_counters(0, max(device.reported_counters, default=0))
        answers = [answer for answer in log.answers if not _is_reported(answer, device.reported_counters)]
        frames = [frame for frame in log.join_accepts + answers if frame.timestamp > accounted_timestamp]
        device.charged_join_count += sum(
            accept.timestamp > accounted_timestamp and accept.timestamp not in device.charged_timestamps
            for accept in log.join_accepts
        )
        self._charge_logged_frames(device, frames, now)
        if log != FrameLog():
            device.overdue_counters, device.has_unread_session = counters, False

    def _charge_logged_frames(self, device: Device, frames: list[LoggedDownlink], now: float) -> None:
        latest = device.latest_uplink
        # Without an uplink the server's clock is unknown, so the last frame counts as sent now.
        last_timestamp = max((frame.timestamp for frame in frames), default=0.0)
        clock_offset_s = latest.received_at - latest.timestamp if latest else now - last_timestamp
        frames = [frame for frame in frames if frame.timestamp not in device.charged_timestamps]
        timestamps = sorted([*device.charged_timestamps, *(frame.timestamp for frame in frames)])
        device.charged_timestamps = tuple(timestamps[-_MAX_CHARGED_TIMESTAMP_COUNT:])
        for frame in frames:
            if window := find_window(self.settings, frame.channel):
                gateway = self._gateways.table[frame.gateway_id]
                account = self._gateways.use_account(gateway, window.sub_band, now)
                sent_at = min(frame.timestamp + clock_offset_s, now)
                account.charge_other_frames(sent_at, window.compute_airtime_s(frame.payload_bytes))

    def _locate_reserved_frames(self, read: CounterRead, log: FrameLog) -> list[int]:
        """Limit each reservation without a sent event to its logged frame. Return their uplinks' counters."""
        frames = {answer.uplink_counter: answer for answer in log.answers}
        counters = []
        for uplink in read.uplinks:
            reservation, frame = uplink.reservation, frames.get(uplink.frame_counter)
            if not (frame and reservation and reservation.is_charged) or reservation.covers_later_uplinks:
                continue
            window = find_window(self.settings, frame.channel)
            if window and 0 <= frame.timestamp - uplink.timestamp < READ_DELAY_S:
                account = self._gateways.table[frame.gateway_id].get_account(window.sub_band)
                reservation.limit_airtimes({account: window.compute_airtime_s(frame.payload_bytes)})
                counters.append(uplink.frame_counter)
        return counters

    def _charge_answer(self, uplink: UnreadUplink, sign: int) -> None:
        """Add or revert the charge for the MAC commands that may have answered `uplink`."""
        if not sign or (uplink.reservation and not uplink.is_assumed):
            return
        window = uplink.windows[0]
        sub_band, airtime_s = window.sub_band, sign * window.compute_airtime_s(_MAC_FRAME_PAYLOAD_BYTES)
        expires_at = uplink.received_at + FRAME_CHARGE_DURATION_S
        for gateway in uplink.gateways:
            account = gateway.accounts.get(sub_band) or gateway.get_account(sub_band)
            if uplink.is_assumed:
                account.charge_other_frames(uplink.received_at, airtime_s, is_assumed=True)
            else:
                account.unread.add_charge(expires_at, airtime_s)

    def _assume_answers(self, uplinks: Sequence[UnreadUplink], now: float) -> None:
        for uplink in uplinks:
            if not (uplink.is_assumed or (uplink.reservation and uplink.reservation.is_charged)):
                self._charge_answer(uplink, -1)
                uplink.is_assumed = True
                self._charge_answer(uplink, 1)
                for gateway in uplink.gateways:
                    self._gateways.use_account(gateway, uplink.window.sub_band, now)

    def _add_unread_join(self, device: Device, now: float) -> None:
        if latest := device.latest_uplink:
            for gateway, window in product(latest.gateways, self._list_possible_windows(latest)):
                account = gateway.get_account(window.sub_band)
                charge = now + FRAME_CHARGE_DURATION_S, window.compute_airtime_s(_MAC_FRAME_PAYLOAD_BYTES)
                account.unread.add_charge(*charge)
                device.join_charges += ((account, *charge),)

    def _charge_joins(self, device: Device, now: float) -> None:
        """Charge the join accepts at their worst, once an uplink has shown the device's gateways."""
        if device.latest_uplink:
            self._charge_unlocated_frames(device, device.join_count, now)
            device.join_count = 0
            _revert_unread_joins(device)

    def _charge_unlocated_frames(self, device: Device, count: float, now: float) -> None:
        if count and (latest := device.latest_uplink):
            for window in self._list_possible_windows(latest):
                self._charge_gateways(latest.gateways, window, now, count)

    def _list_possible_windows(self, latest: UnreadUplink) -> list[Window]:
        """List a window in each sub-band, at the data rate of `latest`, for a frame of an unknown channel."""
        windows = {
            window.sub_band: window
            for frequency_hz in REGIONS[self.settings.region].uplink_frequencies_hz
            for window in list_windows(self.settings, frequency_hz, *latest.window.data_rate)[:1]
        }
        return list(windows.values())

    def _get_device(self, dev_eui: str) -> Device:
        device = self._devices.get(dev_eui)
        if device is None:
            if len(self._devices) >= MAX_DEVICE_COUNT:
                self._devices.clear()  # The unread uplinks of the removed devices stay charged.
            device = self._devices[dev_eui] = Device()
        return device

    def _list_gateways(self, receptions: Sequence[Reception]) -> tuple[Gateway, ...]:
        table = self._gateways.table
        gateways = tuple([table[reception.gateway_id] for reception in list_possible_senders(receptions)])
        return self._intern_gateways(gateways)

    def _record_sent(self, device: Device, event: DownlinkSent, now: float, is_charged: bool) -> None:
        if event.downlink_counter is not None:
            device.reported_counters = (*device.reported_counters[-255:], event.downlink_counter)
        for unread in device.unread_uplinks[-1:]:
            if 0 <= event.sent_at - unread.timestamp < READ_DELAY_S:  # An uplink has at most one answer.
                device.unread_uplinks = device.unread_uplinks[:-1]
                self._charge_answer(unread, -1)
        # Where items do not expire, an earlier owner's reservation covers every way of sending its item.
        if is_charged or (event.is_own(PORT) and not self.settings.profile.can_expire_items):
            return
        latest = device.latest_uplink
        if event.gateway_id and (window := find_reported_window(self.settings, event)):
            routes = [(self._gateways.table[event.gateway_id], window)]
        else:
            routes = list(product(latest.gateways, latest.windows)) if latest else []
        # The event omits the payload's length, so only an empty frame on the likeliest route is spent.
        for index, (gateway, window) in enumerate(routes):
            account = self._gateways.use_account(gateway, window.sub_band, now)
            spent_s = 0.0 if index else window.compute_airtime_s(0)
            if spent_s:
                account.charge_other_frames(now, spent_s)
            account.charge_other_frames(
                now, window.compute_airtime_s(window.payload_limit) - spent_s, is_assumed=True
            )

    def _charge_gateways(self, gateways: Sequence[Gateway], window: Window, now: float, count: float) -> None:
        for gateway in gateways:
            account = self._gateways.use_account(gateway, window.sub_band, now)
            account.charge_other_frames(
                now, count * window.compute_airtime_s(_MAC_FRAME_PAYLOAD_BYTES), is_assumed=True
            )


def _shows_no_answer(device: Device, counters: DownlinkCounters, requested_at: float) -> bool:
    """Return whether the only unread uplink is due and `counters` are unchanged, as after most uplinks."""
    return (
        counters == device.counters
        and len(device.unread_uplinks) == 1
        and device.unread_uplinks[0].received_at <= requested_at - READ_DELAY_S
        and not (device.join_count or device.padded_frames or device.needs_log)
    )


def _is_reported(frame: LoggedDownlink, reported_counters: Sequence[int]) -> bool:
    """Return whether a reservation or a sent event accounts for `frame`."""
    return bool(frame.port) and (frame.port == PORT or frame.counter in reported_counters)


def _revert_unread_joins(device: Device) -> None:
    for account, expires_at, airtime_s in device.join_charges:
        account.unread.add_charge(expires_at, -airtime_s)
    device.join_charges = ()


def _refund_padding(read: CounterRead, log: FrameLog) -> None:
    sizes = {
        (answer.uplink_counter, answer.gateway_id, answer.channel.data_rate): answer.payload_bytes
        for answer in log.answers
        if answer.port == PORT
    }
    for uplink_counter, frame in read.padded_frames:
        gateway, window = frame.gateway, frame.window
        if size := sizes.get((uplink_counter, gateway.gateway_id, window.data_rate)):
            account = gateway.get_account(window.sub_band)
            account.charge_frames(frame.start, window.compute_airtime_s(size) - frame.airtime_s)


def _pop_unread_uplinks(device: Device, until: float) -> list[UnreadUplink]:
    uplinks = [uplink for uplink in device.unread_uplinks if uplink.received_at <= until]
    device.unread_uplinks = tuple([uplink for uplink in device.unread_uplinks if uplink.received_at > until])
    return uplinks
