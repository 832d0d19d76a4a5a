-- The number of the last migration that the node's release contains. Releases up to 0.4.2 leave it NULL.
ALTER TABLE nodes ADD schema_number integer;
