-- Columns of type float8 that end in _at are Unix seconds on the ranch clock.
-- The tables with a row per collar and version, or a write per uplink, have no foreign keys: checking them
-- would cost more than the write, and would lock the referenced rows.

-- See storage/versions.py.
CREATE TABLE installation (
    is_singleton boolean PRIMARY KEY DEFAULT true CHECK (is_singleton),
    created_at timestamptz NOT NULL DEFAULT now(),
    version_floor integer NOT NULL DEFAULT 0,  -- Versions up to this may have been issued before a restore.
    counter_floor bigint NOT NULL DEFAULT 0  -- The same for revisions and event sequence numbers.
);
INSERT INTO installation DEFAULT VALUES;

CREATE TABLE nodes (
    address text PRIMARY KEY,
    seen_at timestamptz NOT NULL
);

CREATE TABLE ranches (
    ranch_id text COLLATE "C" PRIMARY KEY,
    name text NOT NULL,
    time_zone text NOT NULL,
    queue_limit integer NOT NULL CHECK (queue_limit >= 0),
    last_version integer NOT NULL,
    revision bigint NOT NULL  -- Rises with every change that the ranch's owner has to load.
);

CREATE TABLE ranch_clocks (
    ranch_id text COLLATE "C" PRIMARY KEY REFERENCES ranches,
    offset_s float8 NOT NULL DEFAULT 0  -- The network server's clock minus the database's.
) WITH (fillfactor = 50);

CREATE VIEW ranch_times AS
SELECT ranch_id, date_part('epoch', statement_timestamp()) + offset_s AS now FROM ranch_clocks;

CREATE TABLE herds (
    ranch_id text COLLATE "C" REFERENCES ranches,
    herd_id text COLLATE "C",
    edit_version integer NOT NULL DEFAULT 0,  -- The version of the latest edit.
    live_versions integer[] NOT NULL DEFAULT '{}',  -- The plan: see storage/plans.py.
    previous_version integer NOT NULL DEFAULT 0,  -- The fence before the first live version; 0 for none.
    PRIMARY KEY (ranch_id, herd_id)
);

-- No index covers a column that edits or receipts change, and a page has room for a second copy of each
-- row, so their updates are heap-only.
CREATE TABLE collars (
    dev_eui text COLLATE "C" PRIMARY KEY,
    ranch_id text COLLATE "C" NOT NULL,
    herd_id text COLLATE "C" NOT NULL,
    animal_id text,
    key bytea,  -- NULL: derived from the fleet key.
    registered_at float8 NOT NULL,
    retired_at float8,
    replaced_by text COLLATE "C",
    revision bigint NOT NULL,
    edit_version integer NOT NULL DEFAULT 0,
    live_versions integer[] NOT NULL DEFAULT '{}',
    previous_version integer NOT NULL DEFAULT 0,
    desired_version integer NOT NULL DEFAULT 0,
    stored_version integer NOT NULL DEFAULT 0,
    confirmed_version integer NOT NULL DEFAULT 0,
    held_versions integer[] NOT NULL DEFAULT '{}',  -- The latest versions with a receipt, highest first.
    confirmed_at float8,
    queued_at float8,  -- When the collar entered the queue or last made progress. NULL: nothing to deliver.
    lost_version integer,  -- The confirmed version at the latest loss of storage.
    FOREIGN KEY (ranch_id, herd_id) REFERENCES herds,
    CHECK (desired_version >= greatest(stored_version, confirmed_version))
) WITH (fillfactor = 40);
CREATE INDEX collars_by_ranch ON collars (ranch_id, dev_eui);
CREATE INDEX collars_by_herd ON collars (ranch_id, herd_id);

-- Tells the former ranch's owner about a transferred collar.
CREATE TABLE departures (
    ranch_id text COLLATE "C" REFERENCES ranches,
    dev_eui text COLLATE "C",
    revision bigint NOT NULL,
    PRIMARY KEY (ranch_id, dev_eui)
);

CREATE TABLE contacts (
    dev_eui text COLLATE "C" PRIMARY KEY,
    seen_at float8 NOT NULL,
    escaped_at float8,  -- The start of the latest escape.
    rssi_dbm float8,
    longitude integer,  -- In grid units.
    latitude integer,
    reported_version integer,
    reported_stored_version integer,
    battery_percent smallint,
    containment smallint,
    received_fragment_count smallint NOT NULL,
    fragment_count smallint NOT NULL,
    gateway_id text,
    condition text
) WITH (fillfactor = 70);

