"""The commands for a ranch's people, the cooperative's staff and one's own devices."""
