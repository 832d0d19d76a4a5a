"""Applies the containment rules to a ranch's history."""

from collections import Counter
from collections.abc import Iterator
from itertools import pairwise
from typing import NamedTuple

from cuesta.checker import events
from cuesta.checker.containment.judge import ContainmentJudge
from cuesta.checker.containment.observations import Observation
from cuesta.checker.events import Violation
from cuesta.checker.index import CollarHistory, RanchHistory
from cuesta.checker.intent import apply_edit, collect_all_shapes, list_saved_edits, register_collars
from cuesta.checker.model.assignments import CLOCK_TOLERANCE_S
from cuesta.checker.model.state import RefusalError, UnspecifiedError
from cuesta.checker.model.transitions import apply_operation

_CONTACT_DELAY_S = 3.0  # A node saves contacts in batches, by the wall clock.


class ContainmentResult(NamedTuple):
    violations: list[Violation]
    unannounced_unfenced_s: float


class _Sample(NamedTuple):
    enforcement: events.Enforcement | None
    state: events.AnimalState


class _SavedEdit(NamedTuple):
    request: events.EditRequest
    response: events.EditResponse


_Step = _Sample | _SavedEdit | events.OperationResponse | events.HazardResponse | events.RegistrationResponse


def check_containment(ranch: RanchHistory) -> ContainmentResult:
    """A history of release 0.2.0 or earlier has no animals, and so no violation."""
    if (listing := ranch.animal_listing) is None:
        return ContainmentResult([], 0.0)
    judge = ContainmentJudge(collect_all_shapes(ranch))
    violations = [
        *_replay_steps(ranch, judge),
        *_check_escapes(ranch, listing),
        *_check_counts(ranch, listing),
    ]
    return ContainmentResult(violations, judge.sum_unannounced_time_s(listing.simulated_s))


def _list_steps(ranch: RanchHistory) -> list[_Step]:
    """Order by simulated time, because a collar can enforce an edit before its farmer has the response."""
    operations: list[tuple[float, _Step]] = [
        (response.saved_s or 0.0, _SavedEdit(request, response))
        for request, response in list_saved_edits(ranch.edits.values())
    ]
    operations += [
        (event.simulated_s, event) for event in ranch.operation_log if not isinstance(event, events.HerdRead)
    ]
    steps: list[tuple[float, _Step]] = []
    for time_s, step in operations:  # They keep their order.
        steps.append((max(time_s - CLOCK_TOLERANCE_S, steps[-1][0] if steps else 0.0), step))
    steps += [(response.simulated_s, response) for response in ranch.registration_responses]
    for collar in ranch.collars.values():
        steps += [
            (state.simulated_s, _Sample(enforcement, state)) for enforcement, state in collar.animal_states
        ]
    return [step for _, step in sorted(steps, key=lambda item: item[0])]


def _replay_steps(ranch: RanchHistory, judge: ContainmentJudge) -> Iterator[Violation]:
    model = register_collars({dev_eui: collar.herd_id for dev_eui, collar in ranch.collars.items()})
    reported: set[tuple[str, int, str]] = set()
    unheard = sorted(ranch.collars.values(), key=lambda collar: collar.first_report_at, reverse=True)

    def record_contacts(request_time: float) -> None:
        while unheard and unheard[-1].first_report_at + _CONTACT_DELAY_S < request_time:
            judge.record_contact(unheard.pop().dev_eui)

    for step in _list_steps(ranch):
        before = model
        match step:
            case _Sample(enforcement, state):
                observation = _build_observation(ranch.collars[state.dev_eui], step)
                for finding in judge.check_observation(model, state.dev_eui, observation):
                    if (key := (state.dev_eui, observation.version, finding.subject)) not in reported:
                        reported.add(key)
                        yield Violation(
                            "P8", finding.detail, [enforcement, state] if enforcement else [state]
                        )
            case _SavedEdit(request, response):
                record_contacts(request.time)
                model = apply_edit(model, request, response)
                judge.record_operation(before.advance_time(model.now_s), model, response.warnings)
            case events.OperationResponse(refusal=None):
                before = model.advance_time(step.simulated_s)
                try:
                    model = apply_operation(before, step.operation)
                except (RefusalError, UnspecifiedError):
                    return  # The check of P6 reports this operation, and no later plan is known.
                judge.record_operation(before, model, step.warnings)
                record_contacts(step.time)  # The next operation is sent after this response.
            case events.HazardResponse():
                judge.record_hazard(step.name, step.geometry)
                judge.record_warnings(model.advance_time(step.simulated_s), step.warnings)
            case events.RegistrationResponse():
                judge.record_warnings(model.advance_time(step.simulated_s), step.warnings)


def _build_observation(collar: CollarHistory, sample: _Sample) -> Observation:
    enforcement, state = sample
    return Observation(
        time_s=state.simulated_s,
        position=state.position,
        containment=state.containment,
        version=enforcement.version if enforcement else 0,
        geometry=enforcement.geometry if enforcement else None,
        open_geometries=enforcement.open_geometries if enforcement and state.is_handover_open else (),
        supports_handover=state.supports_handover,
        is_protocol_1=state.is_protocol_1,
        follows_removal=state.containment == "not_entered" and _follows_removal(collar, enforcement),
        is_off_plan=collar.has_wrong_clock,
    )


def _follows_removal(collar: CollarHistory, enforcement: events.Enforcement | None) -> bool:
    return any(
        later is enforcement and isinstance(earlier, events.Enforcement) and earlier.geometry is None
        for earlier, later in pairwise(collar.fence_changes)
    )


def _check_escapes(ranch: RanchHistory, listing: events.AnimalListing) -> Iterator[Violation]:
    for dev_eui, collar in ranch.collars.items():
        event_count = listing.escape_event_counts.get(dev_eui, 0)
        reports = collar.reports
        min_count = 0 if collar.retired_at < listing.time else reports.min_escape_count
        if not min_count <= event_count <= reports.max_escape_count:
            message = (
                f"collar {dev_eui} has {event_count} animal_outside events, "
                f"but reported {min_count} to {reports.max_escape_count} escapes"
            )
            yield Violation("P8", message, [])


def _check_counts(ranch: RanchHistory, listing: events.AnimalListing) -> Iterator[Violation]:
    """Where a collar cannot comply, its herd says so."""
    reported_counts = Counter(
        collar.reports.get_containment()
        for collar in ranch.collars.values()
        if collar.retired_at > listing.time and not collar.is_excluded
    )
    for name, shown_count, reported_count in (
        (
            "unfenced_count",
            listing.unfenced_count,
            0 if listing.may_lack_contacts else reported_counts["not_entered"],
        ),
        ("escaped_count", listing.escaped_count, reported_counts["escaped"]),
    ):
        if shown_count < reported_count:
            message = (
                f"the herds of ranch {listing.ranch_id} end with a total {name} of {shown_count}, "
                f"but {reported_count} collars last reported that state"
            )
            yield Violation("P8", message, [listing])
