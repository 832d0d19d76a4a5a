"""`cuesta simulate`, `check` and `demo`, as a user runs them."""

import json
import re
import signal
import subprocess

import psutil
import pytest

from cuesta.checker.history import SegmentWriter, write_history
from cuesta.client.api import CuestaClient
from cuesta.cluster.tasks import wait_until
from cuesta.schema.collars import CollarRegistration
from cuesta.schema.edits import EditRequest
from cuesta.schema.ranches import RanchRequest
from tests.support.histories import FENCE, HistoryBuilder, build_polygon
from tests.support.simulation import CUESTA_COMMAND, SCENARIO_DIRECTORY, read_until, start_cuesta

SMALL_SCENARIO = SCENARIO_DIRECTORY / "small.toml"


def run_cuesta(*arguments):
    return subprocess.run([*CUESTA_COMMAND, *arguments], capture_output=True, text=True)


def is_alive(process):
    try:
        return process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def test_simulate_writes_a_report_and_a_history_that_check_accepts(tmp_path):
    options = [
        "--seed=7",
        "--set=fleet.collar_count=40",
        "--scheduler=greedy",
        "--encoding=raw",
        "--workers=2",
    ]
    result = run_cuesta("simulate", SMALL_SCENARIO, "--output", tmp_path, *options)
    assert result.returncode == 0, result.stderr
    assert str(tmp_path / "report.html") in result.stdout
    report = json.loads((tmp_path / "report.json").read_text())
    assert (report["scenario"]["seed"], report["assignment_count"], report["violations"]) == (7, 60, [])
    assert report["downlinks_per_confirmation"] >= 5 * 40 / 60  # Each collar's last fence has 5 fragments.
    assert run_cuesta("check", tmp_path / "history.jsonl.gz").returncode == 0


def test_simulate_fails_if_collars_are_unconfirmed_at_the_end(tmp_path):
    options = [
        "--set=max_duration_s=2",
        "--set=edits=[{spread_s=1}]",
        "--set=backend.node_count=1",
        "--clock=real-time",
    ]
    result = run_cuesta("simulate", SMALL_SCENARIO, "--output", tmp_path, *options)
    assert result.returncode == 1
    assert "P4" in result.stdout
    report = json.loads((tmp_path / "report.json").read_text())
    assert (report["unconfirmed_count"], report["latency_s"]["p99"]) == (30, None)


@pytest.mark.parametrize(
    ("arguments", "expected_text"),
    [
        (["no-such-scenario"], "Packaged scenarios"),
        (["dawn", "--set=fleet.collars=1"], "unknown key"),
        (["dawn", f"--output={SMALL_SCENARIO}"], "File exists"),
    ],
)
def test_simulate_refuses_bad_input(tmp_path, arguments, expected_text):
    result = run_cuesta("simulate", "--output", tmp_path, *arguments)
    assert result.returncode == 2
    assert expected_text in result.stderr


def test_check_prints_the_offending_events(tmp_path):
    history = HistoryBuilder()
    history.save_edit("A", 1, FENCE)
    writer = SegmentWriter(tmp_path / "segment")
    for event in history.finish():
        writer.write_event(event)
    write_history(tmp_path / "history", "test", 1, [writer.close()])
    result = run_cuesta("check", tmp_path / "history")
    assert result.returncode == 1
    assert re.search(r'P4: collar A .*\n.*"type":"StatusRead"', result.stdout)
    assert json.loads(run_cuesta("check", "--json", tmp_path / "history").stdout)[0]["promise"] == "P4"
    assert run_cuesta("check", tmp_path / "segment").returncode == 2


async def test_no_process_survives_a_killed_simulation(tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    with start_cuesta("simulate", SMALL_SCENARIO, "--output", tmp_path, "--clock=real-time") as process:
        read_until(process, "Registering")
        descendants = psutil.Process(process.pid).children(recursive=True)

    async def have_all_exited():
        return not any(map(is_alive, descendants))

    assert descendants
    await wait_until("all descendants have exited", have_all_exited)


@pytest.mark.parametrize("ranch_id", ["la-loma", "La_Loma"])
async def test_interactive_demo_simulates_the_collars_that_a_user_registers(ranch_id):
    with start_cuesta("demo", "--interactive", "--speed=60") as process:
        url, token = read_until(process, r"(http://\S+)/console/#token=(\S+)").groups()
        async with CuestaClient(url, token) as client:
            ranch = client.select_ranch(ranch_id)
            await ranch.put_ranch(RanchRequest(name="La Loma"))
            await ranch.register_collars(
                CollarRegistration(dev_eui=f"70B3D57ED000000{index}", herd_id="heifers", key=key)
                for index, key in enumerate([None, "ab" * 16])
            )
            paddock = build_polygon((10, 50), (10.01, 50), (10.01, 50.01), (10, 50.01))
            edit = await ranch.save_edit(EditRequest(herd_id="heifers", geometry=paddock))

            async def is_confirmed():
                return (await ranch.get_edit(edit.id)).progress.confirmed == 2

            await wait_until("both collars have confirmed", is_confirmed)
            log = [entry async for entry in client.staff.list_access_log()]
            assert [entry.ranch_id for entry in log if entry.action == "keys_exported"] == [ranch_id]
        process.send_signal(signal.SIGTERM)
        assert process.wait() == 0
