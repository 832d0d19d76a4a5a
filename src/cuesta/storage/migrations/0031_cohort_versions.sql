-- Every version from this one on that was assigned to the collar is one of its present cohort, and the reverse.
-- Reading what most collars hold then needs no lookup of their periods.
ALTER TABLE collars ADD cohort_version integer NOT NULL DEFAULT 0;
UPDATE collars c SET cohort_version = last_version + 1 FROM ranches r WHERE r.ranch_id = c.ranch_id;
