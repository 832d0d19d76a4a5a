-- See storage.ranches.attempts.
ALTER TABLE decided_requests
    ADD ranch_id text COLLATE "C",  -- NULL unless the request was applied; '' for the whole cooperative.
    ADD received_at float8,  -- When the applied attempt, or the one sent at refused_until, reached the API.
    ADD clock_ids text[];  -- The clocks of the refused attempts.

CREATE INDEX applied_requests ON decided_requests (ranch_id, received_at) WHERE ranch_id IS NOT NULL;
