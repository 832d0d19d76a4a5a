-- A new key is compared with those of all ranches. A derived key is not stored, so most collars have no entry.
CREATE INDEX collars_by_key ON collars USING hash (key) WHERE key IS NOT NULL;
