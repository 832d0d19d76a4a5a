import numpy as np
import pytest

from cuesta.protocol.fence import Assignment
from cuesta.protocol.fragment import PORT, plan_transfer
from cuesta.simulator.report.lower_bound.batches import BatchSet, bound_success_probability
from cuesta.simulator.report.lower_bound.search import compute_lower_bound
from cuesta.simulator.report.summary import build_report
from cuesta.simulator.scenario_loading import load_scenario
from cuesta.simulator.world.edit_plan import PlannedEdit, plan_edits
from cuesta.simulator.world.layout import build_layout
from cuesta.simulator.world.messages import QueueItem, QueueRequest
from cuesta.simulator.world.results import AssignmentResult, CellResult, EditResult, LinkResult, TrafficCounts
from tests.support.world import CellDriver, load_small_scenario

NEAR_DB, FAR_DB = 100.0, 200.0


def compute_herd_bound(losses_db, *overrides, collar_count=2000, **options):
    """Compute the bound for one herd of protocol 1 collars that have equal links and need two fragments."""
    assignments = [
        AssignmentResult(str(index), True, 0, 0, 0, 2, 0, 7, True) for index in range(collar_count)
    ]
    edit = EditResult(PlannedEdit(0, 0, "north", "herd", 0.0, (), False, None, True), 0, None, 0, assignments)
    links = {each.dev_eui: LinkResult(losses_db, 7) for each in assignments}
    cell = CellResult(0, [edit], [], TrafficCounts(), links=links)
    return compute_lower_bound(load_scenario("dawn", ["max_duration_s=1e6", *overrides]), [cell], **options)


def test_only_gateways_in_reach_add_capacity_and_lost_downlinks_use_it():
    lossless = "radio.frame_loss_probability=0"
    one_gateway_s = compute_herd_bound([NEAR_DB, FAR_DB], lossless).p99_s
    assert 0.975 < one_gateway_s / (2000 * 2 * 10) < 0.99
    assert compute_herd_bound([NEAR_DB, NEAR_DB], lossless).p99_s == pytest.approx(
        one_gateway_s / 2, rel=0.01
    )
    lossy_s = compute_herd_bound([NEAR_DB], "radio.frame_loss_probability=0.2").p99_s
    assert lossy_s == pytest.approx(one_gateway_s / 0.8, rel=0.01)


def test_each_lost_first_fragment_costs_a_report_interval():
    overrides = ["radio.max_downlinks_per_minute=0", "radio.frame_loss_probability=0.2"]
    # An attempt fails with probability 0.36, so 4.7% of the collars need a fourth and 1.7% a fifth.
    assert 3 * 300 < compute_herd_bound([NEAR_DB], *overrides).links_p99_s < 4 * 300 + 4 * 27
    overrides.append("radio.loss_burst_frames=4")
    assert compute_herd_bound([NEAR_DB], *overrides).links_p99_s > 10 * 300
    selected, routed = (
        compute_herd_bound([NEAR_DB, NEAR_DB + 30], *overrides, can_select_gateway=option).links_p99_s
        for option in (True, False)
    )
    assert selected + 300 < routed


def test_collars_with_groups_share_downlinks_and_the_luck_of_their_burst_time():
    def compute_bound_s(herd_count, **times_s):
        assignments = [
            AssignmentResult(str(index), True, 0, 0, 0, 2, 0, 7, has_groups=True, **times_s)
            for index in range(100)
        ]
        edits = [
            EditResult(
                PlannedEdit(index, 0, "north", str(index), index, (), False, None, True),
                0,
                None,
                0,
                assignments,
            )
            for index in range(herd_count)
        ]
        links = {each.dev_eui: LinkResult([NEAR_DB], 7) for each in assignments}
        cell = CellResult(0, edits, [], TrafficCounts(), links=links)
        return compute_lower_bound(load_scenario("dawn"), [cell]).p99_s

    assert 280 < compute_bound_s(herd_count=300) < 310
    # One herd can be edited just before its burst. All of 12 are within x of theirs with chance (x / 300)^12.
    assert compute_bound_s(herd_count=1) <= 10
    assert 155 < compute_bound_s(herd_count=12) - 10 <= 300 * 0.001 ** (1 / 12)
    # A scheduler can give all herds one burst time, and be lucky.
    assert 50 < compute_bound_s(herd_count=12, first_report_at_s=60) < 100


