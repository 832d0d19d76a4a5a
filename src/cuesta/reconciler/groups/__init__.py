"""Group delivery: one frame gives a fragment to many collars. Losing a group costs only time."""
