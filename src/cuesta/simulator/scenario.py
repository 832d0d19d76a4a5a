"""The scenario format: its keys, defaults and limits.

Unknown keys are errors. Times are simulated seconds. docs/reference/scenarios.md describes every key.
"""

from typing import Annotated, Literal

from msgspec import Meta, Struct, field
from msgspec.structs import replace

from cuesta.domain.network_ids import DEFAULT_NETWORK_ID
from cuesta.lorawan.duty_cycle import DutyCycleModel
from cuesta.lorawan.regions import REGIONS, RegionName
from cuesta.protocol.capabilities import REFERENCE_CAPABILITIES

# The number of earlier fences that a herd needs, by shape.
REQUIRED_FENCE_COUNTS = {
    "new": 0,
    "rotate": 0,
    "release": 0,
    "area_release": 0,
    "strip": 1,
    "redraw": 1,
    "return": 2,
}

MIN_FAST_WARMUP_S = 600  # The first set-ups follow the first reports by 330 s.

# Every float has an upper bound, which also refuses TOML's inf and nan.
Fraction = Annotated[float, Meta(ge=0, le=1)]
Seconds = Annotated[float, Meta(ge=0, le=1e8)]
PositiveSeconds = Annotated[float, Meta(gt=0, le=1e8)]
ClockOffset = Annotated[float, Meta(ge=-1e7, le=1e7)]
Interval = Annotated[float, Meta(ge=1, le=86_400)]
Decibels = Annotated[float, Meta(ge=0, le=200)]
DailyRate = Annotated[float, Meta(ge=0, le=1440)]
SpreadingFactor = Annotated[int, Meta(ge=7, le=12)]
CornerCount = Annotated[int, Meta(ge=3, le=32)]
Hectares = Annotated[float, Meta(ge=0.1, le=100_000)]
Longitude = Annotated[float, Meta(ge=-180, le=180)]
Latitude = Annotated[float, Meta(ge=-90, le=90)]
FirmwareVersion = Annotated[str, Meta(pattern=r"\A[0-9]{1,2}\.[0-9]{1,2}\.[0-9]{1,2}\Z")]
GatewayRole = Literal[
    "own", "prefer_other", "receive_only", "packet_broker", "relay", "private", "two_antennas"
]
_CHIRPSTACK_ROLES = {"private", "two_antennas"}
FaultAction = Literal["kill", "pause", "partition", "wipe"]
FaultTarget = Literal[
    "backend", "database_primary", "database_replica", "machine", "network_server", "gateway"
]


class ScenarioError(ValueError):
    """A scenario file or an override is invalid. The message names the key and the cause."""


class _Table(Struct, frozen=True, forbid_unknown_fields=True):
    pass


class FleetSettings(_Table, frozen=True):
    ranch_count: Annotated[int, Meta(ge=1, le=10_000)] = 140
    collar_count: Annotated[int, Meta(ge=1, le=5_000_000)] = 60_000
    gateway_count: Annotated[int, Meta(ge=1, le=50_000)] = 420
    ranch_size_sigma: Annotated[float, Meta(ge=0, le=5)] = 0.7
    gateway_allocation: Literal["proportional", "equal"] = "proportional"
    ranches_per_cell: Annotated[int, Meta(ge=1)] = 1
    adjacent_cells: bool = False
    area_per_gateway_km2: Annotated[float, Meta(gt=0, le=1000)] = 12.5
    herd_size: Annotated[int, Meta(ge=1)] = 110
    herd_radius_m: Annotated[float, Meta(gt=0, le=10_000)] = 300.0
    split_herds: bool = False
    regrouped_fraction: Fraction = 0.0
    regrouping_lead_s: PositiveSeconds = 60.0
    extra_gateways: dict[str, Annotated[int, Meta(ge=0, le=100)]] = field(default_factory=dict)
    gateway_sites: dict[str, tuple[Longitude, Latitude]] = field(default_factory=dict)
    only_ranches: tuple[str, ...] = ()
    unregistered_devices_per_ranch: Annotated[int, Meta(ge=0, le=10_000)] = 0

    def __post_init__(self) -> None:
        for key, count in (("collar_count", self.collar_count), ("gateway_count", self.gateway_count)):
            if count < self.ranch_count:
                raise ValueError(f"{key} ({count}) must be at least ranch_count ({self.ranch_count})")
        ranch_ids = self.list_ranch_ids()
        if unknown_ids := {*self.extra_gateways, *self.gateway_sites, *self.only_ranches}.difference(
            ranch_ids
        ):
            raise ValueError(f"unknown ranch {min(unknown_ids)!r}; ids are {ranch_ids[0]} to {ranch_ids[-1]}")

    def list_ranch_ids(self) -> list[str]:
        return [f"ranch-{number:03}" for number in range(1, self.ranch_count + 1)]


