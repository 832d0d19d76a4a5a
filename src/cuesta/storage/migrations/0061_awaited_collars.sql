-- See storage.edits.ready_herds.
ALTER TABLE herds ADD awaited_dev_eui text COLLATE "C", ADD awaited_state text;
