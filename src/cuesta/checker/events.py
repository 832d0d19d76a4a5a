"""The events of a history: what clients sent and got back, and what collars enforced.

`time` and `started_at` are wall-clock seconds on one monotonic clock that all recorders share. A request is
recorded before it is sent and a response after it has arrived, so the checker treats one operation as
preceding another only if it really did. `simulated_s` is the time on the ranch's own clock.
"""

from enum import IntFlag
from typing import Any, NamedTuple

from msgspec import Struct

from cuesta.checker.containment.observations import Containment, Position
from cuesta.checker.model.answers import ChangeSet, HerdAnswer, RiskWarning
from cuesta.checker.model.answers import Geometry as Geometry
from cuesta.checker.model.operations import Operation

FORMAT_VERSION = 1


class _Record(Struct, frozen=True, gc=False, omit_defaults=True, forbid_unknown_fields=True, tag=True):
    """One line of a history. The `type` field holds the class name."""


class Header(_Record, frozen=True):
    format_version: int
    scenario: str
    seed: int


class Footer(_Record, frozen=True):
    event_count: int


class SegmentBoundary(_Record, frozen=True):
    """No ranch has events on both sides, so the checker can forget those before it."""


class _RanchEvent(_Record, frozen=True):
    time: float
    ranch_id: str


class RanchCreation(_RanchEvent, frozen=True):
    queue_limit: int


class Registration(_RanchEvent, frozen=True):
    """Collars joined a herd, and so inherit its fence."""

    herd_id: str
    dev_euis: list[str]


class RegistrationResponse(_RanchEvent, frozen=True):
    """The API confirmed a replacement collar, which is in the ranch's queue if it inherited a fence."""

    dev_eui: str
    simulated_s: float = 0.0
    warnings: tuple[RiskWarning, ...] = ()


class Exclusion(_RanchEvent, frozen=True):
    """P4 does not apply to this collar, because it is silent or deaf."""

    dev_eui: str


class Retirement(_RanchEvent, frozen=True):
    """A farmer is about to retire a collar, which removes it from the ranch's queue."""

    dev_eui: str


class EditRequest(_RanchEvent, frozen=True):
    """A farmer's first attempt to save an edit. Every retry has the same key and body."""

    idempotency_key: str
    herd_id: str | None  # None for the emergency release of the ranch.
    dev_euis: list[str]
    geometry: Geometry
    simulated_s: float
    urgent: bool = False
    activate_at_s: float | None = None
    released_herd_ids: list[str] | None = None  # The staff release an area that has these herds of the ranch.


class AreaSelection(_RanchEvent, frozen=True):
    """The herds that the answer to the release of an area lists: this ranch's, and the number of all."""

    idempotency_key: str
    herd_ids: list[str]
    total_count: int
    expected_total_count: int


class SavedEdit(Struct, frozen=True, forbid_unknown_fields=True):
    """An edit as the API returns it."""

    id: str
    version: int
    geometry: Geometry


class EditResponse(_RanchEvent, frozen=True):
    idempotency_key: str
    started_at: float
    simulated_s: float
    status: int | None  # None if no response arrived.
    retry_after_s: float | None = None
    edit: SavedEdit | None = None
    saved_s: float | None = None  # The edit's `created_at`.
    warnings: tuple[RiskWarning, ...] = ()


class EditListing(_RanchEvent, frozen=True):
    """All edits that the API holds for the ranch at the end of the run."""

    edits: list[SavedEdit]


class OperationsStart(_RanchEvent, frozen=True):
    """All herd edits are saved. From now on one farmer performs operations, one at a time."""

    shapes: dict[str, Geometry]
    change_ids: list[str]  # The ids of all changes so far.
    version: int  # The highest version of any edit so far.


class OperationResponse(_RanchEvent, frozen=True):
    """The definite answer to an operation. `simulated_s` is its `created_at`, or the time of the refusal."""

    operation: Operation
    simulated_s: float
    refusal: str | None = None
    change_id: str | None = None
    changes: ChangeSet | None = None
    warnings: tuple[RiskWarning, ...] = ()


class HazardResponse(_RanchEvent, frozen=True):
    """The API has saved a hazard or, if `geometry` is None, deleted it."""

    name: str
    geometry: Geometry
    simulated_s: float
    warnings: tuple[RiskWarning, ...] = ()


class HerdRead(_RanchEvent, frozen=True):
    """All herds by id, read between two operations, from simulated time `start_s` to `end_s`."""

    started_at: float
    start_s: float
    end_s: float
    herds: dict[str, HerdAnswer]


class ChangeListing(_RanchEvent, frozen=True):
    """All changes that the API holds at the end of the run, for a ranch with operations."""

    change_ids: list[str]


class Enforcement(_RanchEvent, frozen=True):
    """A collar activated a move. Moves that become due together have one event each."""

    dev_eui: str
    version: int
    geometry: Geometry
    open_geometries: tuple[Geometry, ...] = ()  # The earlier fences that a handover keeps open.
    simulated_s: float = 0.0
    is_correction: bool = False


class AnimalState(_RanchEvent, frozen=True):
    """An animal's true position, and its collar's state under the latest `Enforcement`."""

    dev_eui: str
    simulated_s: float
    position: Position
    containment: Containment
    is_handover_open: bool = False
    supports_handover: bool = True
    is_protocol_1: bool = False


class ContainmentReport(_RanchEvent, frozen=True):
    """The first attempt to deliver any of a run of reports with equal containment, or its first success."""

    dev_eui: str
    run_number: int
    containment: Containment
    is_accepted: bool = False
    escape_count: int | None = None  # The count of protocol 3, without its wrap. It is odd during an escape.


