-- A report number orders the reports of protocol 3: see protocol.records.ContainmentReport.
ALTER TABLE contacts
    ADD report_number bigint,  -- The highest accepted one. It remains after a rollback of the firmware.
    ADD is_authenticated boolean NOT NULL DEFAULT false,  -- The collar runs protocol 3.
    ADD firmware_version integer,  -- Major, minor and patch version, 8 bits each.
    ADD cue_count integer,
    ADD pulse_count integer,
    ADD is_pulse_limit_reached boolean,
    ADD is_motionless boolean,
    ADD public_key_id integer;

ALTER TABLE containment_reports ADD report_number bigint;
CREATE INDEX containment_reports_by_number ON containment_reports (dev_eui, report_number)
    WHERE report_number IS NOT NULL;

-- The highest report number that a prune has deleted from each log. No report up to it enters the log again.
CREATE TABLE pruned_reports (
    dev_eui text COLLATE "C" PRIMARY KEY,
    report_number bigint NOT NULL
);

-- Why the uplinks since the contact at rejected_after were not authentic. A later contact ends the condition.
ALTER TABLE collars
    ADD rejection text,
    ADD rejected_after float8;

ALTER TABLE collars ADD is_key_rotation_pending boolean NOT NULL DEFAULT false;
-- See protocol.v3.signatures.derive_signing_key.
ALTER TABLE installation ADD signing_generation integer NOT NULL DEFAULT 0;
