"""Compares designs for storing routine contacts, on the replicated store (journal/routine-reports.md).

    python -m benchmarks.contact_designs [COLLAR_COUNT]

A pass gives every collar one report. Costs are PostgreSQL CPU µs and WAL bytes, per report or per read.
`log` appends 10 s of each ranch's reports as one row, and merges the log into the rows after `MERGED_PASSES`.
Its reader overlays the log on one herd's rows. Only `rows` is in the product.
"""

import asyncio
import statistics
import sys
import tempfile
from collections import defaultdict
from contextlib import asynccontextmanager
from pathlib import Path
from random import Random

import asyncpg

from cuesta.cluster.local import ClusterConfig, LocalCluster

RANCH_SIZE = 440
HERD_SIZE = 110
BATCH_SIZE = 500
LOG_ROWS_PER_PASS = 30
MERGED_PASSES = 3  # A silent collar is suspected after 15 minutes, so no row may be older.
ROUND_COUNT = 3

REPORT_TYPES = {
    "dev_eui": 'text COLLATE "C"',
    "seen_at": "float8",
    "longitude": "int4",
    "latitude": "int4",
    "gateway_id": "text",
    "uplink_order": "bytea",
}
NAMES = ", ".join(REPORT_TYPES)
ARRAYS = [f"${index}::{name.split()[0]}[]" for index, name in enumerate(REPORT_TYPES.values(), 1)]
CREATE_TABLE = f"""
    CREATE {{1}} TABLE {{0}} (
        {", ".join(map(" ".join, REPORT_TYPES.items()))}, status bytea DEFAULT repeat('s', 120)::bytea,
        PRIMARY KEY (dev_eui)
    ) WITH (fillfactor = {{2}})
""".format
CREATE_LOG = """
    CREATE TABLE log (
        ranch int4, dev_eui text[], seen_at float8[], longitude int4[], latitude int4[], gateway_id text[],
        uplink_order bytea[]
    ) WITH (toast_tuple_target = 8160);
    CREATE INDEX ON log (ranch)
"""
ASSIGNMENTS = ", ".join(f"{name} = new.{name}" for name in list(REPORT_TYPES)[1:])
NEW_REPORTS = f"unnest({', '.join(ARRAYS)}) AS new ({NAMES})"
BY_KEY = "t.dev_eui = ANY (ARRAY[new.dev_eui])"  # This rules out a hash or merge join.
UPDATE_ROWS = f"UPDATE {{}} t SET {ASSIGNMENTS} FROM {NEW_REPORTS} WHERE {BY_KEY}".format
APPEND_LOG = f"INSERT INTO log VALUES ($7, {', '.join(ARRAYS)})"
LATEST_REPORTS = f"""
    SELECT DISTINCT ON (r.dev_eui COLLATE "C") r.* FROM {{}}, unnest({NAMES}) AS r ({NAMES}) {{}}
    ORDER BY r.dev_eui COLLATE "C", r.seen_at DESC
""".format
MERGE_LOG = f"""
    WITH taken AS (DELETE FROM log WHERE ranch = $1 RETURNING *)
    UPDATE merged t SET {ASSIGNMENTS} FROM ({LATEST_REPORTS("taken", "")}) new WHERE {BY_KEY}
"""
READ_ROWS = "SELECT count(longitude) FROM rows WHERE dev_eui BETWEEN $1 AND $2"
READ_LOG = f"""
    SELECT count(coalesce(new.longitude, t.longitude)) FROM merged t
    LEFT JOIN ({LATEST_REPORTS("log", "WHERE ranch = $3 AND r.dev_eui BETWEEN $1 AND $2")}) new
    USING (dev_eui) WHERE t.dev_eui BETWEEN $1 AND $2
"""


