-- A transaction inserts the digests of the collar keys that it checks, and deletes them again. A concurrent
-- insert of the same digest waits for its end. Advisory locks would exhaust the lock table in a large import.
CREATE TABLE key_claims (digest bytea PRIMARY KEY);
