-- A destination whose events are withheld is told so once, and no longer at each event.
ALTER TABLE recipients DROP announced_sequence, ADD is_withholding_announced boolean NOT NULL DEFAULT false;
