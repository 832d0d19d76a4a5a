"""Computes the report from the cells' measurements. Figures cover measured edits and reachable collars."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from itertools import chain
from math import inf
from typing import Any

from cuesta.lorawan.duty_cycle import HOUR_S
from cuesta.simulator.report.estimates import summarize_estimates
from cuesta.simulator.report.ideal import compute_ideal_latencies
from cuesta.simulator.report.lower_bound.search import compute_lower_bound
from cuesta.simulator.report.model import (
    FaultResult,
    GroupDelivery,
    Handovers,
    NetworkSummary,
    RanchSummary,
    Report,
    ScheduledMoves,
)
from cuesta.simulator.report.percentiles import compute_percentiles, compute_quantiles, compute_ratio
from cuesta.simulator.report.phases import count_slowest_causes, summarize_phases
from cuesta.simulator.report.timeline import build_timeline
from cuesta.simulator.scenario import Scenario
from cuesta.simulator.world.results import AssignmentResult, CellResult, EditResult, HandoverCounts

# The current of an SX1262 at 14 dBm. A collar that transmits with more power spends a smaller share
# on receiving.
TRANSMIT_CURRENT_MA = 25.5
RECEIVE_CURRENT_MA = 4.6
SWITCH_TOLERANCE_S = 5.0
THROUGHPUT_PERCENT = 90  # The confirmation rate excludes the tail, in which gateways are idle.


def build_report(
    scenario: Scenario,
    cells: Sequence[CellResult],
    *,
    wall_time_s: float,
    settings: Mapping[str, Any],
    faults: Sequence[FaultResult] = (),
    violations: Sequence[Any] = (),
    unannounced_unfenced_animal_s: float = 0.0,
) -> Report:
    """`settings` names the options of the run that are not in `scenario`, such as the scheduler."""
    edits = [result for cell in cells for result in cell.edits if result.edit.measured]
    reachable_edits = [result for result in edits if result.reachable_assignments]
    latencies = _list_latencies(edits)
    cells_by_network = defaultdict(list)
    for cell in cells:
        cells_by_network[scenario.get_network_id(cell.gateways[0].ranch_id)].append(cell)
    parts = {
        key: (scenario.select_network(key), network_cells)
        for key, network_cells in sorted(cells_by_network.items())
    }
    ideal_latencies = dict(
        chain.from_iterable(
            compute_ideal_latencies(part, cell).items()
            for part, part_cells in parts.values()
            for cell in part_cells
        )
    )
    assignment_count = sum(len(result.assignments) for result in edits)
    confirmed_count = len(latencies) - latencies.count(inf)
    traffic = [cell.traffic for cell in cells]
    ranches = _summarize_ranches(cells, reachable_edits, ideal_latencies)
    timeline = build_timeline(cells, edits)
    uplink_count = sum(timeline.uplink_counts)
    lost_uplink_count = sum(chain(*timeline.lost_uplink_counts.values()))
    collar_days = sum(cell.radio_use.collar_s for cell in cells) / (24 * HOUR_S)
    receive_s = sum(cell.radio_use.receive_s for cell in cells)
    transmit_s = sum(cell.radio_use.transmit_s for cell in cells)
    radio_mah = (receive_s * RECEIVE_CURRENT_MA + transmit_s * TRANSMIT_CURRENT_MA) / HOUR_S
    herd_latencies = {result.edit.index: max(_list_latencies([result])) for result in reachable_edits}
    bounds = {network_id: compute_lower_bound(*part) for network_id, part in parts.items()}
    return Report(
        assignment_count=assignment_count,
        unconfirmed_count=len(latencies) - confirmed_count,
        unreachable_count=assignment_count - len(latencies),
        latency_s=compute_percentiles(latencies),
        phase_latency_s=summarize_phases(edits),
        slowest_percent_causes=count_slowest_causes(edits),
        ideal_latency_s=compute_percentiles(chain(*ideal_latencies.values())),
        lower_bound_p99_s=_combine_bounds(bound.p99_s for bound in bounds.values()),
        link_bound_p99_s=_combine_bounds(bound.links_p99_s for bound in bounds.values()),
        server_routing_p99_s=_combine_bounds(
            compute_lower_bound(*part, can_select_gateway=False).p99_s for part in parts.values()
        ),
        herd_latency_s=compute_percentiles(herd_latencies.values()),
        herd_spread_s=compute_percentiles(map(_get_spread_s, reachable_edits)),
        urgent_latency_s=compute_percentiles(
            _list_latencies(result for result in edits if result.edit.urgent)
        ),
        worst_ranch_p99_s=ranches[0].latency_s.p99 if ranches else None,
        downlinks_per_confirmation=compute_ratio(
            sum(counts.measured_downlink_count for counts in traffic), confirmed_count
        ),
        uplinks_per_confirmation=compute_ratio(
            sum(counts.measured_uplink_count for counts in traffic), confirmed_count
        ),
        uplink_delivery_ratio=compute_ratio(uplink_count - lost_uplink_count, uplink_count),
        receive_s_per_collar_day=compute_ratio(receive_s, collar_days),
        transmit_s_per_collar_day=compute_ratio(transmit_s, collar_days),
        radio_mah_per_collar_day=compute_ratio(radio_mah, collar_days),
        groups=GroupDelivery(
            assignment_count=sum(
                assignment.has_group_fragment for result in edits for assignment in result.assignments
            ),
            frame_count=sum(cell.radio_use.group_frame_count for cell in cells),
            received_fragment_count=sum(cell.radio_use.group_fragment_count for cell in cells),
            received_unicast_fragment_count=sum(cell.radio_use.unicast_fragment_count for cell in cells),
            capable_latency_s=compute_percentiles(
                _list_latencies(edits, lambda assignment: assignment.has_groups)
            ),
            other_latency_s=compute_percentiles(
                _list_latencies(edits, lambda assignment: not assignment.has_groups)
            ),
        ),
        forged_fragment_count=sum(cell.radio_use.forged_fragment_count for cell in cells),
        max_downlink_payload_bytes=max(counts.max_downlink_payload_bytes for counts in traffic),
        refused_edit_count=sum(result.refusal_count for cell in cells for result in cell.edits),
        unfenced_animal_s=round(sum(cell.unfenced_animal_s for cell in cells), 3),
        unannounced_unfenced_animal_s=round(unannounced_unfenced_animal_s, 3),
        faults=list(faults),
        violations=list(violations),
        wall_time_s=round(wall_time_s, 3),
        simulated_time_s=round(max(cell.duration_s for cell in cells), 3),
        confirmations_per_minute=_compute_confirmation_rate(reachable_edits),
        unreachable_downlink_count=sum(counts.unreachable_downlink_count for counts in traffic),
        duty_cycle_violation_count=sum(
            gateway.duty_cycle_violation_count for cell in cells for gateway in cell.gateways
        ),
        protocol_1_latency_s=compute_percentiles(
            _list_latencies(edits, lambda assignment: assignment.is_protocol_1)
        ),
        handovers=_summarize_handovers([cell.handovers for cell in cells]),
        scheduled_moves=_summarize_scheduled_moves(edits),
        completion_estimates=summarize_estimates(cells),
        settings=dict(settings),
        scenario=scenario,
        networks=[_summarize_network(key, *part, bounds[key].p99_s) for key, part in parts.items()],
        ranches=ranches,
        latency_quantiles_s=compute_quantiles(latencies, range(1, 101)),
        ideal_latency_quantiles_s=compute_quantiles(chain(*ideal_latencies.values()), range(1, 101)),
        timeline=timeline,
        herd_latencies_s={
            index: round(latency_s, 3) for index, latency_s in herd_latencies.items() if latency_s < inf
        },
    )


def _combine_bounds(bounds_s: Iterable[float | None]) -> float | None:
    """If more than 1% of each network's collars are late, so are more than 1% of all."""
    return min((bound_s for bound_s in bounds_s if bound_s is not None), default=None)


