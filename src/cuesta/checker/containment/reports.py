"""What the backend must know from one collar's reports, in whatever order they have arrived."""

from cuesta.checker.containment.observations import Containment


class ReportLog:
    """Consecutive reports with equal containment form a run. Runs are numbered in order of time."""

    def __init__(self) -> None:
        self.min_escape_count = 0
        self._sent: dict[int, Containment] = {}  # The key is the run number.
        self._accepted: dict[int, Containment] = {}

    def record_attempt(self, run_number: int, containment: Containment) -> None:
        self._sent[run_number] = containment

    def record_acceptance(self, run_number: int, containment: Containment) -> None:
        """Two runs are one escape unless a return between them had been accepted before the second was."""
        if containment == "escaped" and run_number not in self._accepted:
            numbers = sorted(number for number, each in self._accepted.items() if each != "not_entered")
            earlier = [number for number in numbers if number < run_number]
            neighbours = earlier[-1:] + numbers[len(earlier) :][:1]
            self.min_escape_count += all(self._accepted[number] != "escaped" for number in neighbours)
        self._sent[run_number] = self._accepted[run_number] = containment

    @property
    def max_escape_count(self) -> int:
        return sum(containment == "escaped" for containment in self._sent.values())

    def get_containment(self) -> Containment | None:
        """Return the latest containment, or None if the backend may lack it or still show an escape."""
        if not self._sent or max(self._sent) not in self._accepted:
            return None
        states = [self._sent[number] for number in sorted(self._sent, reverse=True)]
        decisive = next((state for state in states if state != "not_entered"), None)
        return None if states[0] == "not_entered" and decisive == "escaped" else states[0]
