"""Runs sequences on a backend, and minimizes one that fails."""

import contextlib
import time
from collections import Counter
from dataclasses import dataclass
from functools import partial

import msgspec

from cuesta.checker.model.comparison import MismatchError
from cuesta.checker.model.state import UnspecifiedError
from cuesta.simulator.run.shared_clock import SharedClock
from cuesta.simulator.run.timers import serve_timers
from cuesta.storage.errors import StoreUnavailableError
from tests.model import containment, features, steps
from tests.model.convergence import converge
from tests.model.farmers import Farmers
from tests.model.faults import Faults
from tests.model.generator import INITIAL_STEPS, StepGenerator
from tests.model.invariants import check_ranch
from tests.model.proofs import check_proof
from tests.model.world import AUTHORS, World
from tests.support.node_harness import start_harness

# A random sequence ends with these, after the third of which every move is due.
FINAL_STEPS = (steps.SetCoverage(), steps.Converge(), steps.AdvanceTime(14_400), steps.Converge())


@dataclass
class Result:
    steps: list
    error: MismatchError | None
    counts: Counter
    trace: tuple = ()

    def format_failure(self):
        """Return text that `parse_steps` reads."""
        return "\n".join(
            [
                f"# {self.error}",
                *(f"#   {line}" for line in self.trace),
                *(msgspec.json.encode(step).decode() for step in self.steps),
            ]
        )


def parse_steps(text):
    return [msgspec.json.decode(line, type=steps.Step) for line in text.splitlines() if line.startswith("{")]


def _list_refitted_collars(before, after):
    """List the collars that are new in the ranch, or on another animal."""
    return [
        name
        for name, collar in after.collars.items()
        if name not in before.collars or before.collars[name].animal_id != collar.animal_id
    ]


class Sequence:
    def __init__(self, world):
        self.world = world
        farmers = Farmers(world)
        faults = Faults(world)
        self._handlers = {
            steps.Operate: farmers.operate,
            steps.OperateConcurrently: farmers.operate_concurrently,
            steps.InterruptReview: partial(farmers.interrupt_review, perform_step=self._dispatch_step),
            steps.TransferCollar: partial(features.transfer_collar, world),
            steps.SavePaddock: partial(features.save_paddock, world),
            steps.SaveHazard: partial(features.save_hazard, world),
            steps.WalkAnimals: partial(containment.walk_animals, world),
            steps.VisitRoads: partial(containment.visit_roads, world),
            steps.EscapeFence: partial(containment.escape_fence, world),
            steps.InstallFirmware: faults.install_firmware,
            steps.SetCoverage: faults.set_coverage,
            steps.Converge: lambda _: converge(world),
            steps.CheckProof: partial(check_proof, world),
            steps.AdvanceTime: faults.advance_time,
            steps.StepBackendClock: faults.step_backend_clock,
            steps.StepNetworkClock: faults.step_network_clock,
            steps.ExchangeFrames: faults.exchange_frames,
            steps.EraseStorage: faults.erase_storage,
            steps.RebootCollar: faults.reboot_collar,
            steps.LimitReports: faults.limit_reports,
            steps.SetCollarClock: faults.set_collar_clock,
            steps.MistypeKey: faults.mistype_key,
            steps.ReplayUplink: faults.replay_uplink,
            steps.LoseDownlink: faults.lose_downlink,
            steps.RepeatDownlinks: faults.repeat_downlinks,
            steps.FormGroups: faults.form_groups,
            steps.PruneHistory: faults.prune_history,
            steps.WriteBackup: faults.write_backup,
            steps.RestoreBackup: faults.restore_backup,
        }

    async def create_ranches(self):
        world = self.world
        world.set_backend_lag(0)
        for ranch in world.ranches:
            await world.require_success(ranch, "PUT", "", {"name": ranch.id})
            for author in AUTHORS:
                ranch.tokens[author] = (
                    await world.require_success(ranch, "POST", "/tokens", {"name": author})
                )["token"]
        for step in INITIAL_STEPS:
            await self.perform_step(step)

    async def perform_step(self, step):
        """Skip `step` if the model has no expectation for it."""
        world = self.world
        if not world.backend_lag_s:
            world.advance_time(1)
        world.announced_names.clear()
        is_for_all = isinstance(step, steps.SaveHazard | steps.RestoreBackup | steps.PruneHistory)
        for name in world.devices:
            if is_for_all or name == getattr(step, "dev_eui", None):
                world.traces.add_line(name, world.now_s, "step", str(step))
        models = [ranch.model for ranch in world.ranches]
        with contextlib.suppress(UnspecifiedError):
            await self._dispatch_step(step)
            world.counts[type(step).__name__] += 1
        for ranch, model in zip(world.ranches, models, strict=True):
            await world.reset_reports(ranch, _list_refitted_collars(model, ranch.model))
            if ranch.model is not model and not isinstance(step, steps.Converge):
                await check_ranch(world, ranch)

    async def _dispatch_step(self, step):
        await self._handlers[type(step)](step)


class Backend:
    """Runs one sequence at a time, because prune and restore affect the whole database."""

    harness = world = None

    def __init__(self, clock):
        self.clock = clock

    async def run_seed(self, seed, step_count):
        def draw_steps():
            generator = StepGenerator(self.world, seed)
            yield from generator.draw_firmwares()
            yield from (generator.draw_step() for _ in range(step_count))
            yield from FINAL_STEPS

        return await self.run_steps(draw_steps())

    async def run_steps(self, sequence_steps):
        world = self.world = World(self.harness, self.clock)
        async with contextlib.AsyncExitStack() as stack:
            stack.push_async_callback(world.timers.cancel_timers)
            for ranch in world.ranches:
                server = await serve_timers(self.clock.get_timer_address(ranch.id), world.timers, world.epoch)
                stack.callback(server.close)
            return await self._run_in_world(sequence_steps)

    async def _run_in_world(self, sequence_steps):
        sequence = Sequence(self.world)
        result = Result([], None, self.world.counts)
        await sequence.create_ranches()
        result.counts.clear()
        try:
            for step in sequence_steps:
                result.steps.append(step)
                await sequence.perform_step(step)
        except MismatchError as error:
            result.error, result.trace = error, self.world.traces.list_lines(str(error))
        except StoreUnavailableError as error:
            result.error = MismatchError("maintenance failed", str(error))
        return result

    async def minimize_failure(self, result, timeout_s):
        """Remove ever shorter runs of steps, as long as the same kind of mismatch remains."""
        deadline = time.monotonic() + timeout_s
        size = len(result.steps)
        while size > 1:
            size = (size + 1) // 2
            start = 0
            while start < len(result.steps) - 1 and time.monotonic() < deadline:
                *earlier, last = result.steps
                candidate = await self.run_steps([*earlier[:start], *earlier[start + size :], last])
                if candidate.error and candidate.error.subject == result.error.subject:
                    result = candidate
                else:
                    start += size
        return result


@contextlib.asynccontextmanager
async def start_backend(directory, **options):
    backend = Backend(SharedClock(directory / "clock"))
    async with start_harness(directory / "cluster", 1, clock=backend.clock, **options) as backend.harness:
        backend.harness.handle_queue_request = lambda request: backend.world.update_queue(request)
        backend.harness.handle_multicast_request = lambda request: backend.world.radio.push_multicast(request)
        yield backend
