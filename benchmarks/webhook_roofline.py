"""Measures the CPU time of each layer under a webhook, for comparison with `cuesta bench`.

Each server runs in its own process, saturated by 64 connections, and gets the body that `cuesta bench` sends.
"""

import asyncio
import multiprocessing
import socket
import time
import timeit
from datetime import datetime
from random import Random

import psutil
import uvicorn
import uvloop
from fastapi import FastAPI, Response
from pydantic import create_model

from cuesta.bench.fleet import Fleet
from cuesta.bench.http_pool import HttpPool
from cuesta.bench.network_server import NetworkServer
from cuesta.bench.plan import Traffic, plan_ranches
from cuesta.integrations.tts.webhook import parse_webhook

CONNECTION_COUNT = 64
DURATION_S = 3
[DEVICE] = Fleet(plan_ranches(1, seed=1), Traffic(), Random(1)).devices.values()
PAYLOAD, _ = DEVICE.build_report(1.8e9, Random(1))
_, [BODY] = NetworkServer(Traffic(), Random(1)).receive_uplink(DEVICE, PAYLOAD, 1.8e9)

# Only the fields that the node reads.
UplinkBody = create_model(
    "UplinkBody",
    received_at=datetime,
    end_device_ids=create_model("Ids", device_id=str, dev_eui=str, application_ids=dict[str, str]),
    uplink_message=create_model(
        "Message",
        received_at=datetime,
        f_port=int,
        f_cnt=int,
        frm_payload=str,
        rx_metadata=list[create_model("Metadata", gateway_ids=dict[str, str], rssi=float, snr=(float, 0))],
        settings=create_model("Settings", frequency=int, data_rate=dict),
    ),
)


def serve_without_parsing(listener):
    class Responder(asyncio.Protocol):
        def connection_made(self, transport):
            self.transport = transport

        def data_received(self, data):
            self.transport.write(b"HTTP/1.1 204 No Content\r\n\r\n")

    async def serve_forever():
        await (await asyncio.get_running_loop().create_server(Responder, sock=listener)).serve_forever()

    uvloop.run(serve_forever())


def serve_app(app, listener):
    options = dict.fromkeys(["access_log", "proxy_headers", "server_header", "date_header"], False)
    uvicorn.Server(uvicorn.Config(app, lifespan="off", log_config=None, **options)).run([listener])


def serve_empty_asgi(listener):
    async def handle_request(scope, receive, send):
        await receive()
        await send({"type": "http.response.start", "status": 204})
        await send({"type": "http.response.body"})

    serve_app(handle_request, listener)


def serve_empty_fastapi(listener):
    app = FastAPI()

    @app.post("/v1/webhooks/tts/{ranch_id}")
    async def handle_uplink(ranch_id: str, body: UplinkBody):
        return Response(status_code=204)

    serve_app(app, listener)


async def measure_server(url, pid):
    """Return the server's CPU seconds per request."""
    pool, statuses = HttpPool([url], "token", CONNECTION_COUNT), []

    def send_next(status, _scheduled_at):
        statuses.append(status)
        pool.post(b"/v1/webhooks/tts/ranch", BODY, 0, send_next)

    for _ in range(CONNECTION_COUNT):
        send_next(204, 0)
    samples = []
    for _ in range(2):  # The first interval is the warm-up.
        await asyncio.sleep(DURATION_S)
        samples.append((sum(psutil.Process(pid).cpu_times()[:2]), len(statuses)))
    assert set(statuses) == {204}
    return (samples[1][0] - samples[0][0]) / (samples[1][1] - samples[0][1])


def print_cost(name, cost_s):
    print(f"{name:<32}{cost_s * 1e6:6.1f} us {1 / cost_s:10,.0f} per CPU second")


def main():
    for name, serve in [
        ("socket read and write", serve_without_parsing),
        ("uvicorn, empty ASGI handler", serve_empty_asgi),
        ("FastAPI and pydantic, empty", serve_empty_fastapi),
    ]:
        with socket.create_server(("127.0.0.1", 0)) as listener:
            process = multiprocessing.Process(target=serve, args=(listener,), daemon=True)
            process.start()
            url = f"http://127.0.0.1:{listener.getsockname()[1]}"
            try:
                print_cost(name, uvloop.run(measure_server(url, process.pid)))
            finally:
                process.kill()
    count, duration_s = timeit.Timer(
        lambda: parse_webhook(BODY, b"", b""), timer=time.process_time
    ).autorange()
    print_cost(f"parsing {len(BODY)} bytes of JSON", duration_s / count)


if __name__ == "__main__":
    main()
