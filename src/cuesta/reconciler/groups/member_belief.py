"""The probability distribution of a member's progress, from the frames and bursts since its latest report.

A positive state is the count of missing fragments. Any other is that of a member that has finished, and its
absolute value is the count of receipts that precede the next idle interval (journal/unheard-members.md).
"""

from collections import defaultdict
from typing import NamedTuple

FINISHED_STATE = 0


class ReportLoss(NamedTuple):
    """The probabilities that no gateway hears a report."""

    progress: float
    other: float


class MemberBelief:
    __slots__ = ("_idle_state", "_listening", "_sleeping")

    def __init__(self, missing_count: int, is_polling: bool) -> None:
        """Start in the round of a report, or before the member's next burst."""
        self._idle_state = None if is_polling else missing_count  # In this state, the member has no fragment.
        # These two map states to probabilities. A member that listens has not yet taken a frame of the round.
        self._listening = {missing_count: 1.0}
        self._sleeping: dict[int, float] = {}

    @property
    def idle_probability(self) -> float:
        """Return the probability that the member listens for its first fragment."""
        return self._listening.get(self._idle_state, 0.0) if self._idle_state else 0.0

    @property
    def unfinished_probability(self) -> float:
        """Return the probability that the member listens for any fragment."""
        return sum(probability for state, probability in self._listening.items() if state > FINISHED_STATE)

    @property
    def last_receipt_probability(self) -> float:
        """Return the probability that the member listens after its last receipt before an idle interval."""
        return self._listening.get(FINISHED_STATE, 0.0)

    def end_round(
        self, fragment_arrival: float, prompt_arrival: float, receipt_count: int, prompted_receipt_count: int
    ) -> None:
        """Apply the probabilities that the round's frames have arrived."""
        states = defaultdict(float, self._sleeping)
        for state, probability in self._listening.items():
            if state > FINISHED_STATE:
                arrival, next_state = fragment_arrival, state - 1 or -receipt_count
            else:
                arrival, next_state = prompt_arrival, -prompted_receipt_count
            states[next_state] += probability * arrival
            states[state] += probability * (1 - arrival)
        self._listening, self._sleeping = {}, states

    def record_unheard_burst(self, is_idle_round: bool, loss: ReportLoss) -> None:
        """Start a round in which the member was not heard, which favours the states without a report."""
        listening: dict[int, float] = defaultdict(float)
        sleeping = {}
        for state, probability in self._sleeping.items():
            if state in (FINISHED_STATE, self._idle_state):
                if is_idle_round:
                    listening[state] += probability * loss.other
                else:
                    sleeping[state] = probability
            elif state > FINISHED_STATE:
                listening[state] += probability * loss.progress
            else:
                listening[state + 1] += probability * loss.other
        total = sum(listening.values()) + sum(sleeping.values())
        self._listening = {state: probability / total for state, probability in listening.items()}
        self._sleeping = {state: probability / total for state, probability in sleeping.items()}
