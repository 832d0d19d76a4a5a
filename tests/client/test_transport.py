"""Retries and failover of the client, against servers with scripted responses."""

import asyncio
import contextlib
import json
import re
import ssl
import subprocess
import sys

import pytest

from cuesta.client.api import CuestaClient
from cuesta.client.transport import ApiError, InvalidArgumentError, RetryPolicy, UnavailableError
from cuesta.deploy.credentials import TlsIdentity
from cuesta.schema.proof import ProofSubject

DISCONNECT = b""
NO_RESPONSE = None


def build_response(status, body=None, retry_after=None):
    problem = {"title": "", "status": status, "detail": "the cause", "code": "code"}
    content = json.dumps(body or problem)
    header = f"Retry-After: {retry_after}\r\n" if retry_after else ""
    return f"HTTP/1.1 {status} -\r\n{header}Connection: close\r\n\r\n{content}".encode()


@contextlib.asynccontextmanager
async def serve_responses(*responses, tls_context=None):
    """Yield a URL that answers with `responses` in order, and the list of the request heads that it got."""
    heads = []

    async def handle_connection(reader, writer):
        with contextlib.closing(writer):
            heads.append((await reader.readuntil(b"\r\n\r\n")).decode())
            response = responses[len(heads) - 1]
            if response is NO_RESPONSE:
                await reader.read()
            else:
                writer.write(response)

    async with await asyncio.start_server(handle_connection, "127.0.0.1", ssl=tls_context) as server:
        yield f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}", heads


async def send_write(urls, **policy):
    """Send one write, and return its attempts and the delays between them."""
    attempts, delays = [], []

    async def record_delay(delay_s):
        delays.append(delay_s)

    retry = RetryPolicy(sleep=record_delay, **policy)
    async with CuestaClient(urls, "token", retry=retry, on_attempt=attempts.append) as client:
        await client.select_ranch("loma").retire_collar("0" * 16)
    return attempts, delays


async def test_a_write_is_repeated_across_urls_with_one_key_until_it_is_answered():
    async with (
        serve_responses(DISCONNECT, build_response(502, "<html>")) as (first_url, first_heads),
        serve_responses(build_response(503, retry_after=7), build_response(200)) as (
            second_url,
            second_heads,
        ),
    ):
        attempts, delays = await send_write([first_url, second_url])
    assert [attempt.status for attempt in attempts] == [None, 503, 502, 200]
    assert delays[1] == 7
    keys = re.findall(r"(?i)idempotency-key: (\S+)", "".join(first_heads + second_heads))
    assert keys == [attempts[0].request.idempotency_key] * 4


async def test_a_silent_server_is_abandoned_after_the_attempt_timeout():
    async with (
        serve_responses(NO_RESPONSE) as (silent_url, _),
        serve_responses(build_response(200)) as (url, _),
    ):
        attempts, _ = await send_write([silent_url, url], attempt_timeout_s=2)
    assert [attempt.status for attempt in attempts] == [None, 200]


async def test_a_silent_server_is_abandoned_sooner_if_there_is_another():
    async with (
        serve_responses(NO_RESPONSE) as (silent_url, _),
        serve_responses(build_response(200)) as (url, _),
        asyncio.timeout(60),
    ):
        attempts, _ = await send_write([silent_url, url], attempt_timeout_s=600, failover_timeout_s=0.5)
    assert [attempt.status for attempt in attempts] == [None, 200]


async def test_a_new_request_avoids_a_server_that_leaves_an_earlier_one_unanswered(monkeypatch):
    monkeypatch.setattr("cuesta.client.transport._SILENCE_TIMEOUT_S", 0)
    attempts = []
    async with (
        serve_responses(NO_RESPONSE) as (silent_url, silent_heads),
        serve_responses(*[build_response(200)] * 2) as (url, _),
        CuestaClient(
            [silent_url, url], "token", retry=RetryPolicy(failover_timeout_s=2), on_attempt=attempts.append
        ) as client,
    ):
        ranch = client.select_ranch("loma")
        await asyncio.gather(ranch.retire_collar("0" * 16), ranch.retire_collar("1" * 16))
    assert len(silent_heads) == 1
    assert sorted(attempt.status or 0 for attempt in attempts) == [0, 200, 200]


async def test_url_that_timed_out_is_skipped_after_a_503():
    async with (
        serve_responses(NO_RESPONSE, NO_RESPONSE) as (silent_url, _),
        serve_responses(build_response(503), build_response(200)) as (url, _),
    ):
        attempts, _ = await send_write([silent_url, url], attempt_timeout_s=2)
    assert [attempt.status for attempt in attempts] == [None, 503, 200]


