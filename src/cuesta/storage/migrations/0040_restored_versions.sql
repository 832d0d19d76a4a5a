-- See storage.plans.restored_fences.
ALTER TABLE collars ADD restored_version integer NOT NULL DEFAULT 0;

-- The collar had reported_stored_version as its newest stored move at this time or later.
ALTER TABLE contacts ADD stored_reported_at float8;
