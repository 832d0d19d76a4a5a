-- See storage.maintenance.lost_collars.
CREATE TABLE lost_collars (
    dev_eui text COLLATE "C" PRIMARY KEY,
    ranch_id text COLLATE "C" NOT NULL,
    herd_id text COLLATE "C" NOT NULL,
    animal_id text
);
