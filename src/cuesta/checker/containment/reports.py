"""What the backend must know from one collar's reports, in whatever order they have arrived."""

from cuesta.checker.containment.observations import Containment


class ReportLog:
    """Consecutive reports with equal containment form a run. Runs are numbered in order of time.

    In protocol 3 a run has one `escape_count`, which names each escape and shows those between reports.
    """

    def __init__(self) -> None:
        self._separated_escape_count = 0
        self._accepted_escape_names: set[int] = set()
        self._started_escape_count = 0
        self._sent: dict[int, Containment] = {}  # The key is the run number.
        self._accepted: dict[int, Containment] = {}

    def record_attempt(
        self, run_number: int, containment: Containment, escape_count: int | None = None
    ) -> None:
        self._sent[run_number] = containment
        self._started_escape_count = max(self._started_escape_count, ((escape_count or 0) + 1) // 2)

    def record_acceptance(
        self, run_number: int, containment: Containment, escape_count: int | None = None
    ) -> None:
        """Two runs are one escape unless a return between them had been accepted before the second was."""
        if containment == "escaped" and escape_count is not None:
            self._accepted_escape_names.add(escape_count)
        elif containment == "escaped" and run_number not in self._accepted:
            numbers = sorted(number for number, state in self._accepted.items() if state != "not_entered")
            earlier = [number for number in numbers if number < run_number]
            neighbours = earlier[-1:] + numbers[len(earlier) :][:1]
            self._separated_escape_count += all(self._accepted[number] != "escaped" for number in neighbours)
        self.record_attempt(run_number, containment, escape_count)
        self._accepted[run_number] = containment

    @property
    def min_escape_count(self) -> int:
        return self._separated_escape_count + len(self._accepted_escape_names)

    @property
    def max_escape_count(self) -> int:
        return self._started_escape_count or sum(
            containment == "escaped" for containment in self._sent.values()
        )

    def get_containment(self) -> Containment | None:
        """Return the latest containment, or None if the backend may lack it or still show an escape."""
        if not self._sent or max(self._sent) not in self._accepted:
            return None
        states = [self._sent[number] for number in sorted(self._sent, reverse=True)]
        decisive = next((state for state in states if state != "not_entered"), None)
        return None if states[0] == "not_entered" and decisive == "escaped" else states[0]
