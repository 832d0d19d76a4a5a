-- A version names every fence from which its collars can hand over. Existing versions keep their one
-- predecessor, so their bodies and tags stay the same.

ALTER TABLE versions
    ADD predecessor_set_id integer,  -- NULL if previous_fence, or nothing, is the only predecessor.
    ADD is_correction boolean NOT NULL DEFAULT false;

-- The predecessor that the tag covers, if the collar was sent only one of its version's set.
ALTER TABLE receipts ADD previous_fingerprint bigint;

-- The latest version that the collar reported with no open fence. No fence of an earlier version is open.
ALTER TABLE contacts ADD settled_version integer;
UPDATE contacts c SET settled_version = CASE WHEN handover = 0 THEN reported_version ELSE (
    SELECT version FROM receipts WHERE dev_eui = c.dev_eui AND kind = 'confirmed' AND version < reported_version
    ORDER BY version DESC OFFSET handover - 1 LIMIT 1
) END WHERE handover IS NOT NULL;

-- The start of the latest unfenced period for which the event animal_unfenced has been considered.
ALTER TABLE contacts ADD checked_unfenced_since float8;

-- A set takes up to 4 KiB, so the reissues of a move share it instead of copying it.
CREATE TABLE predecessor_sets (
    ranch_id text COLLATE "C",
    set_id integer,  -- The version for which it was chosen.
    fences bytea[] NOT NULL,
    PRIMARY KEY (ranch_id, set_id)
);
