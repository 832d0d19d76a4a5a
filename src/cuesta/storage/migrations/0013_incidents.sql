-- A period in which an animal had escaped or was unfenced, or of which nothing is known.
CREATE TABLE incidents (
    incident_id text COLLATE "C" PRIMARY KEY DEFAULT gen_random_uuid(),
    dev_eui text COLLATE "C" NOT NULL,
    kind text NOT NULL,  -- storage.collars.incidents.IncidentKind
    started_at float8 NOT NULL,
    ended_at float8 NOT NULL DEFAULT 'Infinity',
    version integer,  -- The active version at the start.
    position integer[],  -- Longitude and latitude in grid units.
    end_position integer[],
    end_containment smallint,
    escape json  -- domain.escapes.Escape
);
CREATE INDEX incidents_by_collar ON incidents (dev_eui, ended_at);

-- Every escaped report, so that each counts once, and the inside reports that separate the escapes.
CREATE TABLE containment_reports (
    dev_eui text COLLATE "C",
    digest bigint,
    reported_at float8 NOT NULL,
    report json NOT NULL,  -- protocol.records.ContainmentReport
    PRIMARY KEY (dev_eui, digest)
);
CREATE INDEX containment_reports_by_time ON containment_reports (dev_eui, reported_at);

ALTER TABLE ranches ADD incidents_since float8;  -- Incidents that ended before this time were not recorded.
UPDATE ranches r SET incidents_since = greatest(
    plan_time, (SELECT max(seen_at) FROM collars JOIN contacts USING (dev_eui) WHERE ranch_id = r.ranch_id)
);

ALTER TABLE contacts
    ADD reported_at float8,  -- The collar had reported_version active at this time or later.
    ADD previous_seen_at float8,
    ADD unfenced_since float8;
UPDATE contacts SET (longitude, latitude, position_at) = (NULL, NULL, NULL) WHERE (longitude, latitude) = (0, 0);
UPDATE contacts SET unfenced_since = seen_at WHERE containment < 2;
INSERT INTO incidents (dev_eui, kind, started_at, version, position)
SELECT dev_eui, 'unfenced', seen_at, reported_version, nullif(ARRAY[longitude, latitude], '{NULL,NULL}')
FROM contacts WHERE containment < 2;

-- An escape in progress continues. Its session is unknown, so the next live inside report ends it.
UPDATE contacts SET escaped_at = least(escaped_at, seen_at) WHERE containment = 3;
INSERT INTO incidents (dev_eui, kind, started_at, version, escape)
SELECT dev_eui, 'escaped', escaped_at, reported_version,
    json_build_object('first', report, 'last', report, 'position', NULL)
FROM contacts, json_build_array(0, -1, 0, false, escaped_at, coalesce(reported_version, 0), 3, NULL) AS report
WHERE containment = 3;
ALTER TABLE contacts DROP escaped_at;
