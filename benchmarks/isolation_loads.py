"""The loads of benchmarks/isolation.py. Each is a coroutine that prepares its ranch, and returns the load."""

import asyncio
import math
from collections import Counter
from urllib.parse import urlsplit

import msgspec

from cuesta.client.transport import ClientError, Request, RetryPolicy, Transport


def make_circle(longitude, latitude, radius, corner_count=32):
    angles = [2 * math.pi * (index % corner_count) / corner_count for index in range(corner_count + 1)]
    ring = [[longitude + radius * math.cos(angle), latitude + radius * math.sin(angle)] for angle in angles]
    return {"type": "Polygon", "coordinates": [ring]}


class Loads:
    """Runs in its own process, so that it does not delay the measuring one."""

    def __init__(self, url, token):
        self._url = urlsplit(url)
        self._token = token
        self._transport = Transport([url], token, RetryPolicy(timeout_s=0), None)
        self._statuses = Counter()

    async def prepare_load(self, name):
        await self._call_api("PUT", name, {"name": name, "queue_limit": 100_000})
        self._requests = await getattr(self, f"prepare_{name}")(name)

    async def run_load(self, duration_s):
        """Repeat each request for `duration_s`, and return the count of each status."""

        async def repeat_request(send_request):
            while asyncio.get_running_loop().time() < end_time and await send_request():
                pass

        self._statuses.clear()
        self._end_time = end_time = asyncio.get_running_loop().time() + duration_s
        await asyncio.gather(*map(repeat_request, self._requests))
        return dict(self._statuses)

    async def prepare_nothing(self, ranch_id):
        return []

    async def prepare_stalled_webhooks(self, ranch_id):
        head = f"POST /v1/webhooks/tts/{ranch_id} HTTP/1.1\r\nHost: a\r\nContent-Length: 100\r\n\r\n{{"
        return [lambda: self._hold_connection(head)] * 1024

    async def prepare_collar_imports(self, ranch_id):
        async def prepare_import(number):
            await self._call_api("PUT", f"{ranch_id}{number}", {"name": ranch_id})
            rows = (f"0A{number:04X}{index:010X},herd-{index // 200},{index}" for index in range(100_000))
            content = "\n".join(["dev_eui,herd_id,animal_id", *rows]).encode()
            return lambda: self._upload_file(f"{ranch_id}{number}/imports/collars", content)

        return [await prepare_import(number) for number in range(3)]

    async def prepare_collar_lists(self, ranch_id):
        async def list_collars():
            query = {"limit": "10000"}
            while (page := await self._call_api("GET", f"{ranch_id}/collars", **query)).get("next_cursor"):
                query["cursor"] = page["next_cursor"]
            return True

        await self._register_collars(ranch_id, "0B", herd_size=500)
        return [list_collars] * 5

    async def prepare_large_edits(self, ranch_id):
        await self._register_collars(ranch_id, "0C", herd_size=50_000)
        return [lambda: self._save_edit(ranch_id)]

    async def prepare_hazards(self, ranch_id):
        await self._register_collars(ranch_id, "0D", herd_size=100, collar_count=100)
        for index in range(1000):
            geometry = make_circle(-4.51 + index % 32 / 1600, 40.19 + index // 32 / 1600, 0.0002, 100)
            await self._call_api(
                "PUT", f"{ranch_id}/hazards/{index}", {"name": str(index), "geometry": geometry}
            )
        return [lambda: self._save_edit(ranch_id)] * 4

    async def prepare_event_streams(self, ranch_id):
        head = f"GET /v1/ranches/{ranch_id}/events/stream HTTP/1.1\r\nHost: a\r\n"
        return [lambda: self._hold_connection(f"{head}Authorization: Bearer {self._token}\r\n\r\n")] * 3000

    async def prepare_large_imports(self, ranch_id):
        content = msgspec.json.encode(make_circle(-4.5, 40.2, 0.002)).ljust(16 * 2**20)
        return [lambda: self._upload_file(f"{ranch_id}/imports/paddocks", content, filename="a.geojson")] * 40

    async def _call_api(self, method, path, body=None, content_type="application/json", **query):
        content = msgspec.json.encode(body) if isinstance(body, dict) else body
        try:
            reply = await self._transport.send_request(
                Request(method, f"/v1/ranches/{path}", query, content, content_type)
            )
        except ClientError as error:
            self._statuses[error.attempt.status] += 1
            return {}
        self._statuses["2xx"] += 1
        return msgspec.json.decode(reply)

    async def _upload_file(self, path, content, **query):
        await self._call_api("POST", path, content, "application/octet-stream", **query)

    async def _save_edit(self, ranch_id):
        geometry = make_circle(-4.5, 40.2, 0.01 + self._statuses.total() / 1e5)
        return await self._call_api("POST", f"{ranch_id}/edits", {"herd_id": "0", "geometry": geometry})

    async def _register_collars(self, ranch_id, prefix, herd_size, collar_count=50_000):
        collars = [
            {"dev_eui": f"{prefix}{index:014X}", "herd_id": str(index // herd_size)}
            for index in range(collar_count)
        ]
        assert await self._call_api("POST", f"{ranch_id}/collars", {"collars": collars})

    async def _hold_connection(self, request):
        reader, writer = await asyncio.open_connection(self._url.hostname, self._url.port)
        writer.write(request.encode())
        await asyncio.sleep(self._end_time - asyncio.get_running_loop().time())
        writer.close()
        self._statuses[(await reader.readline())[9:12].decode() or None] += 1
