-- The revisions above herd_edits_since, up to herd_edits_until, have changed no group, and only the collars of
-- herds whose changed_revision is at least as high. The owner then reads no other collar.
ALTER TABLE ranches ADD herd_edits_since bigint, ADD herd_edits_until bigint,
    ADD queue_bound bigint;  -- At most this many collars have a queued_at. NULL if they have not been counted.
ALTER TABLE herds ADD changed_revision bigint NOT NULL DEFAULT 0;

CREATE INDEX protocol_1_contacts ON contacts (dev_eui) WHERE capabilities IS NULL;

-- With few ranches, PostgreSQL 18 would skip-scan a full index for the versions of one cohort.
DROP INDEX versions_by_ranch;
CREATE INDEX versions_by_ranch ON versions (ranch_id, version) WHERE ranch_id IS NOT NULL;
