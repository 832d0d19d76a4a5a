"""What each measured edit needs from the radio, and the true links of its collars."""

from collections import defaultdict
from dataclasses import dataclass
from math import erfc, inf, sqrt

import numpy as np
from numpy.typing import NDArray

from cuesta.lorawan.airtime import DataRate
from cuesta.lorawan.regions import REGIONS, RX2_OFFSET_S
from cuesta.lorawan.sensitivity import get_device_sensitivity_dbm, get_gateway_sensitivity_dbm
from cuesta.simulator.report.gateway_rates import list_downlink_channels
from cuesta.simulator.scenario import RadioSettings, Scenario
from cuesta.simulator.world.end_device import MAX_DOWNLINK_AIRTIME_S
from cuesta.simulator.world.results import AssignmentResult, CellResult, EditResult

Floats = NDArray[np.float64]

# For this long after an edit, its transfer may still be making the collar transmit quickly.
MAX_TRANSFER_S = 7200.0
_MAX_WINDOW_END_S = 25.0  # From the start of the longest uplink to the end of a frame in its last window


@dataclass(frozen=True, eq=False)
class Demand:
    """The collars of one edit that have the same fragment count, spreading factor and firmware."""

    start_s: float
    min_latency_s: float  # The wait for a scheduled move's activation, or 0 for any other edit.
    superseded_after_s: float
    has_earlier_edit: bool
    may_be_polling: (
        bool  # The collars were polling at the edit, or a slower scheduler could have left them so.
    )
    fragment_count: int
    # The minimum over this edit and the herd's later edits, any of which confirms it.
    min_fragment_count: int
    spreading_factor: int
    poll_interval_s: float  # The shortest time between two uplinks.
    has_groups: bool
    first_waits_s: Floats  # In this run, each collar waited this long for its first chance of a fragment.
    # These arrays are indexed by collar and gateway. They hold the mean power above the receiver's
    # sensitivity, and the probabilities that a frame is above it.
    uplink_margins_db: Floats
    uplink_probabilities: Floats
    downlink_probabilities: Floats  # These apply in the better receive window.
    rx1_probabilities: Floats

    @property
    def collar_count(self) -> int:
        return len(self.uplink_probabilities)


def list_demands(scenario: Scenario, cell: CellResult) -> list[Demand]:
    """Return the demands of the cell's measured edits, in order of time."""
    results_by_herd: dict[tuple[str, str], list[EditResult]] = defaultdict(list)
    for result in sorted(cell.edits, key=lambda result: result.edit.index):
        results_by_herd[result.edit.ranch_id, result.edit.herd_id].append(result)
    demands = [
        demand
        for results in results_by_herd.values()
        for index, result in enumerate(results)
        if result.edit.measured
        for demand in _list_edit_demands(scenario, cell, results, index)
    ]
    return sorted(demands, key=lambda demand: demand.start_s)


def _list_edit_demands(
    scenario: Scenario, cell: CellResult, herd_results: list[EditResult], index: int
) -> list[Demand]:
    result, *later_results = herd_results[index:]
    edit = result.edit
    herd_fragment_count = _find_min_fragment_count(result)
    follows_transfer = index > 0 and edit.at_s < herd_results[index - 1].edit.at_s + MAX_TRANSFER_S
    groups: dict[tuple[int, int, float, bool, bool], list[AssignmentResult]] = defaultdict(list)
    for assignment in result.reachable_assignments:
        interval_s = _compute_poll_interval_s(scenario, assignment.is_protocol_1)
        spreading_factor = cell.links[assignment.dev_eui].spreading_factor
        groups[
            assignment.fragment_count or herd_fragment_count,
            spreading_factor,
            interval_s,
            assignment.has_groups,
            follows_transfer or assignment.was_polling,
        ].append(assignment)
    later_count = min(
        (
            _find_min_fragment_count(later)
            for later in later_results
            if later.edit.at_s < edit.at_s + MAX_TRANSFER_S
        ),
        default=inf,
    )
    return [
        Demand(
            edit.at_s,
            (edit.activate_at_s or edit.at_s) - edit.at_s,
            later_results[0].edit.at_s - edit.at_s if later_results else inf,
            index > 0,
            may_be_polling,
            fragment_count,
            int(min(fragment_count, later_count)),
            spreading_factor,
            interval_s,
            has_groups,
            np.array([_get_first_wait_s(assignment, edit.at_s) for assignment in group]),
            *_compute_link_probabilities(
                scenario.radio,
                spreading_factor,
                np.array([cell.links[assignment.dev_eui].losses_db for assignment in group]),
            ),
        )
        for (
            fragment_count,
            spreading_factor,
            interval_s,
            has_groups,
            may_be_polling,
        ), group in groups.items()
    ]


def _get_first_wait_s(assignment: AssignmentResult, edit_at_s: float) -> float:
    """A fragment can also use a window of the last uplink before the edit. The wait is then negative."""
    is_early = assignment.first_fragment_at_s < assignment.first_report_at_s
    return -_MAX_WINDOW_END_S if is_early else assignment.first_report_at_s - edit_at_s


def _compute_poll_interval_s(scenario: Scenario, is_protocol_1: bool) -> float:
    """A timed hint can ask a protocol 2 collar to transmit as soon as its receive windows have closed."""
    if is_protocol_1:
        collar = scenario.collar
        return min(collar.transfer_interval_s, collar.idle_interval_s) * (1 - collar.interval_jitter)
    return (scenario.network_server.rx1_delay_s or 1) + RX2_OFFSET_S + MAX_DOWNLINK_AIRTIME_S


def _find_min_fragment_count(result: EditResult) -> int:
    return min(filter(None, (assignment.fragment_count for assignment in result.assignments)), default=1)


def _compute_link_probabilities(
    radio: RadioSettings, spreading_factor: int, losses_db: Floats
) -> tuple[Floats, Floats, Floats, Floats]:
    region = REGIONS[radio.region]
    uplink_budget_db = region.device_eirp_dbm - get_gateway_sensitivity_dbm(DataRate(spreading_factor))
    rx2_budget_db, *rx1_budgets_db = (
        region.get_sub_band(frequency_hz).gateway_eirp_dbm - get_device_sensitivity_dbm(data_rate)
        for frequency_hz, data_rate in list_downlink_channels(radio, spreading_factor)
    )

    def compute_probabilities(budget_db: float) -> Floats:
        if not radio.fading_sigma_db:
            return (losses_db <= budget_db).astype(float)
        return np.asarray(np.vectorize(erfc)((losses_db - budget_db) / (radio.fading_sigma_db * sqrt(2))) / 2)

    return (
        uplink_budget_db - losses_db,
        compute_probabilities(uplink_budget_db),
        compute_probabilities(max(rx2_budget_db, *rx1_budgets_db)),
        compute_probabilities(max(rx1_budgets_db)),
    )