@pytest.mark.parametrize(
    ("failure", "slow_count"), [(DISCONNECT, 1), (DISCONNECT, 2), (build_response(503), 2)]
)
async def test_urls_that_timed_out_are_tried_again_if_the_only_other_one_fails(failure, slow_count):
    async with (
        serve_responses(*[NO_RESPONSE] * slow_count, build_response(200)) as (slow_url, _),
        serve_responses(*[failure] * 3, build_response(200)) as (failing_url, _),
    ):
        attempts, _ = await send_write([*[slow_url] * slow_count, failing_url], attempt_timeout_s=0.3)
    assert [attempt.base_url for attempt in attempts[slow_count:][:2]] == [failing_url, slow_url]


@pytest.mark.parametrize("status", [307, 409, 422, 429])
async def test_a_refusal_is_raised_without_a_retry(status):
    async with serve_responses(build_response(status)) as (url, heads):
        with pytest.raises(ApiError, match="the cause"):
            await send_write(url)
    assert len(heads) == 1


async def test_a_full_queue_is_awaited_on_request():
    async with serve_responses(build_response(429, retry_after=30), build_response(200)) as (url, _):
        _, delays = await send_write(url, wait_for_queue=True)
    assert delays == [30]


async def test_an_unknown_outcome_exposes_the_key_for_a_later_retry():
    async with serve_responses(DISCONNECT) as (url, heads):
        with pytest.raises(UnavailableError) as caught:
            await send_write(url, timeout_s=0)
    assert caught.value.attempt.request.idempotency_key in heads[0]


async def test_a_list_follows_its_cursor_on_the_url_that_answered():
    node = {"address": "a:1", "is_live": True, "ranch_count": 0, "collar_count": 0, "added_later": 1}
    pages = [build_response(200, {"items": [node], "next_cursor": cursor}) for cursor in ("a&b", None)]
    async with (
        serve_responses(DISCONNECT) as (failed_url, failed_heads),
        serve_responses(*pages) as (url, heads),
        CuestaClient([failed_url, url], "token") as client,
    ):
        assert len([each async for each in client.list_nodes()]) == 2
    assert heads[1].startswith("GET /v1/nodes?cursor=a%26b ")
    assert len(failed_heads) == 1


@pytest.mark.parametrize(("urls", "token"), [([], "a"), ("localhost:80", "a"), ("http://127.0.0.1", "a\nb")])
def test_an_invalid_url_or_token_is_refused_before_any_request(urls, token):
    with pytest.raises(InvalidArgumentError):
        CuestaClient(urls, token)


def test_a_script_exits_normally_although_the_native_thread_is_slow():
    script = """
import asyncio, time
from cuesta.client.api import CuestaClient
from cuesta.client.transport import RetryPolicy

class SlowLoop(asyncio.SelectorEventLoop):
    def call_soon_threadsafe(self, *arguments, **options):
        super().call_soon_threadsafe(*arguments, **options)
        for _ in range(200):
            time.sleep(0.0005)

with asyncio.Runner(loop_factory=SlowLoop) as runner:
    async def main():
        async with await asyncio.start_server(lambda _, writer: writer.close(), "127.0.0.1") as server:
            url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
            async with CuestaClient(url, "token", retry=RetryPolicy(timeout_s=0)) as client:
                await asyncio.gather(client.get_identity(), return_exceptions=True)

    runner.run(main())
"""
    subprocess.run([sys.executable, "-c", script], check=True)


async def test_a_refusal_that_ignores_the_key_does_not_decide_an_unanswered_write():
    def build_refusal(status, code):
        return build_response(status, {"title": "", "status": status, "detail": "", "code": code})

    responses = DISCONNECT, build_refusal(429, "too_many_requests"), build_refusal(401, "token_expired")
    async with serve_responses(*responses) as (url, heads):
        with pytest.raises(UnavailableError):
            await send_write([url])
    assert len(set(re.findall(r"(?i)attempt-time: (\S+)", "".join(heads)))) == 3


async def test_an_invalid_certificate_is_refused_at_once_unless_another_url_works(tmp_path):
    identity = TlsIdentity.generate(["127.0.0.1"])
    (tmp_path / "identity.pem").write_text(identity.certificate + identity.private_key)
    tls_context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    tls_context.load_cert_chain(tmp_path / "identity.pem")
    async with (
        serve_responses(tls_context=tls_context) as (url, _),
        serve_responses(build_response(200)) as (working_url, _),
    ):
        untrusted_url = url.replace("http:", "https:")
        with pytest.raises(ApiError, match="invalid peer certificate"):
            await send_write([untrusted_url], timeout_s=5)
        attempts, _ = await send_write([untrusted_url, working_url])
    assert [attempt.status for attempt in attempts] == [None, 200]


