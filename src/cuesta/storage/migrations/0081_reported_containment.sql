-- This is the containment of the latest report. It differs from `containment` while an escape lasts.
ALTER TABLE contacts ADD reported_containment smallint;