-- Rows of edits, versions, assignments and receipts are never updated.
CREATE TABLE edits (
    edit_id text COLLATE "C" PRIMARY KEY,
    ranch_id text COLLATE "C" NOT NULL REFERENCES ranches,
    version integer NOT NULL,
    kind text NOT NULL CHECK (kind IN ('fence', 'removal', 'undo', 'cancellation', 'transit')),
    herd_id text COLLATE "C",
    fence bytea NOT NULL,  -- Fence.to_bytes(); empty for no fence.
    submitted_geometry json,
    activate_at bigint,
    urgent boolean NOT NULL,
    warnings json NOT NULL,
    paddock_name text,
    author text NOT NULL,
    saved_at float8 NOT NULL,
    collar_count integer NOT NULL,  -- When it was saved.
    replaced_dev_euis text[] NOT NULL,  -- Collars whose individual fence this herd edit replaced.
    reverted_edit_id text,  -- The edit that an undo or a cancellation reverts.
    UNIQUE (ranch_id, version)
);
CREATE INDEX edits_by_herd ON edits (ranch_id, herd_id, version);
CREATE INDEX edits_by_activation ON edits (ranch_id, activate_at) WHERE activate_at IS NOT NULL;

-- An edit has its own version, and one more each time that it is reissued.
CREATE TABLE versions (
    ranch_id text COLLATE "C",
    version integer,
    edit_id text COLLATE "C" NOT NULL REFERENCES edits ON DELETE CASCADE,
    assigned_at float8 NOT NULL,
    PRIMARY KEY (ranch_id, version)
);
CREATE INDEX versions_by_edit ON versions (edit_id);

CREATE TABLE assignments (
    dev_eui text COLLATE "C",
    version integer,
    ranch_id text COLLATE "C" NOT NULL,
    PRIMARY KEY (dev_eui, version)
);
CREATE INDEX assignments_by_version ON assignments (ranch_id, version);

CREATE TABLE receipts (
    dev_eui text COLLATE "C",
    version integer,
    kind text COLLATE "C" CHECK (kind IN ('confirmed', 'stored')),
    ranch_id text COLLATE "C" NOT NULL,
    tag bytea NOT NULL,
    received_at float8 NOT NULL,
    gateway_ids text[] NOT NULL,
    PRIMARY KEY (dev_eui, version, kind)
);

-- The plan time decides which scheduled moves are in the past. Wrong timestamps can advance the ranch clock,
-- so its lead over the database's clock counts only up to the latest activation that a collar has confirmed.
CREATE VIEW plan_times AS
SELECT ranch_id, now, coalesce(
    (
        SELECT activate_at FROM edits e
        WHERE e.ranch_id = t.ranch_id AND activate_at > floor(database_time)::bigint
            AND activate_at <= floor(now)::bigint AND EXISTS (
                SELECT FROM versions v, LATERAL (
                    SELECT dev_eui FROM assignments WHERE ranch_id = v.ranch_id AND version = v.version OFFSET 0
                ) a, LATERAL (
                    SELECT kind FROM receipts WHERE dev_eui = a.dev_eui AND version = v.version OFFSET 0
                ) r
                WHERE v.edit_id = e.edit_id AND r.kind = 'confirmed' OFFSET 0
            )
        ORDER BY activate_at DESC LIMIT 1
    ),
    least(now, database_time)
) AS plan_time
FROM ranch_times t, date_part('epoch', statement_timestamp()) AS database_time;

CREATE TABLE idempotency_keys (
    ranch_id text COLLATE "C" REFERENCES ranches,
    key text COLLATE "C",
    request_hash bytea NOT NULL,
    edit_ids text[] NOT NULL,
    PRIMARY KEY (ranch_id, key)
);

-- See storage/applied_requests.py.
CREATE TABLE applied_requests (
    request_id bytea PRIMARY KEY,
    applied_at timestamptz NOT NULL DEFAULT now()
);

-- Edits whose completion event is outstanding. See storage/rollouts.py.
CREATE TABLE rollouts (
    ranch_id text COLLATE "C",
    edit_id text COLLATE "C" UNIQUE REFERENCES edits ON DELETE CASCADE,
    due_at float8,  -- NULL after the overdue events.
    awaited_dev_eui text COLLATE "C",
    awaited_version integer,
    PRIMARY KEY (ranch_id, edit_id)
) WITH (fillfactor = 50);

CREATE TABLE event_counters (
    ranch_id text COLLATE "C" PRIMARY KEY REFERENCES ranches,
    last_sequence bigint NOT NULL
) WITH (fillfactor = 50);

CREATE TABLE events (
    ranch_id text COLLATE "C",
    sequence bigint,  -- Rises in commit order within a ranch.
    type text NOT NULL
        CHECK (type IN ('edit_complete', 'edit_superseded', 'collar_overdue', 'animal_outside')),
    occurred_at float8 NOT NULL,
    dev_eui text COLLATE "C",
    edit_id text COLLATE "C",
    PRIMARY KEY (ranch_id, sequence)
);

