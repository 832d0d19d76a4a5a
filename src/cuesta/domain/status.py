"""The status of a collar, of an assignment and of a herd. docs/reference/versions.md states the rules.

`versions` is always a collar's schedule: the version that is due, then those of its pending moves.
"""

from collections.abc import Collection, Sequence
from typing import Literal, NamedTuple

from cuesta.domain.schedules import MAX_VERSION_LEAD
from cuesta.protocol.intervals import IDLE_INTERVAL_S

SILENCE_S = round(6 * IDLE_INTERVAL_S)
NO_FIX_TIMEOUT_S = 900  # A collar enforces nothing without a valid fix, but single fixes often fail.
EARLY_ACTIVATION_S = 30  # Well above the disagreement of two nodes' clocks.
LATE_ACTIVATION_S = round(2 * IDLE_INTERVAL_S)  # A delayed uplink must not be taken for a slow clock.

CollarStatus = Literal["unassigned", "pending", "stored", "unreachable", "synced"]
CollarFlag = Literal[
    "never_heard",
    "silent",
    "unknown_version",
    "not_receiving",
    "key_mismatch",
    "malformed_report",
    "implausible_position",
    "storage_lost",
    "wrong_clock",
    "no_valid_time",
]
AssignmentState = Literal["confirmed", "stored", "superseded", "pending", "unreachable"]
AnimalState = Literal["inside", "previous", "unfenced", "escaped"]
Readiness = Literal["ready", "waiting", "needs_attention", "no_fence"]


class CollarFacts(NamedTuple):
    """These facts and the schedule determine a status. They are equal for most collars of a cohort."""

    desired_version: int
    confirmed_version: int
    stored_version: int
    unknown_version: int  # The collar reported this version, but it was never assigned. 0 means none.
    version_floor: int  # The highest version that a restore can have lost, or 0 without a restore.
    is_heard: bool
    is_silent: bool
    condition: CollarFlag | None
    has_lost_storage: bool
    has_wrong_clock: bool
    lacks_valid_time: bool = False
    # True if the collar reports a version below its confirmed version.
    reports_older_version: bool = False
    awaits_report: bool = False  # The collar has not reported all that it holds since a restore.
    is_contradicted: bool = False  # A report that is newer than its receipt names another active version.
    has_lost_stored_move: bool = False  # A report that is newer than the receipt lacks `stored_version`.

    @property
    def is_unreachable(self) -> bool:
        return self.is_silent or self.condition == "not_receiving"

    @property
    def is_ahead_of_backup(self) -> bool:
        """An unknown version cannot be verified, so it affects the status only if a restore explains it."""
        floor = self.version_floor
        return (
            floor > 0
            and self.confirmed_version <= floor
            and 0 < self.unknown_version <= floor + MAX_VERSION_LEAD
        )

    @property
    def has_stored_move(self) -> bool:
        is_replaced = self.is_ahead_of_backup and self.stored_version <= self.version_floor
        return self.stored_version > self.confirmed_version and not (is_replaced or self.has_lost_stored_move)

    @property
    def is_synced(self) -> bool:
        return 0 < self.desired_version == self.confirmed_version and not self.is_ahead_of_backup


class AnimalFacts(NamedTuple):
    """What a collar's latest report says about its animal."""

    reported_version: int | None  # None if no report is as recent as the collar's latest receipt.
    is_escaped: bool
    is_contained: bool  # False while it is unknown whether an earlier fence is open.
    has_open_fence: bool
    is_unenforced: bool  # The collar has no fence, or does not enforce the one that it has.


def get_animal_state(facts: AnimalFacts, is_fence_due: bool, reports_due_fence: bool) -> AnimalState | None:
    """Return where an animal is held. None means unknown, or that no fence is due or enforced."""
    if facts.is_escaped:
        return "escaped"
    if facts.is_unenforced:
        return "unfenced" if is_fence_due else None
    if facts.reported_version is None or not (facts.is_contained or facts.has_open_fence):
        return None
    return "inside" if reports_due_fence and not facts.has_open_fence else "previous"


def get_status(facts: CollarFacts, versions: Sequence[int]) -> CollarStatus:
    if facts.desired_version == 0:
        return "unassigned"
    if facts.is_synced:
        return "synced"
    if facts.has_stored_move and facts.stored_version in versions:
        return "stored"
    return "unreachable" if facts.is_unreachable else "pending"


def list_flags(facts: CollarFacts) -> list[CollarFlag]:
    """Return the flags, the most probable cause of a delay first."""
    flags: list[CollarFlag | None] = [
        "never_heard" if not facts.is_heard else "silent" if facts.is_silent else None,
        "unknown_version" if facts.unknown_version else None,
        facts.condition,
        "storage_lost" if facts.has_lost_storage else None,
        "wrong_clock" if facts.has_wrong_clock else None,
        "no_valid_time" if facts.lacks_valid_time else None,
    ]
    return [flag for flag in flags if flag]


def get_collar_readiness(facts: CollarFacts, due_version: int) -> Readiness:
    # A collar that does not answer the storage challenge cannot prove its loss.
    may_have_lost_fence = facts.reports_older_version and facts.is_unreachable
    # A spare that has never reported, and has no due fence, must not need attention for ever after a restore.
    is_uncertain = facts.unknown_version or may_have_lost_fence or (facts.awaits_report and facts.is_heard)
    if facts.confirmed_version == due_version and not (is_uncertain or facts.is_contradicted):
        return "ready"
    return "needs_attention" if facts.is_silent or facts.condition or facts.unknown_version else "waiting"


def get_herd_readiness(collar_states: Collection[Readiness], has_fence: bool) -> Readiness:
    if "needs_attention" in collar_states:
        return "needs_attention"
    if "waiting" in collar_states:
        return "waiting"
    return "ready" if has_fence else "no_fence"


def get_delivery_state(facts: CollarFacts, version: int, is_due: bool) -> AssignmentState:
    """Return the state of a `version` that is in the collar's schedule, or of 0 for a move beyond it."""
    if version and facts.confirmed_version == version:
        return "confirmed"
    # A collar stores moves in order, so it holds all that precede the highest one.
    is_stored = version == facts.stored_version or (version < facts.stored_version and not is_due)
    if is_stored and version > facts.confirmed_version and facts.has_stored_move:
        return "stored"
    return "unreachable" if facts.is_unreachable else "pending"


def may_still_switch(facts: CollarFacts, withdrawn_version: int, versions: Sequence[int]) -> bool:
    """Return whether the collar has acknowledged nothing that replaces `withdrawn_version`."""
    is_replaced = facts.stored_version > withdrawn_version and facts.stored_version in versions
    return withdrawn_version > facts.confirmed_version and not is_replaced
