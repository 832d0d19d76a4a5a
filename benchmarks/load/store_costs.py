"""Attributes the CPU time of the replicated store under the load of `cuesta bench`.

    python -m benchmarks.load.store_costs [--collars 250000] [--rate 4500] [--statements 30]

The default is a quarter of the `million` case, which fits 8 cores. Costs are in microseconds per uplink.
With `--idle`, the load stops after the warm-up, and costs are in microseconds per second.
`--statements` loads pg_stat_statements, which adds to the cost, and whose times include waits.
`--wal` attributes the WAL to relations with pg_walinspect.
"""

import argparse
import asyncio
import contextlib
import re
from collections import Counter
from pathlib import Path

import asyncpg
import psutil

from benchmarks.checkouts import use_checkout
from benchmarks.load.targets import Case, print_phase, run_case
from cuesta.deploy.configuration import POSTGRESQL_PARAMETERS
from cuesta.integrations.dialect import Dialect

SELECT_STATEMENTS = """
    SELECT total_exec_time, total_plan_time, calls, rows, wal_bytes, query FROM pg_stat_statements
    ORDER BY total_exec_time + total_plan_time DESC
"""
SELECT_WAL_COUNTS = """
    SELECT (pg_current_wal_lsn() - '0/0')::bigint AS wal_bytes, wal_records, wal_fpi,
        pg_current_xact_id()::text::bigint AS commits
    FROM pg_stat_wal
"""
SELECT_WAL_BY_RELATION = """
    SELECT coalesce(relname, 'other'), record_type, count(*), sum(record_length), sum(block_fpi_length)
    FROM pg_get_wal_block_info('0/0'::pg_lsn + $1, '0/0'::pg_lsn + $2, false) w
    LEFT JOIN pg_class c ON c.relfilenode = w.relfilenode WHERE block_id = 0
    GROUP BY 1, 2 ORDER BY 4 DESC LIMIT 12
"""
PROCESS_TITLE = re.compile(r"postgres: cuesta: (\w+)")


def measure_cpu_times(cluster, primary):
    """Return the CPU time of each kind of process in seconds. A parent's includes its exited children."""
    cpu_times = Counter()
    for service in [*cluster.database.nodes, *cluster.database.etcd_members, *cluster.nodes]:
        role = "primary" if service is primary else service.name.split("-")[0].replace("database", "standby")
        for process in service.list_processes():
            with contextlib.suppress(psutil.NoSuchProcess):
                title = PROCESS_TITLE.match(" ".join(process.cmdline()))
                kind = title[1] if title else "main" if process.pid == service.pid else process.name()
                cpu_times[f"{role} {kind}"] += sum(process.cpu_times()[:4])
    return cpu_times


def print_statements(rows, statement_count, uplink_count, duration_s):
    print("execution and planning in µs per uplink, calls per second, rows per call, WAL bytes per uplink")
    total = *(sum(row[index] for row in rows) for index in range(5)), "all statements"
    for execution_ms, planning_ms, call_count, row_count, wal_bytes, query in [
        total,
        *rows[:statement_count],
    ]:
        print(
            f"{1000 * execution_ms / uplink_count:6.1f} {1000 * planning_ms / uplink_count:6.1f}",
            f"{call_count / duration_s:7.1f} {row_count / call_count:7.1f} {wal_bytes / uplink_count:6.0f}",
            " ".join(query.split())[:120],
        )


async def print_wal(url, start, end, uplink_count):
    connection = await asyncpg.connect(url, database="cuesta")
    await connection.execute("CREATE EXTENSION pg_walinspect")
    print("records, bytes, and bytes of page images, per uplink")
    for relation, record_type, *counts in await connection.fetch(SELECT_WAL_BY_RELATION, start, end):
        print(*(f"{count / uplink_count:7.2f}" for count in counts), relation, record_type)
    await connection.close()


async def print_costs(cluster, duration_s, rate, statement_count, prints_wal):
    primary = cluster.database.nodes[await cluster.database.find_primary()]
    connection = await asyncpg.connect(primary.superuser_url)
    if statement_count:
        await connection.execute("CREATE EXTENSION pg_stat_statements; SELECT pg_stat_statements_reset()")
    initial_wal_counts = await connection.fetchrow(SELECT_WAL_COUNTS)
    initial_cpu_times = measure_cpu_times(cluster, primary)
    await asyncio.sleep(duration_s)
    cpu_times = measure_cpu_times(cluster, primary)
    cpu_times.subtract(initial_cpu_times)  # A session that has ended moves its whole time to its parent.
    wal_counts = await connection.fetchrow(SELECT_WAL_COUNTS)
    uplink_count = rate * duration_s
    cpu_times["store"] = sum(time_s for name, time_s in cpu_times.items() if not name.startswith("backend"))
    print(*(f"{name} {1e6 * time_s / uplink_count:.1f};" for name, time_s in cpu_times.most_common()))
    for name, count in wal_counts.items():
        print(f"{name} {(count - initial_wal_counts[name]) / duration_s:.0f}/s;", end=" ")
    print()
    if statement_count:
        print_statements(await connection.fetch(SELECT_STATEMENTS), statement_count, uplink_count, duration_s)
    await connection.close()
    if prints_wal:
        await print_wal(
            primary.superuser_url, initial_wal_counts["wal_bytes"], wal_counts["wal_bytes"], uplink_count
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--checkout", type=Path, default=Path(), help="Whose nodes and ingress to run.")
    parser.add_argument("--dialect", type=Dialect, default=Dialect.TTS)
    parser.add_argument("--collars", type=int, default=250_000)
    parser.add_argument("--rate", type=int, default=4500)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--idle", action="store_true")
    parser.add_argument("--group-fraction", type=float, default=0.0)
    parser.add_argument("--cores", type=int, default=6)
    parser.add_argument("--duration", type=int, default=20, help="Of the warm-up, and of the measurement.")
    parser.add_argument("--statements", type=int, default=0, help="How many of the costliest to list.")
    parser.add_argument("--first-contacts", action="store_true", help="No collar has reported before.")
    parser.add_argument("--wal", action="store_true")
    parser.add_argument("--consoles", type=int, default=0)
    parser.add_argument("--set", action="append", default=[], help="NAME=VALUE, a PostgreSQL parameter.")
    arguments = parser.parse_args()
    POSTGRESQL_PARAMETERS.update(each.split("=", 1) for each in arguments.set)
    if arguments.statements:
        POSTGRESQL_PARAMETERS["shared_preload_libraries"] = "pg_stat_statements"
        POSTGRESQL_PARAMETERS["pg_stat_statements.track_planning"] = "on"

    async def measure_costs(cluster, generators, duration_s):
        rate = 1 if arguments.idle else arguments.rate
        await print_costs(cluster, duration_s, rate, arguments.statements, arguments.wal)

    use_checkout(arguments.checkout)
    duration_s = arguments.duration
    rates = [arguments.rate, 0, 0] if arguments.idle else [arguments.rate] * 2
    schedule = ((measure_costs, (len(rates) - 1) * duration_s, duration_s),)
    case = Case(
        rates,
        duration_s,
        schedule,
        arguments.collars,
        arguments.nodes,
        arguments.cores,
        console_count=arguments.consoles,
    )
    report = run_case(
        case,
        arguments.dialect,
        group_fraction=arguments.group_fraction,
        warms_up=not arguments.first_contacts,
    )
    for phase in report.phases:
        print_phase(phase, duration_s)
    print(f"wrong {len(report.violations)}")


if __name__ == "__main__":
    main()
