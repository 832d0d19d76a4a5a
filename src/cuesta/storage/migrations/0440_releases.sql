-- Releases across ranches. See storage/releases.
-- No table references ranches, because checking that would wait for a ranch's lock.
CREATE TABLE releases (
    release_id text COLLATE "C" PRIMARY KEY,
    name text NOT NULL,
    author text NOT NULL,
    created_at float8 NOT NULL,
    request_digest bytea NOT NULL,  -- Of the body of the first request.
    request_ids bytea[] NOT NULL,  -- The requests that were answered with this release.
    last_step integer NOT NULL DEFAULT 0,
    area bytea,  -- WKB. NULL if only ranches or herds were named.
    hazards jsonb,  -- GeoJSON polygons that cover the area. NULL once the hazard has ended.
    hazard_revision uuid NOT NULL DEFAULT gen_random_uuid(),
    ended_at float8,
    ended_by text,
    undone_at float8,
    undone_by text
);
CREATE INDEX releases_with_hazards ON releases (release_id) WHERE hazards NOTNULL;

-- What one request asks of one ranch.
CREATE TABLE release_tasks (
    release_id text COLLATE "C" REFERENCES releases ON DELETE CASCADE,
    ranch_id text COLLATE "C",
    step integer,
    scope text NOT NULL CHECK (scope IN ('ranch', 'area', 'herds', 'undo')),
    author text NOT NULL,
    requested_at float8 NOT NULL,  -- By the database's clock.
    ranch_revision bigint,  -- When the herds were selected.
    herd_keys text[] NOT NULL DEFAULT '{}',
    other_keys text[] NOT NULL DEFAULT '{}',  -- The ranch's herds that were not selected then.
    conflicts jsonb NOT NULL DEFAULT '[]',  -- The details of the events about moves into the area.
    is_pending boolean NOT NULL DEFAULT true,
    change_id text COLLATE "C",
    error_code text,
    error_message text,
    PRIMARY KEY (release_id, ranch_id, step)
);
CREATE INDEX pending_release_tasks ON release_tasks (ranch_id) WHERE is_pending;

CREATE TABLE release_herds (
    release_id text COLLATE "C" REFERENCES releases ON DELETE CASCADE,
    herd_key text COLLATE "C",
    ranch_id text COLLATE "C" NOT NULL,
    herd_id text COLLATE "C" NOT NULL,
    reason text,  -- NULL for a herd that was not selected, and whose position was unknown.
    collar_count integer NOT NULL,
    longitude float8,
    latitude float8,
    PRIMARY KEY (release_id, herd_key)
);
