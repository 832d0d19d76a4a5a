-- The plan model of cuesta.domain. No collar's fence or version changes.

-- A node of release 0.1.0 looks for its tables in the schema cuesta. It now finds only schema_migrations, so
-- a running one can neither read nor write, and one that starts is told to upgrade.
LOCK ranches, collars, contacts, herds, edits, versions, assignments, receipts, rollouts, event_counters,
    events, idempotency_keys, applied_requests, map_features, tokens, nodes;
ALTER SCHEMA cuesta RENAME TO cuesta_2;
CREATE SCHEMA cuesta;
ALTER TABLE schema_migrations SET SCHEMA cuesta;
DELETE FROM nodes;

ALTER TABLE ranches
    ADD plan_time float8 NOT NULL DEFAULT 0,  -- Every move up to this time is due. It never falls.
    ADD next_due_at float8,  -- No move starts between plan_time and this time.
    ADD recorded_since float8,  -- Periods before this time were reconstructed by this migration.
    ADD pruned_until float8;
UPDATE ranches r SET plan_time = t.plan_time, next_due_at = 0, recorded_since = t.plan_time
FROM plan_times t WHERE t.ranch_id = r.ranch_id;

DROP FUNCTION list_assignment_states;
DROP VIEW queued_collars, collar_states, plan_times, ranch_times;
DROP TABLE ranch_clocks;

ALTER TABLE herds RENAME edit_version TO version;
ALTER TABLE herds
    ADD herd_key text COLLATE "C" NOT NULL UNIQUE DEFAULT gen_random_uuid(),
    ADD moves json NOT NULL DEFAULT '[]',  -- domain.timelines.Timeline
    ADD source_keys text[] NOT NULL DEFAULT '{}',
    ADD last_change_id text COLLATE "C",
    ADD awaits_ready boolean NOT NULL DEFAULT false;  -- The event herd_ready is outstanding.
ALTER TABLE herds ALTER herd_key DROP DEFAULT;

-- A retired collar keeps the id of a herd that may no longer exist.
ALTER TABLE collars
    DROP CONSTRAINT collars_ranch_id_herd_id_fkey,
    ADD cohort_id text COLLATE "C",  -- NULL if retired.
    ADD former_keys bytea[],  -- They verify earlier receipts. An empty one was derived from the fleet key.
    ADD has_wrong_clock boolean NOT NULL DEFAULT false;

-- Equal ear tags have equal keys in any locale. domain.ear_tags decides which are equal.
CREATE FUNCTION build_ear_tag_key(animal_id text) RETURNS text LANGUAGE sql IMMUTABLE
AS $$ SELECT regexp_replace(lower(animal_id COLLATE "C"), '[^0-9a-z]', '', 'g') $$;

-- A copy belongs to a herd that copied another's timeline. It has the version of its original.
ALTER TABLE edits
    DROP CONSTRAINT edits_kind_check,
    DROP CONSTRAINT edits_ranch_id_version_key,
    ADD herd_key text COLLATE "C",
    ADD change_id text COLLATE "C",
    ADD is_copy boolean NOT NULL DEFAULT false;
DROP INDEX edits_by_herd, edits_by_activation;
UPDATE edits e SET herd_key = h.herd_key, warnings = CASE
    WHEN replaced_dev_euis = '{}' THEN warnings
    ELSE (warnings::jsonb || jsonb_build_object(
        'code', 'replaces_individual_fences', 'dev_euis', replaced_dev_euis, 'message', format(
            'This edit replaces the individual fence of %s of the herd''s collars.',
            cardinality(replaced_dev_euis)
        )
    ))::json
END
FROM herds h WHERE (h.ranch_id, h.herd_id) = (e.ranch_id, e.herd_id);
ALTER TABLE edits DROP replaced_dev_euis;
CREATE UNIQUE INDEX edits_by_version ON edits (ranch_id, version) WHERE NOT is_copy;
CREATE INDEX edits_by_herd ON edits (herd_key, version);

ALTER TABLE idempotency_keys ADD change_id text COLLATE "C";

-- See storage.ranches.attempts.
ALTER TABLE applied_requests RENAME TO decided_requests;
ALTER TABLE decided_requests RENAME applied_at TO decided_at;
ALTER TABLE decided_requests
    ADD refusal json,  -- NULL if the request was applied.
    ADD refused_until float8;  -- Attempts that were sent until this time get the refusal.

ALTER TABLE rollouts ADD awaited_revision bigint, ADD recheck_at float8;

CREATE INDEX receipts_by_version ON receipts (ranch_id, version);