class AnimalListing(_RanchEvent, frozen=True):
    """What the API says of the animals at the end of the run. The two counts are sums over all herds."""

    simulated_s: float
    unfenced_count: int
    escaped_count: int
    escape_event_counts: dict[str, int]  # The key is the DevEUI.
    # A fault near the end of the run can lose the latest contacts, which no later report then replaces.
    may_lack_contacts: bool = False


class StorageLoss(_RanchEvent, frozen=True):
    """A collar lost its fences."""

    dev_eui: str


class WrongClock(_RanchEvent, frozen=True):
    """A collar whose clock is wrong has received a scheduled move for the first time."""

    dev_eui: str


class Theft(_RanchEvent, frozen=True):
    """A thief has copied a collar with its key, so P2 does not apply to that collar."""

    dev_eui: str


class Acknowledgement(_RanchEvent, frozen=True):
    """The network server is about to deliver a collar's acknowledgement of `version` for the first time."""

    dev_eui: str
    version: int
    is_stored_only: bool = False  # The fence is scheduled and not yet enforced.


class WebhookResponse(_RanchEvent, frozen=True):
    dev_eui: str
    kind: str
    status: int | None
    confirmed_version: int = 0  # The version that the payload acknowledges as enforced.


class StatusRead(_RanchEvent, frozen=True):
    dev_eui: str
    started_at: float
    server: str
    desired_version: int
    confirmed_version: int
    status: str
    stored_version: int = 0


class Replay(_RanchEvent, frozen=True):
    """The effects of sending all of the ranch's accepted webhooks again after the run."""

    webhook_count: int
    enqueued_dev_euis: list[str]
    # Each pair is an API resource before and after the replay.
    changes: list[tuple[dict[str, Any], dict[str, Any]]]


class Frame(NamedTuple):
    """A LoRa frame that a gateway transmitted. `start_s` is a simulated time."""

    start_s: float
    frequency_hz: int
    spreading_factor: int
    bandwidth_hz: int
    phy_payload_bytes: int
    # False for a join accept, MAC commands alone, or another service's payload.
    is_from_backend: bool


class GatewayLog(_RanchEvent, frozen=True):
    """All frames of one gateway that stands on this ranch, to the devices of any ranch."""

    gateway_id: str
    frames: list[Frame]


class UplinkFlag(IntFlag):
    REPORT = 1  # The payload is a genuine report.
    HALF_RECEIVED = 2  # That report shows a partial transfer.
    IN_BURST = 4
    MAC_REQUESTED = 8  # This marks an extra uplink after a join accept or FPending.


class ReceivedFragment(NamedTuple):
    uplink_index: int
    payload_bytes: int
    is_multicast: bool


class RadioLog(_RanchEvent, frozen=True):
    """The radio use of one collar whose firmware has groups. Three lists have one element per uplink."""

    dev_eui: str
    max_unicast_bytes: int  # The size that the collar announces.
    start_times_ms: list[int]  # Simulated times, without the error of the collar's clock.
    listen_delays_ms: list[int]  # Each delay runs from the end of an uplink to its last window.
    flags: list[int]  # Each value is a combination of UplinkFlag bits.
    fragments: list[ReceivedFragment]


class Counts(NamedTuple):
    cue_count: int
    pulse_count: int


class WelfareReport(_RanchEvent, frozen=True):
    """One webhook of a report that has counts, or that was built in one of the two states."""

    dev_eui: str
    simulated_s: float  # The collar built the report at this time.
    is_accepted: bool
    counts: Counts | None = None  # The collar's own, since its first boot.
    is_motionless: bool = False
    is_pulse_limit_reached: bool = False


class ListedDay(NamedTuple):
    start_s: float
    counts: Counts | None
    span_s: tuple[float, float] | None  # The counts are of this time.
    unknown_s: int
    is_reported: bool


class StimulusListing(NamedTuple):
    dev_eui: str
    animal_id: str
    worn_until_s: float
    days: list[ListedDay]


class WelfareListing(_RanchEvent, frozen=True):
    """What the API shows of the ranch's stimuli after the run. A total is None if it has no counts."""

    collars: list[StimulusListing]
    animal_totals: dict[str, Counts | None]  # The key is the ear tag.
    herd_totals: dict[str, Counts | None]
    total: Counts | None
    event_counts: dict[str, dict[str, int]]  # The keys are the DevEUI and the type.


class PositionReport(_RanchEvent, frozen=True):
    """A fix that a collar has put into a report, of which the network server has sent a webhook."""

    dev_eui: str
    simulated_s: float  # The collar built the report at this time.
    position: Position


class TrackListing(_RanchEvent, frozen=True):
    """The positions that the API returns for a collar after the run."""

    dev_eui: str
    points: list[tuple[float, float, float]]  # Each is a simulated time, a longitude and a latitude.


Event = (
    RanchCreation
    | Registration
    | RegistrationResponse
    | Exclusion
    | Retirement
    | EditRequest
    | AreaSelection
    | EditResponse
    | EditListing
    | OperationsStart
    | OperationResponse
    | HazardResponse
    | HerdRead
    | ChangeListing
    | Enforcement
    | AnimalState
    | ContainmentReport
    | AnimalListing
    | StorageLoss
    | WrongClock
    | Theft
    | Acknowledgement
    | WebhookResponse
    | StatusRead
    | Replay
    | GatewayLog
    | RadioLog
    | WelfareReport
    | WelfareListing
    | PositionReport
    | TrackListing
)


class Violation(Struct, frozen=True):
    promise: str
    message: str
    events: list[Event]  # These events are the evidence of the violation.


class HistoryError(ValueError):
    """The history is unreadable or incomplete, so it proves nothing."""
