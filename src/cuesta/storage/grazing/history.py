"""A ranch's whole history of grazing, by paddock."""

import math
from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import Any

from cuesta.domain.grazing import Land, Occupancy, Stay, attribute_transits, merge_stays
from cuesta.domain.history import Span, join_spans
from cuesta.geometry.paddock_matching import Outline, PaddockMatcher
from cuesta.storage.errors import NotFoundError
from cuesta.storage.grazing.paddocks import fetch_outlines
from cuesta.storage.grazing.stays import fetch_stays
from cuesta.storage.ranches.transactions import RanchSnapshot

# A herd that was deleted or merged has the id that it last had.
_SELECT_HERD_IDS = """
    SELECT DISTINCT ON (herd_key) herd_key, herd_id FROM (
        SELECT herd_key, herd_id, max(ended_at) FROM periods WHERE ranch_id = $1 GROUP BY 1, 2
        UNION ALL SELECT herd_key, herd_id, 'NaN' FROM herds WHERE ranch_id = $1
    ) AS names (herd_key, herd_id, used_until) ORDER BY herd_key, used_until DESC
"""


@dataclass(frozen=True)
class GrazingHistory:
    """Its properties are computed on their first use, which belongs in a thread."""

    now: float  # The stays that last end at this time.
    known_since: float | None
    stays: Sequence[Stay]
    herd_ids: Mapping[str, str]  # The key is the herd key.
    lost_spans: Sequence[Span]  # Restores have lost the changes of these times.
    outline_rows: Sequence[tuple[str, str, dict[str, Any], float]]

    @cached_property
    def _matches(self) -> tuple[PaddockMatcher, list[tuple[Stay, str, float]]]:
        """Each fenced stay has its paddock id, and the time of the map with which it was matched."""
        stays = [stay for stay in attribute_transits(self.stays) if stay.land.fence]
        outlines = [Outline.from_map(*row) for row in self.outline_rows]
        matcher = PaddockMatcher(outlines, (stay.land.fence for stay in stays))
        # A stay that continues another, as after a prune or a new head count, keeps that one's paddock.
        continued: dict[tuple[str, Land, float], tuple[str, float]] = {}
        matches = []
        for stay in stays:
            start, end, herd_key, _, land = stay
            match = continued.get((herd_key, land, start)) or (matcher.identify_paddock(land, start), start)
            continued[herd_key, land, end] = match
            matches.append((stay, *match))
        return matcher, matches

    @property
    def paddock_ids(self) -> list[str]:
        return list(self._matches[0].outlines)

    @cached_property
    def occupancies(self) -> list[Occupancy]:
        return merge_stays((stay, paddock_id) for stay, paddock_id, _ in self._matches[1])

    @cached_property
    def grazed_spans(self) -> dict[str, list[Span]]:
        """The times in which each paddock did not rest, by its id."""
        matcher, matches = self._matches
        spans = defaultdict(list)
        for stay, own_id, matched_at in matches:
            for paddock_id in {own_id} | matcher.list_grazed_paddocks(stay.land.fence, matched_at):
                spans[paddock_id].append(Span(stay.started_at, stay.ended_at))
        return {paddock_id: join_spans(paddock_spans) for paddock_id, paddock_spans in spans.items()}

    def check_ids(self, paddock_id: str | None, herd_id: str | None = None) -> None:
        """Raise `NotFoundError` for an id that no record can have."""
        if paddock_id and paddock_id not in self.paddock_ids:
            raise NotFoundError(f"the ranch has never had a paddock {paddock_id!r}")
        if herd_id and herd_id not in self.herd_ids.values():
            raise NotFoundError(f"no present or former herd of the ranch has the id {herd_id!r}")

    def get_outline(self, paddock_id: str, time: float = math.inf) -> Outline:
        return self._matches[0].get_outline(paddock_id, time)

    def is_uncertain(self, start: float, end: float) -> bool:
        return any(start <= lost.end and end > lost.start for lost in self.lost_spans)


async def fetch_grazing_history(ranch: RanchSnapshot) -> GrazingHistory:
    connection, ranch_id = ranch.connection, ranch.ranch_id
    now = math.nextafter(ranch.plan_time, math.inf)  # A move that is due from `plan_time` then has a stay.
    return GrazingHistory(
        now=now,
        known_since=await connection.fetchval(
            "SELECT grazing_since FROM ranches WHERE ranch_id = $1", ranch_id
        ),
        stays=await fetch_stays(ranch, now),
        herd_ids={row[0]: row[1] for row in await connection.fetch(_SELECT_HERD_IDS, ranch_id)},
        lost_spans=[
            Span(*row) for row in await connection.fetch("SELECT lost_since, lost_until FROM restores")
        ],
        outline_rows=await fetch_outlines(ranch),
    )
