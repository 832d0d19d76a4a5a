CREATE INDEX escapes_in_progress ON incidents (dev_eui) WHERE ended_at = 'Infinity' AND kind = 'escaped';
