ALTER TABLE ranches
    ADD track_retention_days integer NOT NULL DEFAULT 30,
    ADD tracks_expired_until float8 NOT NULL DEFAULT 0,  -- A shortened retention has expired all earlier positions.
    ADD grazing_since float8;  -- An earlier release has pruned the history before this time.
UPDATE ranches SET grazing_since = pruned_until WHERE pruned_until NOTNULL;

-- The former ranch's tracks have yet to be erased. See storage/tracks/packing.py.
ALTER TABLE departures ADD has_positions boolean NOT NULL DEFAULT true;
CREATE INDEX departures_with_positions ON departures (ranch_id) WHERE has_positions;

ALTER TABLE restores ADD lost_until float8 NOT NULL DEFAULT date_part('epoch', clock_timestamp());
UPDATE restores SET lost_until = coalesce(
    (SELECT max(ended_at) FROM incidents WHERE kind = 'unrecorded' AND started_at = lost_since), lost_since
);

-- The stays before `ranches.pruned_until`, whose versions can have been deleted. See domain.grazing.Stay.
CREATE TABLE archived_stays (
    ranch_id text COLLATE "C" NOT NULL,
    started_at float8 NOT NULL,
    ended_at float8 NOT NULL,
    herd_key text COLLATE "C" NOT NULL,
    animal_count integer NOT NULL,
    fence bytea NOT NULL,
    paddock_id text COLLATE "C",
    paddock_name text,
    is_transit boolean NOT NULL
);
CREATE INDEX ON archived_stays (ranch_id);

-- The outlines that paddocks had until they were redrawn or deleted.
CREATE TABLE former_paddocks (
    ranch_id text COLLATE "C" NOT NULL,
    paddock_id text COLLATE "C" NOT NULL,
    name text NOT NULL,
    geometry jsonb NOT NULL,
    replaced_at float8 NOT NULL
);
CREATE INDEX ON former_paddocks (ranch_id);
