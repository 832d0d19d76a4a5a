"""The manual's five commands lead from a running cluster and two files to a verified proof."""

import asyncio
import os
import subprocess
import sys

from cuesta.cluster.tasks import wait_until
from tests.support.fences import KEY
from tests.support.node_harness import ScriptedCollar, start_harness
from tests.support.paddock_files import make_kml, make_placemark

RING = [[-4.502, 40.199], [-4.498, 40.199], [-4.498, 40.201], [-4.502, 40.201], [-4.502, 40.199]]


async def test_five_commands_confirm_a_herd_and_verify_its_proof(tmp_path):
    async def run_command(command_line):
        command = [sys.executable, "-m", "cuesta", *command_line.split()]
        environment = os.environ | dict.fromkeys(("HOME", "XDG_CONFIG_HOME"), str(tmp_path))
        return await asyncio.to_thread(
            subprocess.check_output, command, cwd=tmp_path, env=environment, text=True, timeout=120
        )

    async with start_harness(tmp_path / "data", node_count=2) as harness:
        collar = ScriptedCollar(harness, 1)
        (tmp_path / "collars.csv").write_text(f"DevEUI,Herd,Key\n{collar.dev_eui},heifers,{KEY.hex()}\n")
        (tmp_path / "farm.kml").write_bytes(make_kml(make_placemark("River", RING)))

        await run_command(f"init {collar.ranch_id} --data-dir data --time-zone Europe/Madrid")
        await run_command("collars import collars.csv")
        await run_command("paddocks import farm.kml")
        move = asyncio.create_task(run_command("move heifers --to River --wait --proof proof.json"))

        async def is_move_finished():
            await collar.send_uplink()
            return move.done()

        await wait_until("`cuesta move` has ended", is_move_finished)
        assert "1 confirmed" in await move
    assert "1 of 1 collars confirmed" in await run_command("proof verify proof.json")
