-- The previous_fence of the edit's version, once prune has deleted that version.
ALTER TABLE edits ADD pruned_previous_fence bytea;
