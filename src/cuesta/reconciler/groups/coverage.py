"""Predicts which collars a gateway's group frame reaches, including collars that it did not hear."""

from bisect import bisect
from collections import defaultdict
from collections.abc import Iterable, Sequence
from functools import lru_cache
from math import inf
from statistics import fmean

from cuesta.lorawan.airtime import DataRate, compute_uplink_airtime_s
from cuesta.lorawan.events import PathRank, Reception
from cuesta.lorawan.regions import REGIONS
from cuesta.lorawan.sensitivity import GATEWAY_SENSITIVITY_DBM
from cuesta.protocol.fragment import MAX_FRAGMENT_BYTES
from cuesta.protocol.v3.membership import Group
from cuesta.reconciler.airtime.gateway_clock import MIN_TOLERANCE_MS, ClockSample, GatewayClock
from cuesta.reconciler.airtime.gateways import GatewayTable
from cuesta.reconciler.collars.state import CollarState
from cuesta.reconciler.groups.burst_layout import MAX_FRAME_DURATION_MS, MIN_WINDOW_COUNT
from cuesta.reconciler.links.survey import LinkSurvey
from cuesta.reconciler.links.windows import Window, find_window
from cuesta.reconciler.settings import DeliverySettings

MIN_COVERED_SUCCESS = 0.5  # A gateway covers a collar if its frames arrive with at least this probability.
# A faster data rate must leave the weakest member this margin, for fading and for the herd's next paddocks.
MIN_MARGIN_DB = 12.0

_FORWARDED = PathRank.FORWARDED
# Each of these probabilities of losing two frames in a row, if reached, is worth one more window.
_DOUBLE_LOSS_THRESHOLDS = 0.013, 0.02
_MIN_SURVEYED_FRAME_COUNT = 100

_MIN_COVERED_FRACTION = 0.95
_MAX_TIMESTAMP_ERROR_S = 5.0
_UNHEARD_DEFICIT_DB = 6.0  # A gateway that missed an uplink gets a weaker signal from it than from its peers.
_STRONG_SNR_DB = 10.0  # With this ratio, the signal equals the RSSI.


@lru_cache(maxsize=256)
def list_group_windows(settings: DeliverySettings) -> list[Window]:
    """List the data rates of the RX2 frequency, the fastest first.

    The last one reaches every collar that a gateway can hear, or is the slowest with short frames.
    """
    region = REGIONS[settings.region]
    weakest_uplink_dbm = GATEWAY_SENSITIVITY_DBM[region.max_uplink_spreading_factor]
    windows: list[Window] = []
    for channel in map(region.get_rx2_channel, sorted(GATEWAY_SENSITIVITY_DBM)):
        window = find_window(settings, channel)
        if not window or window.payload_limit < MAX_FRAGMENT_BYTES:
            continue
        if 1000 * window.compute_airtime_s(MAX_FRAGMENT_BYTES) <= MAX_FRAME_DURATION_MS:
            windows.append(window)
            if window.threshold_dbm <= weakest_uplink_dbm:
                break
    return windows


