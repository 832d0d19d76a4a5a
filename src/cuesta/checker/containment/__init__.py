"""P8, judged from the true positions of animals and from what their collars enforce."""
