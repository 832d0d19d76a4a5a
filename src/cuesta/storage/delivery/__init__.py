"""What a ranch's owner loads and commits: desired state, receipts, groups and rollouts."""
