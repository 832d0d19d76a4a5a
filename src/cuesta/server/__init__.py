"""One backend node: public API, webhooks, ranch ownership and metrics."""
