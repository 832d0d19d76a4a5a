"""What the absence of a network server's sent event says about a downlink."""

from dataclasses import dataclass

_MISS_RATIO_WEIGHT = 0.25  # Three misses in a row take the ratio above one half.
_DELAYED_MISS_RATIO_WEIGHT = 0.1
_DELAYED_MISS_RATIO_DECAY = 0.998  # For each undelayed item, so that about one in 50 tries again.


@dataclass(slots=True)
class SentEvents:
    # A webhook can be registered for uplinks alone. Every downlink is then assumed to have been sent.
    are_enabled: bool = False
    # Under overload, webhooks are refused. Taking a missing event for free airtime would then multiply the
    # enqueues, and so prolong the overload (journal/overload.md).
    may_be_refused: bool = False
    has_sent_delayed_item: bool = False
    _miss_ratio: float = 0.0
    _delayed_miss_ratio: float = 0.0

    @property
    def are_enqueues_late(self) -> bool:
        """Whether most recent items were not sent in the windows for which they were enqueued."""
        return self._miss_ratio > 0.5

    @property
    def are_delayed_items_sent(self) -> bool:
        """Whether an item that is enqueued after RX1 usually leaves in RX2."""
        return self.are_enabled and self._delayed_miss_ratio < 0.5

    def record_attempt(self, is_sent: bool, is_delayed: bool) -> None:
        if is_delayed:
            self.has_sent_delayed_item |= is_sent
            self._delayed_miss_ratio += (
                (not is_sent) - self._delayed_miss_ratio
            ) * _DELAYED_MISS_RATIO_WEIGHT
        else:
            self._miss_ratio += ((not is_sent) - self._miss_ratio) * _MISS_RATIO_WEIGHT
            self._delayed_miss_ratio *= _DELAYED_MISS_RATIO_DECAY
