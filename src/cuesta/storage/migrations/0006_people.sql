-- An invitation is a token whose secret does not exist yet. Accepting it sets token_hash.
ALTER TABLE tokens
    ADD role text NOT NULL DEFAULT 'farmer' CHECK (role IN ('viewer', 'farmer', 'owner')),
    ADD created_by uuid,  -- Null for the administrator.
    ADD expires_at timestamptz,
    ADD invitation_hash bytea UNIQUE,
    ADD invitation_expires_at timestamptz,
    ALTER token_hash DROP NOT NULL;
