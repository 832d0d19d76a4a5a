-- A ranch's positions of a few seconds, in the order of their arrival. `hour` counts the hours since 1970, at the write.
CREATE TABLE recent_positions (
    ranch_id text COLLATE "C" NOT NULL,
    hour bigint NOT NULL,
    entries bytea NOT NULL
);
ALTER TABLE recent_positions ALTER entries SET STORAGE EXTERNAL;
CREATE INDEX ON recent_positions (ranch_id, hour);

-- The positions of one hour and one range of DevEUIs, sorted by collar and time, and compressed.
CREATE TABLE position_blocks (
    ranch_id text COLLATE "C" NOT NULL,
    hour bigint NOT NULL,
    first_dev_eui text COLLATE "C" NOT NULL,
    last_dev_eui text COLLATE "C" NOT NULL,
    block bytea NOT NULL
);
ALTER TABLE position_blocks ALTER block SET STORAGE EXTERNAL;
CREATE INDEX ON position_blocks (ranch_id, hour, first_dev_eui, last_dev_eui);