CREATE TABLE changes (
    change_id text COLLATE "C" PRIMARY KEY,
    ranch_id text COLLATE "C" NOT NULL REFERENCES ranches,
    revision bigint NOT NULL,
    kind text NOT NULL,
    author text NOT NULL,
    saved_at float8 NOT NULL,
    herd_keys text[] NOT NULL,
    summary json NOT NULL,  -- storage.plans.change_records.ChangeSummary
    patch json  -- domain.patches.Patch; NULL if the change cannot be undone.
);
CREATE INDEX changes_by_revision ON changes (ranch_id, revision);

-- See domain.state.Cohort. The arrays are its schedule, whose first step is the one due at plan_time.
CREATE TABLE cohorts (
    cohort_id text COLLATE "C" PRIMARY KEY,
    ranch_id text COLLATE "C" NOT NULL REFERENCES ranches,
    herd_key text COLLATE "C" NOT NULL,
    individual_moves json NOT NULL,
    versions integer[] NOT NULL,
    start_times float8[] NOT NULL,
    move_keys integer[] NOT NULL
);
CREATE INDEX cohorts_by_herd ON cohorts (ranch_id, herd_key);

-- A collar was on an animal, in a herd and in a cohort, and was assigned a range of that cohort's versions.
CREATE TABLE periods (
    dev_eui text COLLATE "C",
    index integer,  -- Counts the collar's periods.
    ranch_id text COLLATE "C" NOT NULL,
    animal_id text,
    herd_key text COLLATE "C",
    herd_id text COLLATE "C",
    cohort_id text COLLATE "C" NOT NULL,
    first_version integer NOT NULL,
    started_at float8 NOT NULL,
    last_version integer NOT NULL DEFAULT 2147483647,
    ended_at float8 NOT NULL DEFAULT 'Infinity',
    end_reason text,
    PRIMARY KEY (dev_eui, index)
) WITH (fillfactor = 80);
CREATE INDEX periods_by_cohort ON periods (cohort_id);
CREATE INDEX periods_by_ear_tag ON periods (ranch_id, build_ear_tag_key(animal_id));

-- Each version of schema 1, as a move.
CREATE TEMPORARY TABLE old_versions ON COMMIT DROP AS
SELECT v.ranch_id, v.version, edit_id, assigned_at, activate_at, e.version AS key, herd_key, kind, author,
    CASE WHEN fence = '' THEN '' ELSE left(encode(sha256(fence), 'hex'), 20) END AS fence_digest,
    coalesce(activate_at, 2)::float8 AS starts_at
FROM versions v JOIN edits e USING (edit_id);
CREATE UNIQUE INDEX ON old_versions (ranch_id, version);

-- Collars of one herd with the same history and the same plan form a cohort.
CREATE TEMPORARY TABLE old_periods ON COMMIT DROP AS
SELECT dev_eui, ranch_id, animal_id, herd_key, herd_id, assigned_versions, c.live_versions, c.previous_version,
    md5((ranch_id, herd_id, assigned_versions, c.live_versions, c.previous_version)::text) AS cohort_id,
    least(registered_at, first_assigned_at, plan_time) AS started_at, first_assigned_at, retired_at, plan_time,
    CASE
        WHEN herd_id IS NULL THEN 'transferred'
        WHEN replaced_by IS NOT NULL THEN 'replaced'
        WHEN retired_at IS NOT NULL THEN 'retired'
    END AS end_reason
FROM (
    SELECT dev_eui, ranch_id, array_agg(version ORDER BY version) AS assigned_versions,
        min(assigned_at) AS first_assigned_at
    FROM assignments JOIN versions USING (ranch_id, version) GROUP BY dev_eui, ranch_id
) AS histories
FULL JOIN collars c USING (dev_eui, ranch_id)
JOIN ranches USING (ranch_id)
LEFT JOIN herds USING (ranch_id, herd_id);
ANALYZE old_versions, old_periods;

-- A transfer is dated by the first assignment in the next ranch.
INSERT INTO periods
SELECT dev_eui, row_number() OVER history, ranch_id, animal_id, herd_key, herd_id, cohort_id, 0,
    CASE WHEN row_number() OVER history = 1 THEN started_at ELSE least(first_assigned_at, plan_time) END,
    CASE WHEN end_reason IS NULL THEN 2147483647
        ELSE coalesce(assigned_versions[cardinality(assigned_versions)], 0) END,
    CASE WHEN end_reason IS NULL THEN 'Infinity'
        ELSE least(retired_at, lead(first_assigned_at) OVER history, plan_time) END,
    end_reason
