"""The latency that a collar's own links and report interval impose, however idle the gateways are.

Each sample follows one collar that has the air to itself. Every uplink that a gateway hears is answered.
After the first fragment the collar transmits as often as its protocol allows. A collar with groups gets a
fragment after every uplink, heard or not, because any gateway can try in each of its windows.
"""

import numpy as np

from cuesta.protocol.v3.bursts import CYCLE_MS
from cuesta.simulator.report.lower_bound.demands import Demand, Floats
from cuesta.simulator.scenario import Scenario
from cuesta.simulator.world.network_server.chirpstack import PREFERRED_GATEWAY_MARGIN_DB
from cuesta.simulator.world.propagation import compute_loss_transitions

MAX_UPLINK_COUNT = 200  # A sample that is cut off counts as confirmed then, which only lowers the bound.


def sample_latencies(
    scenario: Scenario,
    demand: Demand,
    samples_per_collar: int,
    generator: np.random.Generator,
    *,
    can_select_gateway: bool,
) -> tuple[Floats, Floats]:
    """Return `samples_per_collar` latencies for each collar of `demand`, sorted, in two cases.

    In the first, the wait for the first report is uniform. In the second, it is that of the run.

    With `can_select_gateway`, a downlink uses the hearing gateway that is most likely to succeed, given the
    true path loss and all earlier outcomes. Otherwise it uses the network server's first choice, in RX1.
    """
    radio = scenario.radio
    jitter = scenario.collar.interval_jitter
    entry_probability, persistence_probability = compute_loss_transitions(radio)
    mean_margins_db = np.repeat(demand.uplink_margins_db, samples_per_collar, axis=0)
    probabilities = demand.downlink_probabilities if can_select_gateway else demand.rx1_probabilities
    reach = np.repeat(probabilities, samples_per_collar, axis=0)
    # The probability that the link's next frame falls into a loss burst.
    uplink_risks = np.full(reach.shape, radio.frame_loss_probability)
    downlink_risks = np.minimum(uplink_risks, entry_probability if demand.has_earlier_edit else 1)
    missing_counts = np.full(len(reach), demand.min_fragment_count)
    idle_interval_s = demand.poll_interval_s if demand.may_be_polling else scenario.collar.idle_interval_s
    if demand.has_groups:
        idle_interval_s = min(idle_interval_s, CYCLE_MS / 1000)
    uniform_waits_s = generator.uniform(0, idle_interval_s, len(reach))
    observed_waits_s = np.repeat(np.minimum(demand.first_waits_s, idle_interval_s), samples_per_collar)
    latencies_s = np.zeros(len(reach))
    rows = np.arange(len(reach))
    for _ in range(MAX_UPLINK_COUNT):
        margins_db = generator.normal(mean_margins_db[rows], radio.fading_sigma_db)
        is_lost = generator.random(margins_db.shape) < uplink_risks[rows]
        uplink_risks[rows] = np.where(is_lost, persistence_probability, entry_probability)
        is_heard = ~is_lost & (margins_db >= 0)
        if can_select_gateway:
            ranks = reach[rows] * (1 - downlink_risks[rows])
        elif scenario.network_server.dialect == "chirpstack":
            ranks = np.minimum(margins_db, PREFERRED_GATEWAY_MARGIN_DB + generator.random(is_heard.shape))
        else:
            ranks = margins_db
        has_gateway = is_heard.any(axis=1)
        is_complete = missing_counts[rows] == 0
        is_answered = has_gateway & ~is_complete
        links = rows[is_answered], np.where(is_heard, ranks, -1).argmax(axis=1)[is_answered]
        burst_draws, fading_draws = generator.random((2, len(links[0])))
        is_lost = burst_draws < downlink_risks[links]
        downlink_risks[links] = np.where(is_lost, persistence_probability, entry_probability)
        if demand.has_groups:
            missing_counts[rows[~is_complete]] -= 1
        else:
            missing_counts[links[0]] -= ~is_lost & (fading_draws < reach[links])
        if not len(rows := rows[~(has_gateway & is_complete)]):
            break
        latencies_s[rows] += np.where(
            missing_counts[rows] < demand.min_fragment_count,
            demand.poll_interval_s,
            idle_interval_s * generator.uniform(1 - jitter, 1 + jitter, len(rows)),
        )
    return (
        np.sort(np.maximum(uniform_waits_s + latencies_s, demand.min_latency_s)),
        np.sort(np.maximum(observed_waits_s + latencies_s, demand.min_latency_s)),
    )
