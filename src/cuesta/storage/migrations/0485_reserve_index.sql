-- Each process's largest share is found without reading its other shares.
CREATE INDEX airtime_reserves_by_process ON airtime_reserves (process_id, fraction);