class RadioSettings(_Table, frozen=True):
    region: RegionName = "EU868"
    channel_count: Annotated[int, Meta(ge=1)] = 8
    min_spreading_factor: SpreadingFactor = 7
    link_margin_db: Decibels = 8.0
    rx2_spreading_factor: SpreadingFactor = 9
    max_downlinks_per_minute: Annotated[int, Meta(ge=0, le=10_000)] = 6
    duty_cycle_model: DutyCycleModel = "sliding_hour"
    path_loss_1km_db: Decibels = 123.0
    path_loss_exponent: Annotated[float, Meta(ge=0, le=10)] = 2.7
    shadowing_sigma_db: Decibels = 4.0
    fading_sigma_db: Decibels = 3.0
    frame_loss_probability: Annotated[float, Meta(ge=0, lt=1)] = 0.05
    loss_burst_frames: Annotated[float, Meta(ge=1, le=10_000)] = 1.0

    def __post_init__(self) -> None:
        region = REGIONS[self.region]
        if self.channel_count > (limit := len(region.uplink_frequencies_hz)):
            raise ValueError(f"channel_count ({self.channel_count}) must be at most {limit} in {self.region}")
        if self.min_spreading_factor > (limit := region.max_uplink_spreading_factor):
            raise ValueError(
                f"min_spreading_factor ({self.min_spreading_factor}) must be at most {limit} "
                f"in {self.region}, where the uplink dwell time is {region.uplink_dwell_time_s} s"
            )
        burst_frames = self.loss_burst_frames
        if burst_frames > 1 and self.frame_loss_probability > burst_frames / (burst_frames + 1):
            raise ValueError(
                f"frame_loss_probability ({self.frame_loss_probability}) requires longer bursts than "
                f"loss_burst_frames ({burst_frames})"
            )


class CollarSettings(_Table, frozen=True):
    idle_interval_s: Interval = 300.0
    transfer_interval_s: Interval = 30.0
    interval_jitter: Annotated[float, Meta(ge=0, lt=1)] = 0.1
    enforce_duty_cycle: bool = True
    silent_fraction: Fraction = 0.0
    deaf_fraction: Fraction = 0.0
    replaced_fraction: Fraction = 0.0
    storage_loss_fraction: Fraction = 0.0
    wrong_clock_fraction: Fraction = 0.0
    wrong_clock_offset_s: ClockOffset = 3600.0
    reboots_per_day: DailyRate = 0.0
    rejoins_per_day: DailyRate = 0.0
    coverage_gaps_per_day: DailyRate = 0.0
    coverage_gap_s: PositiveSeconds = 1800.0
    malformed_report_probability: Fraction = 0.0
    forged_report_probability: Fraction = 0.0
    empty_uplink_probability: Fraction = 0.0
    other_port_probability: Fraction = 0.0
    data_rate_drop_probability: Fraction = 0.0
    adr_bit: bool = False
    gps_error_m: Annotated[float, Meta(ge=0, le=1000)] = 0.0
    weak_battery_fraction: Fraction = 0.0
    protocol_1_fraction: Fraction = 0.0
    # The remaining keys describe the protocol 2 collars.
    clock_error_s: Annotated[float, Meta(ge=0, le=10)] = 0.02
    invalid_clock_fraction: Fraction = 0.0
    library_size: Annotated[int, Meta(ge=8, le=248, multiple_of=8)] = REFERENCE_CAPABILITIES.library_size
    plan_size: Annotated[int, Meta(ge=1, le=31)] = REFERENCE_CAPABILITIES.plan_size
    max_downlink_bytes: Annotated[int, Meta(ge=51, le=242)] = REFERENCE_CAPABILITIES.max_downlink_bytes
    handover: bool = True
    slotted_uplinks: bool = True
    short_reports: bool = True
    timed_hints: bool = True
    group_fraction: Fraction = 0.0
    firmware_versions: Annotated[tuple[FirmwareVersion, ...], Meta(min_length=1)] = ("3.0.0",)
    stolen_count: Annotated[int, Meta(ge=0)] = 0
    clock_drift_ppm: Annotated[float, Meta(ge=0, le=100)] = 20.0
    clock_sync_interval_s: Annotated[float, Meta(ge=0, le=86_400)] = 0.0

    def __post_init__(self) -> None:
        if (
            self.silent_fraction + self.deaf_fraction + self.replaced_fraction + self.storage_loss_fraction
            > 1
        ):
            raise ValueError(
                "silent_fraction, deaf_fraction, replaced_fraction and storage_loss_fraction sum to over 1"
            )
        if self.adr_bit and self.group_fraction:
            raise ValueError(
                "adr_bit needs group_fraction = 0, because a group member sends each report once"
            )


