-- The destinations `ana` and `ana-email` are named after Ana.
CREATE FUNCTION is_named_after(destination_id text, name text) RETURNS boolean LANGUAGE sql IMMUTABLE
AS $$ SELECT lower(name) IN (lower(destination_id), lower(split_part(destination_id, '-', 1))) $$;

-- Returns the only person with access whom a destination is named after.
CREATE FUNCTION find_namesake(ranch_id text, destination_id text) RETURNS uuid LANGUAGE sql STABLE AS $$
    SELECT (array_agg(person_id))[1] FROM tokens
    WHERE tokens.ranch_id = $1 AND grants_access(tokens) AND is_named_after($2, name)
    HAVING count(DISTINCT person_id) = 1
$$;

-- See storage/notifications/outbox.py.
CREATE TABLE recipients (
    ranch_id text COLLATE "C",
    destination_id text COLLATE "C",
    recipient_key text COLLATE "C" DEFAULT '',
    label text NOT NULL DEFAULT '',
    delivered_sequence bigint NOT NULL,
    is_test_pending boolean NOT NULL DEFAULT false,
    next_attempt_at timestamptz NOT NULL DEFAULT now(),
    size_limit integer,  -- In bytes, while failed attempts have reduced it below that of the service.
    last_delivered_at timestamptz,
    failure_count integer NOT NULL DEFAULT 0,
    failing_since timestamptz,
    last_error text,
    PRIMARY KEY (ranch_id, destination_id, recipient_key),
    FOREIGN KEY (ranch_id, destination_id) REFERENCES destinations
) WITH (fillfactor = 50);

INSERT INTO recipients (ranch_id, destination_id, delivered_sequence, is_test_pending, last_delivered_at)
SELECT ranch_id, destination_id, delivered_sequence, is_test_pending, last_delivered_at
FROM destinations WHERE url IS NOT NULL;

ALTER TABLE destinations
    ADD person_id uuid,  -- NULL if it belongs to the ranch.
    DROP delivered_sequence,
    DROP is_test_pending,
    DROP next_attempt_at,
    DROP last_delivered_at,
    DROP failure_count;

-- A destination also ends if it is named after someone whose tokens have all been revoked.
UPDATE destinations d SET person_id = coalesce(find_namesake(ranch_id, destination_id), (
    SELECT (array_agg(person_id))[1] FROM tokens
    WHERE tokens.ranch_id = d.ranch_id AND is_named_after(destination_id, name)
    HAVING every(revoked_at IS NOT NULL)
));

-- Whoever is told of escapes is also told of the alerts that release 0.2.0 did not have.
UPDATE destinations SET event_types = event_types || ARRAY(
    SELECT unnest(ARRAY['animal_unfenced', 'ranch_released', 'notification_failing'])
    EXCEPT SELECT unnest(event_types)
) WHERE 'animal_outside' = ANY (event_types);
