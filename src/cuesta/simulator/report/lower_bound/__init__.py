"""A p99 rollout latency that no scheduler can beat. docs/scenarios.md states the argument."""
