-- See storage/ranches/event_stream.py. The indexes of numbered events cost the webhook path nothing.
ALTER TABLE events ADD stream_sequence bigint;

UPDATE events SET stream_sequence = numbered.index
FROM (
    SELECT ranch_id, sequence, row_number() OVER (ORDER BY occurred_at, ranch_id, sequence) AS index FROM events
) AS numbered
WHERE (events.ranch_id, events.sequence) = (numbered.ranch_id, numbered.sequence);

CREATE INDEX events_to_number ON events (ranch_id, sequence) WHERE stream_sequence IS NULL;
CREATE UNIQUE INDEX events_in_stream ON events (stream_sequence) WHERE stream_sequence IS NOT NULL;
CREATE INDEX events_in_stream_by_type ON events (type, stream_sequence) WHERE stream_sequence IS NOT NULL;
CREATE INDEX events_in_stream_by_collar ON events (dev_eui) WHERE stream_sequence IS NOT NULL;
CREATE INDEX events_in_stream_by_time ON events (occurred_at) WHERE stream_sequence IS NOT NULL;

-- Each event with the animal that wore its collar at the time, and that animal's herd.
CREATE VIEW described_events AS
SELECT e.ranch_id, sequence, stream_sequence, type, occurred_at, e.dev_eui, edit_id, details, animal_id,
    coalesce(details ->> 'herd_id', herd_id) AS herd_id
FROM events e LEFT JOIN LATERAL (
    SELECT animal_id, herd_id FROM periods p WHERE p.dev_eui = e.dev_eui AND p.ranch_id || '' = e.ranch_id
    ORDER BY CASE WHEN started_at <= occurred_at THEN index END DESC NULLS LAST, index LIMIT 1
) AS wearer ON true;
