-- Each ranch's owner and standby (cuesta.server.membership.placement). Like `nodes`, it describes one running
-- cluster, so a backup file omits it.
CREATE TABLE placement (
    is_only_row boolean PRIMARY KEY DEFAULT true CHECK (is_only_row),
    version bigint NOT NULL,
    cells bytea NOT NULL
);
