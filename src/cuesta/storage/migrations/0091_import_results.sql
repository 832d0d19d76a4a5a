-- The compressed response of an import, which a repetition of the request returns.
ALTER TABLE decided_requests ADD import_result bytea;
