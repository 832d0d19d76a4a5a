"""All that a coordinator and its hosts exchange: the fixed steps of a run, and their results."""

from typing import Protocol

from msgspec import Struct

from cuesta.bench.plan import LoadPlan, RanchPlan, Target, Traffic
from cuesta.bench.results import GeneratorResult
from cuesta.simulator.measurement.machine import MachineSnapshot


class GeneratorPlan(Struct, frozen=True):
    index: int
    ranches: list[RanchPlan]
    queue_address: tuple[str, int]  # Port 0 selects free ports. Otherwise the MQTT broker has the next one.


class StartGenerators(Struct, frozen=True, tag=True):
    generators: list[GeneratorPlan]
    total_collar_count: int
    traffic: Traffic
    queue_key: str


class RegisterFleet(Struct, frozen=True, tag=True):
    target: Target


class StartWarmUp(Struct, frozen=True, tag=True):
    is_whole_fleet: bool


class FinishWarmUp(Struct, frozen=True, tag=True):
    is_whole_fleet: bool


class CollectBacklog(Struct, frozen=True, tag=True):
    duration_s: int


class GenerateLoad(Struct, frozen=True, tag=True):
    load: LoadPlan
    delay_s: float  # The load starts this long after the step arrives, so the hosts need no common clock.


class VerifyFleet(Struct, frozen=True, tag=True):
    pass


class TakeSnapshot(Struct, frozen=True, tag=True):
    pass


Step = (
    StartGenerators
    | RegisterFleet
    | StartWarmUp
    | FinishWarmUp
    | CollectBacklog
    | GenerateLoad
    | VerifyFleet
    | TakeSnapshot
)


class Reply(Struct, omit_defaults=True):
    """A step fills only its own fields."""

    queue_urls: list[str] = []
    broker_urls: list[str] = []
    results: list[GeneratorResult] = []
    violations: list[str] = []
    snapshot: MachineSnapshot | None = None


class Host(Protocol):
    @property
    def name(self) -> str: ...

    async def run_step(self, step: Step) -> Reply:
        """Raise SimulationError if the step fails."""
