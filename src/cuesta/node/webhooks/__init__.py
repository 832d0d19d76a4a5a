"""The stages of a webhook inside a node: admission, forwarding and ingestion."""
