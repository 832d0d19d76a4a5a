"""What the absence of a network server's sent event says about a downlink."""

from dataclasses import dataclass

_MISS_RATIO_WEIGHT = 0.25  # Three misses in a row take the ratio above one half.


@dataclass(slots=True)
class SentEvents:
    # A webhook can be registered for uplinks alone. Every downlink is then assumed to have been sent.
    are_enabled: bool = False
    # Under overload, webhooks are refused. Taking a missing event for free airtime would then multiply the
    # enqueues, and so prolong the overload (journal/overload.md).
    may_be_refused: bool = False
    _miss_ratio: float = 0.0

    @property
    def are_enqueues_late(self) -> bool:
        """Whether most recent items were not sent in the windows for which they were enqueued."""
        return self._miss_ratio > 0.5

    def record_attempt(self, is_sent: bool) -> None:
        self._miss_ratio += ((not is_sent) - self._miss_ratio) * _MISS_RATIO_WEIGHT
