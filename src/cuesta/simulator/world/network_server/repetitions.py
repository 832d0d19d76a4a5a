"""The transmissions per uplink (NbTrans), which both servers adapt for a device that sets the ADR bit."""

from dataclasses import dataclass

from cuesta.simulator.world.network_server.frames import DataFrame

_HISTORY_LENGTH = 20
# Each pair is an upper bound of the loss ratio, and the next NbTrans for a present NbTrans of 1, 2 and 3.
_NEXT_COUNTS = ((0.05, (1, 1, 2)), (0.1, (1, 2, 3)), (0.3, (2, 3, 3)), (1.0, (3, 3, 3)))


@dataclass(slots=True)
class Repetitions:
    count: int = 1
    requested_count: int = 1
    # The counters of the latest uplinks since `count` changed.
    frame_counters: tuple[int, ...] = ()

    @property
    def needs_request(self) -> bool:
        return self.requested_count != self.count

    def record_uplink(self, frame: DataFrame, min_uplink_count: int) -> bool:
        """Return False if `frame` repeats one that was heard."""
        if frame.frame_counter in self.frame_counters[-1:]:
            return False
        if frame.transmission_count != self.count:
            self.count = frame.transmission_count
            self.frame_counters = ()
        self.frame_counters = (*self.frame_counters, frame.frame_counter)[-_HISTORY_LENGTH:]
        if len(self.frame_counters) >= min_uplink_count:
            loss_ratio = 1 - len(self.frame_counters) / (frame.frame_counter - self.frame_counters[0] + 1)
            self.requested_count = next(
                counts[self.count - 1] for limit, counts in _NEXT_COUNTS if loss_ratio < limit
            )
        return True