def _summarize_network(
    network_id: str, scenario: Scenario, cells: Sequence[CellResult], bound_s: float | None
) -> NetworkSummary:
    latencies = _list_latencies(result for cell in cells for result in cell.edits if result.edit.measured)
    dialect, region = scenario.network_server.dialect, scenario.radio.region
    return NetworkSummary(
        network_id, dialect, region, len(latencies), compute_percentiles(latencies), bound_s
    )


def _list_latencies(
    edits: Iterable[EditResult], is_selected: Callable[[AssignmentResult], bool] | None = None
) -> list[float]:
    return [
        assignment.confirmed_at_s - result.edit.at_s
        for result in edits
        for assignment in filter(is_selected, result.reachable_assignments)
    ]


def _get_spread_s(result: EditResult) -> float:
    latencies = _list_latencies([result])
    return inf if inf in latencies else max(latencies) - min(latencies)


def _compute_confirmation_rate(edits: list[EditResult]) -> float | None:
    if not edits:
        return None
    times_s = [assignment.confirmed_at_s for result in edits for assignment in result.reachable_assignments]
    (end_s,) = compute_quantiles(times_s, [THROUGHPUT_PERCENT])
    start_s = min(result.edit.at_s for result in edits)
    return (
        compute_ratio(len(times_s) * THROUGHPUT_PERCENT / 100, (end_s - start_s) / 60)
        if end_s < inf
        else None
    )


