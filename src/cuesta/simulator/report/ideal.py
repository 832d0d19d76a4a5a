"""The ideal rollout of a cell: the run's edits and fragment counts, with no loss and pooled gateways.

A transfer arrives with the collar's first idle report after the edit, and transfers are served in order of
arrival. One ends when the pool has served its fragments and the collar has polled for each of them; the
acknowledgement follows one transfer interval later. A transfer that is superseded before its turn costs
nothing. Unmeasured edits use capacity too.
"""

from collections import defaultdict
from dataclasses import dataclass
from math import ceil, inf
from statistics import median_low

from cuesta.lorawan.duty_cycle import HOUR_S
from cuesta.protocol.fragment import MAX_FRAGMENT_BYTES
from cuesta.simulator.report.gateway_rates import compute_fragment_periods_s
from cuesta.simulator.scenario import RadioSettings, Scenario
from cuesta.simulator.world.edit_plan import PlannedEdit
from cuesta.simulator.world.results import AssignmentResult, CellResult, EditResult


@dataclass(slots=True)
class _Transfer:
    edit: PlannedEdit
    assignment: AssignmentResult
    fragment_count: int
    arrival_s: float
    successor: "_Transfer | None"
    confirmed_at_s: float = inf


class _GatewayPool:
    """Two limits on one queue: the frame rate, and the duty cycle as a token bucket."""

    def __init__(self, radio: RadioSettings, gateway_count: int) -> None:
        self._radio = radio
        self._gateway_count = gateway_count
        self._burst_s = HOUR_S if radio.duty_cycle_model == "sliding_hour" else 0.0
        self._duty_cycle_clock_s = -inf
        self.busy_until_s = -inf

    def serve_transfer(self, transfer: _Transfer) -> None:
        frame_period_s, duty_cycle_period_s = compute_fragment_periods_s(
            self._radio, transfer.assignment.spreading_factor, MAX_FRAGMENT_BYTES
        )
        share = transfer.fragment_count / self._gateway_count
        start_s = max(self.busy_until_s, transfer.arrival_s)
        self._duty_cycle_clock_s = (
            max(self._duty_cycle_clock_s, start_s - self._burst_s) + share * duty_cycle_period_s
        )
        self.busy_until_s = max(start_s + share * frame_period_s, self._duty_cycle_clock_s)


def compute_ideal_latencies(scenario: Scenario, cell: CellResult) -> dict[str, list[float]]:
    """Return the ideal latency of each measured assignment of a reachable collar, by ranch id."""
    transfer_interval_s = scenario.collar.transfer_interval_s
    transfers = _list_transfers(scenario, cell)
    pool = _GatewayPool(scenario.radio, len(cell.gateways))
    for transfer in sorted(transfers, key=lambda transfer: transfer.arrival_s):
        if transfer.successor and transfer.successor.edit.at_s <= max(pool.busy_until_s, transfer.arrival_s):
            continue
        pool.serve_transfer(transfer)
        last_poll_s = transfer.arrival_s + (transfer.fragment_count - 1) * transfer_interval_s
        transfer.confirmed_at_s = max(pool.busy_until_s, last_poll_s) + transfer_interval_s
        if (activate_at_s := transfer.edit.activate_at_s) and activate_at_s > transfer.confirmed_at_s:
            transfer.confirmed_at_s = _get_next_report_time(scenario, transfer.assignment, activate_at_s)
    latencies: dict[str, list[float]] = defaultdict(list)
    for transfer in transfers:
        if transfer.successor:
            transfer.confirmed_at_s = min(transfer.confirmed_at_s, transfer.successor.confirmed_at_s)
        if transfer.edit.measured:
            latencies[transfer.edit.ranch_id].append(transfer.confirmed_at_s - transfer.edit.at_s)
    return latencies


def _list_transfers(scenario: Scenario, cell: CellResult) -> list[_Transfer]:
    """Return the transfers to reachable collars, those of the latest edit first."""
    transfers = []
    successors: dict[str, _Transfer] = {}
    cell_fragment_count = _get_median_fragment_count(cell.edits, default=1)
    for result in sorted(cell.edits, key=lambda result: result.edit.index, reverse=True):
        # A collar that never received this version would have needed as many fragments as its herd.
        herd_fragment_count = _get_median_fragment_count([result], default=cell_fragment_count)
        for assignment in result.reachable_assignments:
            transfer = _Transfer(
                result.edit,
                assignment,
                assignment.fragment_count or herd_fragment_count,
                _get_next_report_time(scenario, assignment, result.edit.at_s),
                successors.get(assignment.dev_eui),
            )
            successors[assignment.dev_eui] = transfer
            transfers.append(transfer)
    return transfers


def _get_median_fragment_count(results: list[EditResult], default: int) -> int:
    counts = [assignment.fragment_count for result in results for assignment in result.assignments]
    return median_low([count for count in counts if count] or [default])


def _get_next_report_time(scenario: Scenario, assignment: AssignmentResult, time_s: float) -> float:
    interval_s = scenario.collar.idle_interval_s
    return assignment.first_uplink_s + interval_s * ceil((time_s - assignment.first_uplink_s) / interval_s)
