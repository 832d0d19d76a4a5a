-- Each collar's cumulative counters at its latest stored reading. See domain/stimuli.py.
CREATE TABLE stimulus_counters (
    dev_eui text COLLATE "C" PRIMARY KEY,
    report_number bigint NOT NULL,
    read_at float8 NOT NULL,
    cue_count integer NOT NULL,
    pulse_count integer NOT NULL,
    first_read_at float8 NOT NULL,
    is_interrupted boolean NOT NULL DEFAULT false  -- The collar has run older firmware since read_at.
) WITH (fillfactor = 70);

-- The stimuli of one row of `periods` on one day of its ranch's time zone. A day without a row is unknown.
CREATE TABLE stimulus_days (
    counted_from float8 NOT NULL,
    counted_until float8 NOT NULL,
    covered_s real NOT NULL,
    cue_count integer NOT NULL,
    pulse_count integer NOT NULL,
    period_index integer NOT NULL,
    day date NOT NULL,
    dev_eui text COLLATE "C" NOT NULL,
    PRIMARY KEY (dev_eui, period_index, day)
) WITH (fillfactor = 90);

CREATE FUNCTION interrupt_stimuli() RETURNS trigger LANGUAGE plpgsql SET search_path FROM CURRENT AS $$
BEGIN
    UPDATE stimulus_counters SET is_interrupted = true WHERE dev_eui = NEW.dev_eui;
    RETURN NULL;
END $$;

CREATE TRIGGER interrupt_stimuli AFTER UPDATE OF is_authenticated ON contacts FOR EACH ROW
WHEN (OLD.is_authenticated AND NOT NEW.is_authenticated) EXECUTE FUNCTION interrupt_stimuli();

-- The values of is_pulse_limit_reached and is_motionless whose events have been raised
ALTER TABLE contacts
    DROP cue_count,
    DROP pulse_count,
    ADD was_pulse_limit_reached boolean NOT NULL DEFAULT false,
    ADD was_motionless boolean NOT NULL DEFAULT false;

-- A stolen collar is a retired one whose position is recorded.
ALTER TABLE collars ADD stolen_at float8;

UPDATE destinations SET event_types = event_types || '{pulse_limit_reached,animal_motionless,many_pulses}'::text[]
WHERE 'animal_outside' = ANY (event_types);
