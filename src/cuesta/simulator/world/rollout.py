"""Measures the rollout in one cell, from outside the backend.

An assignment is pending from the farmer's first attempt until the backend has accepted a webhook with the
collar's genuine acknowledgement of that version or a later one. Methods record at the cell's current time.
"""

from bisect import bisect_right
from collections import defaultdict
from dataclasses import dataclass, field
from math import inf

from cuesta.simulator.world.containment_log import ContainmentLog
from cuesta.simulator.world.delay_log import DelayCause, DelayLog, UplinkOutcome, select_main_cause
from cuesta.simulator.world.edit_plan import PlannedEdit
from cuesta.simulator.world.event_queue import EventQueue
from cuesta.simulator.world.layout import CellLayout, CollarLayout, Replacement
from cuesta.simulator.world.messages import ReportedState
from cuesta.simulator.world.results import (
    AssignmentResult,
    EditResult,
    HandoverCounts,
    LossCause,
    PredictedTimes,
    TrafficCounts,
)


class _VersionLog:
    """The times at which a monotonic version increased."""

    __slots__ = ("_entries", "version")

    def __init__(self) -> None:
        self.version = 0
        self._entries: list[tuple[int, float]] = []

    def raise_version(self, version: int, time_s: float) -> bool:
        if version <= self.version:
            return False
        self.version = version
        self._entries.append((version, time_s))
        return True

    def get_first_time(self, min_version: float) -> float:
        return next((time_s for version, time_s in self._entries if version >= min_version), inf)


@dataclass(eq=False, slots=True)
class _CollarProgress:
    layout: CollarLayout
    confirmed: _VersionLog = field(default_factory=_VersionLog)
    delivered: _VersionLog = field(default_factory=_VersionLog)
    enforced: _VersionLog = field(default_factory=_VersionLog)
    stored: _VersionLog = field(default_factory=_VersionLog)
    started: _VersionLog = field(default_factory=_VersionLog)  # A fragment of each version arrived.
    delays: DelayLog = field(default_factory=DelayLog)
    fragment_counts: dict[float, int] = field(default_factory=dict)  # The key is the version.
    group_versions: tuple[float, ...] = ()  # A group frame brought a fragment of each of these versions.
    pending_edits: list["_EditProgress"] = field(default_factory=list)
    scheduled_edits: list["_EditProgress"] = field(default_factory=list)
    has_measured_edit: bool = False
    required_version: int = 0  # The highest version that the backend is known to have assigned.
    has_lost_fence: bool = False
    # It enforces a version above that of a move which is not yet due, so that move will come under another.
    awaits_reissued_move: bool = False
    is_protocol_1: bool = False
    has_groups: bool = False


@dataclass(eq=False, slots=True)
class _EditProgress:
    edit: PlannedEdit
    # The herd's live list until the first attempt, and a copy after it.
    collars: list[_CollarProgress]
    version: float = inf
    saved_at_s: float = inf
    prediction: PredictedTimes | None = None
    refusal_count: int = 0


