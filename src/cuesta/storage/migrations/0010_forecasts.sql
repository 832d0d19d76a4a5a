CREATE TABLE forecasts (
    forecast_id text COLLATE "C" PRIMARY KEY,
    created_at timestamptz NOT NULL DEFAULT now(),
    deadline_s float8 NOT NULL,
    running_until timestamptz NOT NULL,  -- The node that computes the forecast keeps extending this.
    ranches json
);