@pytest.mark.parametrize("seed", range(5))
def test_bound_on_few_late_collars_exceeds_their_sampled_probability(seed):
    generator = np.random.default_rng(seed)
    sizes, late_shares = generator.integers(1, 200, 30), generator.uniform(0, 0.3, 30)
    demands = [type("Demand", (), {"collar_count": int(size)}) for size in sizes]
    batch_sets = [BatchSet([demand], demand.collar_count) for demand in demands]
    timely_counts = dict(zip(demands, sizes * (1 - late_shares), strict=True))
    bound = bound_success_probability(batch_sets, timely_counts, 0.01 * sizes.sum())
    sampled = np.mean((generator.random((200_000, 30)) < late_shares) @ sizes <= 0.01 * sizes.sum())
    assert sampled < bound < 6 * sampled


class InformedDriver(CellDriver):
    """Knows the true links, and spends no downlink through a gateway that is not the collar's best."""

    def _answer_uplink(self, webhook, uplink):
        radio = self.cell._radio
        losses_db = radio._devices[uplink.dev_eui].links.mean_losses_db
        strongest = max(uplink.receptions, key=lambda reception: reception.rssi_dbm)
        if losses_db[radio.gateways[strongest.gateway_id].index] <= min(losses_db) + 6:
            super()._answer_uplink(webhook, uplink)


@pytest.mark.parametrize("driver_type", [CellDriver, InformedDriver])
@pytest.mark.parametrize(("gateway_count", "limit", "burst_frames"), [(1, 6, 1), (2, 6, 3), (2, 0, 3)])
def test_no_run_beats_the_bound(driver_type, gateway_count, limit, burst_frames):
    scenario = load_small_scenario(
        "fleet.collar_count=150",
        "fleet.area_per_gateway_km2=12",
        "collar.protocol_1_fraction=1",
        "radio.frame_loss_probability=0.1",
        f"fleet.gateway_count={gateway_count}",
        f"radio.max_downlinks_per_minute={limit}",
        f"radio.loss_burst_frames={burst_frames}",
    )
    result = driver_type(scenario, build_layout(scenario)[0], plan_edits(scenario)).run_rollout()
    report = build_report(scenario, [result], wall_time_s=0, settings={})
    assert report.link_bound_p99_s <= report.lower_bound_p99_s < report.latency_s.p99
    if gateway_count == 1:
        assert report.latency_s.p99 < 1.3 * report.lower_bound_p99_s


def test_a_scheduler_that_keeps_collars_polling_does_not_beat_the_bound():
    """Before the edit, each collar gets the first fragment of a transfer that is never completed."""
    scenario = load_small_scenario(
        "fleet.collar_count=150",
        "fleet.gateway_count=4",
        "collar.protocol_1_fraction=1",
        "radio.max_downlinks_per_minute=0",
        "warmup_s=900",
    )
    [layout], [edit] = build_layout(scenario), plan_edits(scenario)
    driver = CellDriver(scenario, layout, [edit])
    plan = plan_transfer(Assignment(1, edit.fence), is_raw=True)
    for collar in layout.ranches[0].herds[0].collars:
        item = QueueItem(PORT, plan.build_payload(bytes(16), collar.dev_eui, 0))
        driver.cell.update_queue(QueueRequest(collar.dev_eui, [item], replace=True))
    report = build_report(scenario, [driver.run_rollout()], wall_time_s=0, settings={})
    assert report.lower_bound_p99_s < report.latency_s.p99
