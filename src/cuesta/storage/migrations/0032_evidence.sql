ALTER TABLE incidents ADD is_uncertain boolean NOT NULL DEFAULT false;  -- domain.escapes.Escape.is_uncertain

-- After a restore, any collar can hold a version up to version_floor of which the database has no record.
CREATE TABLE restores (
    lost_since float8 NOT NULL,
    version_floor integer NOT NULL
);
INSERT INTO restores SELECT counter_floor / 1e6, version_floor FROM installation WHERE version_floor > 0;
