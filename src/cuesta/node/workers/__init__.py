"""The processes that run the public API, so that it cannot delay webhooks (journal/api-isolation.md)."""
