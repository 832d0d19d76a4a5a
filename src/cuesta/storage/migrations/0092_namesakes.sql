-- The destinations `ana-ruiz` and `Ana Ruiz email` are named after Ana Ruiz, and less exactly after Ana.
CREATE OR REPLACE FUNCTION is_named_after(destination_id text, name text) RETURNS boolean LANGUAGE sql IMMUTABLE
AS $$ SELECT starts_with(translate(lower($1), ' ', '-') || '-', translate(lower($2), ' ', '-') || '-') $$;

-- Returns the people with the longest name that a destination is named after, also those who have left.
CREATE FUNCTION list_namesakes(ranch_id text, destination_id text) RETURNS SETOF uuid LANGUAGE sql STABLE AS $$
    SELECT person_id FROM tokens WHERE tokens.ranch_id = $1 AND is_named_after($2, name)
    ORDER BY length(name) DESC FETCH FIRST ROW WITH TIES
$$;

CREATE OR REPLACE FUNCTION find_namesake(ranch_id text, destination_id text) RETURNS uuid LANGUAGE sql STABLE AS $$
    SELECT (array_agg(person_id))[1] FROM tokens
    WHERE person_id IN (SELECT list_namesakes($1, $2)) AND grants_access(tokens)
    HAVING count(DISTINCT person_id) = 1
$$;

-- Release 0.3.0 gave `ana-ruiz` to Ana. Unless someone chose that person, the destination becomes unassigned.
UPDATE destinations d SET person_id = NULL, unassigned_since = 'epoch'
WHERE NOT EXISTS (
        SELECT FROM access_log l
        WHERE (l.ranch_id, l.subject) = (d.ranch_id, d.destination_id) AND action LIKE 'destination%'
            AND details ->> 'person_id' = d.person_id::text
    )
    AND EXISTS (
        SELECT FROM tokens t
        WHERE (t.ranch_id, t.person_id) = (d.ranch_id, d.person_id) AND is_named_after(destination_id, name)
    )
    AND person_id NOT IN (SELECT list_namesakes(ranch_id, destination_id));
