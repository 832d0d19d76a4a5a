"""Performs the steps of one sequence on a node."""

import asyncio
import contextlib
import time
import traceback
from collections import Counter
from dataclasses import dataclass
from functools import partial

import msgspec

from cuesta.checker.model.comparison import MismatchError
from cuesta.checker.model.state import UnspecifiedError
from tests.model import containment, features, steps
from tests.model.area_releases import AreaReleases
from tests.model.convergence import converge
from tests.model.farmers import Farmers
from tests.model.faults import Faults
from tests.model.generator import INITIAL_STEPS
from tests.model.invariants import check_ranch
from tests.model.proofs import check_proof
from tests.model.world import AUTHORS, World

# A random sequence ends with these, after the third of which every move is due.
FINAL_STEPS = (steps.SetCoverage(), steps.Converge(), steps.AdvanceTime(14_400), steps.Converge())
_STEP_TIMEOUT_S = 900


@dataclass
class Result:
    steps: list
    error: MismatchError | None
    counts: Counter
    trace: tuple = ()
    response_digest: str = ""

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
        if name not in before.collars or before.collars[name].animal_key != collar.animal_key
    ]


class Sequence:
    def __init__(self, node):
        self.world = world = World(node)
        farmers = Farmers(world)
        faults = Faults(world)
        releases = AreaReleases(world, farmers)
        self._handlers = {
            steps.Operate: farmers.operate,
            steps.OperateConcurrently: farmers.operate_concurrently,
            steps.InterruptReview: partial(farmers.interrupt_review, perform_step=self._dispatch_step),
            steps.ReleaseArea: releases.release_area,
            steps.UndoAreaRelease: releases.undo_release,
            steps.EndAreaHazard: releases.end_hazard,
            steps.TransferCollar: partial(features.transfer_collar, world),
            steps.CorrectEarTag: partial(features.correct_ear_tag, world),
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

    async def run_seed(self, seed, step_count, generator_type):
        def draw_steps():
            generator = generator_type(self.world, seed)
            yield generator.draw_timing()
            yield from generator.draw_firmwares()
            for _ in range(step_count):
                yield from generator.draw_idle_periods()
                yield generator.draw_step()
            yield from FINAL_STEPS

        return await self.run_steps(draw_steps())

    async def run_steps(self, sequence_steps):
        result = Result([], None, self.world.counts)
        await self._create_ranches()
        result.counts.clear()
        try:
            for step in sequence_steps:
                result.steps.append(step)
                async with asyncio.timeout(_STEP_TIMEOUT_S):
                    await self.perform_step(step)
        except MismatchError as error:
            result.error, result.trace = error, self.world.traces.list_lines(str(error))
        except Exception as error:
            result.error = MismatchError(type(error).__name__, str(error))
            result.trace = traceback.format_exc().splitlines()
        return result

    async def _create_ranches(self):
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
        if isinstance(step, steps.SetTiming):
            world.node.set_timing(step.seed, step.mean_latency_ms / 1000)
            return
        if isinstance(step, steps.RunPeriodicTasks):
            await asyncio.sleep(step.duration_ms / 1000)
            return
        if not world.backend_lag_s:
            world.advance_time(1)
        world.announced_names.clear()
        world.step_started_at = time.monotonic()
        is_for_all = isinstance(step, steps.SaveHazard | steps.RestoreBackup | steps.PruneHistory)
        for name in world.devices:
            if is_for_all or name == getattr(step, "dev_eui", None):
                world.traces.add_line(name, world.now_s, "step", str(step))
        models = [ranch.model for ranch in world.ranches]
        with contextlib.suppress(UnspecifiedError):
            await self._dispatch_step(step)
            world.counts[type(step).__name__] += 1
        for ranch, model in zip(world.ranches, models, strict=True):
            refitted_names = _list_refitted_collars(model, ranch.model)
            await world.reset_reports(ranch, refitted_names)
            for name in refitted_names:
                former = model.collars.get(name)
                # In the same herd, another ear tag alone can be a correction.
                collar = ranch.model.collars[name]
                if not former or (former.herd_key, former.timeline_key) != (
                    collar.herd_key,
                    collar.timeline_key,
                ):
                    world.devices[name].record_reuse(world.now_s)
            if ranch.model is not model and not isinstance(step, steps.Converge):
                await check_ranch(world, ranch)

    async def _dispatch_step(self, step):
        await self._handlers[type(step)](step)
