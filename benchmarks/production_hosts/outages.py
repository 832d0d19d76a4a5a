"""An upgrade, an added host, a rotation and machine faults, under `cuesta bench` and the promise probe."""

import asyncio
import itertools
import json
import time
from functools import partial

from benchmarks.production_hosts.containers import BRIDGE
from benchmarks.production_hosts.image import run_shell
from benchmarks.production_hosts.manual import ADDED_ADDRESS, ADDRESSES, QUEUE_URL, get_python_path
from cuesta.cluster.tasks import run_concurrently, wait_until

URLS = [f"https://{address}" for address in ADDRESSES]
PROBE_PROGRAM = """
import asyncio, json, sys
from benchmarks.promise_probe import run_probes
probes = asyncio.run(run_probes(float(sys.argv[1]), sys.argv[2:]))
print(json.dumps([[probe.save_times, probe.read_count, probe.violations] for probe in probes]))
"""
SMALL_ROLES = "database = true, nodes = 1, api_nodes = 1, load_balancer = true"
OUTAGE_DURATION_S = 35  # This exceeds the duration of a failover.
PARTITION_DURATION_S = 50
STEP_INTERVAL_S = 3


async def upgrade_two_hosts(operator):
    await operator.install_first_hosts()


async def partition_the_host_of_the_previous_release(operator):
    host = operator.hosts[-1]
    run_shell(f"ip link set vb-{host.name} nomaster")
    await asyncio.sleep(PARTITION_DURATION_S)
    report = await operator.hosts[0].run("cuesta deploy check --json", check=False)
    assert f"the migration waits for the previous release on {host.address}:8000;" in report, report
    run_shell(f"ip link set vb-{host.name} master {BRIDGE}")
    await asyncio.sleep(35)  # A client skips a URL for 30 s after a timeout.


async def upgrade_the_last_hosts(operator):
    await operator.install_last_hosts()
    await operator.wait_until_checks_pass()
    assert "Restarting" not in await operator.install_host(operator.hosts[0])


async def add_a_backend_host(operator):
    await operator.render_deployment(ADDED_ADDRESS)
    for host in operator.hosts:
        assert "Restarting" not in await operator.install_host(host)
    await operator.install_host(operator.added_host)
    await operator.wait_until_checks_pass()


async def remove_the_backend_host(operator):
    await operator.workstation.run(f"cuesta deploy remove-host {ADDED_ADDRESS} --output /mnt/deployment")
    await operator.added_host.run("cuesta deploy uninstall")
    await operator.render_deployment()
    for host in operator.hosts:
        assert "Restarting" not in await operator.install_host(host)
    await operator.wait_until_checks_pass()


async def install_layout(operator, *roles):
    """`roles` has the keys of each database host and then, optionally, of the added host."""
    hosts = [*operator.hosts, operator.added_host][: len(roles)]
    lines = [
        f'{{ name = "{host.address}", cores = 4, memory_gib = 12, {keys} }},'
        for host, keys in zip(hosts, roles, strict=True)
    ]
    (operator.output_directory / "hosts.toml").write_text("\n".join(["hosts = [", *lines, "]"]))
    await operator.render_deployment()
    for host in [*hosts, operator.workstation]:
        await operator.install_host(host)
    for host in [*hosts, operator.workstation]:
        await operator.wait_until_checks_pass(host)


async def add_nodes_and_a_host(operator):
    several_nodes = "nodes = 3, api_nodes = 1, load_balancer = true"
    await install_layout(
        operator,
        *[f"database = true, {several_nodes}"] * 2,
        SMALL_ROLES,
        f"{several_nodes}, ingress_workers = 1",
    )


async def remove_nodes_and_a_host(operator):
    await operator.added_host.run("cuesta deploy uninstall")
    await install_layout(operator, "database = true, load_balancer = true", SMALL_ROLES, SMALL_ROLES)
    assert "backend" not in await operator.hosts[0].run("ls /etc/cuesta /etc/systemd/system")


async def rotate_node_token_and_signing_key(operator):
    await operator.workstation.run("cuesta deploy rotate signing-key --output /mnt/deployment")
    for _ in range(3):
        await operator.workstation.run("cuesta deploy rotate node-token --output /mnt/deployment")
        await operator.install_everywhere()


async def cut_power_of_the_primary(operator):
    host = await operator.find_primary()
    await host.cut_power()
    await run_concurrently([asyncio.sleep(OUTAGE_DURATION_S), host.copy_disk(host.disk.with_suffix(".old"))])
    await host.power_on()


