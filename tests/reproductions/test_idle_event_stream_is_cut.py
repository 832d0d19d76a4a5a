"""ST15: an event stream without events must end regularly after 30 s (docs/reference/api.md#events).

Steps: open 20 streams of a ranch without events, through the load balancer, and read them to their end.
Expected: each has comments while it is idle, and a complete response.
Bug: the streams were silent for nginx's read timeout, which also is 30 s, so it cut nearly all of them.
"""

import http.client
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.violations import assert_no_violations

STREAM_COUNT = 20


def read_stream(ranch):
    """Return the violation, or None."""
    with closing(http.client.HTTPConnection(ranch.cluster.url.removeprefix("http://"))) as connection:
        headers = {"Authorization": f"Bearer {ranch.cluster.admin_token}"}
        connection.request("GET", f"/v1/ranches/{ranch.ranch_id}/events/stream", headers=headers)
        response = connection.getresponse()
        assert response.status == 200
        try:
            return None if b"\n:" in response.read() else "the stream was silent"
        except http.client.IncompleteRead:
            return "the stream was cut"


def test_idle_event_stream_is_cut(shared_cluster):
    with ThreadPoolExecutor(STREAM_COUNT) as executor:
        assert_no_violations(filter(None, executor.map(read_stream, [Ranch(shared_cluster)] * STREAM_COUNT)))
