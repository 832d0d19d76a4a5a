-- After a clean stop, an archive restore by release 0.3.0 dated its lost period from the installation's creation.
-- The period starts no earlier than the last change or receipt that has survived the restore.
WITH corrections AS (
    SELECT started_at, ended_at, greatest(
        started_at,
        (SELECT max(saved_at) FROM changes WHERE saved_at < ended_at - 10),  -- Nodes' clocks can be behind.
        (SELECT max(received_at) FROM receipts WHERE received_at < ended_at - 10)
    ) AS lost_since
    FROM (
        SELECT started_at, min(ended_at) AS ended_at FROM incidents, installation
        WHERE kind = 'unrecorded' AND abs(started_at - date_part('epoch', created_at)) < 0.001 GROUP BY started_at
    ) AS periods
), corrected_incidents AS (
    UPDATE incidents i SET started_at = lost_since FROM corrections c
    WHERE kind = 'unrecorded' AND i.started_at = c.started_at
)
UPDATE restores r SET lost_since = c.lost_since FROM corrections c WHERE r.lost_since = c.started_at;