class GroupLinks:
    """Selects the gateways and the data rates that can carry group frames at a given time."""

    def __init__(self, settings: DeliverySettings, gateways: GatewayTable, survey: LinkSurvey) -> None:
        self.gateways = gateways
        self._survey = survey
        self._windows = list_group_windows(settings)

    def select_window(self, collars: Sequence[CollarState]) -> Window:
        """Return the fastest data rate with ample margin. It shortens each window that the members open."""
        signals_dbm = (collar.receptions[0].signal_dbm if collar.receptions else -inf for collar in collars)
        max_threshold_dbm = min(signals_dbm) - MIN_MARGIN_DB
        return next(
            (window for window in self._windows if window.threshold_dbm <= max_threshold_dbm),
            self._windows[-1],
        )

    def select_tolerance_ms(self, collars: Sequence[CollarState], window: Window, now: float) -> int:
        """Return the narrowest tolerance that suits a gateway which covers almost as many as the best one."""
        coverage = Coverage(window, collars, self._list_gateway_ids(collars, now))
        counts = {
            gateway_id: len(coverage.select_covered(collars, gateway_id))
            for gateway_id in coverage.gateway_ids
        }
        min_count = _MIN_COVERED_FRACTION * max(counts.values(), default=0)
        clocks = (self.get_clock(gateway_id) for gateway_id, count in counts.items() if count >= min_count)
        return min((clock.required_tolerance_ms for clock in clocks), default=MIN_TOLERANCE_MS)

    def count_windows(self, group: Group) -> int:
        return min(self.useful_window_count, group.schedule.window_count)

    @property
    def useful_window_count(self) -> int:
        """Return how many windows are worth their energy on the ranch's links (journal/last-collars.md)."""
        counts = self._survey.counts
        frame_count = max(counts.heard_count + counts.lost_count, _MIN_SURVEYED_FRAME_COUNT)
        # A short survey has seen few runs of losses, so it takes the losses as independent.
        double_loss = max(
            (counts.lost_count / frame_count) ** 2, (counts.lost_count - counts.burst_count) / frame_count
        )
        return MIN_WINDOW_COUNT + bisect(_DOUBLE_LOSS_THRESHOLDS, double_loss)

    def record_neighbours(self, collars: Sequence[CollarState], now: float) -> None:
        """Record that the frames of the gateways which hear one group can collide at its members."""
        gateways = [self.gateways[gateway_id] for gateway_id in self._list_gateway_ids(collars, now)]
        for gateway in gateways:
            gateway.neighbours.update(gateways)

    def get_clock(self, gateway_id: str) -> GatewayClock:
        return self.gateways[gateway_id].group_frames.clock

    def predict_accuracy(self, gateway_id: str, group: Group, now: float) -> float:
        """Return the probability that the gateway sends a frame within the group's window."""
        support = self.gateways[gateway_id].group_frames
        return support.is_available(now) * support.clock.predict_accuracy(group.tolerance_ms, now)

    def find_window(self, group: Group) -> Window | None:
        """Return None if the settings have changed, and no longer allow the group's channel."""
        for window in self._windows:
            if (
                window.data_rate.spreading_factor == group.spreading_factor
                and window.frequency_hz == group.frequency_hz
            ):
                return window
        return None

    def calibrate_clocks(
        self, group: Group, round_index: int, members: Iterable[tuple[int, CollarState]]
    ) -> None:
        """Give each gateway the uplinks of the round's burst. `members` has the member indices."""
        start_ms = group.schedule.get_start_ms(round_index)
        samples = defaultdict(list)
        for member_index, collar in members:
            started_at = (start_ms + group.schedule.get_slot_offset_ms(member_index)) / 1000
            if abs(collar.uplink_at - started_at) < _MAX_TIMESTAMP_ERROR_S:
                data_rate = DataRate(collar.spreading_factor, collar.bandwidth_hz)
                ended_at = started_at + compute_uplink_airtime_s(collar.payload_bytes, data_rate)
                for reception in collar.receptions:
                    samples[reception.gateway_id].append(ClockSample(ended_at, reception))
        for gateway_id, gateway_samples in samples.items():
            self.get_clock(gateway_id).record_samples(gateway_samples)

    def is_covered(self, collar: CollarState, now: float, group: Group | None = None) -> bool:
        """Return whether a gateway that heard `collar` covers it, in `group` or else at the slowest rate."""
        window = self._get_window(group)
        for reception in collar.receptions:
            if self._is_usable(reception, now) and window.predict_success(reception) >= MIN_COVERED_SUCCESS:
                return True
        return False

    def build_coverage(
        self, collars: Sequence[CollarState], now: float, group: Group | None = None
    ) -> "Coverage":
        return Coverage(self._get_window(group), collars, self._list_gateway_ids(collars, now))

    def build_frame_coverage(
        self, collars: Sequence[CollarState], now: float, group: Group, burst_at: float
    ) -> "Coverage":
        """Like `build_coverage`, but also count the frames that a gateway would send at the wrong time.

        Many members have reported since `burst_at`. A gateway that has heard nothing since then is probably
        offline, unless that holds for all. The members that only it heard still name it in their receptions.
        """
        gateway_ids = self._list_gateway_ids(collars, now)
        since = burst_at - _MAX_TIMESTAMP_ERROR_S
        online_ids = {
            gateway_id for gateway_id in gateway_ids if self.gateways[gateway_id].online_at >= since
        }
        for collar in collars if len(online_ids) < len(gateway_ids) else ():
            # A later copy of an uplink leaves `online_at` unchanged.
            if collar.uplink_at >= since and not collar.is_webhook_late:
                online_ids.update(reception.gateway_id for reception in collar.receptions)
        accuracies = {
            gateway_id: accuracy
            for gateway_id in [gateway_id for gateway_id in gateway_ids if gateway_id in online_ids]
            or gateway_ids
            if (accuracy := self.predict_accuracy(gateway_id, group, now))
        }
        return Coverage(self._get_window(group), collars, list(accuracies), accuracies)

    def _list_gateway_ids(self, collars: Sequence[CollarState], now: float) -> list[str]:
        receptions = (reception for collar in collars for reception in collar.receptions)
        return sorted({reception.gateway_id for reception in receptions if self._is_usable(reception, now)})

    def _get_window(self, group: Group | None) -> Window:
        return (group and self.find_window(group)) or self._windows[-1]

    def _is_usable(self, reception: Reception, now: float) -> bool:
        support = self.gateways[reception.gateway_id].group_frames
        return reception.rank > _FORWARDED and support.is_available(now)


