CREATE TABLE gateways (
    gateway_id text COLLATE "C" PRIMARY KEY,
    name text,
    location float8[],  -- The operator's, as longitude and latitude. It overrides the network server's.
    reported_location float8[],
    last_seen_at float8,
    learned_downlink_limit integer  -- Per minute.
) WITH (fillfactor = 50);

-- The gateways that hear each ranch's collars.
CREATE TABLE gateway_links (
    ranch_id text COLLATE "C" REFERENCES ranches ON DELETE CASCADE,
    gateway_id text COLLATE "C" REFERENCES gateways,
    created_at timestamptz NOT NULL DEFAULT clock_timestamp(),
    last_seen_at float8 NOT NULL,
    last_preferred_at float8 NOT NULL,  -- The latest uplink for which it was the first choice.
    is_announced_silent boolean NOT NULL DEFAULT false,
    PRIMARY KEY (ranch_id, gateway_id)
) WITH (fillfactor = 50);
CREATE INDEX gateway_links_by_gateway ON gateway_links (gateway_id);

INSERT INTO gateways (gateway_id, last_seen_at)
SELECT gateway_id, max(seen_at) FROM contacts WHERE gateway_id NOT IN ('packetbroker', 'relay') GROUP BY 1;
INSERT INTO gateway_links (ranch_id, gateway_id, last_seen_at, last_preferred_at)
SELECT ranch_id, gateway_id, max(seen_at), max(seen_at)
FROM contacts JOIN collars USING (dev_eui) JOIN gateways USING (gateway_id) GROUP BY 1, 2;

-- What each node process has spent or leased of one sub-band. See domain/airtime.py.
CREATE TABLE airtime_charges (
    gateway_id text COLLATE "C",
    sub_band_hz integer,
    process_id uuid,
    expiry_times float8[] NOT NULL,
    airtimes_s float8[] NOT NULL,
    PRIMARY KEY (gateway_id, sub_band_hz, process_id)
) WITH (fillfactor = 50);

-- The fraction of every gateway's allowance that a node process may spend without a lease.
CREATE TABLE airtime_reserves (
    process_id uuid PRIMARY KEY,
    fraction float8 NOT NULL,
    charged_until timestamptz NOT NULL
);

-- See storage/maintenance/restored_airtime.py.
ALTER TABLE installation ADD airtime_lost_at timestamptz;
