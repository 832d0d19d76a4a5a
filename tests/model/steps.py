"""The steps of a sequence. They name collars `c0` to `c8`, so that a sequence can run on any database."""

from typing import Literal

from msgspec import Struct

from cuesta.checker.model.operations import Operation


class _Step(Struct, frozen=True, omit_defaults=True, tag=True):
    pass


class Operate(_Step):
    """`reviewed` passes a dry run's digest, and `repeated` sends the request twice with one key."""

    operation: Operation
    ranch_index: int = 0
    author: str = "Ana"
    mode: Literal["plain", "reviewed", "repeated", "patch", "import"] = "plain"


class ReleaseArea(_Step):
    """The staff release boxes in `paddock_names`, whole ranches, and a herd of the first ranch.

    With `extended_age`, they extend the release that is so many before the latest.
    """

    label: str
    paddock_names: tuple[str, ...] = ()
    ranch_indexes: tuple[int, ...] = ()
    herd_id: str | None = None
    extended_age: int | None = None
    is_repeated: bool = False


class UndoAreaRelease(_Step):
    label: str
    age: int = 0


class EndAreaHazard(_Step):
    age: int = 0


class SavePaddock(_Step):
    """Without `shape`, it deletes the paddock."""

    paddock_id: str
    shape: str | None
    is_import: bool = False


class OperateConcurrently(_Step):
    first: Operate
    second: Operate


class InterruptReview(_Step):
    """Performs `other` between the review and the saving of `reviewed`."""

    reviewed: Operate
    other: Operate | SavePaddock
    uses_expected_version: bool


class TransferCollar(_Step):
    label: str
    dev_eui: str
    herd_id: str
    confirm_fence_removal: bool


class CorrectEarTag(_Step):
    """The animal keeps its collar, and gets an ear tag that no animal has had."""

    label: str
    dev_eui: str
    animal_id: str


class SaveHazard(_Step):
    name: str
    is_deletion: bool = False


class InstallFirmware(_Step):
    """The step applies only to collars that have not yet reported."""

    dev_euis: tuple[str, ...]
    firmware: str


class WalkAnimals(_Step):
    """The animals stay at `destination`, a paddock or a road. Without one, they follow their fences."""

    dev_euis: tuple[str, ...]
    destination: str | None


class VisitRoads(_Step):
    pass


class EscapeFence(_Step):
    """With `is_delayed`, the webhook of the escape arrives after that of the next uplink."""

    dev_eui: str
    returns: bool
    is_delayed: bool


class SetCoverage(_Step):
    """No gateway hears these collars until the next such step."""

    excluded_dev_euis: tuple[str, ...] = ()


class SetTiming(_Step):
    """Seeds the node's random values, and the latency of each of its statements and requests."""

    seed: int
    mean_latency_ms: float


class RunPeriodicTasks(_Step):
    """The node's monotonic clock advances, so it saves its batches. Simulated time stands still."""

    duration_ms: int


class AdvanceTime(_Step):
    duration_s: int


class StepBackendClock(_Step):
    """The clock is corrected before the next uplink or `AdvanceTime`."""

    lag_s: int


class StepNetworkClock(_Step):
    offset_s: int


class ExchangeFrames(_Step):
    dev_euis: tuple[str, ...]
    round_count: int
    loss_probability: float = 0.0


class Converge(_Step):
    pass


class EraseStorage(_Step):
    dev_eui: str


class RebootCollar(_Step):
    dev_eui: str


class LimitReports(_Step):
    dev_eui: str
    max_bytes: int


class SetCollarClock(_Step):
    """None is a clock without valid time, and 0 a repair."""

    dev_eui: str
    offset_s: int | None


class MistypeKey(_Step):
    dev_eui: str


class ReplayUplink(_Step):
    """The uplinks get the present time plus `offset_s`, or keep their timestamps if that is None."""

    dev_eui: str
    index: int
    offset_s: int | None
    count: int = 1


class FormGroups(_Step):
    """Collars report for long enough to join their groups."""


class LoseDownlink(_Step):
    """The collar sends one uplink, and misses the answer."""

    dev_eui: str


class RepeatDownlinks(_Step):
    """A second owner, whose state is `age` downlinks old, sends the same unicast and group fragments."""

    dev_eui: str
    age: int
    count: int


class PruneHistory(_Step):
    retention_s: int


class WriteBackup(_Step):
    pass


class RestoreBackup(_Step):
    """Restores the backup that is `age` before the latest. Only `--replace` keeps the order of uplinks."""

    age: int = 0
    keeps_uplink_orders: bool = True


class CheckProof(_Step):
    """The proof covers `snapshot_count` snapshots, from the one that is `age` before the latest."""

    ranch_index: int
    subject: Literal["dev_eui", "animal_id", "herd_id"]
    value: str
    age: int
    snapshot_count: int


Step = (
    Operate
    | ReleaseArea
    | UndoAreaRelease
    | EndAreaHazard
    | SavePaddock
    | OperateConcurrently
    | InterruptReview
    | TransferCollar
    | CorrectEarTag
    | SaveHazard
    | InstallFirmware
    | WalkAnimals
    | VisitRoads
    | EscapeFence
    | SetCoverage
    | SetTiming
    | RunPeriodicTasks
    | AdvanceTime
    | StepBackendClock
    | StepNetworkClock
    | ExchangeFrames
    | Converge
    | EraseStorage
    | RebootCollar
    | LimitReports
    | SetCollarClock
    | MistypeKey
    | ReplayUplink
    | FormGroups
    | LoseDownlink
    | RepeatDownlinks
    | PruneHistory
    | WriteBackup
    | RestoreBackup
    | CheckProof
)
