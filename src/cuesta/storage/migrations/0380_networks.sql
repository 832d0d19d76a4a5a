-- The row of the default network has no settings, because the nodes' variables define it.
CREATE TABLE networks (
    network_id text COLLATE "C" PRIMARY KEY,
    settings jsonb,
    secrets bytea,  -- See storage/networks/secrets.py.
    token_digests text[] NOT NULL DEFAULT '{}'  -- The present webhook token's, and then the previous one's.
);
INSERT INTO networks (network_id) VALUES ('default');

ALTER TABLE installation ADD networks_revision bigint NOT NULL DEFAULT 0;

ALTER TABLE ranches
    ADD network_id text COLLATE "C" NOT NULL DEFAULT 'default' REFERENCES networks,
    -- During a move, this network still serves the collars that have not rejoined.
    ADD previous_network_id text COLLATE "C" REFERENCES networks;
