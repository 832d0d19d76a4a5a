"""Builds the owner's records of collars. Most collars of a herd are alike, and share one template."""

from bisect import bisect_right
from collections.abc import Iterator, Mapping, Sequence
from functools import cache, partial
from math import inf
from sys import intern
from typing import NamedTuple

import msgspec
from asyncpg import Record
from msgspec import structs

from cuesta.domain.schedules import MOVE_HORIZON
from cuesta.protocol.capabilities import Capabilities
from cuesta.protocol.fence import MAX_VERSION, Assignment, Fence
from cuesta.protocol.records import CollarRecord, Contact
from cuesta.protocol.report import Containment
from cuesta.storage.collars.collar_states import (
    AWAITS_REPORT,
    JOIN_CONTACTS,
    RELEASE_VERSION,
    UNKNOWN_VERSION,
)
from cuesta.storage.collars.keys import resolve_key
from cuesta.storage.connection.batches import iterate_batches
from cuesta.storage.connection.database import Connection
from cuesta.storage.plans.possible_versions import fetch_possible_versions
from cuesta.storage.plans.versions import LOADED_RECEIPT_COUNT, fetch_assignments

_Versions = tuple[int, ...]

# The concatenation rules out a scan of the ranch's receipts for each collar, whatever the statistics say.
_PROFILE_COLUMNS = f"""
    cohort_id, herd_id, retired_at IS NOT NULL, confirmed_version, stored_version,
    coalesce(reported_version, 0), capabilities,
    array_to_string(held_versions[:CASE WHEN capabilities IS NULL THEN 8 ELSE 255 END], ','),
    CASE WHEN cohort_id IS NOT NULL AND confirmed_version >= cohort_version THEN true ELSE (
        SELECT ranch_id = $1 FROM receipts r
        WHERE r.dev_eui = c.dev_eui AND version = confirmed_version LIMIT 1
    ) END,
    CASE WHEN desired_version > confirmed_version AND cardinality(held_versions) > 2
    THEN array_to_string(ARRAY(
        SELECT concat_ws(',', version, (kind = 'confirmed')::integer, previous_fingerprint) FROM receipts r
        WHERE r.dev_eui = c.dev_eui AND r.ranch_id || '' = $1 AND version <= confirmed_version
            AND version >= least(
                confirmed_version,
                CASE WHEN capabilities IS NOT NULL THEN coalesce(settled_version, 0) + 1 END
            )
        ORDER BY version DESC LIMIT {LOADED_RECEIPT_COUNT}
    ), ' ') ELSE '' END,
    {RELEASE_VERSION},
    CASE WHEN {AWAITS_REPORT} THEN (
        SELECT counter_floor / 1e6::float8 FROM installation WHERE NOT has_uplink_orders
    ) END,
    CASE WHEN restored_version > 0 AND ({AWAITS_REPORT} OR {UNKNOWN_VERSION} > 0)
        THEN restored_version ELSE 0 END,
    has_wrong_clock, has_valid_time IS NOT FALSE, (containment = {Containment.ESCAPED}) IS TRUE,
    is_key_rotation_pending, stolen_at IS NOT NULL,
    CASE WHEN desired_version > confirmed_version
        AND (cohort_version > confirmed_version + 1 OR cohort_id IS NULL)
    THEN array_to_string(ARRAY(
        SELECT concat_ws(' ', cohort_id, greatest(first_version, confirmed_version + 1), last_version)
        FROM periods WHERE dev_eui = c.dev_eui AND last_version > confirmed_version
    ), ' ') END
"""
_OWN_COLUMNS = "dev_eui", "key", "confirmed_at", "seen_at", "uplink_order", "gateway_id"
_OWN_COLUMN_COUNT = len(_OWN_COLUMNS)


class _Profile(NamedTuple):
    """The values of `_PROFILE_COLUMNS`. Lists are text, so that a profile is hashable and cheap to decode."""

    cohort_id: str | None
    herd_id: str
    is_retired: bool
    confirmed_version: int
    stored_version: int
    reported_version: int
    capabilities: int | None
    held_versions: str
    is_confirmed_here: bool | None
    latest_receipts: str  # Each has its version, whether it is a confirmation, and any fingerprint.
    release_version: int | None
    order_lost_at: float | None
    restored_version: int
    has_wrong_clock: bool
    has_valid_time: bool
    is_escaped: bool
    is_key_rotation_pending: bool
    is_stolen: bool
    periods: str | None  # None if every unconfirmed version of the collar is of its present cohort.


class CohortPlan(NamedTuple):
    versions: Sequence[int] = (0,)  # The due version is first.
    last_unplanned_version: int = 0  # The cohort's highest version that is not in `versions`.


