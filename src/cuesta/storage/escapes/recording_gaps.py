"""The periods in which a ranch's reports can have been lost, although their webhooks succeeded.

An owner holds reports in memory while it cannot write them. It advances a watermark whenever it has written
all that change a status. If another term of ownership finds the watermark overdue, what the previous term
held is lost, or will be ignored as older than the new term's contacts.

While a node keeps the same ranches in the same terms, their watermarks form an epoch, and share one row.
"""

from collections.abc import Sequence
from typing import NamedTuple
from uuid import UUID, uuid4

from cuesta.protocol.intervals import MIN_INTERVAL_S
from cuesta.protocol.records import Contact
from cuesta.protocol.report import Containment
from cuesta.storage.connection.database import Database

MAX_WATERMARK_AGE_S = 5  # A takeover needs less time while the database is available.
_NOW = "date_part('epoch', clock_timestamp())"

_WATERMARKS = """(
    SELECT ranch_id, term_id, greatest(complete_until, complete_times[epoch_index]) AS complete_until,
        coalesce(e.taken_at, w.taken_at) AS taken_at
    FROM recording_watermarks w LEFT JOIN watermark_epochs e USING (epoch_id)
)"""
# An overdue watermark is a gap in progress, which disappears if the same term catches up.
_SELECT_PARTS = f"""
    SELECT ranch_id, started_at, ended_at FROM recording_gaps
    UNION ALL SELECT ranch_id, complete_until, 'Infinity' FROM {_WATERMARKS} AS watermarks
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
_START_EPOCH = f"""
    WITH batch AS (
        SELECT * FROM unnest($1::text[], $2::text[], $3::float8[])
            WITH ORDINALITY AS batch (ranch_id, term_id, complete_until, index)
    ), epoch AS (
        INSERT INTO watermark_epochs VALUES ($5, $3, $4)
    ), gaps AS (
        INSERT INTO recording_gaps SELECT ranch_id, started_at, batch.complete_until
        FROM batch JOIN {_WATERMARKS} AS stored USING (ranch_id),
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
    SELECT ranch_id, batch.term_id, greatest(batch.complete_until, stored.complete_until), $4, $5, index
    FROM batch LEFT JOIN {_WATERMARKS} AS stored USING (ranch_id) ORDER BY ranch_id
    ON CONFLICT (ranch_id) DO UPDATE
    SET term_id = excluded.term_id, taken_at = excluded.taken_at,
        epoch_id = excluded.epoch_id, epoch_index = excluded.epoch_index,
        complete_until = greatest(recording_watermarks.complete_until, excluded.complete_until)
"""
_DELETE_UNUSED_EPOCHS = """
    DELETE FROM watermark_epochs WHERE epoch_id = ANY (ARRAY(
        SELECT epoch_id FROM watermark_epochs e
        WHERE NOT EXISTS (SELECT FROM recording_watermarks WHERE epoch_id = e.epoch_id) FOR UPDATE SKIP LOCKED
    ))
"""
# This fails if another node has taken one of the ranches, or after a restore. It does not wait for a disk or
# a standby: the contacts are durable already, and a failover that loses it can only lengthen a gap.
_ADVANCE_EPOCH = """
    UPDATE watermark_epochs SET (complete_times, taken_at) = ($2, $3) WHERE epoch_id = $1
        AND (SELECT count(*) FROM recording_watermarks WHERE epoch_id = $1) = cardinality($2::float8[])
    RETURNING set_config('synchronous_commit', 'off', true)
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
    SELECT ranch_id, min(seen_at), max(least(next_seen_at, seen_at + {MIN_INTERVAL_S}))
    FROM overtaken GROUP BY 1 ORDER BY 1
    ON CONFLICT (ranch_id, started_at) DO UPDATE
    SET ended_at = greatest(recording_gaps.ended_at, excluded.ended_at)
"""


class Watermark(NamedTuple):
    ranch_id: str
    term_id: str  # This changes whenever another process can have handled the ranch's reports.
    complete_until: float


class Epoch(NamedTuple):
    epoch_id: UUID
    terms: tuple[tuple[str, ...], tuple[str, ...]]  # The ranch ids and their term ids
    complete_times: Sequence[float]


async def record_overtaken_contacts(database: Database, contacts: Sequence[Contact]) -> None:
    """Call after writing a backlog. An isolated owner has one although its successor left no gap."""
    rows = [
        (contact.ranch_id, contact.dev_eui, contact.seen_at, contact.containment, contact.reported_version)
        for contact in contacts
    ]
    async with database.write() as connection:
        await connection.execute(_RECORD_OVERTAKEN_CONTACTS, *zip(*rows, strict=True))


async def advance_watermarks(
    database: Database, watermarks: Sequence[Watermark], taken_at: float, epoch: Epoch | None = None
) -> Epoch:
    """`taken_at` is the system time of `watermarks`, which can precede an outage.

    `epoch` is the result of the caller's previous successful call.
    """
    ranch_ids, term_ids, complete_times = zip(*watermarks, strict=True)
    if epoch and epoch.terms == (ranch_ids, term_ids):
        epoch = epoch._replace(complete_times=list(map(max, epoch.complete_times, complete_times)))
        if await database.commit(_ADVANCE_EPOCH, epoch.epoch_id, epoch.complete_times, taken_at):
            return epoch
    epoch = Epoch(uuid4(), (ranch_ids, term_ids), complete_times)
    async with database.write(reuses_plans=True) as connection:
        await connection.execute(_START_EPOCH, ranch_ids, term_ids, complete_times, taken_at, epoch.epoch_id)
        await connection.execute(_DELETE_UNUSED_EPOCHS)
    return epoch
