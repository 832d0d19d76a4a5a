"""Measures fading and loss bursts on the strongest links of a sample of a ranch's collars, for forecasts."""

from collections.abc import Collection, Iterable
from itertools import islice

from msgspec import Struct
from msgspec.structs import astuple

from cuesta.reconciler.collar import CollarState

_MAX_LOSS_RUN = 20  # A longer run is an outage, or the animal has left the gateway's range.
_SWITCH_MARGIN_DB = 8.0
_MAX_FRAME_COUNT = 20_000  # About two days. All counts are then halved.
_MAX_OBSERVED_COLLARS = 1500  # Listing them blocks the event loop for about 3 ms.
_MAX_OBSERVATION_AGE_S = 1800.0


class LinkCounts(Struct):
    heard_count: float = 0.0
    lost_count: float = 0.0
    burst_count: float = 0.0
    fading_variance_sum: float = 0.0  # In dB squared, with one term for each heard frame.


def sum_counts(counts: Iterable[LinkCounts]) -> LinkCounts:
    return LinkCounts(*map(sum, zip(*map(astuple, counts), strict=True)))


class CollarObservation(Struct, frozen=True, array_like=True, gc=False):
    dev_eui: str
    frequency_hz: int
    spreading_factor: int
    signals_dbm: dict[str, float]  # Of its latest uplink, by gateway id.


class RanchSurvey(Struct, frozen=True):
    counts: LinkCounts
    collars: list[CollarObservation]


class _Link(Struct, gc=False):
    gateway_id: str
    signal_dbm: float
    loss_run: int = 0


class LinkSurvey:
    def __init__(self) -> None:
        self.sample_size = 32
        self.counts = LinkCounts()
        self._links: dict[str, _Link] = {}

    def record_uplink(self, collar: CollarState, frame_gap: int) -> None:
        """Record the new uplink that `collar` reflects, `frame_gap` frames after the previous one."""
        link = self._links.get(collar.record.dev_eui)
        if (link is None and len(self._links) >= self.sample_size) or not collar.receptions:
            return
        strongest = collar.receptions[0]
        if link and 0 < frame_gap <= _MAX_LOSS_RUN - link.loss_run:
            link.loss_run += frame_gap
            reception = next((each for each in collar.receptions if each.gateway_id == link.gateway_id), None)
            if reception is None:
                return
            self._count_frames(link.loss_run - 1, reception.signal_dbm - link.signal_dbm)
            if strongest.signal_dbm < reception.signal_dbm + _SWITCH_MARGIN_DB:
                strongest = reception
        self._links[collar.record.dev_eui] = _Link(strongest.gateway_id, strongest.signal_dbm)

    def remove_collar(self, dev_eui: str) -> None:
        self._links.pop(dev_eui, None)

    def build_survey(self, collars: Collection[CollarState], now: float) -> RanchSurvey:
        observations = [
            CollarObservation(
                collar.record.dev_eui,
                collar.frequency_hz,
                collar.spreading_factor,
                {
                    reception.gateway_id: reception.signal_dbm
                    for reception in collar.receptions
                    if reception.rank
                },
            )
            for collar in islice(collars, 0, None, 1 + len(collars) // _MAX_OBSERVED_COLLARS)
            if collar.receptions and collar.uplink_at > now - _MAX_OBSERVATION_AGE_S
        ]
        return RanchSurvey(self.counts, observations)

    def _count_frames(self, lost_count: int, signal_change_db: float) -> None:
        counts = self.counts
        counts.heard_count += 1
        counts.lost_count += lost_count
        counts.burst_count += lost_count > 0
        counts.fading_variance_sum += signal_change_db**2 / 2
        if counts.heard_count > _MAX_FRAME_COUNT:
            self.counts = LinkCounts(*(value / 2 for value in astuple(counts)))
