-- The assessment of risk: see cuesta.risk.

-- Nodes cache a ranch's map under this value. It is random, so that a restore cannot repeat one.
ALTER TABLE ranches ADD map_revision uuid NOT NULL DEFAULT gen_random_uuid();

ALTER TABLE edits ADD paddock_id text COLLATE "C";  -- The paddock whose outline the fence copied.
UPDATE edits e SET paddock_id = feature_id FROM (
    -- A rescheduled move has no submitted geometry, but the same name and fence. jsonb cannot hold a NUL.
    SELECT DISTINCT ranch_id, paddock_name, fence, feature_id FROM edits JOIN map_features f USING (ranch_id)
    WHERE f.kind = 'paddock' AND f.name = paddock_name AND CASE
        WHEN strpos(submitted_geometry::text, '\u0000') = 0 THEN f.geometry = submitted_geometry::jsonb
    END
) AS copied WHERE (e.ranch_id, e.paddock_name, e.fence) = (copied.ranch_id, copied.paddock_name, copied.fence);

-- A change warned that these moves leave animals unfenced.
CREATE TABLE announced_risks (
    change_id text COLLATE "C" NOT NULL REFERENCES changes ON DELETE CASCADE,
    ranch_id text COLLATE "C" NOT NULL,
    move_keys integer[] NOT NULL,
    dev_euis text[] NOT NULL
);
CREATE INDEX announced_risks_by_change ON announced_risks (change_id);
CREATE INDEX announced_risks_by_ranch ON announced_risks (ranch_id);

ALTER TABLE changes ADD reverted_change_ids text[] NOT NULL DEFAULT '{}';  -- Those that an undo reverted.

-- See storage.plans.retired_collars.
CREATE FUNCTION build_retired_cohort_id(dev_eui text) RETURNS text LANGUAGE sql IMMUTABLE
AS $$ SELECT 'retired ' || dev_eui $$;

CREATE OR REPLACE FUNCTION find_assignment(text, integer) RETURNS SETOF versions LANGUAGE sql STABLE AS $$
    SELECT v.* FROM periods p, LATERAL (
        SELECT * FROM versions WHERE cohort_id = p.cohort_id AND version = $2 OFFSET 0
    ) v
    WHERE dev_eui = $1 AND $2 BETWEEN first_version AND last_version
    UNION ALL
    SELECT * FROM versions WHERE cohort_id = build_retired_cohort_id($1) AND version = $2
    LIMIT 1
$$;
