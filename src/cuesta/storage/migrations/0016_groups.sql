-- See storage/groups.py. Only is_retired is ever updated.
CREATE TABLE collar_groups (
    address bigint PRIMARY KEY,
    ranch_id text COLLATE "C" NOT NULL REFERENCES ranches,
    revision bigint NOT NULL,  -- The ranch's revision at the creation of the group.
    parameters bytea NOT NULL,  -- The parameters of the first member's set-up.
    key bytea NOT NULL,
    dev_euis text[] NOT NULL,
    member_key_digest bytea NOT NULL,
    queue_address text NOT NULL,
    created_at float8 NOT NULL,
    is_retired boolean NOT NULL DEFAULT false
);
CREATE INDEX collar_groups_by_ranch ON collar_groups (ranch_id);
