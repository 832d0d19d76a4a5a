"""The gRPC client, against grpcio's server, directly and behind nginx."""

import asyncio
import contextlib
import socket
import subprocess

import grpc
import pytest

from cuesta.cluster.tasks import wait_until
from cuesta.deploy.programs import find_program
from cuesta.network.grpc_client import GrpcClient, GrpcError

METHOD_PATH = "/test.Echo/Echo"
# This nginx closes a connection after 150 requests, runs 20 at a time, and splits long headers over several
# frames.
NGINX_CONFIG = """
user root; daemon off; master_process off; pid nginx.pid; events {}
http {
    access_log off; client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .;
    scgi_temp_path .; uwsgi_temp_path .;
    server {
        listen 127.0.0.1:%d; http2 on; keepalive_requests 150; http2_max_concurrent_streams 20;
        location / { grpc_pass %s; grpc_buffer_size 64k; }
        location /down { return 502; }
    }
}
"""


async def echo_message(message, context):
    if message == b"fail":
        await context.abort(grpc.StatusCode.NOT_FOUND, "no cañada: 100%")
    if message == b"slow":
        await asyncio.sleep(60)
    if message == b"long headers":
        context.set_trailing_metadata([(f"key-{index}", "~" * 4000) for index in range(6)])
    return message


@contextlib.asynccontextmanager
async def serve_echo(port=0):
    handler = grpc.method_handlers_generic_handler(
        "test.Echo", {"Echo": grpc.unary_unary_rpc_method_handler(echo_message)}
    )
    server = grpc.aio.server(handlers=[handler])
    port = server.add_insecure_port(f"127.0.0.1:{port}")
    await server.start()
    yield port
    await server.stop(grace=None)


def open_client(port, timeout_s=30):
    return contextlib.closing(GrpcClient(f"http://127.0.0.1:{port}", "token", timeout_s))


@pytest.fixture
async def server_port():
    async with serve_echo() as port:
        yield port


@pytest.fixture
async def proxy_port(server_port, tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    (tmp_path / "nginx.conf").write_text(NGINX_CONFIG % (port, f"127.0.0.1:{server_port}"))
    arguments = "-p", tmp_path, "-c", "nginx.conf", "-e", "stderr"
    process = await asyncio.create_subprocess_exec(
        await find_program("nginx"), *arguments, stdin=subprocess.DEVNULL
    )

    async def is_listening():
        assert process.returncode is None
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    await wait_until("nginx listens", is_listening)
    yield port
    process.kill()
    await process.wait()


@pytest.fixture(params=["server_port", "proxy_port"])
def port(request):
    return request.getfixturevalue(request.param)


async def test_concurrent_calls_beyond_every_limit_get_their_own_responses(port):
    # These total 200 KB, three times the initial windows.
    messages = [b"%04d" % index * 100 for index in range(500)]
    with open_client(port) as client:
        assert await asyncio.gather(*(client.call(METHOD_PATH, each) for each in messages)) == messages


async def test_a_status_has_its_code_and_details(port):
    with open_client(port) as client:
        with pytest.raises(GrpcError, match="no cañada: 100%") as caught:
            await client.call(METHOD_PATH, b"fail")
        assert await client.call(METHOD_PATH, b"long headers") == b"long headers"
    assert caught.value.code == grpc.StatusCode.NOT_FOUND.value[0]


async def test_a_proxy_error_is_unavailable(proxy_port):
    with open_client(proxy_port) as client, pytest.raises(GrpcError, match="502") as caught:
        await client.call("/down", b"")
    assert caught.value.code == grpc.StatusCode.UNAVAILABLE.value[0]


async def test_calls_succeed_after_a_timeout(server_port):
    with open_client(server_port, timeout_s=1) as client:
        with pytest.raises((OSError, GrpcError)):  # The server has the same deadline.
            await client.call(METHOD_PATH, b"slow")
        assert await client.call(METHOD_PATH, b"") == b""


async def test_the_client_reconnects_to_a_restarted_server():
    with contextlib.ExitStack() as stack:
        async with serve_echo() as port:
            client = stack.enter_context(open_client(port))
            await client.call(METHOD_PATH, b"first")
        with pytest.raises(ConnectionError):
            await client.call(METHOD_PATH, b"second")
        async with serve_echo(port):
            assert await client.call(METHOD_PATH, b"third") == b"third"