FROM old_periods WINDOW history AS (PARTITION BY dev_eui ORDER BY herd_id IS NOT NULL, first_assigned_at);

DROP TABLE assignments, versions;

-- What each version assigns, once for each cohort that has it.
CREATE TABLE versions (
    ranch_id text COLLATE "C",
    version integer,
    cohort_id text COLLATE "C",
    edit_id text COLLATE "C" NOT NULL,
    activate_at bigint,
    assigned_at float8 NOT NULL,
    withdrawn_at float8 NOT NULL DEFAULT 'Infinity',  -- When it was replaced while pending.
    PRIMARY KEY (cohort_id, version)
) WITH (fillfactor = 50);
CREATE INDEX versions_by_ranch ON versions (ranch_id, version);
CREATE INDEX versions_by_edit ON versions (edit_id);

INSERT INTO versions
SELECT v.ranch_id, version, cohort_id, edit_id, activate_at, assigned_at
FROM (SELECT DISTINCT ON (cohort_id) * FROM old_periods) p
CROSS JOIN unnest(assigned_versions) AS assigned (version)
JOIN old_versions v USING (ranch_id, version);
ANALYZE versions;
UPDATE versions v SET withdrawn_at = coalesce((
    SELECT CASE WHEN assigned_at < v.activate_at THEN assigned_at END FROM versions
    WHERE cohort_id = v.cohort_id AND version > v.version
        AND (coalesce(activate_at, 0) <= v.activate_at OR assigned_at >= v.activate_at)
    ORDER BY version LIMIT 1
), 'Infinity') WHERE activate_at IS NOT NULL;

-- OFFSET 0 keeps a lookup by collar and version an index scan, whatever the statistics say.
CREATE FUNCTION find_assignment(text, integer) RETURNS SETOF versions LANGUAGE sql STABLE AS $$
    SELECT v.* FROM periods p, LATERAL (
        SELECT * FROM versions WHERE cohort_id = p.cohort_id AND version = $2 OFFSET 0
    ) v
    WHERE dev_eui = $1 AND $2 BETWEEN first_version AND last_version LIMIT 1
$$;

-- A herd's timeline is its previous version, which undo returns to, and its live versions.
UPDATE herds h SET moves = (
    SELECT coalesce(json_agg(json_strip_nulls(move) ORDER BY index), '[]') FROM (
        SELECT index, json_build_object(
            'key', key, 'edit_id', edit_id, 'fence_digest', fence_digest,
            'starts_at', CASE WHEN index = 1 THEN 1 ELSE starts_at END,
            'is_scheduled', activate_at IS NOT NULL,
            'is_oldest', row_number() OVER plan = 1 AND previous_version <> 0,
            'transit', CASE WHEN kind = 'transit' AND lead(activate_at) OVER plan > 0 THEN json_build_object(
                'origin_digest', lag(fence_digest, 1, '') OVER plan,
                'destination_digest', lead(fence_digest) OVER plan, 'ends_at', lead(starts_at) OVER plan
            ) END
        ) AS move
        FROM unnest(previous_version || live_versions) WITH ORDINALITY AS live (version, index)
        JOIN old_versions v USING (version) WHERE v.ranch_id = h.ranch_id
        WINDOW plan AS (ORDER BY index)
    ) AS moves
);