class Coverage:
    """The links between collars that are close to each other and the gateways that heard any of them."""

    def __init__(
        self,
        window: Window,
        collars: Sequence[CollarState],
        gateway_ids: list[str],
        accuracies: dict[str, float] | None = None,
    ) -> None:
        self.gateway_ids = gateway_ids
        self.accuracies = accuracies or {}  # The probability that a gateway's frame starts within the window.
        self._window = window
        self._collars = collars
        self._unheard_successes: dict[tuple[str, str], float] = {}

    def predict_success(self, collar: CollarState, gateway_id: str) -> float:
        """Return the probability that the gateway's signal is strong enough at the collar."""
        for reception in collar.receptions:
            if reception.gateway_id == gateway_id:
                return self._window.predict_success(reception)
        if not collar.receptions:
            return 0.0
        best_gateway_id = collar.receptions[0].gateway_id
        if (best_gateway_id, gateway_id) not in self._unheard_successes:
            self._unheard_successes[best_gateway_id, gateway_id] = self._infer_success(
                best_gateway_id, gateway_id
            )
        return self._unheard_successes[best_gateway_id, gateway_id]

    def select_covered(self, collars: Sequence[CollarState], gateway_id: str) -> list[CollarState]:
        return [
            collar for collar in collars if self.predict_success(collar, gateway_id) >= MIN_COVERED_SUCCESS
        ]

    def select_best_covered(self, candidates: Sequence[CollarState] | None = None) -> list[CollarState]:
        """Return those of `candidates`, or else of the collars, that the collars' best gateway covers."""
        gateway_id = max(
            self.gateway_ids,
            key=lambda gateway_id: len(self.select_covered(self._collars, gateway_id)),
            default=None,
        )
        return self.select_covered(candidates or self._collars, gateway_id) if gateway_id else []

    def _infer_success(self, heard_gateway_id: str, gateway_id: str) -> float:
        """Collisions also hide uplinks from a gateway, so judge by the peers that both gateways heard."""
        signals_dbm = []
        for collar in self._collars:
            signals = {reception.gateway_id: reception.signal_dbm for reception in collar.receptions}
            if heard_gateway_id in signals and gateway_id in signals:
                signals_dbm.append(signals[gateway_id])
        if not signals_dbm:
            return 0.0
        signal_dbm = round(fmean(signals_dbm)) - _UNHEARD_DEFICIT_DB
        return self._window.predict_success(Reception(gateway_id, signal_dbm, _STRONG_SNR_DB))
