-- The encoded status of the contact that was written last. No release has read the two dropped columns.
ALTER TABLE contacts ADD status bytea, DROP rssi_dbm, DROP received_fragment_count;
