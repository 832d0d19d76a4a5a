ALTER TABLE map_features DROP CONSTRAINT map_features_kind_check,
    ADD CHECK (kind IN ('paddock', 'hazard', 'water_point', 'boundary')) NOT VALID;

-- A spatial index of the due and pending fences of all herds. See storage/risks/herd_overlaps.py.
CREATE TABLE herd_fences (
    herd_key text COLLATE "C" NOT NULL REFERENCES herds (herd_key) ON DELETE CASCADE,
    edit_id text COLLATE "C" NOT NULL,
    during int8range NOT NULL,
    fence bytea NOT NULL,
    outline polygon NOT NULL
);
CREATE INDEX herd_fences_by_herd ON herd_fences (herd_key);
CREATE INDEX herd_fences_by_outline ON herd_fences USING gist (outline, during);

-- The outer ring of the fence $1 in grid units. Its longitudes are continuous, and $2 turns are added to them.
CREATE FUNCTION build_outline(bytea, integer) RETURNS polygon LANGUAGE plpgsql IMMUTABLE STRICT AS $$
DECLARE
    bits varbit := ('x' || encode($1, 'hex'))::varbit;
    origin integer := substring(bits, 9, 32)::bit(32)::integer;
    coordinates integer[];
BEGIN
    FOR index IN 0 .. get_byte($1, 0) - 1 LOOP
        coordinates := coordinates || ARRAY[
            (substring(bits, 9 + 64 * index, 32)::bit(32)::integer - origin + 54000000) % 36000000
                - 18000000 + origin + 36000000 * $2,
            substring(bits, 41 + 64 * index, 32)::bit(32)::integer
        ];
    END LOOP;
    RETURN array_to_string(coordinates, ',')::polygon;
END $$;

-- Consecutive moves to one fence share a row, which names the last of them.
-- Only the rows that differ are written, so an edit of a long plan changes two or three.
CREATE FUNCTION update_herd_fences(herd herds) RETURNS void LANGUAGE plpgsql
SET plan_cache_mode = force_generic_plan SET enable_seqscan = off AS $$
BEGIN
    WITH moves AS (
        SELECT *, first_value(starts_at) OVER plan AS first_at, lead(starts_at) OVER plan AS ends_at,
            lead(fence_digest) OVER plan IS DISTINCT FROM fence_digest AS ends_fence
        FROM json_to_recordset(herd.moves)
            AS move (key integer, edit_id text COLLATE "C", starts_at float8, fence_digest text)
        WINDOW plan AS (ORDER BY starts_at, key)
    ), live AS (
        SELECT edit_id, int8range(floor(fence_at)::bigint, floor(ends_at)::bigint) AS during FROM (
            SELECT *, lag(ends_at, 1, first_at) OVER (ORDER BY starts_at, key) AS fence_at
            FROM moves WHERE ends_fence
        ) AS fences
        WHERE fence_digest <> ''
            AND coalesce(ends_at, 'Infinity') > (SELECT plan_time FROM ranches WHERE ranch_id = herd.ranch_id)
    ), deleted AS (
        DELETE FROM herd_fences WHERE herd_key = herd.herd_key AND (edit_id, during) NOT IN (TABLE live)
    )
    INSERT INTO herd_fences
    SELECT herd.herd_key, edit_id, during, fence, build_outline(fence, 0)
    FROM (TABLE live EXCEPT SELECT edit_id, during FROM herd_fences WHERE herd_key = herd.herd_key) AS new,
        LATERAL (SELECT fence FROM edits WHERE edit_id = new.edit_id AND fence <> '' OFFSET 0) AS edit;
END $$;

CREATE FUNCTION index_herd_fences() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    PERFORM update_herd_fences(NEW);
    RETURN NULL;
END $$;

CREATE TRIGGER index_first_fences AFTER INSERT ON herds FOR EACH ROW
WHEN (NEW.moves::text <> '[]' AND current_setting('cuesta.is_copying_backup', true) IS DISTINCT FROM 'on')
EXECUTE FUNCTION index_herd_fences();
CREATE TRIGGER index_fences AFTER UPDATE OF moves ON herds FOR EACH ROW
WHEN (NEW.moves::text <> OLD.moves::text) EXECUTE FUNCTION index_herd_fences();

SELECT update_herd_fences(h) FROM herds h;