async def cut_all_power_and_return_one_old_disk(operator):
    await run_concurrently(host.cut_power() for host in operator.hosts)
    [rolled_back] = [host for host in operator.hosts if host.disk.with_suffix(".old").exists()]
    rolled_back.disk.with_suffix(".old").replace(rolled_back.disk)
    await run_concurrently(host.copy_disk(host.disk.with_suffix(".old")) for host in operator.hosts)
    await run_concurrently(host.power_on() for host in operator.hosts)


async def return_the_primary_with_an_old_disk(operator):
    host = await operator.find_primary()
    await host.cut_power()
    host.disk.with_suffix(".old").replace(host.disk)
    await host.power_on()


async def replace_the_machine_of_the_primary(operator):
    host = await operator.find_primary()
    await host.cut_power()
    host.replace_disk()
    await host.power_on()
    await operator.install_host(host)


async def cut_all_power_and_resume_without_the_primary(operator):
    lost = await operator.find_primary()
    survivors = [host for host in operator.hosts if host is not lost]
    await run_concurrently(host.cut_power() for host in operator.hosts)
    await run_concurrently(host.power_on() for host in survivors)
    for host in survivors:
        find_advice = "journalctl --boot --unit cuesta-etcd | grep 'cuesta deploy resume'"
        await wait_until(f"{host.name} logs the command", partial(host.run, find_advice, check=False))
    await survivors[0].run("cuesta deploy resume --yes")
    await asyncio.sleep(15)  # The third machine lacks the edits that are saved during this time.
    await lost.power_on()


async def run_upgrade(operator, bench_options):
    steps = [
        upgrade_two_hosts,
        partition_the_host_of_the_previous_release,
        upgrade_the_last_hosts,
        add_a_backend_host,
        remove_the_backend_host,
    ]
    await run_under_load(operator, "previous", f"{bench_options} --seed 1", 720, steps)


async def run_layouts(operator, bench_options):
    steps = [add_nodes_and_a_host, cut_power_of_the_primary, remove_nodes_and_a_host]
    await run_under_load(operator, "current", f"{bench_options} --seed 3", 720, steps)


async def run_outages(operator, bench_options):
    steps = [
        cut_power_of_the_primary,
        cut_all_power_and_return_one_old_disk,
        return_the_primary_with_an_old_disk,
        replace_the_machine_of_the_primary,
        cut_all_power_and_resume_without_the_primary,
        rotate_node_token_and_signing_key,
    ]
    await run_under_load(operator, "current", f"{bench_options} --seed 2", 510, steps)


async def run_under_load(operator, client_release, bench_options, duration_s, steps):
    secrets = operator.read_secrets()
    exports = f"""
        export CUESTA_ADMIN_TOKEN={secrets["admin_token"]} CUESTA_WEBHOOK_TOKEN={secrets["webhook_token"]}
        export CUESTA_NETWORK_SERVER_KEY=test SSL_CERT_FILE=/mnt/deployment/public-authority.crt
    """
    probe_command = f"cd /srv/{client_release}; {get_python_path(client_release)} -c '{PROBE_PROGRAM}'"
    bench_options += f" --webhook-url http://127.0.0.1:8480 --queue-url {QUEUE_URL} --duration {duration_s}"
    bench_options += "".join(f" --url {url}" for url in URLS)
    intervals = {}
    run = operator.workstation.run
    async with asyncio.TaskGroup() as tasks:
        bench = tasks.create_task(
            run(f"{exports} {get_python_path('current')} -m cuesta bench {bench_options}")
        )
        probing = tasks.create_task(run(f"{exports} {probe_command} {duration_s} {' '.join(URLS)}"))
        await asyncio.sleep(20)  # The benchmark registers its collars.
        for step in steps:
            print(time.strftime("%T"), step.__name__, flush=True)
            started_at = time.time()
            await step(operator)
            if client_release == "current":
                await operator.wait_until_checks_pass()
            await asyncio.sleep(STEP_INTERVAL_S)
            intervals[step.__name__] = started_at, time.time()
            await run_concurrently(host.save_journal() for host in operator.hosts)
            assert not probing.done(), f"the load ended during {step.__name__}"
    print(bench.result())
    _report_probes(intervals, *zip(*json.loads(probing.result()), strict=True))


def _report_probes(intervals, save_times, read_counts, violations):
    """The last three arguments have one item for each probe."""
    gaps = [pair for times in save_times for pair in itertools.pairwise(times)]
    for name, (started_at, ended_at) in intervals.items():
        gap_s = max(
            later - earlier for earlier, later in gaps if started_at <= earlier + STEP_INTERVAL_S < ended_at
        )
        print(f"{name}: finished after {ended_at - started_at:.0f} s, longest write gap {gap_s:.1f} s")
    assert not any(violations), [found[:10] for found in violations]
    print(f"P1 and P3 held for {sum(map(len, save_times))} edits and {sum(read_counts)} reads", flush=True)
