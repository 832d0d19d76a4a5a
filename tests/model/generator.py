"""Draws the steps of a sequence, each from the model's state after the preceding ones."""

from itertools import pairwise
from random import Random

from cuesta.checker.model import operations
from cuesta.checker.model.undo import copy_without_releases
from cuesta.simulator.operations.generator import HERD_IDS, OperationGenerator
from cuesta.simulator.operations.shapes import PADDOCK_NAMES, ROAD_NAMES, SHAPE_NAMES, SQUARE_NAMES
from tests.model import steps
from tests.model.animals import DESTINATIONS
from tests.model.devices import COLLAR_NAMES, FIRMWARES
from tests.model.world import AUTHORS

ANIMAL_IDS = tuple(f"ES{index}" for index in range(12))


def _register(ranch_index, herd_id, indexes):
    entries = tuple(operations.CollarEntry(f"c{index}", herd_id, ANIMAL_IDS[index]) for index in indexes)
    return steps.Operate(operations.RegisterCollars(f"initial-{herd_id}", entries), ranch_index)


INITIAL_STEPS = (_register(0, "cows", (0, 1, 2)), _register(0, "heifers", (3, 4)), _register(1, "cows", (5,)))


class StepGenerator:
    def __init__(self, world, seed):
        self._world = world
        self._stream = stream = Random(seed)
        self._seed = seed
        self._timing_stream = Random(f"timing {seed}")
        self._idle_probability = self._timing_stream.choice((0, 0.05, 0.2))
        self._label_count = 0
        # In some sequences faults are frequent, and concern few collars, so that they combine.
        fault_factor = stream.choice((1, 1, 1, 5))
        faulty_names = COLLAR_NAMES if fault_factor == 1 else stream.sample(COLLAR_NAMES[:5], 2)
        # In some runs, collars keep up with the farmers, so that operations meet transfers and handovers.
        radio_factor = stream.choice((1, 4))
        choose = stream.choice

        def draw_name():
            return stream.choice(faulty_names)

        optional_weights = {
            self._draw_concurrent_operations: 5,
            self._draw_interrupted_review: 4,
            self._draw_registration: 6,
            self._draw_collar_removal: 3,
            self._draw_transfer: 2,
            self._draw_paddock: 3,
            steps.FormGroups: 1,
            lambda: steps.SaveHazard(choose(ROAD_NAMES), stream.random() < 0.2): 8,
            lambda: steps.WalkAnimals(self._draw_names(), choose([None, choose(list(DESTINATIONS))])): 5,
            lambda: steps.EscapeFence(
                choose(faulty_names[:5]), stream.random() < 0.6, stream.random() < 0.4
            ): 8,
            lambda: steps.SetCoverage(self._draw_names()[: choose((0, 1, 3))]): 3,
        }
        fault_weights = {
            lambda: steps.StepBackendClock(choose((1, 600, 7200))): 1,
            lambda: steps.StepNetworkClock(choose((0, 0, 600, 86_400, -86_400))): 1,
            lambda: steps.EraseStorage(draw_name()): 1,
            lambda: steps.RebootCollar(draw_name()): 1,
            lambda: steps.LimitReports(draw_name(), choose((11, 11, 51))): 0.5,
            lambda: steps.SetCollarClock(draw_name(), choose((0, 0, None, 120, 3600, -3600, 345_600))): 2,
            lambda: steps.MistypeKey(draw_name()): 0.5,
            lambda: steps.ReplayUplink(
                draw_name(), stream.randint(-20, 20), choose((None, 0, 48, 600)), choose((1, 1, 3))
            ): 3,
            lambda: steps.RepeatDownlinks(draw_name(), stream.randint(1, 6), stream.randint(1, 3)): 2,
            lambda: steps.PruneHistory(choose((60, 3600, 86_400))): 1,
            lambda: choose((steps.WriteBackup(), steps.RestoreBackup())): 2,
        }
        optional_weights |= {draw: weight * fault_factor for draw, weight in fault_weights.items()}
        # A sequence omits some kinds of step, so that the others meet more often.
        self._weights = {
            **{draw: weight for draw, weight in optional_weights.items() if stream.random() < 0.6},
            self._draw_operation: 70,
            lambda: steps.AdvanceTime(choose((600, 1800, 1800, 3600, 3600, 100_000))): 7,
            self._draw_exchange: 6 * max(fault_factor, radio_factor),
            steps.Converge: 3 * radio_factor,
            steps.VisitRoads: 3,
            self._draw_proof: 4,
        }

    def draw_firmwares(self):
        """Most collars have the same firmware, so that a herd is often uniform."""
        stream = self._stream
        yield steps.InstallFirmware(COLLAR_NAMES, stream.choice(("reference", "protocol 3")))
        for name in stream.sample(COLLAR_NAMES, stream.choice((0, 3, 9))):
            yield steps.InstallFirmware((name,), stream.choice(list(FIRMWARES)))
        if stream.random() < 0.7:
            yield steps.FormGroups()

    def draw_timing(self):
        return steps.SetTiming(self._seed, self._timing_stream.choice((0.1, 0.5, 0.5, 2, 2, 8)))

    def draw_idle_periods(self):
        """Yield at most one step. The longest period includes a pass over the ranches' conditions."""
        stream = self._timing_stream
        if stream.random() < self._idle_probability:
            yield steps.RunPeriodicTasks(*stream.choices((200, 600, 2500, 61_000), (40, 40, 19, 1)))

    def draw_step(self):
        return self._stream.choices(list(self._weights), list(self._weights.values()))[0]()

    def _create_generator(self, ranch_index=0):
        self._label_count += 1
        return OperationGenerator(
            self._stream, self._world.ranches[ranch_index].model, str(self._label_count)
        )

    def _draw_operation(self, ranch_index=None, modes=("plain",) * 8 + ("reviewed", "repeated")):
        stream = self._stream
        ranch_index = int(stream.random() < 0.08) if ranch_index is None else ranch_index
        operation = self._create_generator(ranch_index).draw_operation()
        return steps.Operate(operation, ranch_index, stream.choice(AUTHORS), stream.choice(modes))

    def _draw_concurrent_operations(self):
        return steps.OperateConcurrently(*(self._draw_operation(0, ["plain"]) for _ in range(2)))

    def _draw_interrupted_review(self):
        other = self._draw_paddock() if self._stream.random() < 0.3 else self._draw_operation(0)
        return steps.InterruptReview(self._draw_operation(0, ["plain"]), other, self._stream.random() < 0.4)

    def _draw_registration(self):
        stream = self._stream
        generator = self._create_generator()
        entries = tuple(
            operations.CollarEntry(
                name, stream.choice(HERD_IDS), generator.draw_optional(stream.choice(ANIMAL_IDS), 0.6)
            )
            for name in generator.draw_dev_euis(COLLAR_NAMES)
        )
        is_new_herd = any(entry.herd_id not in generator.ranch.herd_keys for entry in entries)
        source_id = generator.draw_optional(generator.draw_herd_id(), 0.3 * is_new_herd)
        registration = operations.RegisterCollars(
            generator.label, entries, source_id, generator.draw_flag(0.4)
        )
        modes = ["plain", "plain", "reviewed", "repeated", "import"] + ["patch"] * 4 * (len(entries) == 1)
        return steps.Operate(registration, mode=stream.choice(modes))

    def _draw_collar_removal(self):
        label = self._create_generator().label
        names = self._stream.sample(COLLAR_NAMES, 2)
        is_replacement = self._stream.random() < 0.8
        return steps.Operate(
            operations.ReplaceCollar(label, *names)
            if is_replacement
            else operations.RetireCollar(label, names[0])
        )

    def _draw_transfer(self):
        stream = self._stream
        generator = self._create_generator()
        herd_id = stream.choice(("cows", *HERD_IDS))
        return steps.TransferCollar(
            generator.label, stream.choice(COLLAR_NAMES), herd_id, generator.draw_flag(0.5)
        )

    def _draw_paddock(self):
        stream = self._stream
        paddock_id, shape = stream.choice(("river", "hill")), stream.choice([*SHAPE_NAMES, None])
        return steps.SavePaddock(paddock_id, shape, stream.random() < 0.15)

    def _draw_names(self):
        return tuple(self._stream.sample(COLLAR_NAMES, self._stream.randint(1, len(COLLAR_NAMES))))

    def _draw_exchange(self):
        stream = self._stream
        names = tuple(sorted(self._draw_names()))
        return steps.ExchangeFrames(names, stream.randint(1, 3), stream.choice((0.0, 0.3)))

    def _draw_proof(self):
        stream = self._stream
        subject, values = stream.choice(
            [("dev_eui", COLLAR_NAMES), ("animal_id", ANIMAL_IDS), ("herd_id", HERD_IDS)]
        )
        age, snapshot_count = stream.choice((0, stream.randrange(100))), stream.choice((1, 10, 1000))
        return steps.CheckProof(
            int(stream.random() < 0.15), subject, stream.choice(values), age, snapshot_count
        )