-- A step of a collar's plan follows the herd if the herd has that move for as long. An undo, a cancellation or
-- an automatic removal that gave the collar its herd's fence does so too. All other steps become individual.
WITH members AS (
    SELECT DISTINCT ON (cohort_id) * FROM old_periods WHERE end_reason IS NULL
), herd_steps AS (
    SELECT herd_key, key, fence_digest, starts_at,
        lead(starts_at, 1, 'Infinity') OVER (PARTITION BY herd_key ORDER BY starts_at) AS ends_at
    FROM herds, LATERAL (
        SELECT * FROM json_to_recordset(moves) AS move (key integer, fence_digest text, starts_at float8)
        UNION ALL SELECT 0, '', 0
    ) AS moves
), collar_steps AS (
    SELECT cohort_id, m.herd_key, plan_time, version, key, edit_id, fence_digest, activate_at,
        v.herd_key IS NULL AND (kind IN ('undo', 'cancellation') OR author = 'cuesta') AS is_automatic,
        v.herd_key IS NULL AND kind = 'fence' AS is_pen,
        CASE WHEN index = 1 THEN 1 ELSE starts_at END AS starts_at,
        CASE WHEN index = 1 THEN 2 ELSE lead(starts_at, 1, 'Infinity') OVER plan END AS ends_at
    FROM members m
    CROSS JOIN unnest(previous_version || live_versions) WITH ORDINALITY AS live (version, index)
    JOIN old_versions v USING (ranch_id, version)
    WINDOW plan AS (PARTITION BY cohort_id ORDER BY index)
), matched_steps AS (
    SELECT c.*, h.key AS herd_move_key, c.ends_at > plan_time AS is_live
    FROM collar_steps c LEFT JOIN herd_steps h
        ON (h.herd_key, h.fence_digest) = (c.herd_key, c.fence_digest) AND (h.key = c.key OR is_automatic)
        AND h.starts_at <= greatest(c.starts_at, plan_time) AND h.ends_at >= c.ends_at AND c.ends_at > plan_time
), steps AS (
    SELECT *, lead(herd_move_key) OVER plan IS NOT NULL AS precedes_herd_move,
        lead(is_live AND herd_move_key IS NULL AND starts_at <= plan_time) OVER plan AS precedes_due_pen
    FROM matched_steps WINDOW plan AS (PARTITION BY cohort_id ORDER BY starts_at)
), live_steps AS (
    SELECT cohort_id, version, starts_at, coalesce(herd_move_key, key) AS key FROM steps WHERE is_live
    UNION ALL
    SELECT cohort_id, 0, 0, 0 FROM (
        SELECT cohort_id FROM members EXCEPT SELECT cohort_id FROM steps WHERE is_live AND starts_at <= plan_time
    ) AS unfenced
)
INSERT INTO cohorts
SELECT cohort_id, ranch_id, herd_key, coalesce(moves, '[]'), versions, start_times, move_keys
FROM members
JOIN (
    SELECT cohort_id, array_agg(version ORDER BY version) AS versions,
        array_agg(starts_at ORDER BY version) AS start_times, array_agg(key ORDER BY version) AS move_keys
    FROM live_steps GROUP BY cohort_id
) AS schedules USING (cohort_id)
LEFT JOIN (
    SELECT cohort_id, json_agg(json_strip_nulls(json_build_object(
        'key', key, 'edit_id', edit_id, 'fence_digest', fence_digest, 'starts_at', starts_at,
        'is_scheduled', activate_at IS NOT NULL, 'ends_at', CASE WHEN precedes_herd_move THEN ends_at END
    )) ORDER BY starts_at) AS moves
    FROM steps WHERE herd_move_key IS NULL AND (is_live OR is_pen AND precedes_due_pen) GROUP BY cohort_id
) AS individual USING (cohort_id);

-- Each herd's latest edit becomes its last change. Undoing a cancellation restores the cancelled move.
INSERT INTO changes
SELECT e.edit_id, e.ranch_id, e.version - 2147483648, CASE e.kind
        WHEN 'undo' THEN 'undo' WHEN 'cancellation' THEN 'cancellation' ELSE 'edit'
    END, e.author, e.saved_at, ARRAY[h.herd_key], '{}', json_build_object('herds', json_build_object(
        h.herd_key, json_build_object('added_keys', ARRAY[e.version], 'removed_moves', ARRAY(
            SELECT json_build_object(
                'key', key, 'edit_id', edit_id, 'fence_digest', fence_digest, 'starts_at', starts_at,
                'is_scheduled', true
            ) FROM edits r JOIN old_versions USING (ranch_id, version, edit_id)
            WHERE edit_id = e.reverted_edit_id AND e.kind = 'cancellation'
        ))
    ))
FROM herds h JOIN edits e USING (ranch_id, version);
UPDATE edits e SET change_id = c.change_id FROM changes c WHERE c.change_id = e.edit_id;
UPDATE herds h SET last_change_id = change_id FROM changes WHERE herd_keys[1] = h.herd_key;

-- A rollout now starts when its edit becomes due.
DELETE FROM rollouts o USING edits e JOIN ranches USING (ranch_id)
WHERE e.edit_id = o.edit_id AND activate_at > plan_time;

ALTER TABLE herds DROP live_versions, DROP previous_version;
ALTER TABLE collars DROP live_versions, DROP previous_version;
UPDATE collars c SET cohort_id = p.cohort_id FROM periods p WHERE p.dev_eui = c.dev_eui AND ended_at = 'Infinity';
UPDATE collars c SET queued_at = NULL FROM cohorts h
WHERE h.cohort_id = c.cohort_id AND stored_version > confirmed_version AND stored_version = ANY (versions);
ANALYZE periods, cohorts, collars;
