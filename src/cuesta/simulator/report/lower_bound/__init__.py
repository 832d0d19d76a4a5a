"""A p99 rollout latency that no scheduler can beat. docs/reference/scenarios.md states the argument."""
