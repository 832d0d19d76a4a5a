"""A node for each design, with the real transport and parser, and a busy loop for a reconciler."""

import asyncio
import os
import sys
import time

import uvicorn
import uvloop

from cuesta.integrations.tts.webhook import parse_webhook
from cuesta.node.http.websocket import CHANNEL_KEY, CallbackProtocol
from cuesta.node.inbound import InboundConnections
from cuesta.node.webhooks.admission import Admission
from cuesta.service import overload
from cuesta.service.connections.messages import NodeStatus
from cuesta.service.http.listening import configure_server
from cuesta.service.runtime.tasks import BackgroundTasks
from cuesta.service.settings import DEFAULT_BATCH_INTERVAL_MS
from cuesta.service.webhooks.outcomes import OutcomeCounts
from cuesta.service.webhooks.priorities import Classifier
from cuesta.service.webhooks.webhook import Webhook

WORK_S = float(os.environ.get("WORK_S", "0"))


def handle_batch(batch):
    end_time = time.thread_time() + WORK_S * len(batch)
    while time.thread_time() < end_time:
        pass
    for webhook in batch:
        webhook.respond(None)


tasks = BackgroundTasks()
outcomes = OutcomeCounts()
classifier = Classifier()
admission = Admission(handle_batch, outcomes, DEFAULT_BATCH_INTERVAL_MS / 1000)


def update_flow_control(loop):
    admission.update_flow_control()
    loop.call_later(overload.TICK_INTERVAL_S, update_flow_control, loop)


class ProxiedNode:
    """An application for Granian. The proxy cannot read a report, so the node classifies and sheds."""

    _loop = None

    async def __rsgi__(self, scope, protocol):
        if self._loop is None:
            self._loop = asyncio.get_running_loop()
            update_flow_control(self._loop)
        event = parse_webhook(await protocol.read(), b"", b"")
        priority, _ = classifier.classify_event(event)
        response = self._loop.create_future()
        admission.add_webhook(Webhook(scope.path, event, priority, response.set_result, time.monotonic()))
        protocol.write(503 if await response else 204, [])


proxied_node = ProxiedNode()


async def serve_connections(port):
    status = NodeStatus(f"127.0.0.1:{port}", True, 0, 0, False, 0)
    connections = InboundConnections(admission, outcomes, tasks, lambda: status)

    async def accept_connection(scope, receive, send):
        await receive()
        await send({"type": "websocket.accept"})
        with connections.serve_connection(False, scope["state"][CHANNEL_KEY]):
            await receive()

    async def send_heartbeat():
        connections.send_status([], {})

    update_flow_control(tasks.start_periodic(send_heartbeat, overload.HEARTBEAT_INTERVAL_S).get_loop())
    config = configure_server(
        accept_connection,
        port=port,
        ws=CallbackProtocol,
        ssl_certfile="member.crt",
        ssl_keyfile="member.key",
    )
    await uvicorn.Server(config).serve()


if __name__ == "__main__":
    uvloop.run(serve_connections(int(sys.argv[1])))
