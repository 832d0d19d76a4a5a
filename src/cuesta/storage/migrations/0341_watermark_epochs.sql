-- See storage/escapes/recording_gaps.py. One row advances the watermarks of all ranches of a node.
CREATE TABLE watermark_epochs (
    epoch_id uuid PRIMARY KEY,
    complete_times float8[] NOT NULL,  -- Each by its ranch's clock.
    taken_at float8 NOT NULL  -- The same instant, by the system clock.
) WITH (fillfactor = 10, toast_tuple_target = 8160);

ALTER TABLE recording_watermarks ADD epoch_id uuid, ADD epoch_index integer;
CREATE INDEX ON recording_watermarks (epoch_id);
