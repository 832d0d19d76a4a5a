-- The collars whose status has changed lately, for the views of ranches. See storage/collars/status_log.py.
CREATE TABLE status_log (
    transaction_id xid8 NOT NULL DEFAULT pg_current_xact_id(),
    ranch_id text NOT NULL,
    dev_eui text NOT NULL
) WITH (autovacuum_vacuum_scale_factor = 0.5);
CREATE INDEX ON status_log (transaction_id);

CREATE FUNCTION log_collar_status() RETURNS trigger LANGUAGE plpgsql SET search_path FROM CURRENT AS $$
BEGIN
    INSERT INTO status_log (ranch_id, dev_eui) VALUES (NEW.ranch_id, NEW.dev_eui);
    RETURN NULL;
END $$;

CREATE FUNCTION log_contact_status() RETURNS trigger LANGUAGE plpgsql SET search_path FROM CURRENT
SET plan_cache_mode = force_generic_plan SET enable_seqscan = off AS $$
BEGIN
    INSERT INTO status_log (ranch_id, dev_eui)
    SELECT ranch_id, dev_eui FROM collars WHERE dev_eui = NEW.dev_eui;
    RETURN NULL;
END $$;

-- A change that raises the collar's revision also raises its ranch's, which the views check themselves.
CREATE TRIGGER log_status
AFTER UPDATE OF confirmed_version, stored_version, lost_version, rejection, rejected_after, has_wrong_clock
ON collars FOR EACH ROW WHEN (NEW.revision = OLD.revision) EXECUTE FUNCTION log_collar_status();

-- A restore resets every view, so its rows need no entry.
CREATE TRIGGER log_first_status AFTER INSERT ON contacts FOR EACH ROW
WHEN (current_setting('cuesta.is_copying_backup', true) IS DISTINCT FROM 'on')
EXECUTE FUNCTION log_contact_status();

-- 1800 is SILENCE_S of domain/status.py.
CREATE TRIGGER log_status
AFTER UPDATE OF containment, reported_containment, reported_version, reported_stored_version, condition, handover,
    has_valid_time
ON contacts FOR EACH ROW WHEN (
    NEW.seen_at > OLD.seen_at + 1800
    OR (
        NEW.containment, NEW.reported_containment, NEW.reported_version, NEW.reported_stored_version,
        NEW.condition, NEW.handover, NEW.has_valid_time IS FALSE
    ) IS DISTINCT FROM (
        OLD.containment, OLD.reported_containment, OLD.reported_version, OLD.reported_stored_version,
        OLD.condition, OLD.handover, OLD.has_valid_time IS FALSE
    )
) EXECUTE FUNCTION log_contact_status();
