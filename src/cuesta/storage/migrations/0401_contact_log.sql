-- The collars of one batch of routine contacts, by ranch. See storage/collars/status_log.py.
CREATE TABLE contact_log (
    transaction_id xid8 NOT NULL DEFAULT pg_current_xact_id(),
    dev_euis bytea NOT NULL
);
CREATE INDEX ON contact_log (transaction_id);

-- A row is logged once for each transaction.
CREATE OR REPLACE TRIGGER log_status AFTER UPDATE ON contacts FOR EACH ROW WHEN (
    current_setting('cuesta.suspends_status_log', true) IS DISTINCT FROM 'on'
    AND NOT OLD.xmin = pg_current_xact_id()::xid
) EXECUTE FUNCTION log_contact_status();

-- A change that raises the collar's revision also raises its ranch's. Packing receipts changes no status.
-- A row that this transaction has already written has a new revision, or an entry.
CREATE OR REPLACE TRIGGER log_status AFTER UPDATE ON collars FOR EACH ROW WHEN (
    NEW.revision = OLD.revision AND NEW.packed_version = OLD.packed_version
    AND NOT OLD.xmin = pg_current_xact_id()::xid
    AND current_setting('cuesta.suspends_status_log', true) IS DISTINCT FROM 'on'
) EXECUTE FUNCTION log_collar_status();