class _Selection(NamedTuple):
    dev_eui: str  # This collar stands for all of its profile.
    pending: _Versions  # The collar has yet to confirm these versions.
    held: _Versions  # Empty if `pending` is.
    superseded: _Versions = ()  # The collar can hold these unconfirmed versions, which its plan lacks.


class _Template(NamedTuple):
    record: CollarRecord
    start_times: Sequence[tuple[Fence, int]]


def build_collar_query(source: str, condition: str) -> str:
    """Return a query for `RecordLoader.add_rows`. `source` has rows of `collars`, and $1 is their ranch."""
    columns = ", ".join(_OWN_COLUMNS)
    return f"SELECT {columns}, {_PROFILE_COLUMNS} FROM {source} c {JOIN_CONTACTS} WHERE {condition}"


def apply_first_contact(record: CollarRecord, contact: Contact) -> CollarRecord:
    """Return `record` as it would be loaded with `contact`, which is from `fetch_first_contacts`."""
    return structs.replace(
        record,
        last_seen_at=contact.seen_at,
        uplink_order=contact.uplink_order,
        gateway_id=contact.gateway_id and intern(contact.gateway_id),
        capabilities=Capabilities.from_int(contact.capabilities) if contact.capabilities else None,
        reported_version=contact.reported_version or 0,
        has_valid_time=contact.has_valid_time is not False,
    )


