"""Independent random streams, so that a change in one part of a run does not alter another part's draws."""

from random import Random


def create_stream(seed: int, *labels: str | int) -> Random:
    """Return the stream that `labels` name. It is the same in every process."""
    return Random("/".join(map(str, (seed, *labels))))
