-- The public half of the recovery key, so that a backup needs no secret other than the database's password.
ALTER TABLE installation ADD backup_recipient text;

-- The primary then takes an encrypted base backup at once, from which the unencrypted ones start to expire.
UPDATE installation SET backed_up_at = NULL;
