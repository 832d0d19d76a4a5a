"""What the public API may ask about the in-memory state of the nodes.

Every call returns within `LIVE_VIEW_TIMEOUT_S` and never raises: an owner that does not answer in time
gives None, so that no edit depends on another node. Calls come from a worker process, so every method is a
coroutine with picklable arguments and results.
"""

from collections.abc import Sequence
from typing import Protocol

from msgspec import Struct

from cuesta.reconciler.airtime.gateways import GatewayLoad
from cuesta.reconciler.estimates.model import Estimate
from cuesta.reconciler.links.survey import RanchSurvey
from cuesta.reconciler.trace import DeliveryTrace

LIVE_VIEW_TIMEOUT_S = 0.25
SURVEY_TIMEOUT_S = 2.0
PREDICTION_TIMEOUT_S = 3600.0  # A call to a peer that fails ends at once.


class RanchView(Struct, frozen=True):
    """A ranch as its owner sees it. Times are Unix seconds on the backend's clock."""

    owner: str
    time: float
    estimates: dict[int, Estimate | None]  # The key is the requested version.
    gateway_loads: list[GatewayLoad]  # Filled only if no version was requested.
    # This covers all versions, and is set only `with_completion`.
    completion_time: float | None = None
    trace: DeliveryTrace | None = None  # The trace is set only if it was requested.
    moved_collar_count: int | None = None  # Set only during a move between networks.
    wrong_region_collar_count: int = 0


class Proposal(Struct, frozen=True):
    """An edit that is not saved."""

    version: int
    fence: bytes
    activate_at: int | None
    urgent: bool
    collar_count: int
    sample_dev_euis: list[str]


class NodeView(Struct, frozen=True):
    address: str
    is_live: bool
    ranch_count: int
    collar_count: int


class LiveView(Protocol):
    async def get_ranch(
        self, ranch_id: str, versions: Sequence[int] = (), with_completion: bool = False
    ) -> RanchView | None:
        """Ask the ranch's owner. Given `versions`, the owner first loads the ranch's latest changes."""

    async def estimate_proposal(self, ranch_id: str, proposal: Proposal) -> Estimate | None: ...

    async def wait_for_version(self, ranch_id: str, version: int) -> None:
        """Wait until the ranch's owner has loaded `version`, unless this node is overloaded."""

    async def get_survey(self, ranch_id: str) -> RanchSurvey | None:
        """Return the links of the ranch's collars, within `SURVEY_TIMEOUT_S`."""

    async def get_trace(self, ranch_id: str, dev_eui: str) -> DeliveryTrace | None: ...

    async def count_other_cpus(self) -> dict[str, int]:
        """Count the CPUs that this node lacks, each for one of the peers that can use it, by address."""

    async def predict_cell(self, address: str, cell: bytes) -> bytes | None:
        """Call `PredictionProcesses.predict_cell` on a peer, within `PREDICTION_TIMEOUT_S`."""

    async def get_nodes(self) -> list[NodeView]: ...
