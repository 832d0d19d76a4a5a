-- See storage/maintenance/keys.py. NULL until the first node starts.
ALTER TABLE installation ADD fleet_key_fingerprint bytea;

CREATE TABLE signing_keys (
    public_key text PRIMARY KEY,
    first_used_at timestamptz NOT NULL DEFAULT now()
);

-- A token that a restore has revoked, and that the operator may reinstate.
ALTER TABLE tokens ADD is_suspended boolean NOT NULL DEFAULT false;

-- The end of the latest base backup in the archive.
ALTER TABLE installation ADD backed_up_at timestamptz;

-- See storage/collars/foreign_versions.py.
CREATE TABLE refused_receipts (
    dev_eui text COLLATE "C" PRIMARY KEY,
    refused_version integer NOT NULL,  -- The highest.
    received_at float8 NOT NULL
);
