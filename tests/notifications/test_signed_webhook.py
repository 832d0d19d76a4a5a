import asyncio
import contextlib
import logging
from logging.handlers import BufferingHandler

import pytest

from cuesta.notifications.errors import DeliveryError
from cuesta.notifications.model import Notification
from cuesta.notifications.signed_webhook import create_secret, post_notification


async def test_a_malformed_response_header_does_not_put_the_url_into_the_log(monkeypatch):
    async def answer_request(reader, writer):
        with contextlib.closing(writer):
            await reader.readuntil(b"[]}")
            writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\nmalformed header\r\n\r\n")

    handler = BufferingHandler(100)
    monkeypatch.setattr(logging.getLogger(), "handlers", [handler])
    async with await asyncio.start_server(answer_request, "127.0.0.1", 0) as server:
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}/hunter2"
        await asyncio.to_thread(
            post_notification, url, create_secret(), Notification("a", "A", "UTC", []), 30
        )
    assert not any("hunter2" in record.getMessage() for record in handler.buffer)


def test_a_host_with_an_empty_label_is_a_failed_delivery(monkeypatch):
    monkeypatch.setenv("no_proxy", "*")
    with pytest.raises(DeliveryError):
        post_notification("http://127.0.0..1/", create_secret(), Notification("a", "A", "UTC", []), 1)
