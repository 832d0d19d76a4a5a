"""The error type of deployments and local clusters."""


class ClusterError(Exception):
    """A cluster cannot be configured, started or changed. The message is written for the operator."""
