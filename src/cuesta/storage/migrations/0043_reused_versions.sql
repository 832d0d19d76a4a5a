-- A second restore by release 0.3.0 could set a ranch's counter below its own versions.
UPDATE ranches r SET last_version = greatest(
    last_version,
    (SELECT max(version) FROM versions WHERE ranch_id = r.ranch_id),
    (SELECT max(version) FROM edits WHERE ranch_id = r.ranch_id AND NOT is_copy),
    (SELECT max(version) FROM herds WHERE ranch_id = r.ranch_id)
);

-- A cohort with a version that was then used twice gets new versions in its ranch's next transaction.
WITH invalidated AS (
    UPDATE cohorts c SET move_keys = array_fill(-2, ARRAY[cardinality(move_keys)])  -- OVERTAKEN_MOVE_KEY
    WHERE EXISTS (
        SELECT FROM versions v JOIN edits USING (edit_id)
        WHERE v.ranch_id = c.ranch_id AND v.version = ANY (c.versions)
        GROUP BY v.version HAVING count(DISTINCT (fence, v.activate_at)) > 1
    ) AND (SELECT version_floor > 0 FROM installation)
    RETURNING ranch_id
)
UPDATE ranches SET next_due_at = 0 WHERE ranch_id IN (TABLE invalidated);