def build_proxy_response(status, retry_after=1):
    head = (
        f"HTTP/1.1 {status} -\r\nContent-Type: text/html\r\nRetry-After: {retry_after}\r\nConnection: close"
    )
    return f"{head}\r\n\r\n<html>".encode()


async def test_a_proxys_retry_after_does_not_delay_the_next_url():
    async with (
        serve_responses(build_proxy_response(503, 3600)) as (proxy_url, _),
        serve_responses(build_response(200)) as (url, _),
    ):
        _, delays = await send_write([proxy_url, url])
    assert sum(delays) < 1


async def test_no_delay_outlasts_the_retry_timeout():
    async with serve_responses(build_response(503, retry_after=3600), build_response(200)) as (url, _):
        _, delays = await send_write(url, timeout_s=60)
    assert sum(delays) <= 60


@pytest.mark.parametrize(
    "responses",
    [[build_proxy_response(500)], [build_proxy_response(524)], [DISCONNECT, build_proxy_response(429)]],
)
async def test_a_write_is_repeated_after_a_proxys_own_error(responses):
    async with serve_responses(*responses, build_response(200)) as (url, _):
        attempts, _ = await send_write(url)
    assert attempts[-1].status == 200


@pytest.mark.parametrize(
    "responses",
    [
        [build_response(500)],
        [build_proxy_response(200)] * 3,
        [build_proxy_response(403)] * 3,
        [build_proxy_response(403), build_response(403)],
        [DISCONNECT, build_response(403)],
        [DISCONNECT, *[build_proxy_response(404)] * 3],
        [DISCONNECT, *[build_proxy_response(302)] * 3],
    ],
)
async def test_a_write_that_may_be_saved_is_reported_as_neither_saved_nor_refused(responses):
    async with serve_responses(*responses) as (url, _):
        with pytest.raises(UnavailableError):
            await send_write(url)


async def test_a_recorded_refusal_decides_an_unanswered_write():
    async with serve_responses(DISCONNECT, build_response(409)) as (url, _):
        with pytest.raises(ApiError):
            await send_write(url)


async def test_a_web_page_is_not_taken_for_an_export():
    async with serve_responses(build_proxy_response(200)) as (url, _), CuestaClient(url, "token") as client:
        with pytest.raises(ApiError, match="web page"):
            await client.select_ranch("loma").export_features("paddock", "kml")


@pytest.mark.parametrize("body", [b"", b'{"warnings": [', b"OK"])
async def test_a_truncated_or_replaced_success_is_repeated(body):
    truncated = b"HTTP/1.1 200 -\r\nConnection: close\r\n\r\n" + body
    async with serve_responses(truncated, build_response(200), truncated) as (url, _):
        attempts, _ = await send_write([url])
        assert [attempt.is_successful for attempt in attempts] == [False, True]
        with pytest.raises(UnavailableError, match="truncated"):
            await send_write([url], timeout_s=0)


async def test_a_truncated_json_export_is_no_result():
    truncated = b"HTTP/1.1 200 -\r\nContent-Type: application/json\r\nConnection: close\r\n\r\n{"
    async with (
        serve_responses(truncated) as (url, _),
        CuestaClient(url, "token", retry=RetryPolicy(0)) as client,
    ):
        with pytest.raises(UnavailableError, match="truncated"):
            await client.select_ranch("loma").export_proof(ProofSubject(herd_id="cows"))


@pytest.mark.parametrize("status", [200, 302, 403, 404, 429])
async def test_a_proxys_own_response_moves_a_write_to_the_next_url(status):
    async with (
        serve_responses(*[build_proxy_response(status)] * 2) as (proxy_url, _),
        serve_responses(build_response(503), build_response(200)) as (url, _),
    ):
        attempts, _ = await send_write([proxy_url, url])
    assert [attempt.status for attempt in attempts] == [status, 503, status, 200]


async def test_a_request_that_the_proxy_of_every_url_refuses_fails_before_the_timeout():
    async with (
        serve_responses(*[build_proxy_response(404)] * 4) as (first_url, first_heads),
        serve_responses(*[build_proxy_response(404)] * 4) as (second_url, second_heads),
        CuestaClient([first_url, second_url], "token") as client,
    ):
        with pytest.raises(ApiError, match="404"):
            await client.get_identity()
        assert len(first_heads) == len(second_heads) == 1
        with pytest.raises(UnavailableError, match="404"):
            await send_write([first_url, second_url])
    assert len(first_heads) == len(second_heads) == 4


async def test_a_write_is_repeated_after_a_proxys_rate_limit():
    async with serve_responses(build_proxy_response(429), build_response(200)) as (url, _):
        attempts, _ = await send_write(url)
    assert [attempt.status for attempt in attempts] == [429, 200]
