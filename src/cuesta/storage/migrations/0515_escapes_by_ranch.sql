-- Each node reads the escapes in progress of its ranches every second. A transfer ends a collar's escape, so
-- the ranch of one in progress never changes.
ALTER TABLE incidents ADD COLUMN escape_ranch_id text COLLATE "C";
UPDATE incidents i SET escape_ranch_id = (SELECT ranch_id FROM collars WHERE dev_eui = i.dev_eui)
WHERE ended_at = 'Infinity' AND kind = 'escaped';
CREATE INDEX escapes_by_ranch ON incidents (escape_ranch_id, dev_eui)
WHERE ended_at = 'Infinity' AND kind = 'escaped';