class RolloutTracker:
    def __init__(self, layout: CellLayout, edits: list[PlannedEdit], events: EventQueue) -> None:
        self.traffic = TrafficCounts()
        self.handovers = HandoverCounts()
        self.containment = ContainmentLog(events)
        self._confirmation_times_s: list[float] = []
        self._events = events
        self._herds = {
            (ranch.ranch_id, herd.herd_id): [_CollarProgress(collar) for collar in herd.collars]
            for ranch in layout.ranches
            for herd in ranch.herds
        }
        spare_collars = [
            _CollarProgress(entry.collar) for ranch in layout.ranches for entry in ranch.replacements
        ]
        self._collars = {
            collar.layout.dev_eui: collar
            for herd in (*self._herds.values(), spare_collars)
            for collar in herd
        }
        self._edits = {
            edit.index: _EditProgress(edit, self._herds[edit.ranch_id, edit.herd_id]) for edit in edits
        }
        self._pending_collars: set[_CollarProgress] = set()
        self._unsaved_edit_indexes = set(self._edits)
        # These collars have yet to be registered or to lose their storage.
        self._awaited_dev_euis = {collar.layout.dev_eui for collar in spare_collars} | {
            dev_eui for dev_eui, collar in self._collars.items() if collar.layout.storage_loss_at_s < inf
        }
        for progress in self._edits.values():
            events.schedule(progress.edit.at_s, self._start_edit, progress)

    def is_converged(self) -> bool:
        """Return whether no edit or planned collar fault remains, and all reachable collars are synced."""
        return not (self._pending_collars or self._unsaved_edit_indexes or self._awaited_dev_euis)

    def is_idle(self, dev_eui: str) -> bool:
        """Return whether the device awaits no version."""
        return self._collars.get(dev_eui) not in self._pending_collars

    def count_confirmations(self, until_s: float = inf) -> int:
        """Count the assignments of reachable collars, measured or not, that were confirmed by `until_s`."""
        return bisect_right(self._confirmation_times_s, until_s)

    def list_measured_edits(self) -> list[PlannedEdit]:
        return [progress.edit for progress in self._edits.values() if progress.edit.measured]

    def list_dev_euis(self, edit: PlannedEdit) -> list[str]:
        return [collar.layout.dev_eui for collar in self._edits[edit.index].collars]

    def record_refusal(self, edit: PlannedEdit) -> None:
        self._edits[edit.index].refusal_count += 1

    def record_saved_edit(
        self, edit: PlannedEdit, version: int, prediction: PredictedTimes | None = None
    ) -> None:
        progress = self._edits[edit.index]
        progress.version = version
        progress.saved_at_s = self._events.time_s
        progress.prediction = prediction
        self._unsaved_edit_indexes.discard(edit.index)
        for collar in self._herds[edit.ranch_id, edit.herd_id]:
            if edit.is_release:  # It suspends the scheduled moves.
                collar.scheduled_edits = [move for move in collar.scheduled_edits if move.version > version]
            self._require_version(collar, version)

    def record_replacement(self, replacement: Replacement, version: int) -> None:
        """`version` is the new collar's desired version after its registration; 0 if it has none."""
        herd = self._herds[replacement.ranch_id, replacement.herd_id]
        new_collar = self._collars[replacement.collar.dev_eui]
        herd[herd.index(self._collars[replacement.old_dev_eui])] = new_collar
        self._awaited_dev_euis.discard(replacement.collar.dev_eui)
        self._require_version(new_collar, version)

    def record_ingestion(self, dev_eui: str, report: ReportedState) -> None:
        """Record that the backend accepted a webhook with `report`."""
        collar = self._collars.get(dev_eui)
        time_s = self._events.time_s
        if collar is None:  # The device is not registered.
            return
        collar.delivered.raise_version(max(report.confirmed_version, report.stored_version), time_s)
        if collar.confirmed.raise_version(report.confirmed_version, time_s):
            self._update_pending(collar)

    def record_enforcement(self, dev_eui: str, version: int) -> None:
        collar = self._collars[dev_eui]
        collar.enforced.raise_version(version, self._events.time_s)
        collar.has_lost_fence = False
        collar.awaits_reissued_move = any(
            progress.version < version and self._events.time_s < (progress.edit.activate_at_s or 0)
            for progress in collar.scheduled_edits
        )
        self._require_version(collar, version)

    def record_storage(self, dev_eui: str, version: int) -> None:
        self._collars[dev_eui].stored.raise_version(version, self._events.time_s)

    def record_storage_loss(self, dev_eui: str) -> None:
        collar = self._collars[dev_eui]
        collar.has_lost_fence = collar.enforced.version > 0
        self._awaited_dev_euis.discard(dev_eui)
        self._update_pending(collar)

    def record_protocol(self, dev_eui: str, *, is_protocol_1: bool, has_groups: bool) -> None:
        if collar := self._collars.get(dev_eui):
            collar.is_protocol_1 = is_protocol_1
            collar.has_groups = has_groups

    def record_fragment(self, dev_eui: str, version: int, fragment_count: int, *, is_multicast: bool) -> None:
        """`fragment_count` is that of the body by unicast, or 0 for a mere checksum or due notice."""
        collar = self._collars[dev_eui]
        if fragment_count:  # A lower bound needs the shortest of the bodies that the backend has tried.
            collar.fragment_counts[version] = min(
                collar.fragment_counts.get(version, fragment_count), fragment_count
            )
        collar.started.raise_version(version, self._events.time_s)
        self.record_outcome(dev_eui, UplinkOutcome.FRAGMENT_RECEIVED)
        if is_multicast and version not in collar.group_versions:
            collar.group_versions += (version,)

    def record_payload_size(self, payload_bytes: int) -> None:
        self.traffic.max_downlink_payload_bytes = max(self.traffic.max_downlink_payload_bytes, payload_bytes)

    def record_transmission(self, dev_eui: str, *, is_in_burst: bool, is_polling: bool) -> None:
        """Record the start of an uplink, also outside coverage."""
        if (collar := self._collars.get(dev_eui)) and collar.has_measured_edit:
            outcome = UplinkOutcome.POLLING if is_polling else UplinkOutcome(0)
            if collar.has_groups and not is_in_burst:
                outcome |= UplinkOutcome.OUTSIDE_BURST
            collar.delays.record_uplink(self._events.time_s, outcome)

    def record_outcome(self, dev_eui: str, outcome: UplinkOutcome) -> None:
        """Record what became of the collar's latest uplink."""
        if (collar := self._collars.get(dev_eui)) and collar.has_measured_edit:
            collar.delays.record_outcome(self._events.time_s, outcome)

    def record_uplink(self, dev_eui: str, loss_cause: LossCause | None) -> None:
        if not self._pending_collars:
            return
        key = (int(self._events.time_s // 60), loss_cause)
        outcomes = self.traffic.uplink_outcomes
        outcomes[key] = outcomes.get(key, 0) + 1
        if collar := self._collars.get(dev_eui):
            self.traffic.measured_uplink_count += collar.has_measured_edit
        if loss_cause is None:
            self.record_outcome(dev_eui, UplinkOutcome.HEARD)

    def record_downlink(self, dev_eui: str) -> None:
        self.record_outcome(dev_eui, UplinkOutcome.FRAME_TRANSMITTED)
        if collar := self._collars.get(dev_eui):
            self.traffic.measured_downlink_count += collar.has_measured_edit
            self.traffic.unreachable_downlink_count += not collar.layout.is_reachable

    def record_group_frame(self, member_dev_euis: list[str]) -> None:
        """A group frame counts once, whether or not any member receives it."""
        self.traffic.measured_downlink_count += any(
            self._collars[dev_eui].has_measured_edit for dev_eui in member_dev_euis
        )
        for dev_eui in member_dev_euis:
            self.record_outcome(dev_eui, UplinkOutcome.FRAME_TRANSMITTED)

    def get_edit_results(self, spreading_factors: dict[str, int]) -> list[EditResult]:
        """`spreading_factors` maps each DevEUI to its spreading factor at the start of the run."""
        return [
            EditResult(
                progress.edit,
                progress.saved_at_s,
                progress.prediction,
                progress.refusal_count,
                [
                    self._build_assignment_result(collar, progress, spreading_factors[collar.layout.dev_eui])
                    for collar in progress.collars
                ],
            )
            for progress in self._edits.values()
        ]

    def sum_unfenced_time_s(self) -> float:
        """Return the time for which measured edits left animals that had been contained without a fence."""
        edits_by_dev_eui = defaultdict(list)
        for progress in sorted(self._edits.values(), key=lambda progress: progress.version, reverse=True):
            for collar in progress.collars:
                edits_by_dev_eui[collar.layout.dev_eui].append(progress)
        return sum(
            gap.duration_s
            for gap in self.containment.list_gaps()
            if next(
                (
                    cause.edit.measured
                    for cause in edits_by_dev_eui[gap.dev_eui]
                    if cause.version <= gap.version
                ),
                False,
            )
        )

    def _start_edit(self, progress: _EditProgress) -> None:
        progress.collars = list(progress.collars)
        for collar in progress.collars:
            collar.pending_edits.append(progress)
            if progress.edit.activate_at_s is not None:
                collar.scheduled_edits.append(progress)
            self._update_pending(collar)

    def _require_version(self, collar: _CollarProgress, version: int) -> None:
        collar.required_version = max(collar.required_version, version)
        self._update_pending(collar)

    def _update_pending(self, collar: _CollarProgress) -> None:
        if not collar.layout.is_reachable:
            return
        confirmed_version = collar.confirmed.version
        pending_edits = [
            progress for progress in collar.pending_edits if progress.version > confirmed_version
        ]
        self._confirmation_times_s += [self._events.time_s] * (len(collar.pending_edits) - len(pending_edits))
        collar.pending_edits = pending_edits
        collar.has_measured_edit = any(progress.edit.measured for progress in pending_edits)
        if (
            pending_edits
            or collar.has_lost_fence
            or collar.awaits_reissued_move
            or confirmed_version < collar.required_version
        ):
            self._pending_collars.add(collar)
        else:
            self._pending_collars.discard(collar)

    def _build_assignment_result(
        self, collar: _CollarProgress, progress: _EditProgress, spreading_factor: int
    ) -> AssignmentResult:
        version = progress.version
        confirmed_at_s = collar.confirmed.get_first_time(version)
        delivered_at_s = collar.delivered.get_first_time(version)
        complete_at_s = enforced_at_s = collar.enforced.get_first_time(version)
        end_s = confirmed_at_s
        if progress.edit.activate_at_s is not None:
            complete_at_s = min(complete_at_s, collar.stored.get_first_time(version))
            end_s = delivered_at_s
        first_report_at_s, first_outcome = collar.delays.find_next_uplink(progress.saved_at_s)
        return AssignmentResult(
            dev_eui=collar.layout.dev_eui,
            is_reachable=collar.layout.is_reachable,
            confirmed_at_s=confirmed_at_s,
            delivered_at_s=delivered_at_s,
            enforced_at_s=enforced_at_s,
            fragment_count=collar.fragment_counts.get(version, 0),
            first_uplink_s=collar.layout.first_uplink_s,
            spreading_factor=spreading_factor,
            is_protocol_1=collar.is_protocol_1,
            has_groups=collar.has_groups,
            has_group_fragment=version in collar.group_versions,
            first_report_at_s=first_report_at_s,
            was_polling=bool(first_outcome & UplinkOutcome.POLLING),
            first_fragment_at_s=min(collar.started.get_first_time(version), complete_at_s),
            complete_at_s=complete_at_s,
            delay_cause=_find_delay_cause(collar, progress, complete_at_s, min(end_s, self._events.time_s)),
        )


def _find_delay_cause(
    collar: _CollarProgress, progress: _EditProgress, complete_at_s: float, end_s: float
) -> DelayCause:
    delays_s = collar.delays.sum_delays(progress.saved_at_s, complete_at_s, end_s)
    save_cause: DelayCause = "refused_edit" if progress.refusal_count else "backend_fault"
    delays_s[save_cause] += min(progress.saved_at_s, end_s) - progress.edit.at_s
    return select_main_cause(delays_s)
