"""Latency samples, kept as one logarithmic histogram for each second of a run."""

import math
from collections import Counter
from dataclasses import dataclass, field
from typing import Literal, get_args

# A `receipt` is an uplink with a new receipt or an escape. `lag` is the lateness of a simulator's event loop.
Operation = Literal[
    "webhook",
    "uplink",
    "receipt",
    "enqueue",
    "edit",
    "read",
    "release",
    "timer",
    "group_frame",
    "console",
    "backlog",
    "lag",
]
OPERATIONS: tuple[Operation, ...] = tuple(
    name for name in get_args(Operation) if name != "lag"
)  # The benchmark's.

_BUCKETS_PER_DOUBLING = 32  # A percentile is rounded up by at most 2.2%.
_FAILED_BUCKET = 10**6  # A failure counts as an infinite latency.


@dataclass
class Summary:
    """Percentiles are in milliseconds, and None where they fall on a failure or there is no sample."""

    success_count: int
    failure_count: int
    p50_ms: float | None
    p99_ms: float | None
    p999_ms: float | None
    max_ms: float | None


@dataclass
class Samples:
    started_at: float = 0.0
    # The counts by second of scheduled time, and then by bucket.
    histograms: dict[int, dict[int, int]] = field(default_factory=dict)

    def record_success(self, scheduled_at: float, now: float) -> None:
        self._count_sample(
            scheduled_at, math.ceil(_BUCKETS_PER_DOUBLING * math.log2(max(now - scheduled_at, 1e-6)))
        )

    def record_failure(self, scheduled_at: float) -> None:
        self._count_sample(scheduled_at, _FAILED_BUCKET)

    def _count_sample(self, scheduled_at: float, bucket: int) -> None:
        histogram = self.histograms.setdefault(math.floor(scheduled_at - self.started_at), {})
        histogram[bucket] = histogram.get(bucket, 0) + 1


def summarize_samples(parts: list[Samples], seconds: range) -> Summary:
    histogram: Counter[int] = Counter()
    for part in parts:
        for second in seconds:
            histogram.update(part.histograms.get(second, {}))
    failure_count = histogram[_FAILED_BUCKET]
    percentiles = (_compute_percentile_ms(histogram, fraction) for fraction in (0.5, 0.99, 0.999, 1))
    return Summary(histogram.total() - failure_count, failure_count, *percentiles)


def _compute_percentile_ms(histogram: Counter[int], fraction: float) -> float | None:
    remaining_count = fraction * histogram.total()
    for bucket, count in sorted(histogram.items()):
        remaining_count -= count
        if remaining_count <= 0 and bucket != _FAILED_BUCKET:
            return round(1000 * math.exp2(bucket / _BUCKETS_PER_DOUBLING), 2)
    return None
