"""Nearest-rank percentiles of durations. An event that never happened is inf, which JSON writes as null."""

from collections.abc import Iterable

from msgspec import Struct


class Percentiles(Struct, frozen=True):
    """All fields are None if there is no sample."""

    p50: float | None = None
    p99: float | None = None
    max: float | None = None


def compute_quantiles(samples: Iterable[float], percents: Iterable[int]) -> list[float]:
    """Return the sample at each of `percents` (1 to 100); an empty list if there is no sample."""
    ordered = sorted(samples)
    return [round(ordered[(percent * len(ordered) - 1) // 100], 3) for percent in percents if ordered]


def compute_percentiles(samples: Iterable[float]) -> Percentiles:
    return Percentiles(*compute_quantiles(samples, (50, 99, 100)))


def compute_ratio(numerator: float, denominator: float) -> float | None:
    return round(numerator / denominator, 6) if denominator else None
