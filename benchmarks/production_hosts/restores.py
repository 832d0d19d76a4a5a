"""The loss of all disks, and a point-in-time restore."""

import asyncio
import contextlib
import time
from datetime import UTC, datetime

from benchmarks.production_hosts.outages import URLS
from cuesta.client.api import CuestaClient
from cuesta.client.transport import ApiError, RetryPolicy
from cuesta.cluster.tasks import run_concurrently, wait_until
from cuesta.deploy.archive.wal import SEGMENT_INTERVAL_S
from cuesta.deploy.configuration import format_database_url
from cuesta.schema.collars import CollarRegistration
from cuesta.schema.edits import EditRequest
from cuesta.schema.ranches import RanchRequest

EDIT = EditRequest(
    herd_id="herd", geometry={"type": "Polygon", "coordinates": [[[1, 1], [1.01, 1], [1.01, 1.01], [1, 1]]]}
)
# The file of a finished segment is last written when the server switches to the next.
SEGMENT_AGE = """SELECT date_part('epoch', now() - modification)
    FROM pg_stat_archiver JOIN pg_ls_waldir() ON name = last_archived_wal"""


async def run_restores(operator):
    retry = RetryPolicy(timeout_s=180, attempt_timeout_s=3, wait_for_queue=True)
    async with CuestaClient(URLS, operator.read_secrets()["admin_token"], retry=retry) as client:
        ranch = client.select_ranch("restored")
        await ranch.put_ranch(RanchRequest(name="Restored"))
        await ranch.register_collars([CollarRegistration(dev_eui="00000000000000AA", herd_id="herd")])
        await lose_all_disks(operator, ranch)
        await restore_an_earlier_time(operator, ranch)


async def lose_all_disks(operator, ranch):
    """The disks are lost at the worst time, just before a segment would be uploaded."""
    token = (await ranch.create_token("farmer")).token
    saved_at = {}

    async def save_edits():
        while True:
            version = (await ranch.save_edit(EDIT)).version
            saved_at[version] = time.time()
            await asyncio.sleep(0.25)

    saving = asyncio.create_task(save_edits())
    await asyncio.sleep(SEGMENT_INTERVAL_S + 5)
    primary = await operator.find_primary()
    url = format_database_url([primary.address], "postgres", operator.read_secrets()["superuser_password"])
    age_s = float(await primary.run(f'psql {url} --tuples-only --command "{SEGMENT_AGE}"'))
    await asyncio.sleep(SEGMENT_INTERVAL_S - age_s - 2)
    saving.cancel()
    await run_concurrently(host.cut_power() for host in operator.hosts)
    for host in operator.hosts:
        host.replace_disk()
        await host.power_on()
    started_at = time.time()
    await run_concurrently(map(operator.install_host, operator.hosts))
    kept_versions = {edit.version async for edit in ranch.list_edits()}
    assert kept_versions == {version for version in saved_at if version <= max(kept_versions)}
    assert (await ranch.save_edit(EDIT)).version > max(saved_at)
    lost_s = max(saved_at.values()) - saved_at[max(kept_versions)]
    print(
        f"lose_all_disks: lost the last {lost_s:.1f} s of edits, "
        f"and saved again {time.time() - started_at:.0f} s after the installation began",
        flush=True,
    )
    await operator.wait_until_checks_pass()
    assert not await is_accepted(token)
    await operator.hosts[0].run(
        "export $(cat /etc/cuesta/backend/generated.env); cuesta restore-tokens --all"
    )
    assert await is_accepted(token)


async def restore_an_earlier_time(operator, ranch):
    kept_edit = await ranch.save_edit(EDIT)
    await asyncio.sleep(1)
    target_time = datetime.now(UTC)
    undone_edit = await ranch.save_edit(EDIT)
    for options, expected_message in [
        ("--time 2020-01-01T00:00Z", "precedes"),
        ("--timeline 999", "timeline 999"),
    ]:
        output = await operator.hosts[0].run(f"cuesta deploy restore {options} 2>&1", check=False)
        assert expected_message in output, output
    timeline = await operator.get_timeline()
    started_at = time.time()
    await operator.restore_archive(f"--time {target_time.isoformat(timespec='seconds')}")
    assert max([edit.version async for edit in ranch.list_edits()]) == kept_edit.version
    assert (await ranch.save_edit(EDIT)).version > undone_edit.version
    print(f"restore_an_earlier_time: saved again after {time.time() - started_at:.0f} s", flush=True)
    await operator.wait_until_checks_pass()
    await operator.restore_archive(f"--timeline {timeline}")
    await cut_power_during_the_restore(operator)
    assert max([edit.version async for edit in ranch.list_edits()]) == undone_edit.version
    await operator.wait_until_checks_pass()


async def cut_power_during_the_restore(operator):
    async def find_restoring_host():
        for host in operator.hosts:
            if await host.run("ls /var/lib/cuesta/database/data.incomplete", check=False):
                return host
        return None

    host = await wait_until("a host restores the archive", find_restoring_host)
    await host.cut_power()
    await host.power_on()


async def is_accepted(token):
    async with CuestaClient(URLS, token) as client:
        with contextlib.suppress(ApiError):
            return bool(await client.get_identity())
    return False
