ALTER TABLE rollouts ADD is_delay_announced boolean NOT NULL DEFAULT false;

-- Whoever is told that a move is late is also told that it will be.
UPDATE destinations SET event_types = array_append(event_types, 'move_delayed')
WHERE 'collar_overdue' = ANY (event_types);
