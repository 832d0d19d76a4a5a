-- The hash of an applied request's Idempotency-Key, method and path. `request_id` also covers its content.
ALTER TABLE decided_requests ADD key_id bytea;
CREATE UNIQUE INDEX applied_keys ON decided_requests (key_id) WHERE key_id IS NOT NULL;
