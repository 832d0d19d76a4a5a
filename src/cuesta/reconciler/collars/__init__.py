"""What a collar holds and has reported, from its uplinks."""
