-- False after a restore that could not keep the order of uplinks from the database that it replaced.
ALTER TABLE installation ADD has_uplink_orders boolean NOT NULL DEFAULT true;