def _summarize_ranches(
    cells: Sequence[CellResult], edits: list[EditResult], ideal_latencies: dict[str, list[float]]
) -> list[RanchSummary]:
    gateway_counts = Counter(gateway.ranch_id for cell in cells for gateway in cell.gateways)
    latencies: dict[str, list[float]] = defaultdict(list)
    for result in edits:
        latencies[result.edit.ranch_id] += _list_latencies([result])
    ranches = [
        RanchSummary(
            ranch_id,
            gateway_counts[ranch_id],
            len(samples),
            compute_percentiles(samples),
            compute_percentiles(ideal_latencies[ranch_id]),
        )
        for ranch_id, samples in sorted(latencies.items())
    ]
    return sorted(ranches, key=lambda ranch: ranch.latency_s.p99 or 0, reverse=True)


def _summarize_scheduled_moves(edits: list[EditResult]) -> ScheduledMoves:
    stored_latencies_s, switch_delays_s = [], []
    for result in edits:
        if (activate_at_s := result.edit.activate_at_s) is not None:
            for assignment in result.reachable_assignments:
                stored_latencies_s.append(assignment.delivered_at_s - result.edit.at_s)
                switch_delays_s.append(assignment.enforced_at_s - activate_at_s)
    punctual_count = sum(abs(delay_s) <= SWITCH_TOLERANCE_S for delay_s in switch_delays_s)
    return ScheduledMoves(
        assignment_count=len(switch_delays_s),
        stored_latency_s=compute_percentiles(stored_latencies_s),
        switch_delay_s=compute_percentiles(switch_delays_s),
        within_5_s_ratio=compute_ratio(punctual_count, len(switch_delays_s)),
    )


def _summarize_handovers(cells: list[HandoverCounts]) -> Handovers:
    delays_s = [delay_s for counts in cells for delay_s in counts.closing_delays_s]
    return Handovers(
        completed_count=len(delays_s),
        closing_delay_s=compute_percentiles(delays_s),
        premature_closing_count=sum(counts.premature_closing_count for counts in cells),
        walking_stimulus_count=sum(counts.walking_stimulus_count for counts in cells),
        extra_fixes_per_handover=compute_ratio(
            sum(counts.extra_fix_count for counts in cells), len(delays_s)
        ),
    )
