"""A simulation in real time on several hosts, each of which is a loopback address."""

import json

import pytest

from cuesta.checker.events import RanchCreation
from cuesta.checker.history import read_segments
from tests.support.bench import allocate_loopback_hosts, run_cuesta, run_hosts, start_cuesta

LAYOUT = """
hosts = [
    {{address = "{}", database = true, nodes = 1}},
    {{address = "{}", database = true, ingress_workers = 1, generators = 2}},
    {{address = "{}", database = true, generators = 1}},
    {{address = "{}", nodes = 1}},
]
"""
# Short intervals and strong links let the rollout end within about a minute.
SCENARIO = """
max_duration_s = 600
fleet = {ranch_count = 4, collar_count = 24, gateway_count = 4, herd_size = 3, area_per_gateway_km2 = 1}
radio = {max_downlinks_per_minute = 0}
collar = {idle_interval_s = 10, transfer_interval_s = 10, enforce_duty_cycle = false}
edits = [{start_s = 5, spread_s = 15, corner_count = [4, 4]}]
"""


async def test_a_simulation_on_four_hosts_outlasts_one_and_gives_one_history_and_report(tmp_path):
    hosts = allocate_loopback_hosts(4)
    layout_path, spec_path, scenario_path = (tmp_path / name for name in ("layout", "spec", "scenario"))
    layout_path.write_text(LAYOUT.format(*hosts))
    scenario_path.write_text(SCENARIO)
    assert await run_cuesta("cluster", "prepare", str(layout_path), f"--output={spec_path}") == (0, "")
    command = "simulate", str(scenario_path), f"--spec={spec_path}"
    async with run_hosts(spec_path, hosts, tmp_path) as processes:
        simulation = await start_cuesta(*command, "--consoles=6", f"--output={tmp_path / 'first'}")
        async for line in simulation.stderr:
            if line.startswith(b"Time 0 is at"):
                break
        processes[hosts[3]].terminate()
        stdout, stderr = await simulation.communicate()
        assert simulation.returncode == 0, (line + stdout + stderr).decode()
        status, message = await run_cuesta(*command, f"--output={tmp_path / 'second'}")
        assert (status, "exists already; start with an empty database" in message) == (1, True)

    report = json.loads((tmp_path / "first" / "report.json").read_text())
    assert (report["violations"], report["unconfirmed_count"]) == ([], 0)
    assert report["assignment_count"] >= 9
    assert report["settings"] == {"clock": "real-time", "workers": 3, "consoles": 6}
    periods = report["periods"]
    assert list(dict.fromkeys(each["name"] for each in periods)) == [
        "registration",
        "start",
        "rollout",
        "read-back",
    ]
    machines = periods[2]["machines"]
    assert machines[hosts[1]]["role_cores"].keys() == {"store", "ingress", "generator"}
    assert machines[hosts[3]]["role_cores"].get("node") is None
    assert {"generator-0", "generator-1", "generator-2"} <= periods[2]["services"].keys()
    assert periods[2]["database"]["wal_bytes_per_second"] > 0
    receipt_count = sum(each["operations"]["receipt"]["success_count"] for each in periods)
    assert receipt_count >= report["assignment_count"] / 2  # The last second's are in no period.
    consoles = [each["operations"]["console"] for each in periods]
    assert sum(each["success_count"] for each in consoles) > 0
    assert "Simulator's lag" in (tmp_path / "first" / "report.html").read_text()

    history_path = tmp_path / "first" / "history.jsonl.gz"
    segments = [
        [event.ranch_id for event in segment if isinstance(event, RanchCreation)]
        for segment in read_segments(history_path)
    ]
    assert sorted(map(len, segments)) == [1, 1, 2]
    assert await run_cuesta("check", str(history_path)) == (0, "No violation of any promise.\n")


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        (["dawn", "--consoles=1"], "require --spec or --url"),
        (["dawn", "--spec=spec.json", "--url=http://127.0.0.1:1"], "--spec replaces --url"),
        (["dawn", "--spec=spec.json", "--scheduler=greedy"], "takes no --clock accelerated"),
        (["dawn", "--spec=spec.json", "--clock=accelerated"], "takes no --clock accelerated"),
        (["chaos", "--url=http://127.0.0.1:1", "--queue-url=http://127.0.0.1:2"], "takes no faults"),
        (
            ["networks", "--set=faults=[]", "--url=http://127.0.0.1:1", "--queue-url=http://127.0.0.1:2"],
            "as many generators",
        ),
    ],
)
async def test_options_that_a_running_cluster_cannot_follow_are_refused(tmp_path, arguments, cause):
    names = "ADMIN_TOKEN", "WEBHOOK_TOKEN", "NETWORK_SERVER_KEY", "FLEET_KEY"
    environment = {f"CUESTA_{name}": 64 * "a" for name in names}
    status, message = await run_cuesta("simulate", *arguments, f"--output={tmp_path}", **environment)
    assert (status, cause in " ".join(message.split())) == (2, True), message
