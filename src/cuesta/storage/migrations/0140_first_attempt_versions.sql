-- See storage.ranches.attempts.pin_version.
ALTER TABLE decided_requests ADD pinned_version integer;
