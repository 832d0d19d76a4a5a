-- Each animal gets a key that never changes. Two periods share one only if the records link them: an unchanged
-- ear tag, or a replacement. The keys are derived, so a backup and its database get the same ones.
ALTER TABLE periods ADD animal_key text COLLATE "C";
ALTER TABLE collars ADD animal_key text COLLATE "C";
-- No report up to this time gave the containment of the animal that now wears the collar.
ALTER TABLE contacts ADD unknown_until float8;

UPDATE periods p SET end_reason = 'renamed' FROM periods next
WHERE p.end_reason = 'regrouped'
    AND (next.dev_eui, next.index, next.herd_key) = (p.dev_eui, p.index + 1, p.herd_key);

-- A wearing is a run of periods in which one collar was on one animal.
CREATE TEMPORARY TABLE wearings ON COMMIT DROP AS
WITH tagged AS (
    SELECT *, lower(regexp_replace(animal_id, '\s', '', 'g') COLLATE "C") AS ear_tag FROM periods
), linked AS (
    SELECT *, lag(end_reason) OVER collar AS start_reason, lag(index) OVER collar NOTNULL AND (
        coalesce(lag(end_reason) OVER collar, 'renamed') IN ('regrouped', 'renamed')
        OR (lag(end_reason) OVER collar = 'retagged' AND lag(ear_tag) OVER collar = ear_tag) IS TRUE
    ) AS is_continued
    FROM tagged WINDOW collar AS (PARTITION BY dev_eui ORDER BY index)
), numbered AS (
    SELECT *, max(index) FILTER (WHERE NOT is_continued) OVER (PARTITION BY dev_eui ORDER BY index) AS first_index,
        lead(is_continued, 1, false) OVER (PARTITION BY dev_eui ORDER BY index) AS is_continuing
    FROM linked
)
SELECT dev_eui, first_index, max(index) AS last_index, min(ranch_id) AS ranch_id,
    min(started_at) AS started_at, max(ended_at) AS ended_at,
    min(start_reason) FILTER (WHERE NOT is_continued) AS start_reason,
    min(end_reason) FILTER (WHERE NOT is_continuing) AS end_reason,
    min(ear_tag) FILTER (WHERE NOT is_continuing) AS ear_tag
FROM numbered GROUP BY dev_eui, first_index;
ANALYZE wearings;

