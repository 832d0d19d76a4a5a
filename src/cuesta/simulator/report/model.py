"""The structure of report.json. docs/reference/scenarios.md defines every key."""

from typing import Any

from msgspec import Struct

from cuesta.simulator.measurement.database import DatabaseReport
from cuesta.simulator.measurement.disruptions import Disruption
from cuesta.simulator.measurement.intervals import MachineReport, ServiceReport
from cuesta.simulator.measurement.samples import Operation, Summary
from cuesta.simulator.report.percentiles import Percentiles
from cuesta.simulator.scenario import Scenario
from cuesta.simulator.world.delay_log import DelayCause
from cuesta.simulator.world.results import LossCause


class FaultResult(Struct, frozen=True):
    action: str
    target: str
    delivery_gap_s: float | None
    write_gap_s: float | None


class PhasePercentiles(Struct, frozen=True):
    """All fields are None if there is no sample."""

    p50: float | None = None
    p90: float | None = None
    p99: float | None = None
    max: float | None = None


class PhaseLatencies(Struct, frozen=True):
    """The time from the farmer's first attempt until the end of each phase."""

    saved: PhasePercentiles
    first_report: PhasePercentiles
    first_fragment: PhasePercentiles
    complete: PhasePercentiles
    confirmed: PhasePercentiles


class RanchSummary(Struct, frozen=True):
    ranch_id: str
    gateway_count: int
    assignment_count: int
    latency_s: Percentiles
    ideal_latency_s: Percentiles


class NetworkSummary(Struct, frozen=True):
    network_id: str
    dialect: str
    region: str
    assignment_count: int
    latency_s: Percentiles
    lower_bound_p99_s: float | None


class ScheduledMoves(Struct, frozen=True):
    assignment_count: int
    stored_latency_s: Percentiles
    switch_delay_s: Percentiles
    within_5_s_ratio: float | None


class Handovers(Struct, frozen=True):
    completed_count: int
    closing_delay_s: Percentiles
    premature_closing_count: int
    walking_stimulus_count: int
    extra_fixes_per_handover: float | None


class GroupDelivery(Struct, frozen=True):
    assignment_count: int
    frame_count: int
    received_fragment_count: int
    received_unicast_fragment_count: int
    capable_latency_s: Percentiles
    other_latency_s: Percentiles


class EstimateAccuracy(Struct, frozen=True):
    edit_count: int
    relative_error: Percentiles
    within_25_percent_ratio: float | None
    p90_within_25_percent_ratio: float | None
    last_within_range_ratio: float | None
    unsuperseded_edit_count: int  # The denominator of the last two ratios.


class Timeline(Struct, frozen=True):
    """Element i of each list covers the simulated time from i * `step_s` to (i + 1) * `step_s`."""

    step_s: int
    assigned_counts: list[int]  # This list and the next two are cumulative.
    delivered_counts: list[int]
    confirmed_counts: list[int]
    mean_downlinks_per_minute: list[float]
    p90_downlinks_per_minute: list[float]
    max_downlinks_per_minute: list[float]
    uplink_counts: list[int]
    lost_uplink_counts: dict[LossCause, list[int]]


class Period(Struct, frozen=True):
    """A part of a run on several hosts. A machine is None if it did not answer at either end."""

    name: str
    start_s: int
    end_s: int
    operations: dict[Operation, Summary]
    machines: dict[str, MachineReport | None]
    services: dict[str, ServiceReport]
    database: DatabaseReport | None


class Report(Struct, frozen=True):
    assignment_count: int
    unconfirmed_count: int
    unreachable_count: int
    latency_s: Percentiles
    phase_latency_s: PhaseLatencies
    slowest_percent_causes: dict[DelayCause, int]  # The most frequent cause is first.
    ideal_latency_s: Percentiles
    lower_bound_p99_s: float | None
    link_bound_p99_s: float | None
    server_routing_p99_s: float | None
    herd_latency_s: Percentiles
    herd_spread_s: Percentiles
    urgent_latency_s: Percentiles
    worst_ranch_p99_s: float | None
    downlinks_per_confirmation: float | None
    uplinks_per_confirmation: float | None
    uplink_delivery_ratio: float | None
    receive_s_per_collar_day: float | None
    transmit_s_per_collar_day: float | None
    radio_mah_per_collar_day: float | None
    groups: GroupDelivery
    forged_fragment_count: int
    max_downlink_payload_bytes: int
    refused_edit_count: int
    unfenced_animal_s: float
    unannounced_unfenced_animal_s: float
    faults: list[FaultResult]
    violations: list[Any]
    wall_time_s: float
    simulated_time_s: float
    confirmations_per_minute: float | None
    unreachable_downlink_count: int
    duty_cycle_violation_count: int
    protocol_1_latency_s: Percentiles
    scheduled_moves: ScheduledMoves
    handovers: Handovers
    completion_estimates: EstimateAccuracy
    settings: dict[str, Any]
    scenario: Scenario
    networks: list[NetworkSummary]
    ranches: list[RanchSummary]  # The ranch with the worst p99 is first.
    latency_quantiles_s: list[float]  # This list and the next hold the percentiles 1 to 100.
    ideal_latency_quantiles_s: list[float]
    timeline: Timeline
    herd_latencies_s: dict[int, float]  # The key is the edit's index. An unconfirmed edit has no entry.
    periods: list[Period] = []  # Only a run on several hosts has these two.
    disruptions: list[Disruption] = []
