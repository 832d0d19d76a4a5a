-- See storage/notifications/entitlement.py. Release 0.2.0 recorded neither whose a destination is nor when
-- it was added.
ALTER TABLE destinations ADD unassigned_since timestamptz;  -- NULL once someone has stated whose it is.
UPDATE destinations SET unassigned_since = 'epoch' WHERE person_id IS NULL;

-- This is the last event that the recipient was told about without its content.
ALTER TABLE recipients ADD announced_sequence bigint NOT NULL DEFAULT 0;
