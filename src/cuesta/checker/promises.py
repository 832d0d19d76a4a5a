"""Runs the checks of all promises."""

from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

from cuesta.checker.airtime import check_airtime
from cuesta.checker.backpressure import check_backpressure
from cuesta.checker.containment.replay import check_containment
from cuesta.checker.convergence import check_convergence
from cuesta.checker.durability import check_durability
from cuesta.checker.events import Event, HistoryError, RanchCreation, Violation
from cuesta.checker.index import index_events
from cuesta.checker.intent import check_intent
from cuesta.checker.radio_use import check_radio_use
from cuesta.checker.safety import check_safety
from cuesta.checker.status import check_status
from cuesta.checker.tracks import check_tracks
from cuesta.checker.welfare import check_welfare

_CHECKS = (
    check_durability,
    check_safety,
    check_status,
    check_convergence,
    check_backpressure,
    check_intent,
    check_airtime,
    check_radio_use,
    check_welfare,
    check_tracks,
)


class Verdict(NamedTuple):
    violations: list[Violation]  # The violations are sorted by promise.
    unannounced_unfenced_animal_s: float


def check_history(history: Iterable[Event]) -> Verdict:
    """Raise `HistoryError` if `history` is incomplete."""
    ranches = index_events(history)
    violations = [violation for check in _CHECKS for ranch in ranches for violation in check(ranch)]
    results = [check_containment(ranch) for ranch in ranches]
    violations += [violation for result in results for violation in result.violations]
    return Verdict(violations, sum(result.unannounced_unfenced_s for result in results))


def check_segments(segments: Iterable[Iterable[Event]]) -> Verdict:
    """Like `check_history`, but with only one segment in memory at a time."""
    ranch_ids: set[str] = set()

    def refuse_repeated_ranches(segment: Iterable[Event]) -> Iterator[Event]:
        for event in segment:
            if type(event) is RanchCreation:
                if event.ranch_id in ranch_ids:
                    raise HistoryError(f"ranch {event.ranch_id} has a second RanchCreation")
                ranch_ids.add(event.ranch_id)
            yield event

    verdicts = [check_history(refuse_repeated_ranches(segment)) for segment in segments]
    return merge_verdicts(verdicts) if verdicts else check_history(())


def merge_verdicts(verdicts: Sequence[Verdict]) -> Verdict:
    """Every promise concerns one ranch, so the verdicts of disjoint sets of ranches add up."""
    violations = (violation for verdict in verdicts for violation in verdict.violations)
    return Verdict(
        sorted(violations, key=lambda violation: violation.promise),
        sum(verdict.unannounced_unfenced_animal_s for verdict in verdicts),
    )


def find_violations(history: Iterable[Event]) -> list[Violation]:
    return check_history(history).violations
