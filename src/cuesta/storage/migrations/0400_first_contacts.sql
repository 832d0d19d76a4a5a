-- The collars whose first contacts a revision of their ranch announces. See storage/contacts/first_contacts.py.
CREATE TABLE first_contacts (
    ranch_id text COLLATE "C" NOT NULL REFERENCES ranches ON DELETE CASCADE,
    revision bigint NOT NULL,
    published_at timestamptz NOT NULL DEFAULT now(),
    dev_euis text NOT NULL  -- Separated by commas
);
CREATE INDEX ON first_contacts (ranch_id, revision);
