"""The measurements of one cell, from which the report is computed. A time of inf means never."""

from math import inf
from typing import Literal, NamedTuple

from msgspec import Struct, field

from cuesta.checker.events import Frame
from cuesta.simulator.world.delay_log import DelayCause
from cuesta.simulator.world.edit_plan import PlannedEdit

LossCause = Literal[
    "collision", "half_duplex", "no_demodulator", "below_sensitivity", "frame_loss", "gateway_offline"
]


class AssignmentResult(Struct, frozen=True, gc=False):
    """One (collar, edit) pair. Each time is that of the edit's version or of a later one."""

    dev_eui: str
    is_reachable: bool
    confirmed_at_s: float  # At this time, the backend ingested the acknowledgement of activation.
    # At this time, the backend ingested the acknowledgement of storage or of activation.
    delivered_at_s: float
    enforced_at_s: float
    fragment_count: int  # That of the version's shortest body, or 0 if the collar received none.
    first_uplink_s: float  # The phase of the collar's idle reports.
    spreading_factor: int  # The spreading factor at the start of the run.
    is_protocol_1: bool = False
    has_groups: bool = False  # The firmware's capability, whether or not the collar is a member.
    # True if a group frame brought a fragment of exactly this version.
    has_group_fragment: bool = False
    first_report_at_s: float = inf  # The collar's first uplink after the save started, heard or not.
    was_polling: bool = False  # That uplink was no idle report, whatever the reason.
    first_fragment_at_s: float = inf
    complete_at_s: float = inf  # The collar enforced the fence or, for a scheduled move, stored it.
    delay_cause: DelayCause = "report_interval"


class PredictedTimes(NamedTuple):
    """What the backend predicted on saving, as times on the cell's clock."""

    p90_s: float
    last_s: float
    last_min_s: float
    last_max_s: float


class EditResult(Struct, frozen=True):
    edit: PlannedEdit
    saved_at_s: float
    prediction: PredictedTimes | None
    refusal_count: int
    assignments: list[AssignmentResult]

    @property
    def reachable_assignments(self) -> list[AssignmentResult]:
        return [assignment for assignment in self.assignments if assignment.is_reachable]


class GatewayResult(Struct):
    gateway_id: str
    ranch_id: str
    frames: list[Frame] = field(default_factory=list)
    airtime_s: float = 0.0
    duty_cycle_violation_count: int = 0

    @property
    def downlink_times_s(self) -> list[float]:
        return [frame.start_s for frame in self.frames]


class TrafficCounts(Struct):
    # These fields count the frames from and to reachable collars while they had a pending measured
    # assignment.
    measured_uplink_count: int = 0
    measured_downlink_count: int = 0
    unreachable_downlink_count: int = 0
    max_downlink_payload_bytes: int = 0
    # This counts the uplinks while the cell had pending collars, by minute and loss cause. The cause None
    # means heard.
    uplink_outcomes: dict[tuple[int, LossCause | None], int] = field(default_factory=dict)


class RadioUse(Struct):
    """Sums over all collars and the whole run, warm-up included."""

    collar_s: float = 0.0  # The collars were in service for this total time.
    transmit_s: float = 0.0
    receive_s: float = 0.0
    group_frame_count: int = 0  # This counts one for each gateway that transmits a frame.
    group_fragment_count: int = 0  # One for each member that takes a frame of the backend.
    forged_fragment_count: int = 0  # One for each member whose LoRaWAN checks a forged frame passes.
    unicast_fragment_count: int = 0  # This counts the received fragments, including group set-ups.


class HandoverCounts(Struct):
    # Each delay starts when the animal passes the margin.
    closing_delays_s: list[float] = field(default_factory=list)
    premature_closing_count: int = 0  # The animal was not inside the new fence.
    walking_stimulus_count: int = 0
    extra_fix_count: int = 0


class LinkResult(Struct, frozen=True):
    """A collar's widest reach, of those at each of its herd's edits and at the end of the run."""

    losses_db: list[float]  # The lowest mean loss to each gateway.
    spreading_factor: int  # The collar's highest spreading factor.


class CellResult(Struct, frozen=True):
    duration_s: float
    edits: list[EditResult]
    gateways: list[GatewayResult]
    traffic: TrafficCounts
    unfenced_animal_s: float = 0.0
    handovers: HandoverCounts = field(default_factory=HandoverCounts)
    radio_use: RadioUse = field(default_factory=RadioUse)
    # The keys are the DevEUIs of the collars with measured edits.
    links: dict[str, LinkResult] = field(default_factory=dict)
