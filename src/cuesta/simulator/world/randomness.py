"""Independent random streams, so that a change in one part of a run does not alter another part's draws."""

from random import Random


def create_stream(seed: int, *labels: str | int) -> Random:
    """Return the stream that `labels` name. It is the same in every process."""
    return Random("/".join(map(str, (seed, *labels))))


def draw_event(random_generator: Random, probability: float) -> bool:
    """Return True with `probability`. A probability of 0 leaves the stream unchanged."""
    return probability > 0 and random_generator.random() < probability


def draw_uuid(random_generator: Random) -> str:
    digits = f"{random_generator.getrandbits(120):030x}"
    return f"{digits[:8]}-{digits[8:12]}-4{digits[12:15]}-8{digits[15:18]}-{digits[18:]}"
