-- With half of the version ceiling, this is the baseline that limits the counters after a restore.
ALTER TABLE installation ADD version_offset integer NOT NULL DEFAULT 0;
UPDATE installation SET version_offset = greatest(
    0,
    greatest(version_floor, (SELECT max(last_version) FROM ranches))
        - (500000 + floor(date_part('epoch', now() - least(created_at, '2026-01-01 00:00Z')) / 4))::integer / 2
);
