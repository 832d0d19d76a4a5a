"""The periods in which a ranch's reports can have been lost, although their webhooks succeeded.

An owner holds reports in memory while it cannot write them. It advances a watermark whenever it has written
all that change a status. If another term of ownership finds the watermark overdue, what the previous term
held is lost, or will be ignored as older than the new term's contacts.
"""

from collections.abc import Sequence
from typing import NamedTuple

from cuesta.protocol.records import Contact
from cuesta.protocol.report import Containment
from cuesta.storage.connection.database import Database

MAX_WATERMARK_AGE_S = 5  # A takeover needs less time while the database is available.
_MIN_REPORT_INTERVAL_S = 10
_NOW = "date_part('epoch', clock_timestamp())"

# An overdue watermark is a gap in progress, which disappears if the same term catches up.
_SELECT_PARTS = f"""
    SELECT ranch_id, started_at, ended_at FROM recording_gaps
    UNION ALL SELECT ranch_id, complete_until, 'Infinity' FROM recording_watermarks
    WHERE taken_at < {_NOW} - {MAX_WATERMARK_AGE_S}
"""
# Parts that overlap form one gap.
SELECT_GAPS = f"""
    SELECT ranch_id, min(started_at) AS started_at, max(ended_at) AS ended_at FROM (
        SELECT *, count(*) FILTER (WHERE started_at > covered_until)
            OVER (PARTITION BY ranch_id ORDER BY started_at) AS gap_index
        FROM (
            SELECT *, max(ended_at) OVER (
                PARTITION BY ranch_id ORDER BY started_at ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING
            ) AS covered_until FROM ({_SELECT_PARTS}) AS parts
        ) AS ordered
    ) AS numbered GROUP BY ranch_id, gap_index
"""
_ADVANCE_WATERMARKS = f"""
    WITH batch AS (
        SELECT * FROM unnest($1::text[], $2::text[], $3::float8[])
            AS batch (ranch_id, term_id, complete_until)
    ), gaps AS (
        INSERT INTO recording_gaps SELECT ranch_id, started_at, batch.complete_until
        FROM batch JOIN recording_watermarks stored USING (ranch_id),
            LATERAL (SELECT greatest($4, {_NOW}) - stored.taken_at AS age_s) AS age,
            -- A watermark never falls, so a wrong clock can leave it in the future.
            LATERAL (SELECT CASE
                WHEN stored.complete_until > batch.complete_until THEN batch.complete_until - age_s
                ELSE stored.complete_until
            END AS started_at) AS start
        WHERE stored.term_id <> batch.term_id AND started_at < batch.complete_until
            AND age_s > {MAX_WATERMARK_AGE_S}
        ORDER BY ranch_id ON CONFLICT DO NOTHING
    )
    INSERT INTO recording_watermarks
    SELECT *, $4 FROM batch ORDER BY ranch_id ON CONFLICT (ranch_id) DO UPDATE
    SET term_id = excluded.term_id, taken_at = excluded.taken_at,
        complete_until = greatest(recording_watermarks.complete_until, excluded.complete_until)
"""
# The gap ends with the overtaken contacts, because the successor's watermarks cover the time after them.
# An animal that one of them shows as unfenced can have been so until the collar's next known contact.
_RECORD_OVERTAKEN_CONTACTS = f"""
    WITH overtaken AS (
        SELECT batch.*, CASE
            WHEN stored.previous_seen_at > batch.seen_at THEN stored.previous_seen_at ELSE stored.seen_at
        END AS next_seen_at
        FROM unnest($1::text[], $2::text[], $3::float8[], $4::int2[], $5::int4[])
            AS batch (ranch_id, dev_eui, seen_at, containment, version)
        JOIN contacts stored USING (dev_eui) WHERE stored.seen_at > batch.seen_at
    ), unfenced AS (
        INSERT INTO incidents (dev_eui, kind, started_at, ended_at, version, is_uncertain)
        SELECT DISTINCT ON (dev_eui) dev_eui, 'unfenced', seen_at, least(next_seen_at, next_started_at),
            version, true
        FROM overtaken o, LATERAL (
            SELECT min(started_at) AS next_started_at FROM incidents
            WHERE dev_eui = o.dev_eui AND kind = 'unfenced' AND ended_at >= seen_at
        ) AS next
        WHERE containment IN ({Containment.NO_FENCE}, {Containment.NOT_ENTERED})
            AND (next_started_at <= seen_at) IS NOT TRUE
        ORDER BY dev_eui, seen_at
    )
    INSERT INTO recording_gaps
    SELECT ranch_id, min(seen_at), max(least(next_seen_at, seen_at + {_MIN_REPORT_INTERVAL_S}))
    FROM overtaken GROUP BY 1 ORDER BY 1
    ON CONFLICT (ranch_id, started_at) DO UPDATE
    SET ended_at = greatest(recording_gaps.ended_at, excluded.ended_at)
"""


class Watermark(NamedTuple):
    ranch_id: str
    term_id: str  # This changes whenever another process can have handled the ranch's reports.
    complete_until: float


async def record_overtaken_contacts(database: Database, contacts: Sequence[Contact]) -> None:
    """Call after writing a backlog. An isolated owner has one although its successor left no gap."""
    rows = [
        (each.ranch_id, each.dev_eui, each.seen_at, each.containment, each.reported_version)
        for each in contacts
    ]
    async with database.write() as connection:
        await connection.execute(_RECORD_OVERTAKEN_CONTACTS, *zip(*rows, strict=True))


async def advance_watermarks(database: Database, watermarks: Sequence[Watermark], taken_at: float) -> None:
    """`taken_at` is the system time of `watermarks`, which can precede an outage."""
    async with database.write(reuses_plans=True) as connection:
        await connection.execute(_ADVANCE_WATERMARKS, *zip(*watermarks, strict=True), taken_at)