class Comparison:
    def __init__(self, servers, connection, collar_count):
        self.costs = defaultdict(list)
        self._servers = servers  # The primary is first.
        self._connection = connection
        self._generator = Random(1)
        self._indexes = list(range(collar_count))
        self._ranches = range(collar_count // RANCH_SIZE)

    def draw_reports(self):
        generator = self._generator
        generator.shuffle(self._indexes)
        return [
            (
                f"{index:016X}",
                generator.random(),
                index,
                index,
                "eui-0016c001ff10a235",
                generator.randbytes(140),
            )
            for index in self._indexes
        ]

    def read_cpu_times(self):
        times = [
            sum(sum(each.cpu_times()[:2]) for each in server.list_processes() if "postgres" in each.name())
            for server in self._servers
        ]
        return times[0], sum(times[1:])

    @asynccontextmanager
    async def measure_cost(self, name, count):
        async def read_counters():
            await asyncio.sleep(0.5)  # The standbys replay meanwhile.
            wal_bytes = await self._connection.fetchval("SELECT (pg_current_wal_lsn() - '0/0')::int8")
            return *(1e6 * time_s for time_s in self.read_cpu_times()), wal_bytes

        initial = await read_counters()
        yield
        final = await read_counters()
        self.costs[name].append([(end - start) / count for start, end in zip(initial, final, strict=True)])

    async def write_batches(self, statement, reports):
        for start in range(0, len(reports), BATCH_SIZE):
            await self._connection.execute(
                statement, *zip(*sorted(reports[start : start + BATCH_SIZE]), strict=True)
            )

    async def create_tables(self):
        tables = [("rows", "", 70), ("merged", "", 70), ("sparse", "", 50), ("unlogged", "UNLOGGED", 70)]
        reports = self.draw_reports()
        for table in tables:
            await self._connection.execute(CREATE_TABLE(*table))
            await self.write_batches(f"INSERT INTO {table[0]} ({NAMES}) SELECT * FROM {NEW_REPORTS}", reports)
        # A page is pruned once it is fuller than its fill factor, so these rarely are.
        await self._connection.execute(f"ALTER TABLE sparse SET (fillfactor = 100); {CREATE_LOG}; ANALYZE")

    async def append_pass(self):
        reports = self.draw_reports()
        size = len(reports) // LOG_ROWS_PER_PASS
        for start in range(0, len(reports), size):
            by_ranch = defaultdict(list)
            for report in reports[start : start + size]:
                by_ranch[report[2] // RANCH_SIZE].append(report)
            rows = [(*zip(*each, strict=True), ranch) for ranch, each in by_ranch.items()]
            await self._connection.executemany(APPEND_LOG, rows)

    async def run_round(self):
        count, connection = len(self._indexes), self._connection
        for table in ("rows", "sparse", "unlogged"):
            reports = self.draw_reports()
            async with self.measure_cost(table, count):
                await self.write_batches(UPDATE_ROWS(table), reports)
        async with self.measure_cost("log: append", MERGED_PASSES * count):
            for _ in range(MERGED_PASSES):
                await self.append_pass()
        herds = [
            (f"{each * RANCH_SIZE:016X}", f"{each * RANCH_SIZE + HERD_SIZE - 1:016X}")
            for each in self._ranches
        ]
        async with self.measure_cost("rows: one herd's read", len(herds)):
            await connection.executemany(READ_ROWS, herds)
        async with self.measure_cost("log: one herd's read", len(herds)):
            await connection.executemany(READ_LOG, [(*herd, ranch) for ranch, herd in enumerate(herds)])
        async with self.measure_cost("log: merge", MERGED_PASSES * count):
            for ranch in self._ranches:
                await connection.execute(MERGE_LOG, ranch)
            await connection.execute("VACUUM log")


async def main(collar_count=220_000):
    with tempfile.TemporaryDirectory() as directory:
        async with LocalCluster(ClusterConfig(Path(directory), 0, 3)) as cluster:
            servers = list(cluster.database.nodes)
            servers.insert(0, servers.pop(await cluster.database.find_primary()))
            settings = {"plan_cache_mode": "force_generic_plan", "enable_seqscan": "off"}
            connection = await asyncpg.connect(servers[0].superuser_url, server_settings=settings)
            comparison = Comparison(servers, connection, int(collar_count))
            await comparison.create_tables()
            for _ in range(ROUND_COUNT):
                await comparison.run_round()
            await connection.close()
    print(" primary standbys      WAL")
    for name, rounds in comparison.costs.items():
        print(*(f"{statistics.median(values):8.1f}" for values in zip(*rounds, strict=True)), name)


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
