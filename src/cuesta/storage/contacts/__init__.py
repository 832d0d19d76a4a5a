"""The latest uplink of each collar."""
