-- Collar protocol 2. Existing versions have no handover, so their tags stay valid.

ALTER TABLE edits ADD handover boolean;  -- As requested; NULL selects the default.
ALTER TABLE versions ADD previous_fence bytea;  -- It stays open until the animal has entered the new fence.
ALTER TABLE versions ADD preceding_key integer;  -- The move after which previous_fence was chosen.
ALTER TABLE receipts ADD has_handover boolean NOT NULL DEFAULT false;  -- The tag covers previous_fence.

ALTER TABLE contacts
    ADD capabilities integer,  -- NULL for protocol 1.
    ADD has_valid_time boolean,
    ADD handover smallint,  -- protocol.report.HandoverState
    ADD straggling_at float8;

-- The fingerprints that correspond to held_versions, which now has one version per distinct fence.
ALTER TABLE collars ADD held_fingerprints integer[] NOT NULL DEFAULT '{}';