class AnimalSettings(_Table, frozen=True):
    duration_s: Seconds = (
        0.0  # The run lasts at least this long, and its records are checked, unless this is 0.
    )
    approaches_per_day: DailyRate = 0.0
    stubborn_fraction: Fraction = 0.0
    downed_fraction: Fraction = 0.0


class ClockStep(_Table, frozen=True):
    at_s: Seconds
    step_s: ClockOffset


class NetworkServerSettings(_Table, frozen=True):
    dialect: Literal["tts", "chirpstack"] = "tts"
    webhook_format: Literal["json", "protobuf"] = "json"
    deduplicate: bool = True
    retry_delays_s: tuple[Seconds, ...] = (1.0, 5.0, 30.0, 240.0)
    duplicate_probability: Fraction = 0.01
    reorder_probability: Fraction = 0.01
    restamped_duplicate_probability: Fraction = 0.0
    clock_steps: Annotated[tuple[ClockStep, ...], Meta(max_length=100)] = ()
    max_replay_delay_s: Seconds = 600.0
    webhook_timeout_s: PositiveSeconds = 5.0
    disable_after_failures: Annotated[int, Meta(ge=0)] = 0
    disabled_interval_s: PositiveSeconds = 60.0
    unknown_event_probability: Fraction = 0.0
    rx1_delay_s: Annotated[int, Meta(ge=1, le=15)] | None = None  # None selects the dialect's default.
    flush_queue_on_join: bool | None = None  # None selects the dialect's default.
    enforce_duty_cycle: bool = True
    basics_station: bool = False
    rx_window: Literal[0, 1, 2] = 0
    gateway_roles: Annotated[tuple[GatewayRole, ...], Meta(min_length=1)] = ("own",)
    gateway_gps_fraction: Fraction = 1.0
    derived_gps_time_fraction: Fraction = 0.0
    backhaul_delay_s: Annotated[float, Meta(ge=0, le=10)] = 0.0
    backhaul_jitter_s: Annotated[float, Meta(ge=0, le=1)] = 0.05
    downlink_task_s: Annotated[float, Meta(ge=0, le=10)] = 0.0
    mac_command_probability: Fraction = 0.0
    mac_command_bytes: Annotated[int, Meta(ge=1, le=15)] = 5  # The default is the size of LinkADRReq.
    rejected_mac_command_fraction: Fraction = 0.0
    tx_ack_loss_probability: Fraction = 0.0
    tx_failure_probability: Fraction = 0.0
    queue_api_delay_s: Seconds = 0.0
    queue_api_error_probability: Fraction = 0.0
    queue_api_rate_limit_probability: Fraction = 0.0
    queue_api_requests_per_minute: Annotated[int, Meta(ge=0)] = 0  # 0 means no limit.
    other_downlink_probability: Fraction = 0.0
    initial_frame_counter: Annotated[int, Meta(ge=0, lt=2**31)] = 0
    has_other_tenant: bool = False  # The unregistered devices are that tenant's.
    missing_ns_time_probability: Fraction = 0.0
    queue_api_outage_s: tuple[Seconds, Seconds] = (0.0, 0.0)

    def __post_init__(self) -> None:
        _check_range("queue_api_outage_s", self.queue_api_outage_s)
        if self.webhook_format == "protobuf" and self.dialect != "chirpstack":
            raise ValueError('webhook_format "protobuf" requires dialect "chirpstack"')
        if self.downlink_task_s and self.dialect != "tts":
            raise ValueError('downlink_task_s requires dialect "tts"')
        if self.rx_window and self.dialect != "chirpstack":
            raise ValueError('rx_window requires dialect "chirpstack"')
        for role in self.gateway_roles:
            dialect = "chirpstack" if role in _CHIRPSTACK_ROLES else "tts"
            if role != "own" and self.dialect != dialect:
                raise ValueError(f'gateway_roles requires dialect "{dialect}" for "{role}"')
        if self.has_other_tenant and self.dialect != "chirpstack":
            raise ValueError('has_other_tenant requires dialect "chirpstack"')
        if self.basics_station and not self.enforce_duty_cycle:
            raise ValueError("basics_station requires enforce_duty_cycle")


