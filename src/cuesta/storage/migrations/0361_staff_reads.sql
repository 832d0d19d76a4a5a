-- What the staff's overview shows of each ranch of a large fleet. See storage/cooperative/overview.py.
CREATE TABLE ranch_overviews (
    ranch_id text COLLATE "C" PRIMARY KEY REFERENCES ranches ON DELETE CASCADE,
    claimed_at float8 NOT NULL,  -- A process began to summarize the ranch then.
    summarized_at float8 NOT NULL DEFAULT '-Infinity',
    revision bigint,
    collar_count integer,
    heading bytea,
    delay bytea,
    gateways bytea
);

-- Every DevEUI with every ear tag that it has had, packed so that a search scans 30 bytes for each.
-- See storage/cooperative/search.py.
CREATE TABLE name_blocks (names text COLLATE "C" NOT NULL);

CREATE FUNCTION build_name_entry(dev_eui text, animal_id text) RETURNS text LANGUAGE sql IMMUTABLE
AS $$ SELECT lower(dev_eui COLLATE "C") || ':' || coalesce(build_ear_tag_key(animal_id), '') || ' ' $$;

-- A block of 48 entries stays below the size from which PostgreSQL compresses it.
INSERT INTO name_blocks
SELECT string_agg(build_name_entry(dev_eui, animal_id), '') FROM (
    SELECT *, row_number() OVER (ORDER BY dev_eui) AS number
    FROM (SELECT dev_eui, animal_id FROM collars UNION SELECT dev_eui, animal_id FROM periods) AS names
) AS numbered GROUP BY number / 48 ORDER BY number / 48;

CREATE FUNCTION add_collar_names() RETURNS trigger LANGUAGE plpgsql SET search_path FROM CURRENT AS $$
BEGIN
    IF TG_LEVEL = 'ROW' THEN
        INSERT INTO name_blocks VALUES (build_name_entry(NEW.dev_eui, NEW.animal_id));
    ELSE
        INSERT INTO name_blocks
        SELECT string_agg(build_name_entry(dev_eui, animal_id), '')
        FROM (SELECT dev_eui, animal_id, row_number() OVER () AS number FROM added) AS numbered
        GROUP BY number / 48 ORDER BY number / 48;
    END IF;
    RETURN NULL;
END $$;

CREATE TRIGGER add_names AFTER INSERT ON collars REFERENCING NEW TABLE AS added FOR EACH STATEMENT
WHEN (current_setting('cuesta.is_copying_backup', true) IS DISTINCT FROM 'on')
EXECUTE FUNCTION add_collar_names();

CREATE TRIGGER add_name AFTER UPDATE OF animal_id ON collars FOR EACH ROW
WHEN (NEW.animal_id NOTNULL AND NEW.animal_id IS DISTINCT FROM OLD.animal_id) EXECUTE FUNCTION add_collar_names();
