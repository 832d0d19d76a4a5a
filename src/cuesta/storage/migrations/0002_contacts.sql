ALTER TABLE contacts
    ADD position_at float8,  -- NULL for a position of schema 1, whose time is unknown.
    ADD uplink_order bytea NOT NULL DEFAULT '';  -- See reconciler/collars/uplink_order.py.

-- Schema 1 stored the network server's timestamps, which can be in the future.
UPDATE contacts SET seen_at = date_part('epoch', now()) WHERE seen_at > date_part('epoch', now());

-- The span of the reports that have shown a due move as not active.
ALTER TABLE contacts ADD late_activation_s integer;
