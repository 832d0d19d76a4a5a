"""One backend node: ranch ownership, delivery, commits, and the workers that run the public API."""
