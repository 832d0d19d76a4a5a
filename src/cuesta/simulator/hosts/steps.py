"""All that the coordinator of a simulation exchanges with one worker process on another host."""

from msgspec import Struct

from cuesta.checker.promises import Verdict
from cuesta.simulator.hosts.connection import Service
from cuesta.simulator.measurement.samples import Operation, Samples
from cuesta.simulator.run.access import BackendAccess
from cuesta.simulator.scenario import Scenario
from cuesta.simulator.world.edit_plan import PlannedEdit
from cuesta.simulator.world.results import CellResult


class StartWorker(Struct, frozen=True, tag=True):
    """The worker derives the layout of its cells from the scenario."""

    index: int
    worker_count: int
    scenario: Scenario
    network_id: str
    cell_indexes: set[int]
    edits: list[PlannedEdit]
    console_counts: dict[str, int]  # By ranch id.
    queue_address: tuple[str, int]
    access: BackendAccess


class RegisterRanches(Struct, frozen=True, tag=True):
    pass


class StartCells(Struct, frozen=True, tag=True):
    epoch: int  # The Unix time of simulated time 0. From then on, cells follow their host's system clock.


class GetProgress(Struct, frozen=True, tag=True):
    pass


class FinishRun(Struct, frozen=True, tag=True):
    pass


class CheckSegment(Struct, frozen=True, tag=True):
    pass


class ReadSegment(Struct, frozen=True, tag=True):
    offset: int


Step = StartWorker | RegisterRanches | StartCells | GetProgress | FinishRun | CheckSegment | ReadSegment


class Reply(Struct, omit_defaults=True):
    """A step fills only its own fields."""

    confirmed_count: int = 0
    is_converged: bool = False
    cells: list[CellResult] = []
    event_count: int = 0
    samples: dict[Operation, Samples] = {}  # By second of simulated time.
    verdict: Verdict | None = None
    chunk: bytes = b""  # It is empty at the end of the segment.


SIMULATION_SERVICE = Service[Step, Reply]("/simulation", Step, Reply)