CREATE TEMPORARY TABLE wearing_keys ON COMMIT DROP AS
WITH RECURSIVE ambiguous_tags AS (  -- Release 0.1.0 allowed one ear tag on several collars at once.
    SELECT DISTINCT ranch_id, ear_tag FROM (
        SELECT ranch_id, ear_tag, started_at < max(ended_at) OVER (
            PARTITION BY ranch_id, ear_tag ORDER BY started_at, ended_at
            ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING
        ) AS is_overlapping FROM wearings WHERE ear_tag NOTNULL
    ) AS ordered WHERE is_overlapping
), identified AS (
    SELECT w.*, CASE WHEN a.ear_tag IS NULL THEN w.ear_tag END AS unique_tag
    FROM wearings w LEFT JOIN ambiguous_tags a USING (ranch_id, ear_tag)
), new_collars AS (  -- Registering a replaced collar again clears `replaced_by`.
    SELECT ranch_id, retired_at AS replaced_at, replaced_by AS dev_eui, dev_eui AS old_dev_eui
    FROM collars WHERE replaced_by NOTNULL
    UNION ALL SELECT ranch_id, saved_at, summary ->> 'dev_eui', NULL FROM changes WHERE kind = 'replacement'
), candidates AS (
    SELECT DISTINCT old.dev_eui AS old_dev_eui, old.first_index AS old_index, new.dev_eui, new.first_index,
        rank() OVER (PARTITION BY old.dev_eui, old.first_index ORDER BY n.old_dev_eui IS NULL) AS evidence_rank
    FROM identified old
    JOIN new_collars n ON (n.ranch_id, n.replaced_at) = (old.ranch_id, old.ended_at)
        AND coalesce(n.old_dev_eui, old.dev_eui) = old.dev_eui
    JOIN wearings new ON (new.ranch_id, new.dev_eui, new.started_at) = (n.ranch_id, n.dev_eui, n.replaced_at)
        AND new.dev_eui <> old.dev_eui AND new.ear_tag IS NOT DISTINCT FROM old.ear_tag
    WHERE old.end_reason = 'replaced' AND old.unique_tag IS NULL
), replacements AS (
    SELECT * FROM (
        SELECT *, count(*) OVER (PARTITION BY old_dev_eui, old_index) AS successor_count,
            count(*) OVER (PARTITION BY dev_eui, first_index) AS predecessor_count
        FROM candidates WHERE evidence_rank = 1
    ) AS counted WHERE successor_count = 1 AND predecessor_count = 1
), chains AS (
    SELECT old_dev_eui AS dev_eui, old_index AS first_index, old_dev_eui || ' ' || old_index AS origin
    FROM replacements r WHERE NOT EXISTS (
        SELECT FROM replacements WHERE (dev_eui, first_index) = (r.old_dev_eui, r.old_index)
    )
    UNION ALL
    SELECT r.dev_eui, r.first_index, origin
    FROM chains c JOIN replacements r ON (r.old_dev_eui, r.old_index) = (c.dev_eui, c.first_index)
)
SELECT dev_eui, first_index, last_index,
    md5((ranch_id, unique_tag, CASE
        WHEN unique_tag IS NULL THEN coalesce(origin, dev_eui || ' ' || first_index)
    END)::text)::uuid::text AS animal_key
FROM identified LEFT JOIN chains USING (dev_eui, first_index);
ANALYZE wearing_keys;

UPDATE periods p SET animal_key = k.animal_key FROM wearing_keys k
WHERE k.dev_eui = p.dev_eui AND index BETWEEN first_index AND last_index;
UPDATE collars c SET animal_key = latest.animal_key
FROM (SELECT DISTINCT ON (dev_eui) * FROM wearing_keys ORDER BY dev_eui, first_index DESC) AS latest
WHERE latest.dev_eui = c.dev_eui;
ALTER TABLE periods ALTER animal_key SET NOT NULL;
ALTER TABLE collars ALTER animal_key SET NOT NULL;
CREATE INDEX periods_by_animal ON periods (animal_key);

UPDATE contacts c SET unknown_until = latest.started_at FROM (
    SELECT dev_eui, max(started_at) AS started_at FROM wearings WHERE first_index > 1 GROUP BY dev_eui
) AS latest WHERE latest.dev_eui = c.dev_eui AND seen_at <= started_at;

-- The time of a collar's first report on an animal was not recorded. It is unknown until the first evidence of
-- one, or for the 30 minutes after which a silence was recorded.
INSERT INTO incidents (dev_eui, kind, started_at, ended_at)
SELECT * FROM (
    SELECT dev_eui, 'unknown', started_at, least(
        started_at + 1800, seen_at,
        (SELECT min(received_at) FROM receipts WHERE dev_eui = w.dev_eui AND received_at >= w.started_at),
        (
            SELECT min(started_at) FROM incidents
            WHERE dev_eui = w.dev_eui AND kind IN ('escaped', 'unfenced') AND started_at >= w.started_at
        )
    ) AS reported_at
    FROM wearings w JOIN contacts USING (dev_eui) JOIN ranches USING (ranch_id)
    WHERE start_reason IS DISTINCT FROM 'retagged' AND seen_at > started_at
        AND started_at >= coalesce(greatest(incidents_since, pruned_until), 0)
) AS first_reports WHERE reported_at > started_at
ORDER BY reported_at;  -- Finishes the lookups before the table grows.
DROP TABLE wearings, wearing_keys;
