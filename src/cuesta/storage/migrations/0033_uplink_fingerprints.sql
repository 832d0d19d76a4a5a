-- The part of uplink_order that identifies the latest uplink. As a column, it is visible to ON CONFLICT.
ALTER TABLE contacts ADD uplink_fingerprint bytea;
