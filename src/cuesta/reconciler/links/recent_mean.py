"""A mean that follows recent samples."""

from msgspec import Struct


class RecentMean(Struct, gc=False):
    """An arithmetic mean up to `sample_limit` samples, and an exponential one from there on."""

    value: float = 1.0
    sample_count: int = 0

    def add_sample(self, sample: float, sample_limit: int) -> None:
        if self.sample_count < sample_limit:
            self.sample_count += 1
        self.value += (sample - self.value) / self.sample_count
