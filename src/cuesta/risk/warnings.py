"""Warnings: the findings of an assessment, grouped and put into words.

docs/reference/warnings.md lists the codes.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from functools import lru_cache
from itertools import chain
from typing import Any, Literal, NamedTuple, get_args

from msgspec import Struct, structs

from cuesta.geometry.hazards import HazardHit
from cuesta.geometry.projection import Position
from cuesta.geometry.warnings import join_items

Severity = Literal["danger", "caution", "note"]  # The worst severity is first.

# Within a severity, warnings are in this order. A text of None is in the `message` detail of the risk.
_MESSAGES: dict[str, str | None] = {
    "far_from_herd": None,
    "hazard_overlap": "The fence overlaps or comes within 5 m of a hazard: {names}.",
    "hazard_in_open_fence": (
        "An earlier fence is still in force on some collars, and lets animals reach a hazard: {names}."
    ),
    "hazard_on_route": "The animals are unfenced on their way to the fence, which passes a hazard: {names}.",
    "unfenced_walk": "{cause}, so animals outside the new fence are unfenced until they enter it.{advice}",
    "no_handover": (
        "Collars that have no handover, because they speak protocol 1 or hold a fence that does not join "
        "this one: {count}. Their animals are unfenced until they enter it."
    ),
    "may_still_switch": (
        "Collars that may store a move that was dropped: {count}. They still make it unless the change "
        "reaches them first."
    ),
    "fence_removed": "No fence will hold the animals.",
    "animals_outside": (
        "Animals last seen outside this fence: {count}. A collar enforces a fence only after its animal has "
        "entered it."
    ),
    "hazard_nearby": (
        "During a handover with poor GPS, an animal can reach a hazard just outside the fence: {names}."
    ),
    "handover_stays_open": (
        "Collars that already have this fence: {count}. Their previous one stays open until the animal has "
        "entered. To close it at once, change this fence."
    ),
    "keeps_fence": (
        "The retired collar keeps its fence, and makes the moves that it has stored. Take it off the animal. "
        "Only an emergency release still reaches it."
    ),
    "drops_suspended_moves": (
        "Moves and pens of this herd that the emergency release suspended: {count}. They will not resume "
        "when the release is undone."
    ),
    "keeps_suspended_moves": (
        "Moves and pens of this herd that the emergency release suspended: {count}. They are unchanged, and "
        "resume only if the release is undone before another move of the herd is due."
    ),
    "paddock_changed": "Paddock {name} was redrawn, but these moves still have its former outline.",
    "strip_outside_paddock": "Paddock {name} was redrawn, and these strips now reach beyond it.",
    "paddock_deleted": "Paddock {name} was deleted from the map, but these moves still happen.",
    "leaves_boundary": "The fence reaches more than 5 m beyond the ranch's boundary.",
    "overlaps_other_ranch": "The fence overlaps a fence that a herd of another ranch has at that time.",
    "no_water": None,
    "acute_corner": None,
    "narrow_corridor": None,
    "restores_fences": "Collars that return to the fence of the restored backup: {count}.",
    "releases_retired_collars": "Retired collars that also lose their fence, if they report: {count}.",
    "clock_change": None,
    "drops_moves": "Scheduled moves that this edit drops: {count}.",
    "replaces_individual_fences": "Individual fences that this edit replaces: {count}.",
    "keeps_individual_fences": "Collars that keep their individual fence: {count}.",
    "overlaps_herd": "The fence overlaps a fence that herd {other_herd_id} has at that time.",
}
# The further parts of a message, by the `reason` detail of its risk.
_REASON_TEXTS = {
    "fences_do_not_join": {
        "cause": "The previous fence does not join the new one",
        "advice": " A transit move opens a corridor between the two.",
    },
    "handover_off": {"cause": "The move is urgent, or has its handover turned off", "advice": ""},
}
_CODE_RANKS = {code: rank for rank, code in enumerate(_MESSAGES)}
_SEVERITY_RANKS = {severity: rank for rank, severity in enumerate(get_args(Severity))}
# The `count` of all other codes is of collars.
_MOVE_COUNT_CODES = ("drops_moves", "drops_suspended_moves", "keeps_suspended_moves")
_DROPPED_MOVE_CODES = (*_MOVE_COUNT_CODES, "may_still_switch")
_MAX_LOCATION_COUNT = 100
_MAX_MARK_LOCATION_COUNT = 5

# These codes announce animals without an enforced fence.
UNFENCED_CODES = frozenset({"unfenced_walk", "no_handover", "animals_outside", "fence_removed"})


class Risk(NamedTuple):
    """What is wrong, apart from who is concerned and when."""

    code: str
    severity: Severity
    details: tuple[tuple[str, Any], ...] = ()  # Risks with different details get separate warnings.
    hazards: tuple[HazardHit, ...] = ()
    locations: tuple[Position, ...] = ()

    def __hash__(self) -> int:
        """Risks are cache keys, and hashing all their hazards would cost as much as a cache saves."""
        return hash((self.code, self.details, self.hazards[:1]))


class MoveReference(Struct, frozen=True, gc=False):
    key: int  # The key is 0 if it is not needed.
    activate_at: float | None  # None for the fence that is due.
    paddock_name: str | None
    edit_id: str = ""


class Finding(NamedTuple):
    """One risk of one move, for some collars of one herd."""

    risk: Risk
    herd_id: str | None
    move: MoveReference | None
    dev_euis: frozenset[str] = frozenset()
    is_whole_herd: bool = False  # The finding concerns all of the herd's collars that make the move.


class RiskWarning(Struct, frozen=True):
    """Stored as JSON with its change, and with the edits that it concerns."""

    code: str
    severity: Severity
    message: str
    herd_id: str | None
    moves: list[MoveReference]
    dev_euis: list[str]
    locations: list[Position]
    parameters: dict[str, Any]


def build_warnings(findings: Iterable[Finding]) -> list[RiskWarning]:
    """Return one warning for each herd and kind of risk, the worst first.

    Pending moves share a warning, so that the number of warnings does not grow with the length of a plan.
    """
    groups: defaultdict[object, list[Finding]] = defaultdict(list)
    for finding in findings:
        risk, herd_id, move, _, is_whole_herd = finding
        is_pending = move is not None and move.activate_at is not None
        key = risk.code, risk.severity, risk.details, herd_id
        groups[key if risk.code in _MOVE_COUNT_CODES else (key, is_pending, is_whole_herd)].append(finding)
    return sort_warnings(map(_merge_findings, groups.values()))


def sort_warnings(warnings: Iterable[RiskWarning]) -> list[RiskWarning]:
    return sorted(warnings, key=_rank_warning)


def build_marks(findings: Iterable[Finding]) -> list[RiskWarning]:
    """Return the warnings of one move. They omit the DevEUIs, which keeps long plans small."""
    findings = [finding for finding in findings if finding.risk.code not in _DROPPED_MOVE_CODES]
    return (
        [
            structs.replace(warning, dev_euis=[], locations=warning.locations[:_MAX_MARK_LOCATION_COUNT])
            for warning in build_warnings(findings)
        ]
        if findings
        else []
    )


def _rank_warning(warning: RiskWarning) -> tuple[int, int, float, str]:
    first_time = _get_time(warning.moves[0]) if warning.moves else 0
    return _SEVERITY_RANKS[warning.severity], _CODE_RANKS[warning.code], first_time, warning.herd_id or ""


def _merge_findings(findings: Sequence[Finding]) -> RiskWarning:
    risk = findings[0].risk
    moves = sorted(
        {finding.move for finding in findings if finding.move}, key=lambda move: (_get_time(move), move.key)
    )
    dev_euis = sorted(
        frozenset().union(*{finding.dev_euis for finding in findings if not finding.is_whole_herd})
    )
    names, locations = _merge_locations(tuple(finding.risk for finding in findings))
    parameters = dict(risk.details)
    if count := len(moves if risk.code in _MOVE_COUNT_CODES else dev_euis):
        parameters["count"] = count
    template = _MESSAGES[risk.code]
    texts = {"names": join_items(names), **_REASON_TEXTS.get(parameters.get("reason", ""), {})}
    message = template.format(**parameters, **texts) if template else parameters.pop("message")
    if names:
        parameters["names"] = list(names)
    return RiskWarning(
        code=risk.code,
        severity=risk.severity,
        message=message,
        herd_id=findings[0].herd_id,
        moves=moves,
        dev_euis=dev_euis,
        locations=list(locations),
        parameters=parameters,
    )


@lru_cache(1024)
def _merge_locations(risks: tuple[Risk, ...]) -> tuple[Sequence[str], Sequence[Position]]:
    """Return the names of the hazards of `risks`, and the locations to mark."""
    hits = {hit.hazard_index: hit for risk in risks for hit in risk.hazards}.values()
    locations = dict.fromkeys(chain((hit.location for hit in hits), *(risk.locations for risk in risks)))
    return tuple(dict.fromkeys(hit.name for hit in hits)), tuple(locations)[:_MAX_LOCATION_COUNT]


def _get_time(move: MoveReference) -> float:
    return move.activate_at or 0
