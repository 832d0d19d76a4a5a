"""The Things Stack v3: JSON webhooks and the HTTP API."""
