-- Releases before 0.3.0 kept a warning about unfenced animals only in its edit. This records those of the due
-- and pending moves. Most edits of release 0.1.0 have no change, and take their ranch's first one.
INSERT INTO announced_risks
SELECT announcing.change_id, ranch_id, ARRAY[move_key], ARRAY(SELECT json_array_elements_text(warning -> 'dev_euis'))
FROM (SELECT DISTINCT ranch_id, unnest(move_keys) AS move_key FROM cohorts) AS moves
JOIN edits e USING (ranch_id), json_array_elements(
    replace(warnings::text, '\u0000', '\ufffd')::json  -- The JSON operators refuse a NUL.
) AS warning, LATERAL (
    SELECT change_id FROM changes WHERE change_id = e.change_id
    UNION ALL (SELECT change_id FROM changes c WHERE c.ranch_id = e.ranch_id ORDER BY revision LIMIT 1)
    LIMIT 1
) AS announcing
WHERE e.version = move_key AND NOT is_copy AND warning ->> 'code' IN ('animals_outside', 'no_handover')
    AND json_typeof(warning -> 'dev_euis') = 'array'
    AND NOT EXISTS (SELECT FROM announced_risks WHERE change_id = e.change_id);
