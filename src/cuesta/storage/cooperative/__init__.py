"""Reads that span ranches: summaries, search, the event stream and forecasts."""
