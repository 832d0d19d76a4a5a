-- See storage.maintenance.receipt_packing. A block has older rows of one collar and kind, from `receipts` or
-- `settled_versions`, in ascending order. The ranges of a collar's blocks of one kind never overlap.
CREATE TABLE receipt_blocks (
    dev_eui text COLLATE "C",
    kind text COLLATE "C" CHECK (kind IN ('confirmed', 'stored', 'settled')),
    -- These four stay as they are when retention removes entries.
    last_version integer,
    first_version integer NOT NULL,
    first_at float8 NOT NULL,
    last_at float8 NOT NULL,
    versions integer[] NOT NULL,
    times float8[] NOT NULL,
    -- The others are NULL for the kind 'settled'.
    tags integer[],
    handovers boolean[],
    previous_fingerprints bigint[],
    source_indexes smallint[],
    sources text[],  -- Each lists indexes of `names`: that of a ranch id, and those of the gateway ids.
    names text[],
    -- With the last two columns, a search reads no block that it does not need.
    PRIMARY KEY (dev_eui, kind, last_version, first_version, first_at)
);

ALTER TABLE collars ADD packed_version integer NOT NULL DEFAULT 0;  -- No block has a higher version.

CREATE VIEW packed_receipts AS
SELECT dev_eui, version, kind, names[split_part(sources[source_indexes[index]], ' ', 1)::integer] COLLATE "C"
    AS ranch_id, int4send(tags[index]) AS tag, times[index] AS received_at,
    CASE WHEN kind <> 'settled' THEN ARRAY(
        SELECT names[name_index]
        FROM unnest((string_to_array(sources[source_indexes[index]], ' '))[2:]::integer[]) AS name_index
    ) END AS gateway_ids,
    handovers[index] IS TRUE AS has_handover, previous_fingerprints[index] AS previous_fingerprint,
    first_version, last_version, first_at, last_at
FROM receipt_blocks, unnest(versions) WITH ORDINALITY AS entry (version, index);

CREATE VIEW unpacked_receipts AS
SELECT dev_eui, version, kind, ranch_id, tag, received_at, gateway_ids, has_handover, previous_fingerprint
FROM receipts
UNION ALL
SELECT dev_eui, version, 'settled', NULL, NULL, reported_at, NULL, false, NULL FROM settled_versions;

-- A collar's receipts and settled versions, from the version $2 to $3.
CREATE FUNCTION find_receipts(text, integer, integer) RETURNS SETOF unpacked_receipts LANGUAGE sql STABLE AS $$
    SELECT * FROM unpacked_receipts WHERE dev_eui = $1 AND version BETWEEN $2 AND $3
    UNION ALL
    SELECT dev_eui, version, kind, ranch_id, tag, received_at, gateway_ids, has_handover, previous_fingerprint
    FROM packed_receipts
    WHERE dev_eui = $1 AND version BETWEEN $2 AND $3 AND last_version >= $2 AND first_version <= $3
$$;

-- The $4 highest versions of the kind $2 that a collar had reported by the time $3.
CREATE FUNCTION find_latest_receipts(text, text, float8, integer)
RETURNS TABLE (version integer, has_handover boolean) LANGUAGE sql STABLE AS $$
    (SELECT version, has_handover FROM unpacked_receipts WHERE dev_eui = $1 AND kind = $2 AND received_at <= $3
        ORDER BY version DESC LIMIT $4)
    UNION ALL
    (SELECT version, has_handover FROM (
        SELECT versions, times, handovers FROM receipt_blocks
        WHERE dev_eui = $1 AND kind = $2 AND first_at <= $3 ORDER BY last_version DESC
    ) AS block, LATERAL (
        SELECT version, handovers[index] IS TRUE AS has_handover
        FROM unnest(versions) WITH ORDINALITY AS entry (version, index)
        WHERE times[index] <= $3 ORDER BY version DESC
    ) AS entries LIMIT $4)  -- A lateral join is a nested loop, which keeps both orders.
    ORDER BY version DESC LIMIT $4
$$;

-- The $4 lowest versions above $2 that a collar has confirmed after the time $3.
CREATE FUNCTION find_next_confirmations(text, integer, float8, integer)
RETURNS TABLE (version integer, ranch_id text, received_at float8) LANGUAGE sql STABLE AS $$
    (SELECT version, ranch_id, received_at FROM receipts
        WHERE dev_eui = $1 AND kind = 'confirmed' AND version > $2 AND received_at > $3
        ORDER BY version LIMIT $4)
    UNION ALL
    (SELECT version, names[split_part(sources[source_indexes[index]], ' ', 1)::integer], times[index] FROM (
        SELECT * FROM receipt_blocks
        WHERE dev_eui = $1 AND kind = 'confirmed' AND last_version > $2 AND last_at > $3 ORDER BY last_version
    ) AS block, unnest(versions) WITH ORDINALITY AS entry (version, index)
    WHERE version > $2 AND times[index] > $3 LIMIT $4)
    ORDER BY version LIMIT $4
$$;

-- With edits_by_version, this finds all edits of a ranch. A full index would attract the lookups by id.
CREATE INDEX copied_edits ON edits (ranch_id) WHERE is_copy;
