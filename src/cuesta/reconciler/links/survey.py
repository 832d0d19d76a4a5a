"""Measures fading and loss bursts on the strongest links of a sample of a ranch's collars."""

from collections.abc import Collection, Iterable
from itertools import islice

from msgspec import Struct
from msgspec.structs import astuple

from cuesta.lorawan.events import Reception
from cuesta.reconciler.collars.state import CollarState

MAX_LOSS_RUN = 20  # A longer run is an outage, or the animal has left the gateway's range.
_SWITCH_MARGIN_DB = 8.0
_MAX_FRAME_COUNT = 20_000  # This takes about two days. All counts are then halved.
_SAMPLE_SIZE = 32
_INITIAL_SAMPLE_SIZE = 512  # A new owner needs the loss for its first estimates.
_INITIAL_FRAME_COUNT = 2000
_MAX_OBSERVED_COLLARS = 1500  # Listing them blocks the event loop for about 3 ms.
_MAX_OBSERVATION_AGE_S = 1800.0


class LinkCounts(Struct, gc=False):
    heard_count: float = 0.0
    lost_count: float = 0.0
    burst_count: float = 0.0
    fading_variance_sum: float = 0.0  # The sum is in dB squared, with one term for each heard frame.
    ended_burst_count: float = 0.0


def sum_counts(counts: Iterable[LinkCounts]) -> LinkCounts:
    return LinkCounts(*map(sum, zip(*map(astuple, counts), strict=True)))


class CollarObservation(Struct, frozen=True, array_like=True, gc=False):
    dev_eui: str
    frequency_hz: int
    spreading_factor: int
    signals_dbm: dict[str, float]  # The signals of the collar's latest uplink, by gateway id.
    has_heard_group: bool = False


class RanchSurvey(Struct, frozen=True):
    counts: LinkCounts
    collars: list[CollarObservation]


class _Link(Struct, gc=False):
    gateway_id: str
    signal_dbm: float
    loss_run: int = 0


def _find_reception(collar: CollarState, gateway_id: str) -> Reception | None:
    for reception in collar.receptions:
        if reception.gateway_id == gateway_id:
            return reception
    return None


class LinkSurvey:
    def __init__(self) -> None:
        self._sample_size = _INITIAL_SAMPLE_SIZE
        self.counts = LinkCounts()
        # The frequencies of each sampled collar's first uplink.
        self.frequencies_hz: set[int] = set()
        self._links: dict[str, _Link] = {}

    def record_uplink(self, collar: CollarState, frame_gap: int) -> None:
        """Record the new uplink that `collar` reflects, `frame_gap` frames after the previous one."""
        link = self._links.get(collar.record.dev_eui)
        if (link is None and len(self._links) >= self._sample_size) or not collar.receptions:
            return
        strongest = collar.receptions[0]
        if link is None:
            self.frequencies_hz.add(collar.frequency_hz)
        elif frame_gap == 1 and not link.loss_run and link.gateway_id == strongest.gateway_id:
            self._count_heard_frame(link, strongest.signal_dbm)
        elif 0 < frame_gap <= MAX_LOSS_RUN - link.loss_run:
            reception = _find_reception(collar, link.gateway_id)
            if lost_count := frame_gap - (reception is not None):
                self.counts.lost_count += lost_count
                self.counts.burst_count += not link.loss_run
                link.loss_run += lost_count
            if reception is None:
                return
            self._count_heard_frame(link, reception.signal_dbm)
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
                bool(collar.status and collar.status.has_heard_group),
            )
            for collar in islice(collars, 0, None, 1 + len(collars) // _MAX_OBSERVED_COLLARS)
            if collar.receptions and collar.uplink_at > now - _MAX_OBSERVATION_AGE_S
        ]
        return RanchSurvey(self.counts, observations)

    def _count_heard_frame(self, link: _Link, signal_dbm: float) -> None:
        counts = self.counts
        counts.heard_count += 1
        counts.ended_burst_count += link.loss_run > 0
        counts.fading_variance_sum += (signal_dbm - link.signal_dbm) ** 2 / 2
        if counts.heard_count > _INITIAL_FRAME_COUNT and self._sample_size > _SAMPLE_SIZE:
            self._sample_size, self._links = _SAMPLE_SIZE, dict(islice(self._links.items(), _SAMPLE_SIZE))
        if counts.heard_count > _MAX_FRAME_COUNT:
            self.counts = LinkCounts(*(value / 2 for value in astuple(counts)))
