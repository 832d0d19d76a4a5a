-- See storage/notifications/outbox.py.
CREATE TABLE destinations (
    ranch_id text COLLATE "C" REFERENCES ranches,
    destination_id text COLLATE "C",
    url text,  -- NULL once removed. The row remains, so that a restore does not revive the destination.
    service text NOT NULL,
    webhook_secret text,
    language text NOT NULL,
    event_types text[] NOT NULL,
    delivered_sequence bigint NOT NULL,
    is_test_pending boolean NOT NULL DEFAULT false,
    next_attempt_at timestamptz NOT NULL DEFAULT now(),
    last_delivered_at timestamptz,
    failure_count integer NOT NULL DEFAULT 0,
    is_suspended boolean NOT NULL DEFAULT false,  -- See storage/maintenance/restored_destinations.py.
    PRIMARY KEY (ranch_id, destination_id)
);

-- See storage/notifications/conditions.py.
CREATE TABLE collar_conditions (
    ranch_id text COLLATE "C",
    dev_eui text COLLATE "C",
    type text COLLATE "C",
    due_at float8,  -- NULL after the event.
    PRIMARY KEY (ranch_id, dev_eui, type)
);

CREATE INDEX events_of_moves_at_risk ON events (ranch_id, edit_id) WHERE type = 'move_at_risk';
