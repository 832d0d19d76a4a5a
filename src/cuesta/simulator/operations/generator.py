"""Draws operations that are likely to interact: they use few herds, collars, shapes and times."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from random import Random
from typing import TypeVar

from cuesta.checker.model import operations
from cuesta.checker.model.operations import REDRAWN_SUFFIX, Operation, Policy
from cuesta.checker.model.state import RanchModel
from cuesta.simulator.operations.shapes import PADDOCK_NAMES, SHAPE_NAMES

HERD_IDS = ("cows", "heifers", "bulls", "calves")
TIME_STEP_S = 1800

_TIME_STEP_COUNT = 6
_CANDIDATE_COLLAR_COUNT = 12
_POLICIES: tuple[Policy, ...] = ("keep", "keep", "keep", "cancel", None)

ValueT = TypeVar("ValueT")


@dataclass
class OperationGenerator:
    """Draws the operation `label` for `ranch`. The backend may have to refuse it."""

    random_generator: Random
    ranch: RanchModel
    label: str

    def draw_operation(self) -> Operation:
        """Draw an operation that leaves the set of active collars as it is."""
        ranch, label = self.ranch, self.label
        if not ranch.collars:
            return operations.CreateHerd(label, self.random_generator.choice(HERD_IDS))
        is_released = any(ranch.get_current_move(key).release_label for key in ranch.herd_keys.values())
        weights: dict[Callable[[], Operation], int] = {
            self._draw_herd_edit: 14,
            self._draw_nearby_edit: 14,
            self._draw_individual_edit: 14,
            self._draw_transit: 7,
            self._draw_plan: 6,
            self.draw_cancellation: 7,
            self._draw_edit_undo: 8,
            lambda: operations.UndoChange(label, self._draw_change_label()): 9,
            self.draw_rejoining: 4,
            lambda: operations.ReleaseRanch(label): 2,
            lambda: operations.UndoRelease(label): 12 if is_released else 1,
            self.draw_regrouping: 18,
        }
        return self.random_generator.choices(list(weights), list(weights.values()))[0]()

    def draw_optional(self, value: ValueT, probability: float) -> ValueT | None:
        return value if self.draw_flag(probability) else None

    def draw_flag(self, probability: float) -> bool:
        return self.random_generator.random() < probability

    def draw_herd_id(self) -> str:
        return self.random_generator.choice(list(self.ranch.herd_keys) or HERD_IDS)

    def draw_dev_euis(self, dev_euis: Sequence[str] = ()) -> tuple[str, ...]:
        """Draw from `dev_euis`, or else from a fixed sample of the active collars."""
        dev_euis = dev_euis or sorted(self.ranch.collars)
        candidates = dev_euis[:: max(1, len(dev_euis) // _CANDIDATE_COLLAR_COUNT)]
        return tuple(
            self.random_generator.sample(
                candidates, min(len(candidates), self.random_generator.choice((1, 1, 2, 3)))
            )
        )

    def _draw_time(self) -> float:
        return (
            self.ranch.now_s // TIME_STEP_S + self.random_generator.randint(1, _TIME_STEP_COUNT)
        ) * TIME_STEP_S

    def _draw_shape(self) -> str | None:
        return self.draw_optional(self.random_generator.choice(SHAPE_NAMES), 0.92)

    def _draw_change_label(self) -> str:
        labels = list(self.ranch.changes)
        return labels[-1 - int(self.random_generator.expovariate(0.3)) % len(labels)]

    def _draw_herd_edit(self) -> Operation:
        activate_at_s = self.draw_optional(self._draw_time(), 0.5)
        paddock_id = self.random_generator.choice([None, None, *self.ranch.paddock_shapes])
        return operations.SaveEdit(
            self.label,
            herd_id=self.draw_herd_id(),
            shape=None if paddock_id else self._draw_shape(),
            paddock_id=paddock_id,
            activate_at_s=activate_at_s,
            scheduled_moves=self.random_generator.choice(_POLICIES),
            individual_fences="replace" if activate_at_s is None and self.draw_flag(0.25) else "keep",
            urgent=self.draw_flag(0.1),
        )

    def _draw_nearby_edit(self) -> Operation:
        """Draw a move to a neighbouring paddock, a redraw, or the due fence again."""
        herd_id = self.draw_herd_id()
        fence = self.ranch.get_current_move(self.ranch.herd_keys[herd_id]).fence
        due_shape = fence[-1] if fence and fence[-1] in SHAPE_NAMES else PADDOCK_NAMES[0]
        index = PADDOCK_NAMES.index(due_shape.removesuffix(REDRAWN_SUFFIX))
        shapes = [*PADDOCK_NAMES[max(0, index - 1) : index + 2], PADDOCK_NAMES[index] + REDRAWN_SUFFIX]
        shape = self.random_generator.choice([shape for shape in shapes if shape in SHAPE_NAMES])
        return operations.SaveEdit(
            self.label,
            herd_id=herd_id,
            shape=shape,
            activate_at_s=self.draw_optional(self._draw_time(), 0.25),
            scheduled_moves="keep",
            handover=self.draw_optional(False, 0.5 if shape in fence else 0.05),
        )

    def _draw_individual_edit(self) -> Operation:
        return operations.SaveEdit(
            self.label,
            dev_euis=self.draw_dev_euis(),
            shape=self._draw_shape(),
            activate_at_s=self.draw_optional(self._draw_time(), 0.35),
            until_s=self.draw_optional(self._draw_time(), 0.25),
            scheduled_moves=self.random_generator.choice(_POLICIES),
        )

    def _draw_transit(self) -> Operation:
        start_s, end_s = sorted([self._draw_time(), self._draw_time()])
        return operations.SaveTransit(
            self.label,
            self.draw_herd_id(),
            self.random_generator.choice(SHAPE_NAMES),
            end_s,
            self.draw_optional(start_s, 0.3),
            self.random_generator.choice(_POLICIES),
        )

    def _draw_plan(self) -> Operation:
        herd_id = self.draw_herd_id()
        moves = {
            move.time_s: move.fence[0] if move.fence else None
            for move in self.ranch.list_pending_moves(self.ranch.herd_keys[herd_id])
            if move.destination_s is None and self.draw_flag(0.6)
        }
        moves |= {self._draw_time(): self._draw_shape() for _ in range(self.random_generator.randrange(4))}
        return operations.ReplacePlan(self.label, herd_id, tuple(sorted(moves.items())))

    def draw_cancellation(self) -> Operation:
        names = [move.name for key in self.ranch.timelines for move in self.ranch.list_pending_moves(key)]
        return operations.CancelEdit(
            self.label, self.random_generator.choice([*names, self._draw_change_label()])
        )

    def _draw_edit_undo(self) -> Operation:
        label = self._draw_change_label()
        names = [move.name for delta in self.ranch.changes[label].deltas.values() for move in delta.added]
        names = sorted(name for name in names if name.startswith(f"{label}.")) or [label]
        return operations.UndoEdit(
            self.label, self.random_generator.choice(names), self.random_generator.choice(_POLICIES)
        )

    def draw_rejoining(self) -> Operation:
        ranch = self.ranch
        dev_euis = [
            dev_eui for dev_eui, collar in ranch.collars.items() if ranch.timelines[collar.timeline_key]
        ]
        return operations.RejoinHerd(self.label, self.draw_dev_euis(dev_euis))

    def draw_regrouping(self) -> Operation:
        label = self.label
        herd_id = self.draw_herd_id()
        other_id = self.draw_herd_id()
        new_id = self.random_generator.choice(HERD_IDS)
        dev_euis = self.draw_dev_euis()
        is_confirmed = self.draw_flag(0.4)
        source_id = self.draw_optional(herd_id, 0.3)
        weights: dict[Operation, int] = {
            operations.CreateHerd(label, new_id, dev_euis, source_id, is_confirmed): 8,
            operations.CreateHerd(label, new_id, (), source_id): 1,
            operations.JoinHerd(label, herd_id, dev_euis, is_confirmed): 6,
            operations.MergeHerds(label, herd_id, (other_id,), is_confirmed): 4,
            operations.RenameHerd(label, herd_id, new_id): 2,
            operations.DeleteHerd(label, herd_id): 2,
        }
        return self.random_generator.choices(list(weights), list(weights.values()))[0]