class RestoreStepGenerator(StepGenerator):
    """Restores are frequent, and take a backup of any age."""

    def draw_step(self):
        stream = self._stream
        restore = steps.RestoreBackup(stream.randrange(4), stream.random() < 0.6)
        [step] = stream.choices([None, steps.Converge(), steps.WriteBackup(), restore], (83, 6, 5, 6))
        return step or super().draw_step()


class RegroupingStepGenerator(StepGenerator):
    """Collars often change their name, herd, animal and ranch, above all during releases and handovers."""

    def __init__(self, world, seed):
        super().__init__(world, seed)
        self._queued_steps = []

    def draw_step(self):
        if self._queued_steps:
            return self._queued_steps.pop(0)
        model = self._world.ranches[0].model
        is_released = any(model.get_current_move(key).release_label for key in model.herd_keys.values())
        has_handover = any(device.firmware.flash.open_fences for device in self._world.devices.values())
        factor = 2 if is_released or has_handover else 1
        weights = {
            super().draw_step: 70,
            self._draw_proof: 8,
            self._draw_handover: 2,
            self._draw_herd_undo: 6,
            steps.Converge: 4,
            lambda: steps.Operate(operations.ReleaseRanch(self._create_generator().label)): 3,
            self._draw_suspended_operation: 10 * is_released,
            self._draw_retagging: 3 * factor,
            self._draw_retirement: 2 * factor,
            self._draw_ear_tag_correction: 3,
            self._draw_replacement_of_an_escaped_collar: 3,
            self._draw_replacement_without_an_ear_tag: 3,
            self._draw_reuse_of_a_herd_id: 3,
            self._draw_transfer: 2 * factor,
            lambda: steps.Operate(self._create_generator().draw_regrouping()): 4
            * factor
            * bool(model.collars),
        }
        return self._stream.choices(list(weights), list(weights.values()))[0]()

    def _draw_handover(self):
        """Draw the steps that move a herd on, while its animals stay in the previous paddock."""
        herd_id = self._create_generator().draw_herd_id()
        shapes = self._stream.sample(self._stream.choice(list(pairwise(SQUARE_NAMES))), 2)
        for shape in shapes:
            label = self._create_generator().label
            edit = operations.SaveEdit(label, herd_id, shape=shape, scheduled_moves="keep")
            self._queued_steps += [
                steps.Operate(edit),
                steps.Converge(),
                steps.WalkAnimals(COLLAR_NAMES, shapes[0]),
            ]
        return self.draw_step()

    def _queue_steps(self, *sequence):
        self._queued_steps += sequence
        return self.draw_step()

    def _list_spare_names(self):
        models = [ranch.model for ranch in self._world.ranches]
        used_names = {*models[0].collars, *models[1].collars, *models[1].retired_dev_euis}
        return [name for name in COLLAR_NAMES if name not in used_names]

    def _build_replacement(self, name, new_name):
        """Return the steps that replace a collar, and compare its proofs before and after a report."""
        collar = self._world.ranches[0].model.collars.get(name)
        subject = ("animal_id", collar.animal_id) if collar and collar.animal_id else ("dev_eui", new_name)
        proof = steps.CheckProof(0, *subject, age=100, snapshot_count=1000)
        replacement = steps.Operate(operations.ReplaceCollar(self._create_generator().label, name, new_name))
        return replacement, steps.AdvanceTime(600), proof, steps.ExchangeFrames((new_name,), 2), proof

    def _draw_replacement_of_an_escaped_collar(self):
        name = self._stream.choice(sorted(self._world.ranches[0].model.collars) or COLLAR_NAMES)
        new_name = self._stream.choice(self._list_spare_names() or COLLAR_NAMES)
        escape = steps.EscapeFence(name, returns=False, is_delayed=self._stream.random() < 0.2)
        return self._queue_steps(steps.Converge(), escape, *self._build_replacement(name, new_name))

    def _draw_replacement_without_an_ear_tag(self):
        stream, generator = self._stream, self._create_generator()
        names = [name for name, collar in generator.ranch.collars.items() if not collar.animal_id]
        spare_names = self._list_spare_names()
        if names:
            new_name = stream.choice(spare_names or COLLAR_NAMES)
            return self._queue_steps(*self._build_replacement(stream.choice(names), new_name))
        new_names = [name for name in spare_names if name not in generator.ranch.retired_dev_euis]
        entry = operations.CollarEntry(stream.choice(new_names or COLLAR_NAMES), generator.draw_herd_id())
        return steps.Operate(operations.RegisterCollars(generator.label, (entry,)))

    def _draw_reuse_of_a_herd_id(self):
        """Rename or merge a herd, and give its id to a new herd."""
        stream, generator = self._stream, self._create_generator()
        herd_id, other_id = generator.draw_herd_id(), stream.choice(HERD_IDS)
        if other_id in generator.ranch.herd_keys:
            removal = operations.MergeHerds(generator.label, other_id, (herd_id,), True)
        else:
            removal = operations.RenameHerd(generator.label, herd_id, other_id)
        creation = operations.CreateHerd(
            self._create_generator().label, herd_id, generator.draw_dev_euis()[:1]
        )
        proof = steps.CheckProof(0, "herd_id", herd_id, age=100, snapshot_count=1000)
        return self._queue_steps(
            steps.Operate(removal), proof, steps.Operate(creation), steps.AdvanceTime(600), proof
        )

    def _draw_herd_undo(self):
        generator = self._create_generator()
        return steps.Operate(operations.UndoHerdChange(generator.label, generator.draw_herd_id()))

    def _draw_suspended_operation(self):
        """Draw a cancellation or a rejoin of what a release has suspended."""
        generator = self._create_generator()
        generator.ranch = copy_without_releases(generator.ranch)
        is_rejoin = generator.ranch.collars and generator.draw_flag(0.4)
        return steps.Operate(generator.draw_rejoining() if is_rejoin else generator.draw_cancellation())

    def _draw_retagging(self):
        """Put a collar on another animal. A retired one is preferred."""
        stream, generator = self._stream, self._create_generator()
        name = stream.choice(sorted(generator.ranch.retired_dev_euis) * 4 + list(COLLAR_NAMES))
        collar = generator.ranch.collars.get(name)
        herd_id = generator.ranch.get_herd_id(collar) if collar else generator.draw_herd_id()
        entry = operations.CollarEntry(name, herd_id, stream.choice(ANIMAL_IDS))
        return steps.Operate(operations.RegisterCollars(generator.label, (entry,)))

    def _draw_ear_tag_correction(self):
        stream, generator = self._stream, self._create_generator()
        unused_ids = [animal_id for animal_id in ANIMAL_IDS if animal_id not in generator.ranch.animal_keys]
        name = stream.choice(sorted(generator.ranch.collars) or COLLAR_NAMES)
        return steps.CorrectEarTag(generator.label, name, stream.choice(unused_ids or ANIMAL_IDS))

    def _draw_retirement(self):
        """Retire an active collar, or replace it with one that is not in service."""
        stream, generator = self._stream, self._create_generator()
        name = stream.choice(sorted(generator.ranch.collars) or COLLAR_NAMES)
        spare_names = [each for each in COLLAR_NAMES if each not in generator.ranch.collars]
        if spare_names and generator.draw_flag(0.6):
            return steps.Operate(operations.ReplaceCollar(generator.label, name, stream.choice(spare_names)))
        return steps.Operate(operations.RetireCollar(generator.label, name))


class AreaReleaseStepGenerator(RegroupingStepGenerator):
    """The staff often release parts of both ranches, between all other steps and frequent restores."""

    def draw_step(self):
        stream = self._stream
        if self._queued_steps:
            return super().draw_step()
        weights = {
            super().draw_step: 76,
            self._draw_area_release: 11,
            lambda: steps.UndoAreaRelease(self._create_generator().label, stream.choice((0, 0, 1, 2))): 7,
            lambda: steps.EndAreaHazard(stream.randrange(3)): 1,
            steps.WriteBackup: 2,
            lambda: steps.RestoreBackup(stream.randrange(3), stream.random() < 0.6): 2,
        }
        return stream.choices(list(weights), list(weights.values()))[0]()

    def _draw_area_release(self):
        stream, generator = self._stream, self._create_generator()
        return steps.ReleaseArea(
            generator.label,
            tuple(stream.sample(PADDOCK_NAMES, stream.choice((0, 1, 1, 2, 3)))),
            stream.choice([(), (), (), (), (0,), (1,), (0, 1)]),
            generator.draw_optional(generator.draw_herd_id(), 0.3),
            generator.draw_optional(stream.choice((0, 0, 1)), 0.35),
            generator.draw_flag(0.2),
        )
