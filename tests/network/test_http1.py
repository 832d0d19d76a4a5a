"""The HTTP/1.1 client, against a server that replies with given bytes."""

import asyncio
import contextlib
import socket

import pytest

from cuesta.network.http1 import Http1Client


@contextlib.asynccontextmanager
async def connect_to_server(reply, closes=False):
    """Yield a function that sends a request, and the server's connections."""
    writers = []

    async def answer_requests(reader, writer):
        writers.append(writer)
        with contextlib.closing(writer), contextlib.suppress(ConnectionResetError):
            while await reader.read(4096):
                for offset in range(0, len(reply), 7):
                    writer.write(reply[offset : offset + 7])
                    await asyncio.sleep(0)
                if closes:
                    break

    async with await asyncio.start_server(answer_requests, "127.0.0.1", 0) as server:
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        with contextlib.closing(Http1Client(url, "token")) as client:
            yield (
                lambda timeout_s=10: client.send_request(b"POST", b"/", b"text/plain", b"x", timeout_s),
                writers,
            )


@pytest.mark.parametrize(
    ("reply", "closes"),
    [
        (b"HTTP/1.1 200 OK\r\nContent-Length: 4\r\n\r\nbody", False),
        (b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nb\r\n3\r\nody\r\n0\r\n\r\n", False),
        (b"HTTP/1.1 103 Early Hints\r\n\r\nHTTP/1.1 200 OK\r\nContent-Length: 4\r\n\r\nbody", False),
        (b"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 4\r\n\r\nbody", True),
        (b"HTTP/1.0 200 OK\r\nServer: test\r\n\r\nbody", True),
    ],
)
async def test_each_framing_gives_the_body_and_reuses_an_open_connection(reply, closes):
    async with connect_to_server(reply, closes) as (send_request, connections):
        responses = [await send_request() for _ in range(3)]
    assert [(response.status, response.body) for response in responses] == [(200, b"body")] * 3
    assert len(connections) == (3 if closes else 1)


@pytest.mark.parametrize("reply", [b"", b"SSH-2.0\r\n", b"HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\nbody"])
async def test_an_invalid_or_truncated_response_is_a_connection_error(reply):
    async with connect_to_server(reply, closes=True) as (send_request, _):
        with pytest.raises(ConnectionError):
            await send_request()


async def test_a_connection_is_not_reused_after_a_timeout():
    async with connect_to_server(b"") as (send_request, connections):
        for _ in range(2):
            with pytest.raises(TimeoutError):
                await send_request(0.2)
    assert len(connections) == 2


async def test_a_timeout_resets_the_connection_so_that_the_request_is_not_retransmitted():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        client = Http1Client(f"http://127.0.0.1:{listener.getsockname()[1]}", "token")
        with contextlib.closing(client), pytest.raises(TimeoutError):
            await client.send_request(b"POST", b"/", b"text/plain", b"x", timeout_s=3)
        with (
            listener.accept()[0] as connection,
            connection.makefile("rb") as stream,
            pytest.raises(ConnectionResetError),
        ):
            await asyncio.to_thread(stream.read)
