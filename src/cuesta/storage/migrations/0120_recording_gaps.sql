-- See storage.collars.recording_gaps.
CREATE TABLE recording_watermarks (
    ranch_id text COLLATE "C" PRIMARY KEY,
    term_id text NOT NULL,
    complete_until float8 NOT NULL,  -- By the ranch's clock.
    taken_at float8 NOT NULL  -- The same instant, by the system clock.
) WITH (fillfactor = 30);

CREATE TABLE recording_gaps (
    ranch_id text COLLATE "C",
    started_at float8,
    ended_at float8 NOT NULL,
    PRIMARY KEY (ranch_id, started_at)
);
