"""The fences that each collar may enforce while delivery lags behind the model."""

from collections import defaultdict

from cuesta.checker.model.answers import Geometry
from cuesta.checker.model.comparison import MismatchError, Shapes, is_fence
from cuesta.checker.model.state import Fence, RanchModel

CLOCK_TOLERANCE_S = 2  # A node's reading of the ranch's clock can be ahead by this much.


class AssignmentLog:
    """A dropped move stays in the log, because a collar that has stored it still switches."""

    def __init__(self) -> None:
        self._earliest_times_s: defaultdict[str, dict[Fence, float]] = defaultdict(dict)
        self._fenced_dev_euis: set[str] = set()  # These collars have enforced at least one fence.

    def record_plans(self, ranch: RanchModel) -> None:
        if any(ranch.get_current_move(key).release_label for key in ranch.herd_keys.values()):
            for dev_eui in ranch.retired_dev_euis:  # A release also removes the fences of retired collars.
                self._earliest_times_s[dev_eui][()] = min(
                    ranch.now_s, self._earliest_times_s[dev_eui].get((), ranch.now_s)
                )
        for dev_eui, collar in ranch.collars.items():
            times_s = self._earliest_times_s[dev_eui]
            due_move = ranch.get_due_move(collar, ranch.now_s)._replace(time_s=ranch.now_s)
            moves = [due_move, *ranch.list_future_moves(collar)]
            if not times_s and not any(move.name for move in moves):
                continue  # A collar that never had a move is assigned nothing.
            for move in moves:
                times_s[move.fence] = min(move.time_s, times_s.get(move.fence, move.time_s))

    def check_enforcement(self, dev_eui: str, geometry: Geometry, time_s: float, shapes: Shapes) -> None:
        if geometry:
            self._fenced_dev_euis.add(dev_eui)
        if dev_eui in self._fenced_dev_euis and not any(
            earliest_s <= time_s + CLOCK_TOLERANCE_S and is_fence(geometry, fence, shapes)
            for fence, earliest_s in self._earliest_times_s[dev_eui].items()
        ):
            raise MismatchError(
                "enforced fence", f"no operation has made it due for {dev_eui} by {time_s:.0f} s"
            )
