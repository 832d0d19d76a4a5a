-- Releases before 0.3.0 did not record what an undo reverted, so a herd's next undo took it for an ordinary change.

-- An undo reverted the latest earlier change that added a move which it removed, or the reverse. That is
-- another undo only if nothing else fits. A removed transit fence can belong to any change.
WITH undos AS (
    SELECT change_id, ranch_id, revision FROM changes
    WHERE kind = 'undo' AND strpos(summary::text, '"reverted_changes":') = 0
), moves AS MATERIALIZED (
    SELECT DISTINCT change_id, ranch_id, revision, kind, herd_keys, key, is_added, is_transit
    FROM changes JOIN (SELECT ranch_id, max(revision) AS last_revision FROM undos GROUP BY 1) AS r USING (ranch_id),
    LATERAL (
        SELECT value FROM json_each(patch -> 'herds')
        UNION ALL SELECT value -> 1 FROM json_array_elements(patch -> 'collars')
    ) AS timelines (timeline), LATERAL (
        SELECT value, true, false FROM json_array_elements_text(timeline -> 'added_keys')
        UNION ALL SELECT value ->> 'key', false, value ->> 'transit' IS NOT NULL
        FROM json_array_elements(timeline -> 'removed_moves')
    ) AS keys (key, is_added, is_transit)
    WHERE revision <= last_revision
), reverted AS (
    SELECT DISTINCT ON (undo.change_id, undo.key) undo.change_id, earlier.change_id AS reverted_id, earlier.kind
    FROM undos JOIN moves undo USING (change_id)
    JOIN moves earlier ON (earlier.ranch_id, earlier.key) = (undo.ranch_id, undo.key)
        AND earlier.revision < undo.revision AND earlier.is_added <> undo.is_added
        AND earlier.herd_keys && undo.herd_keys AND NOT undo.is_transit
    ORDER BY undo.change_id, undo.key, earlier.kind = 'undo', earlier.revision DESC
)
UPDATE changes c SET reverted_change_ids = reverted_ids FROM (
    SELECT change_id, array_agg(DISTINCT reverted_id) AS reverted_ids FROM reverted
    -- The undo of a single edit does not revert its whole plan.
    LEFT JOIN (SELECT change_id, true AS is_single FROM edits WHERE reverted_edit_id IS NOT NULL) e USING (change_id)
    WHERE kind <> 'plan' OR is_single IS NULL GROUP BY 1
) AS lists WHERE c.change_id = lists.change_id;
