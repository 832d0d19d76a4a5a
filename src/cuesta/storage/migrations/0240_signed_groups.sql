-- Signed groups replace those with a shared key. See storage/delivery/multicast_groups.py.
DELETE FROM collar_groups;
ALTER TABLE collar_groups
    DROP parameters,
    DROP key,
    DROP member_key_digest,
    ADD membership bytea NOT NULL,  -- The parameters and the group key in the first member's set-up.
    ADD key_digests bytea[] NOT NULL,
    ADD session_periods integer[] NOT NULL DEFAULT '{}',
    ADD lease_expiries float8[] NOT NULL DEFAULT '{0, 0, 0, 0}';  -- One element for each sender index.
