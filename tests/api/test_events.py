"""The event list and stream resume without a gap or a repetition."""

import json
import re

from cuesta.protocol.report import Containment
from tests.support.api import collect_items


async def test_events_resume_after_a_sequence_number(server, ranch):
    edit = await ranch.move_herd()
    await ranch.acknowledge_edit(edit)
    await ranch.check_rollouts()
    escape = {"reported_version": edit.version, "containment": Containment.ESCAPED}
    await ranch.report_contact(ranch.dev_euis[0], **escape)
    completion, ready, first_escape = await collect_items(ranch.client.list_events())
    assert (completion.type, completion.edit_id) == ("edit_complete", edit.id)
    assert await collect_items(ranch.client.list_events(ready.sequence)) == [first_escape]

    url = f"{server.url}/v1/ranches/{ranch.id}/events/stream"
    builder = server.http_client.get(url).bearer_auth(ranch.token)
    builder = builder.header("Last-Event-ID", str(ready.sequence)).streamed_read_buffer_limit(0)
    async with builder.build_streamed() as response:
        assert response.get_header("Content-Type").startswith("text/event-stream")
        await ranch.report_contact(ranch.dev_euis[1], **escape)
        text = ""
        while len(messages := re.findall(r"data: (.*)\nid: (\d+)\n", text)) < 2:
            text += bytes(await response.body_reader.read_chunk()).decode()
    assert [json.loads(data)["dev_eui"] for data, _ in messages] == ranch.dev_euis[:2]
    assert int(messages[0][1]) == first_escape.sequence
