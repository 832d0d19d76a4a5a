-- The history of contacts.settled_version: by reported_at, the collar had closed the fences of all lower versions.
CREATE TABLE settled_versions (
    dev_eui text COLLATE "C",
    version integer,
    reported_at float8 NOT NULL,
    PRIMARY KEY (dev_eui, version)
);
INSERT INTO settled_versions
SELECT dev_eui, settled_version, least(seen_at, (
    SELECT received_at FROM receipts WHERE dev_eui = c.dev_eui AND version > settled_version AND kind = 'confirmed'
    ORDER BY version LIMIT 1
)) FROM contacts c WHERE settled_version IS NOT NULL;

ALTER TABLE contacts ADD previous_settled_version integer;
