"""The most assignments that a cell's gateways can confirm within one latency, as a linear program.

Fragments are a fluid that a scheduler divides between the gateways. All demands have the same time to finish,
so each gateway does best to serve them in order of arrival.
"""

from collections.abc import Sequence
from math import inf

import numpy as np
from highspy import Highs, highs_var

from cuesta.lorawan.duty_cycle import HOUR_S, MINUTE_S
from cuesta.protocol.fragment import MAX_FRAGMENT_BYTES
from cuesta.simulator.report.gateway_rates import compute_fragment_periods_s
from cuesta.simulator.report.lower_bound.demands import Demand, Floats
from cuesta.simulator.scenario import Scenario
from cuesta.simulator.world.propagation import compute_loss_transitions

_MIN_FRAGMENT_BYTES = 8  # A fragment has at least a header and a checksum.
_NEGLIGIBLE_FRAGMENT_COUNT = 0.01  # A gateway that can deliver fewer fragments than this does so at no cost.


def compute_max_confirmations(
    scenario: Scenario, demands: Sequence[Demand], limits: Sequence[float], latency_s: float
) -> float:
    """`limits` are the expected confirmations of each of `demands` if gateways were never busy."""
    radio = scenario.radio
    # Each limit of a gateway permits a burst beyond its mean rate: the frame rate, then the duty cycle.
    bursts_s = MINUTE_S, HOUR_S if radio.duty_cycle_model == "sliding_hour" else 5 * MINUTE_S
    solver = Highs()  # type: ignore[no-untyped-call]
    solver.silent()
    finish_times: dict[tuple[int, int], highs_var] = {}
    free_count = 0.0
    for demand, limit in zip(demands, limits, strict=True):
        # A later edit's transfer confirms this one too, and a scheduled move shares its transfer. So do the
        # members of a group.
        if demand.superseded_after_s < latency_s or demand.min_latency_s or demand.has_groups:
            free_count += limit
            continue
        window_s = max(latency_s - demand.poll_interval_s, 0)  # The acknowledgement needs an uplink.
        delivery_limits, success_probabilities = _limit_deliveries(scenario, demand, window_s)
        # A body that fits into fewer fragments would have been sent in fewer.
        mean_bytes = max(
            _MIN_FRAGMENT_BYTES, MAX_FRAGMENT_BYTES * (demand.fragment_count - 1) // demand.fragment_count
        )
        periods_s = compute_fragment_periods_s(radio, demand.spreading_factor, mean_bytes)
        is_negligible = delivery_limits < _NEGLIGIBLE_FRAGMENT_COUNT
        shortfall = demand.fragment_count * solver.addVariable(ub=limit, obj=-1)
        for gateway_index in np.flatnonzero(~is_negligible).tolist():
            delivered = solver.addVariable(ub=delivery_limits[gateway_index])
            shortfall -= delivered
            for limit_index, (period_s, burst_s) in enumerate(zip(periods_s, bursts_s, strict=True)):
                busy_s = float(period_s / success_probabilities[gateway_index]) * delivered
                finish_time = solver.addVariable(lb=-inf, ub=demand.start_s + window_s + burst_s)
                solver.addConstr(finish_time - busy_s >= demand.start_s)
                if (previous := finish_times.get((gateway_index, limit_index))) is not None:
                    solver.addConstr(finish_time - busy_s >= previous)
                finish_times[gateway_index, limit_index] = finish_time
        solver.addConstr(shortfall <= float(delivery_limits[is_negligible].sum()))
    solver.run()
    return free_count - solver.getObjectiveValue()


def _limit_deliveries(scenario: Scenario, demand: Demand, window_s: float) -> tuple[Floats, Floats]:
    """Return, by gateway, the most fragments that it can deliver, and its best chance per downlink.

    A gateway can answer only the uplinks that it hears, and a collar sends few before its first fragment.
    """
    successes = demand.downlink_probabilities * (1 - min(compute_loss_transitions(scenario.radio)))
    deliveries_per_uplink = demand.uplink_probabilities * successes
    idle_interval_s = scenario.collar.idle_interval_s * (1 - scenario.collar.interval_jitter)
    poll_count = 1 + window_s / demand.poll_interval_s
    idle_count = poll_count if demand.may_be_polling else 1 + window_s / idle_interval_s
    first_counts = np.minimum(1, idle_count * deliveries_per_uplink)
    later_counts = np.minimum(demand.fragment_count - 1, poll_count * deliveries_per_uplink)
    return (first_counts + later_counts).sum(axis=0), successes.max(axis=0)
