"""A node that is behind refuses other uplinks before acknowledgements."""

import asyncio

from cuesta.server import overload
from cuesta.server.node import Node
from cuesta.server.runtime.clock import SystemClock
from cuesta.server.settings import NodeSettings
from tests.support.node_harness import start_harness


async def test_a_late_uplink_is_refused_unless_it_acknowledges_a_fence(tmp_path, monkeypatch):
    async with start_harness(tmp_path, node_count=1) as harness:
        collar = await harness.create_collar()
        await collar.receive_version(await collar.save_edit())
        report, acknowledgement = collar.sent_bodies[0], collar.build_uplink()
        [process] = harness.cluster.nodes
        await process.stop()
        node = Node(
            NodeSettings(
                host="127.0.0.1",
                port=0,
                node_address=process.endpoint.address,
                database_url=harness.cluster.database.url,
                admin_token="a" * 16,
                webhook_token="w" * 16,
                node_token="n" * 16,
                fleet_key=bytes.fromhex(harness.cluster.secrets.fleet_key),
                signing_key=bytes.fromhex(harness.cluster.secrets.signing_key),
            ),
            SystemClock(),
        )
        await node.prepare()

        async def send_webhook(body):
            response = asyncio.Future()
            node.webhook_endpoint.submit_webhook(
                collar.path, b"", b"Bearer " + b"w" * 16, b"", body, response.set_result
            )
            return await response

        timely_report = await send_webhook(report)
        monkeypatch.setattr(overload, "MAX_QUEUE_DELAY_S", -1)  # Every webhook is late.
        late_report, late_acknowledgement = await send_webhook(report), await send_webhook(acknowledgement)
        await node.aclose()
    assert timely_report is None
    assert late_report.code == "overloaded"
    assert late_acknowledgement is None
    assert node.metrics.registry.get_sample_value("cuesta_receipt_claims_total", {"outcome": "recorded"}) == 1