class NetworkSettings(_Table, frozen=True):
    """A further network. A key that its tables omit has the value of the default network."""

    id: Annotated[str, Meta(pattern=r"\A[a-z0-9][a-z0-9-]{0,27}\Z")]
    radio: RadioSettings = field(default_factory=RadioSettings)
    network_server: NetworkServerSettings = field(default_factory=NetworkServerSettings)


class NetworkMoveSettings(_Table, frozen=True):
    at_s: ClockOffset  # A negative time lies in the warm-up.
    spread_s: Seconds = 1800.0


class BackendSettings(_Table, frozen=True):
    node_count: Annotated[int, Meta(ge=1, le=16)] = 3
    database_node_count: Literal[1, 3] = 1
    ranch_queue_limit: Annotated[int, Meta(ge=1)] | None = None
    configure_downlink_limit: bool = True


class EditWave(_Table, frozen=True):
    start_s: Seconds = 0.0
    spread_s: Seconds = 1800.0
    herd_fraction: Annotated[float, Meta(gt=0, le=1)] = 0.5
    candidates: Literal["all", "previous"] = "all"
    shape: Literal["new", "strip", "return", "rotate", "redraw", "release", "area_release"] = "new"
    area_fraction: Annotated[float, Meta(gt=0, le=1)] | None = None
    paddock_count: Annotated[int, Meta(ge=2, le=1000)] = 20
    corner_count: tuple[CornerCount, CornerCount] = (32, 32)
    area_ha: tuple[Hectares, Hectares] = (2.0, 200.0)
    urgent: bool = False
    activate_at_s: Seconds | None = None
    repeat_count: Annotated[int, Meta(ge=1, le=1000)] = 1
    repeat_interval_s: Annotated[float, Meta(ge=1, le=1e8)] = 86_400.0
    measured: bool = True

    def __post_init__(self) -> None:
        _check_range("corner_count", self.corner_count)
        _check_range("area_ha", self.area_ha)
        if self.is_release and self.activate_at_s is not None:
            raise ValueError(
                f'shape "{self.shape}" cannot have activate_at_s, because a release applies at once'
            )
        if self.shape == "area_release" and not self.area_fraction:
            raise ValueError('shape "area_release" requires area_fraction')
        if self.area_fraction and not (self.is_release and self.repeat_count == 1):
            raise ValueError('area_fraction requires shape "release" or "area_release", and no repeat_count')
        if self.activate_at_s is not None and self.activate_at_s <= self.start_s + self.spread_s:
            raise ValueError(f"activate_at_s ({self.activate_at_s:g}) must be after start_s + spread_s")

    @property
    def is_release(self) -> bool:
        return self.shape in ("release", "area_release")


class OperationSettings(_Table, frozen=True):
    count: Annotated[int, Meta(ge=0, le=10_000)] = 0
    mean_interval_s: Interval = 240.0


class Fault(_Table, frozen=True):
    at_s: Seconds
    action: FaultAction
    target: FaultTarget
    duration_s: PositiveSeconds | None = None  # None means that the target never recovers.
    count: Annotated[int, Meta(ge=1)] = 1
    network: str | None = None  # None selects the servers of all networks.

    def __post_init__(self) -> None:
        if self.target == "gateway" and self.action != "kill":
            raise ValueError(f'target "gateway" supports only action "kill", not "{self.action}"')
        if self.target == "network_server" and self.action not in ("kill", "pause"):
            raise ValueError(f'target "network_server" supports only "kill" and "pause", not "{self.action}"')
        if self.network and self.target != "network_server":
            raise ValueError('network requires target "network_server"')