class RecordLoader:
    """Reads in a transaction with `add_rows`, so that `build_records` needs none."""

    def __init__(
        self,
        ranch_id: str,
        plans: Mapping[str | None, CohortPlan],
        fleet_key: bytes,
        plan_time: float,
        version_floor: int,
    ) -> None:
        self.retired_dev_euis: list[str] = []
        self._ranch_id = ranch_id
        self._plans = {None: CohortPlan(), **plans}
        self._fleet_key = fleet_key
        self._plan_time = plan_time
        self._version_floor = version_floor
        self._pages: list[list[Record]] = []
        self._selections: dict[_Profile, _Selection] = {}
        self._assignments: dict[int, Assignment] = {}
        self._requested_versions = {0}
        # Collars with different profiles still share these results.
        self._list_assignments = cache(partial(_list_assignments, self._assignments))
        self._list_held_fences = cache(partial(_list_held_fences, self._assignments))
        self._list_start_times = cache(partial(_list_start_times, self._assignments))

    async def add_rows(self, connection: Connection, rows: list[Record]) -> None:
        self._pages.append(rows)
        dev_euis = {row[_OWN_COLUMN_COUNT:]: row[0] for row in rows}
        selections = {
            profile: self._select_versions(profile, dev_euis[profile])
            for profile in map(_Profile._make, dev_euis.keys() - self._selections.keys())
        }
        selections |= await self._add_superseded(connection, selections)
        versions = {profile.confirmed_version for profile in selections}.union(
            *(each for selection in selections.values() for each in selection[1:])
        )
        keys = {(self._ranch_id, version) for version in versions - self._requested_versions}
        for assignment in (await fetch_assignments(connection, keys)).values():
            self._assignments[assignment.version] = assignment
        self._requested_versions |= versions
        self._selections |= selections

    async def build_records(self) -> list[CollarRecord]:
        """Return the active collars, and the retired ones that await a release or are stolen."""
        build_template = cache(lambda values: self._build_template(_Profile._make(values)))
        records = []
        while self._pages:
            async for rows in iterate_batches(self._pages.pop(0)):
                for row in rows:
                    if template := build_template(row[_OWN_COLUMN_COUNT:]):
                        records.append(self._fill_template(template, *row[:_OWN_COLUMN_COUNT]))
                    else:
                        self.retired_dev_euis.append(row[0])
        return records

    def _select_versions(self, profile: _Profile, dev_eui: str) -> _Selection:
        if profile.release_version:  # The collar is retired.
            return _Selection(dev_eui, (profile.release_version,), ())
        versions = self._plans[profile.cohort_id].versions
        pending = tuple(versions[bisect_right(versions, profile.confirmed_version) : MOVE_HORIZON + 1])
        return _Selection(dev_eui, pending, _parse_integers(profile.held_versions) if pending else ())

    async def _add_superseded(
        self, connection: Connection, selections: Mapping[_Profile, _Selection]
    ) -> dict[_Profile, _Selection]:
        """Return those of `selections` that can have superseded versions, with those."""
        profiles = {
            selection.dev_eui: profile
            for profile, selection in selections.items()
            if selection.pending
            and (
                profile.periods
                or self._plans[profile.cohort_id].last_unplanned_version > profile.confirmed_version
            )
        }
        since_versions = {dev_eui: profile.confirmed_version + 1 for dev_eui, profile in profiles.items()}
        possible = await fetch_possible_versions(connection, self._ranch_id, since_versions)
        completed = {}
        for dev_eui, possible_versions in possible.items():
            profile = profiles[dev_eui]
            versions = {version.version for version in possible_versions}
            versions.difference_update(self._plans[profile.cohort_id].versions)
            completed[profile] = selections[profile]._replace(superseded=tuple(sorted(versions)))
        return completed

    def _build_template(self, profile: _Profile) -> _Template | None:
        if profile.is_retired and not (profile.release_version or profile.is_stolen):
            return None
        _, pending, held, superseded = self._selections[profile]
        confirmed = self._assignments.get(profile.confirmed_version)
        record = CollarRecord(
            dev_eui="",
            key=b"",
            confirmed_version=profile.confirmed_version,
            stored_version=profile.stored_version,
            assignments=self._list_assignments(pending),
            superseded=self._list_assignments(superseded),
            herd_id="" if profile.is_retired else intern(profile.herd_id),
            is_retired=profile.is_retired,
            is_stolen=profile.is_stolen,
            plan_time=self._plan_time,
            held_fences=self._list_held_fences(held),
            capabilities=Capabilities.from_int(profile.capabilities) if profile.capabilities else None,
            may_be_ahead_of_backup=max(profile.confirmed_version, profile.stored_version, 1)
            <= self._version_floor,
            confirmed_fence=confirmed.fence if confirmed and profile.is_confirmed_here else None,
            confirmed_predecessors=tuple(self._iterate_confirmed_predecessors(profile)),
            has_wrong_clock=profile.has_wrong_clock,
            has_valid_time=profile.has_valid_time,
            reported_version=profile.reported_version,
            is_escaped=profile.is_escaped,
            order_lost_at=profile.order_lost_at or 0.0,
            restored_version=profile.restored_version,
            is_key_rotation_pending=profile.is_key_rotation_pending,
            version_floor=self._version_floor or MAX_VERSION,
        )
        return _Template(record, self._list_start_times(held, profile.confirmed_version))

    def _fill_template(
        self,
        template: _Template,
        dev_eui: str,
        key: bytes | None,
        confirmed_at: float | None,
        seen_at: float | None,
        uplink_order: bytes | None,
        gateway_id: str | None,
    ) -> CollarRecord:
        return structs.replace(
            template.record,
            dev_eui=dev_eui,
            key=resolve_key(key, self._fleet_key, dev_eui),
            confirmed_at=confirmed_at or 0.0,
            last_seen_at=seen_at or 0.0,
            unactivated_fences=tuple(
                [fence for fence, starts_at in template.start_times if starts_at > (confirmed_at or inf)]
            ),
            uplink_order=uplink_order or b"",
            gateway_id=gateway_id and intern(gateway_id),
        )

    def _iterate_confirmed_predecessors(self, profile: _Profile) -> Iterator[tuple[Fence, int]]:
        """A stored move counts if the next one names it. Had it not been active, no fence would be open."""
        fingerprint = None
        for version, is_confirmed, *named in map(_parse_integers, profile.latest_receipts.split()):
            move = self._assignments.get(version)
            if move and (is_confirmed or move.fence.fingerprint == fingerprint):
                fingerprint = next(iter(named), None) if move.predecessor_set else move.previous_fingerprint
                if fingerprint is not None:
                    yield move.fence, fingerprint


def _list_assignments(assignments: Mapping[int, Assignment], versions: _Versions) -> tuple[Assignment, ...]:
    return tuple(assignments[version] for version in versions)


def _list_held_fences(assignments: Mapping[int, Assignment], versions: _Versions) -> tuple[Fence, ...]:
    # Data retention can have deleted a version.
    fences = dict.fromkeys(assignments[version].fence for version in versions if version in assignments)
    return tuple(fence for fence in fences if fence.rings)


def _list_start_times(
    assignments: Mapping[int, Assignment], versions: _Versions, last_version: int
) -> list[tuple[Fence, int]]:
    """Return each fence that `versions` up to `last_version` have only scheduled, with its earliest time."""
    moves = [
        assignments[version] for version in versions if version <= last_version and version in assignments
    ]
    moves.sort(key=lambda move: move.activate_at or 0, reverse=True)
    return [each for each in {move.fence: move.activate_at or 0 for move in moves}.items() if each[1]]


def _parse_integers(text: str) -> tuple[int, ...]:
    return tuple(msgspec.json.decode(f"[{text}]"))
