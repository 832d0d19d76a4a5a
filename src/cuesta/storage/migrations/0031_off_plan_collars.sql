-- See storage.notifications.off_plan_collars.
CREATE INDEX events_of_off_plan_collars ON events (ranch_id, occurred_at) WHERE type = 'collars_off_plan';

-- Whoever is told that a move is at risk is also told when that endangers animals.
UPDATE destinations SET event_types = array_append(event_types, 'collars_off_plan')
WHERE 'move_at_risk' = ANY (event_types);
