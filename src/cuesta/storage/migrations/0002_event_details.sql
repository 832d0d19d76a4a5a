-- event_types.py lists the types.
ALTER TABLE events DROP CONSTRAINT events_type_check, ADD details jsonb NOT NULL DEFAULT '{}';
