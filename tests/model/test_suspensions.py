"""Random operations on ranches that are mostly released."""

from cuesta.checker.model import operations
from tests.model import steps
from tests.model.backend import start_backend
from tests.model.generator import StepGenerator


class SuspensionStepGenerator(StepGenerator):
    """Draws only operations. Many are releases, or undo a recent change."""

    def draw_step(self):
        stream, generator = self._stream, self._create_generator()
        undo = operations.UndoChange(generator.label, stream.choice(list(generator.ranch.changes)[-8:]))
        others = [operations.ReleaseRanch(generator.label), operations.UndoRelease(generator.label), undo]
        [operation] = stream.choices([None, *others], (50, 9, 4, 37))
        return steps.Operate(operation) if operation else self._draw_operation()


async def test_operations_on_suspended_moves_agree_with_the_model(tmp_path):
    async with start_backend(tmp_path) as backend:
        counts = await backend.run_seeds(range(2), 100, 0, SuspensionStepGenerator)
    assert counts["UndoChange saved"] and not counts["failures"]
