"""The encoding of a scrape."""

from types import SimpleNamespace

from prometheus_client import generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily

from cuesta.node.observability.exposition import encode_metrics


def create_gauge(name, ranch_ids):
    family = GaugeMetricFamily(name, "Two\nlines.", labels=["ranch"])
    for ranch_id in ranch_ids:
        family.add_metric([ranch_id], len(ranch_id))
    return family


async def test_parts_of_a_family_are_encoded_like_the_whole():
    counter = CounterMetricFamily("requests", "Requests.", 1, created=2)
    parts = [create_gauge(name, ranch_ids) for ranch_ids in ([], ["north"], ["east"]) for name in "ab"]
    families = [create_gauge(name, ["north", "east"]) for name in "ab"]
    expected = generate_latest(SimpleNamespace(collect=lambda: [counter, *families]))
    assert await encode_metrics(SimpleNamespace(collect=lambda: [counter, *parts])) == expected
