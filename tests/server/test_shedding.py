"""A node that is behind refuses other uplinks before acknowledgements."""

import asyncio

from cuesta.server import webhooks
from cuesta.server.admission import WEBHOOKS_PER_ITERATION
from cuesta.server.node import Node
from cuesta.server.settings import NodeSettings
from tests.support.node_harness import start_harness


async def test_a_late_uplink_is_refused_unless_it_acknowledges_a_fence(tmp_path, monkeypatch):
    monkeypatch.setattr(webhooks, "MAX_QUEUE_DELAY_S", -1)  # Every queued webhook is late.
    async with start_harness(tmp_path, node_count=1) as harness:
        collar = await harness.create_collar()
        await collar.receive_version(await collar.save_edit())
        report, acknowledgement = collar.sent_bodies[0], collar.build_uplink()
        [process] = harness.cluster.nodes
        await process.stop()
        # A node in this process gets all webhooks in one iteration of its event loop.
        node = Node(
            NodeSettings(
                host="127.0.0.1",
                port=0,
                node_address=process.endpoint.address,
                database_url=harness.cluster.database.url,
                admin_token="a" * 16,
                webhook_token="w" * 16,
                node_token="n" * 16,
                fleet_key=bytes(32),
                signing_key=bytes(32),
            )
        )
        await node.prepare()
        headers = {b"authorization": b"Bearer " + b"w" * 16}
        bodies = [report] * (WEBHOOKS_PER_ITERATION + 1) + [acknowledgement]
        *timely, late_report, late_acknowledgement = await asyncio.gather(
            *(node.webhook_endpoint.handle_webhook(collar.path, b"", headers, body) for body in bodies)
        )
        await node.aclose()
    assert not any(timely)
    assert late_report.code == "overloaded"
    assert late_acknowledgement is None
    assert node.metrics.registry.get_sample_value("cuesta_receipt_claims_total", {"outcome": "recorded"}) == 1
