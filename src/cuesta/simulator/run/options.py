"""What the caller of a run chooses besides the scenario, and how it learns of the run's progress."""

from collections.abc import Awaitable, Callable, Mapping, Sequence
from contextlib import AbstractAsyncContextManager
from dataclasses import dataclass, field
from typing import Protocol

from cuesta.simulator.run.access import BackendAccess
from cuesta.simulator.world.cell import RadioCell
from cuesta.simulator.world.context import CellContext


class RealServer(Protocol):
    """A real network server, with the URL and key of its queue API."""

    url: str
    key: str
    broker_url: str | None  # The URL of ChirpStack's MQTT broker.

    def open_cell(
        self, context: CellContext, synchronize: Callable[[], float]
    ) -> AbstractAsyncContextManager[RadioCell]:
        """Connect a cell to the server. `synchronize` is that method of the cell's clock."""


@dataclass(frozen=True)
class RunOptions:
    policy: Mapping[str, str | bool] = field(default_factory=dict)
    """Delivery settings of `cuesta serve` by name, such as {"scheduler": "greedy"}."""
    is_accelerated: bool = True
    worker_count: int | None = None
    """None leaves half of the cores to the cluster."""
    replays_webhooks: bool = False
    """Also checks that a replay of all webhooks changes nothing. Off by default, because it keeps them in
    memory and doubles the wall time; turn it on after a change to ingestion (journal/history-checker.md)."""
    backend_command: Sequence[str] | None = None
    """Replaces `cuesta serve` in real time, and `cuesta.cli.simulation.node` otherwise."""
    real_server: RealServer | None = None
    """Replaces the simulated network server. Requires `is_accelerated` to be False."""
    pause: tuple[float, Callable[[BackendAccess], Awaitable[None]]] | None = None
    """A simulated time before the first fault, and a callback for which all cells stop at that time."""


def list_default_overrides(policy: Mapping[str, str | bool]) -> list[str]:
    """Return the scenario overrides that precede the user's. The baseline's collars speak protocol 1."""
    is_baseline = (policy.get("scheduler"), policy.get("encoding")) == ("greedy", "raw")
    return ["collar.protocol_1_fraction=1"] if is_baseline else []


class RunObserver(Protocol):
    def show_message(self, message: str) -> None:
        """Announce a phase of the run, a fault or a recovery."""

    def show_progress(self, time_s: float, confirmed_count: int, assignment_count: int) -> None:
        """`time_s` is the simulated time of the cell that is furthest behind."""
