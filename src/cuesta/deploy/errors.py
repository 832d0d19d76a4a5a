"""The error type of the cluster package."""


class ClusterError(Exception):
    """A cluster cannot be configured, started or changed. The message is written for the operator."""
