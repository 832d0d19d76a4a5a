"""API9: ApiError means a refusal, and an unknown outcome raises UnavailableError. api.md#retries says that
after a 429 other than queue_full or too_many_edits, another attempt "may have succeeded already".

Steps: the Python client saves an edit through a proxy. The API saves it, and the response is lost. The
repetition gets the proxy's own 429 (a rate limit). In a second case, the proxy replaces the API's 201 by
its own 500.
Expected: the saved edit, or UnavailableError.
Bug: ApiError, "The server refused the request", although the edit is saved and the herd moves.
Control: the proxy's own answers have status 503.
"""

import asyncio
import contextlib

from cuesta.client.api import CuestaClient
from cuesta.client.transport import ApiError, RetryPolicy, UnavailableError
from cuesta.schema.edits import EditRequest
from tests.reproductions.support.http_proxy import Proxy
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


async def save_edit(ranch, url):
    async with CuestaClient(url, ranch.cluster.admin_token, retry=RetryPolicy(timeout_s=10)) as client:
        await client.select_ranch(ranch.ranch_id).save_edit(
            EditRequest(herd_id="cows", geometry=build_paddock(1))
        )


def find_violations(cluster):
    for actions in (
        ["drop_response", (503 if IS_CONTROL else 429, {"Retry-After": "1"}, False)],
        [(503 if IS_CONTROL else 500, {}, True)],
    ):
        ranch = Ranch(cluster)
        proxy = Proxy(cluster.url, lambda *request: actions.pop(0) if actions else "forward")
        try:
            with contextlib.suppress(UnavailableError):
                asyncio.run(save_edit(ranch, proxy.url))
        except ApiError as error:
            if edit := ranch.get_herd()["current_edit"]:
                yield f"got ApiError({error}), but the edit is saved as version {edit['version']}"


def test_proxy_error_reported_as_refusal(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
