"""Known issues of the network server integrations, as strict expected failures."""

from base64 import b64decode
from contextlib import suppress

from msgspec import structs

from cuesta.integrations.errors import QueueOccupiedError
from cuesta.protocol.fence import Assignment
from tests.integrations.test_queue_client import ADDRESS, open_client
from tests.reconciler.harness import Ranch
from tests.reproductions.support.violations import IS_CONTROL, ViolationError, mark_open_bug
from tests.support.fences import create_paddock


@mark_open_bug()
async def test_a_fragment_queued_on_tts_completes_no_superseded_fence(tts):
    """P6: a collar gets the fence that the operations mean."""
    superseded, latest = Assignment(1, create_paddock(1)), Assignment(2, create_paddock(2))
    ranch = Ranch(network_server="tts")
    collar = ranch.add_collar(superseded)
    assert ranch.exchange_frames(collar)
    last_fragment = ranch.handle_event(ranch.build_uplink(collar)).queue_update
    async with open_client(tts.url) as client:
        if not IS_CONTROL:
            await client.update_queue("north", structs.replace(last_fragment, queue_address=ADDRESS))
        if update := ranch.update_record(collar, assignments=(latest,)):
            with suppress(QueueOccupiedError):
                await client.update_queue("north", structs.replace(update, queue_address=ADDRESS))
    assert collar.flash.active.version == 0
    ranch.build_uplink(collar)
    for item in tts.queue[:1]:  # The server answers an uplink with the head of the queue.
        collar.receive_downlink(b64decode(item["frm_payload"]), ranch.now)
    if collar.flash.active == superseded:
        raise ViolationError("the collar activated version 1 at an uplink after version 2 was assigned")
