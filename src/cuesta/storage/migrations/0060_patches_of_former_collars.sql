-- An undo must not restore the individual moves that a collar had before it was retired or transferred.
-- A later replacement has already removed them, and has put those of the replaced collar under its DevEUI.
DO $$
DECLARE
    former record;
BEGIN
    FOR former IN
        SELECT DISTINCT c.change_id, p.dev_eui
        FROM changes c, json_array_elements(c.patch -> 'collars') AS part,
            json_array_elements_text(part -> 0) AS member, periods p
        WHERE p.dev_eui = member AND p.ranch_id = c.ranch_id AND p.ended_at > c.saved_at
            AND p.end_reason IN ('retired', 'transferred') AND NOT EXISTS (
                SELECT FROM changes r
                WHERE r.ranch_id = p.ranch_id AND r.kind = 'replacement' AND r.saved_at >= p.ended_at
                    AND r.summary ->> 'dev_eui' = p.dev_eui
            )
    LOOP
        UPDATE changes SET patch = replace(patch::text, '"' || former.dev_eui || '"', '""')::json
        WHERE change_id = former.change_id;
    END LOOP;
END $$;
