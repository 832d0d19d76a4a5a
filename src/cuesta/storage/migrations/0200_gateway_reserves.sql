-- A share of the reserve applies to one gateway, or to all if gateway_id is NULL.
ALTER TABLE airtime_reserves ADD gateway_id text, DROP CONSTRAINT airtime_reserves_pkey,
    ADD UNIQUE NULLS NOT DISTINCT (gateway_id, process_id);

-- The few distinct values are found without reading every contact.
CREATE INDEX ON contacts (capabilities);
