-- A destination of the whole cooperative has a ranch_id that no ranch can have. See storage/notifications/outbox.py.
ALTER TABLE destinations DROP CONSTRAINT destinations_ranch_id_fkey;