class Scenario(_Table, frozen=True):
    name: Annotated[str, Meta(min_length=1, max_length=200)]
    seed: Annotated[int, Meta(ge=0)] = 1
    max_duration_s: PositiveSeconds = 43_200.0
    warmup_s: Seconds = 0.0
    fast_warmup: bool = False
    fleet: FleetSettings = field(default_factory=FleetSettings)
    radio: RadioSettings = field(default_factory=RadioSettings)
    animals: AnimalSettings = field(default_factory=AnimalSettings)
    collar: CollarSettings = field(default_factory=CollarSettings)
    network_server: NetworkServerSettings = field(default_factory=NetworkServerSettings)
    networks: Annotated[tuple[NetworkSettings, ...], Meta(max_length=31)] = ()
    network_move: NetworkMoveSettings | None = None
    backend: BackendSettings = field(default_factory=BackendSettings)
    edits: tuple[EditWave, ...] = ()
    operations: OperationSettings = field(default_factory=OperationSettings)
    faults: tuple[Fault, ...] = ()

    def __post_init__(self) -> None:
        if len(set(self.list_network_ids())) <= len(self.networks):
            raise ValueError(
                f'the ids of networks must differ from each other and from "{DEFAULT_NETWORK_ID}"'
            )
        self._check_time("animals.duration_s", self.animals.duration_s)
        if self.animals.duration_s and self.network_server.clock_steps:
            raise ValueError("animals.duration_s cannot be combined with network_server.clock_steps")
        if move := self.network_move:
            self._check_time("the end of network_move", move.at_s + move.spread_s)
        if self.fast_warmup and (self.warmup_s < MIN_FAST_WARMUP_S or self.network_move):
            raise ValueError(
                f"fast_warmup requires a warmup_s of at least {MIN_FAST_WARMUP_S}, and no network_move"
            )
        lead_s = self.fleet.regrouping_lead_s
        for key in ("split_herds", "regrouped_fraction"):
            if getattr(self.fleet, key) and self.warmup_s < lead_s:
                raise ValueError(
                    f"fleet.{key} requires a warmup_s of at least {lead_s:g} (regrouping_lead_s)"
                )
        for index, wave in enumerate(self.edits):
            self._check_wave(index, wave)
        for index, fault in enumerate(self.faults):
            self._check_fault(index, fault)

    def list_network_ids(self) -> list[str]:
        return [DEFAULT_NETWORK_ID, *(network.id for network in self.networks)]

    def get_network_id(self, ranch_id: str) -> str:
        """The cells take the networks in turn."""
        if not self.networks:
            return DEFAULT_NETWORK_ID
        cell_index = (int(ranch_id.removeprefix("ranch-")) - 1) // self.fleet.ranches_per_cell
        return self.list_network_ids()[cell_index % (len(self.networks) + 1)]

    def select_network(self, network_id: str) -> "Scenario":
        """Return the scenario with that network's `radio` and `network_server`."""
        for network in self.networks:
            if network.id == network_id:
                return replace(self, radio=network.radio, network_server=network.network_server)
        return self

    def _check_wave(self, index: int, wave: EditWave) -> None:
        self._check_time(f"edits[{index}].start_s", wave.start_s)
        if wave.activate_at_s is None:
            last_start_s = wave.start_s + (wave.repeat_count - 1) * wave.repeat_interval_s
            self._check_time(f"the start of the last repeat of edits[{index}]", last_start_s)
        if wave.area_fraction and not (self.fleet.adjacent_cells and index == len(self.edits) - 1):
            raise ValueError(
                f"edits[{index}]: area_fraction requires fleet.adjacent_cells, and the last wave"
            )
        if wave.shape == "area_release" and self.fleet.only_ranches:
            raise ValueError(f'edits[{index}]: shape "area_release" cannot have fleet.only_ranches')
        if index == 0 and wave.candidates == "previous":
            raise ValueError('edits[0]: candidates "previous" requires a preceding wave')
        if index < (required_count := REQUIRED_FENCE_COUNTS[wave.shape]):
            raise ValueError(
                f'edits[{index}]: shape "{wave.shape}" requires {required_count} earlier wave(s)'
            )

    def _check_fault(self, index: int, fault: Fault) -> None:
        self._check_time(f"faults[{index}].at_s", fault.at_s)
        if fault.network and fault.network not in self.list_network_ids():
            raise ValueError(f"faults[{index}]: the scenario has no network {fault.network!r}")
        target_count = {
            "backend": self.backend.node_count,
            "machine": self.backend.node_count,
            "database_primary": 1,
            "database_replica": self.backend.database_node_count - 1,
            "network_server": 1,
            "gateway": self.fleet.gateway_count,
        }[fault.target]
        if fault.count > target_count:
            raise ValueError(
                f"faults[{index}]: count is {fault.count}, "
                f'but the scenario has {target_count} of target "{fault.target}"'
            )

    def _check_time(self, key: str, time_s: float) -> None:
        if time_s >= self.max_duration_s:
            raise ValueError(f"{key} ({time_s:g}) must be less than max_duration_s ({self.max_duration_s:g})")


def _check_range(key: str, bounds: tuple[float, float]) -> None:
    if bounds[0] > bounds[1]:
        raise ValueError(f"{key} must be [minimum, maximum], not {list(bounds)}")
