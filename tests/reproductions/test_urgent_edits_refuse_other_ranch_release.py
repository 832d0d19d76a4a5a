"""PLAN14: nothing refuses a release, and it does not wait for other work. CL6: releases get through an
overload.

Steps: a program of ranch A, with a farmer's token, keeps CONNECTION_COUNT (default 1500) urgent edits in
progress for 25 s, each the pen of one animal. Meanwhile the farmer of ranch B sends an emergency release
every second, each with a new key. Run it pinned to two cores: `taskset -c 0,1`.

Expected: each release gets 201.
Bug: 503 for 17 of 20 releases with one node, and for 5 of 20 with three. All ranches share the
urgent worker and its four database connections, in order of arrival.
CONTROL=1: the same edits are not urgent.
"""

import asyncio
import json
import resource
import time
import uuid
from collections import Counter
from urllib.parse import urlsplit

from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations

CONNECTION_COUNT, DURATION_S = 1500, 25


async def post_json(url, token, path, body):
    """Return the status and the problem's code."""
    address, content = urlsplit(url), json.dumps(body).encode()
    reader, writer = await asyncio.open_connection(address.hostname, address.port)
    writer.write(
        (
            f"POST {path} HTTP/1.0\r\nHost: {address.netloc}\r\nAuthorization: Bearer {token}\r\n"
            f"Idempotency-Key: {uuid.uuid4().hex}\r\nContent-Length: {len(content)}\r\n\r\n"
        ).encode()
        + content
    )
    head, _, response = (await reader.read()).partition(b"\r\n\r\n")
    writer.close()
    status = int(head.split()[1])
    return status, json.loads(response)["code"] if status >= 400 else None


def find_violations(cluster):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    ranch_a, ranch_b = Ranch(cluster, (2,) * 400), Ranch(cluster)
    token_a, token_b = (
        ranch.call_api("POST", "/tokens", {"name": "Farmer"})["token"] for ranch in (ranch_a, ranch_b)
    )
    for ranch in (ranch_a, ranch_b):
        ranch.save_edit(build_paddock(0))
    edit_outcomes, release_outcomes, deadline = Counter(), [], time.monotonic() + DURATION_S

    async def send_edits(index):
        body = {
            "dev_euis": [ranch_a.animals[index % 400].dev_eui],
            "geometry": build_paddock(1),
            "urgent": not IS_CONTROL,
        }
        while time.monotonic() < deadline:
            outcome = await post_json(cluster.url, token_a, f"/v1/ranches/{ranch_a.ranch_id}/edits", body)
            edit_outcomes[outcome] += 1
            if outcome[0] >= 400:
                await asyncio.sleep(1)  # The value of Retry-After.

    async def send_release(delay_s):
        await asyncio.sleep(delay_s)
        started_at = time.monotonic()
        outcome = await post_json(cluster.url, token_b, f"/v1/ranches/{ranch_b.ranch_id}/release", {})
        release_outcomes.append((*outcome, round(time.monotonic() - started_at, 1)))

    async def run_clients():
        await asyncio.gather(
            *map(send_edits, range(CONNECTION_COUNT)), *map(send_release, range(2, DURATION_S - 3))
        )

    asyncio.run(run_clients())
    print("edits of ranch A:", dict(edit_outcomes))
    print("releases of ranch B (status, code, duration_s):", release_outcomes)
    if refusals := [outcome for outcome in release_outcomes if outcome[0] != 201]:
        yield f"{len(refusals)} of {len(release_outcomes)} releases of ranch B were refused"


def test_urgent_edits_refuse_other_ranch_release():
    with start_cluster(node_count=1) as cluster:
        assert_no_violations(find_violations(cluster))
