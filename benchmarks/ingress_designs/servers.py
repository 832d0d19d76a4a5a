"""HTTP servers that answer at once. They give the least that any ingress can cost."""

import asyncio
import sys

import httptools
import uvicorn
import uvloop

from cuesta.integrations.tts.webhook import parse_webhook
from cuesta.service.http.asgi import send_no_content
from cuesta.service.http.listening import configure_server
from cuesta.service.webhooks.priorities import Classifier

NO_CONTENT = b"HTTP/1.1 204 No Content\r\n\r\n"
classifier = Classifier()


def classify_body(body):
    classifier.classify_event(parse_webhook(body, b"", b""))


class SocketResponder(asyncio.Protocol):
    def connection_made(self, transport):
        self.transport = transport

    def data_received(self, data):
        if data.startswith(b"POST "):
            self.transport.write(NO_CONTENT)


class ParsingResponder(SocketResponder):
    def __init__(self):
        self._parser = httptools.HttpRequestParser(self)
        self._body = b""

    def data_received(self, data):
        self._parser.feed_data(data)

    def on_body(self, body):
        self._body += body

    def on_message_complete(self):
        classify_body(self._body)
        self._body = b""
        self.transport.write(NO_CONTENT)


async def handle_asgi(scope, receive, send):
    body = b""
    while (message := await receive())["more_body"]:
        body += message["body"]
    classify_body(body + message["body"])
    await send_no_content(send)


async def handle_rsgi(scope, protocol):
    classify_body(await protocol.read())
    protocol.write(204, [])


async def serve_webhooks(name, port):
    if name == "uvicorn":
        await uvicorn.Server(configure_server(handle_asgi, port=port)).serve()
    else:
        protocol = SocketResponder if name == "socket" else ParsingResponder
        await (await asyncio.get_running_loop().create_server(protocol, "127.0.0.1", port)).serve_forever()


if __name__ == "__main__":
    uvloop.run(serve_webhooks(sys.argv[1], int(sys.argv[2])))