CREATE VIEW collar_states AS
SELECT collars.dev_eui, ranch_id, herd_id, animal_id, key IS NOT NULL AS has_own_key, registered_at,
    retired_at, live_versions, desired_version, stored_version, confirmed_version, confirmed_at,
    seen_at AS last_seen_at, longitude, latitude, battery_percent, containment, reported_version, gateway_id,
    rssi_dbm, coalesce(received_fragment_count, 0) AS received_fragment_count,
    coalesce(fragment_count, 0) AS fragment_count, is_unreachable,
    CASE
        WHEN desired_version = 0 THEN 'unassigned'
        WHEN desired_version = confirmed_version AND NOT is_ahead_of_backup THEN 'synced'
        WHEN stored_version > confirmed_version AND stored_version = ANY (live_versions)
            AND NOT is_ahead_of_backup THEN 'stored'
        WHEN is_unreachable THEN 'unreachable'
        ELSE 'pending'
    END AS status,
    array_remove(ARRAY[
        CASE WHEN seen_at IS NULL THEN 'never_heard' WHEN is_silent THEN 'silent' END,
        CASE WHEN highest_reported_version > desired_version OR (
            reported_version > confirmed_version AND NOT EXISTS (
                SELECT FROM assignments WHERE dev_eui = collars.dev_eui AND version = reported_version OFFSET 0
            )
        ) THEN 'unknown_version' END,
        condition,
        CASE WHEN lost_version = confirmed_version THEN 'storage_lost' END
    ], NULL) AS flags
FROM collars
JOIN ranch_times USING (ranch_id)
LEFT JOIN contacts USING (dev_eui),
-- Six idle reports in a row were missed.
LATERAL (SELECT coalesce(seen_at, registered_at) < now - 1800 AS is_silent) AS silence,
LATERAL (SELECT is_silent OR condition IS NOT DISTINCT FROM 'not_receiving' AS is_unreachable) AS reach,
LATERAL (SELECT greatest(reported_version, reported_stored_version, 0) AS highest_reported_version) AS report,
-- A report of an unknown version cannot be verified, so it affects the status only if a restore can have lost
-- that version. Without a restore version_floor is 0, and every assignment after one is above it.
LATERAL (
    SELECT highest_reported_version > desired_version
        AND highest_reported_version <= (SELECT version_floor FROM installation) AS is_ahead_of_backup
) AS restore;

-- A collar leaves the queue after 24 hours without progress.
CREATE VIEW queued_collars AS
SELECT ranch_id, herd_id, dev_eui FROM collars JOIN ranch_times USING (ranch_id) WHERE queued_at > now - 86400;

-- The state of each collar in one edit. Of a collar's versions of the edit, a live one counts first, then a
-- confirmed one, then the highest. OFFSET 0 keeps each lookup an index scan, whatever the statistics say.
CREATE FUNCTION list_assignment_states(selected_edit_id text) RETURNS TABLE (
    dev_eui text, version integer, state text, stored_at float8, confirmed_at float8, may_still_switch boolean
) LANGUAGE sql STABLE AS $$
    SELECT DISTINCT ON (a.dev_eui) a.dev_eui, v.version,
        CASE
            WHEN r.confirmed_at IS NOT NULL THEN 'confirmed'
            WHEN NOT c.is_live THEN 'superseded'
            WHEN r.stored_at IS NOT NULL THEN 'stored'
            WHEN c.is_unreachable THEN 'unreachable'
            ELSE 'pending'
        END,
        r.stored_at, r.confirmed_at, e.activate_at IS NOT NULL AND NOT c.is_live AND c.may_hold
    FROM edits e
    JOIN versions v USING (edit_id),
    LATERAL (SELECT dev_eui FROM assignments WHERE ranch_id = v.ranch_id AND version = v.version OFFSET 0) a,
    LATERAL (
        SELECT is_unreachable, v.version = ANY (live_versions) AND v.version >= confirmed_version AS is_live,
            v.version > confirmed_version AND v.version >= stored_version AS may_hold,
            v.version <= greatest(confirmed_version, stored_version) AS may_have_receipt
        FROM collar_states WHERE dev_eui = a.dev_eui OFFSET 0
    ) c,
    LATERAL (
        SELECT min(received_at) FILTER (WHERE kind = 'stored') AS stored_at,
            min(received_at) FILTER (WHERE kind = 'confirmed') AS confirmed_at
        FROM receipts WHERE c.may_have_receipt AND dev_eui = a.dev_eui AND version = v.version
    ) r
    WHERE e.edit_id = selected_edit_id
    ORDER BY a.dev_eui, c.is_live DESC, r.confirmed_at IS NULL, v.version DESC
$$;

CREATE TABLE tokens (
    token_id uuid PRIMARY KEY DEFAULT gen_random_uuid(),
    ranch_id text COLLATE "C" NOT NULL REFERENCES ranches,
    name text NOT NULL,
    token_hash bytea NOT NULL UNIQUE,
    created_at timestamptz NOT NULL DEFAULT now(),
    revoked_at timestamptz
);

CREATE TABLE map_features (
    ranch_id text COLLATE "C" REFERENCES ranches,
    kind text CHECK (kind IN ('paddock', 'hazard', 'water_point')),
    feature_id text COLLATE "C",
    name text NOT NULL,
    geometry jsonb NOT NULL,
    area_ha float8,
    PRIMARY KEY (ranch_id, kind, feature_id)
);
