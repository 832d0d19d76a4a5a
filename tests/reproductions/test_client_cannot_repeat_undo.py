"""API9 and api.md#python-client: the key of an UnavailableError "lets you repeat the write later".

Steps: a herd was moved from A to B to C. `undo_herd_change` is saved, its response is lost, and the
client raises UnavailableError. Repeat the write, with the key if the method takes one.
Expected: the herd is in B.
Bug: the method takes no key (TypeError), and the only possible repetition undoes a second change: the
herd is in A.
Control: `undo_edit`, which takes the key.
"""

import asyncio
from functools import partial

from cuesta.client.api import CuestaClient
from cuesta.client.transport import RetryPolicy, UnavailableError
from tests.reproductions.support.http_proxy import Proxy
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


async def repeat_undo(ranch, edit_id):
    actions = iter(["drop_response"])
    proxy = Proxy(ranch.cluster.url, lambda *request: next(actions, "forward"))
    async with CuestaClient(proxy.url, ranch.cluster.admin_token, retry=RetryPolicy(timeout_s=0)) as client:
        operations = client.select_ranch(ranch.ranch_id)
        send_undo = (
            partial(operations.undo_edit, edit_id)
            if IS_CONTROL
            else partial(operations.undo_herd_change, "cows")
        )
        try:
            await send_undo()
        except UnavailableError as error:
            try:
                await send_undo(idempotency_key=error.attempt.request.idempotency_key)
            except TypeError:
                await send_undo()


def find_violations(cluster):
    ranch = Ranch(cluster)
    edits = [ranch.save_edit(build_paddock(index)) for index in range(3)]
    asyncio.run(repeat_undo(ranch, edits[2]["id"]))
    if ranch.get_herd()["current_edit"]["geometry"] == edits[0]["geometry"]:
        yield "the repetition undid a second change"


def test_client_cannot_repeat_undo(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
