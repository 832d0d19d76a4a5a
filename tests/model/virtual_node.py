"""A real node and its API in this process, with no input that the steps of a sequence do not determine."""

import asyncio
import contextlib
import hashlib
import inspect
import sys
from dataclasses import replace
from functools import cache
from random import Random
from unittest.mock import patch
from urllib.parse import unquote, urlencode

import cachetools

from cuesta.api.app import create_app
from cuesta.api.context import ApiContext
from cuesta.geometry.files.collars import items as collar_items
from cuesta.geometry.files.collars import worker as collar_worker
from cuesta.geometry.files.maps import items as map_items
from cuesta.geometry.files.maps import worker as map_worker
from cuesta.integrations.multicast_client import MulticastClient
from cuesta.integrations.queue_client import QueueClient
from cuesta.node.http.app import NodeApp
from cuesta.node.node import Node
from cuesta.reconciler.settings import DeliverySettings
from cuesta.service.overload import WORKER_POOL_SIZE
from cuesta.service.runtime.clock import VerifiedClock
from cuesta.service.runtime.tasks import BackgroundTasks
from cuesta.service.settings import NodeSettings
from cuesta.simulator.run.queue_api import serve_queue_api
from cuesta.storage.connection.database import Database
from cuesta.storage.errors import StoreUnavailableError
from tests.model.timers import Timers
from tests.model.virtual_database import VirtualDatabase
from tests.model.virtual_time import SingleThreadedLoop, VirtualTime

# Ids, groups and tokens have separate streams, so that a further connection changes no group's phase.
_ENTROPY_SOURCES = ("os.urandom", "random._urandom", "secrets._sysrand.randbytes")
_SETTINGS = NodeSettings(
    host="127.0.0.1",
    port=1,  # Nothing binds this port, and no peer exists that would connect to it.
    node_address="127.0.0.1:1",
    database_url="",
    admin_token="administrator-token",
    webhook_token="network-server-token",
    node_token="token-of-other-nodes",
    fleet_key=bytes(range(32)),
    signing_key=bytes(range(32, 64)),
    network_server_key="queue-key",
    delivery=DeliverySettings(),
)


class VirtualNode:
    """The system clock and the database's clock show the simulated time. The monotonic clock is virtual."""

    epoch = 1_800_000_000
    contact_write_timeout_s = 1.2  # A node starts to write its batch of contacts every 0.5 s.
    admin_token = _SETTINGS.admin_token
    webhook_token = _SETTINGS.webhook_token
    fleet_key = _SETTINGS.fleet_key
    handle_queue_request = handle_multicast_request = None

    def __init__(self, database_url, directory):
        self.database_url = database_url
        self.directory = directory
        self.timers = Timers()
        self.response_digest = hashlib.sha256()  # This covers every response and its virtual time.
        self._virtual_time = VirtualTime()
        self._task_errors = []
        self._entropy_streams = {name: Random(name) for name in _ENTROPY_SOURCES}
        self._true_time = self._backend_time = float(self.epoch)

    def run_coroutine(self, coroutine):
        """Run `coroutine` in virtual time. Meanwhile the patches apply to the whole process."""

        async def run_with_database():
            async with VirtualDatabase(self._virtual_time, self.database_url) as database:
                with patch("asyncpg.connect", database.connect):
                    return await coroutine

        _clear_record_caches()
        with contextlib.ExitStack() as stack:
            for each in self._list_patches():
                stack.enter_context(each)
            with asyncio.Runner(loop_factory=lambda: SingleThreadedLoop(self._virtual_time)) as runner:
                return runner.run(run_with_database())

    def _list_patches(self):
        async def skip_measurement(*_):
            """Simulated time jumps, which a node would take for a step of its system clock."""

        def record_failure(_, task_name, error, **__):
            if not isinstance(error, StoreUnavailableError):
                self._task_errors.append(error)

        return [
            patch.object(BackgroundTasks, "record_failure", record_failure),
            patch("time.monotonic", self._virtual_time.read_monotonic_clock),
            patch("time.time", lambda: self._true_time),
            *(patch(name, stream.randbytes) for name, stream in self._entropy_streams.items()),
            patch.object(VerifiedClock, "measure_skew", skip_measurement),
            _bypass_subprocess(collar_items, collar_worker.read_collar_list),
            _bypass_subprocess(map_items, map_worker.read_map),
            *(
                patch.object(client, name, self._virtual_time.serialize_calls(method))
                for client in (QueueClient, MulticastClient)
                for name, method in inspect.getmembers(client, inspect.iscoroutinefunction)
                if not name.startswith("_")
            ),
        ]

    @contextlib.asynccontextmanager
    async def serve_requests(self):
        async with serve_queue_api(
            "tts",
            _SETTINGS.network_server_key,
            self.handle_queue_request,
            handle_multicast=self.handle_multicast_request,
        ) as queue_url:
            settings = replace(_SETTINGS, database_url=self.database_url, network_server_url=queue_url)
            async with (
                contextlib.aclosing(Node(settings, self)) as node,
                Database(self.database_url, WORKER_POOL_SIZE) as api_database,
            ):
                api_database.add_change_listener(
                    lambda ranch_id: asyncio.get_running_loop().call_later(
                        self._virtual_time.draw_latency_s(), node.announce_change, ranch_id
                    )
                )
                api = _create_api()
                api.state.context = ApiContext(api_database, settings, node.live_view, node.clock)
                self._application = NodeApp(node, api)
                await node.load_initial_state()
                await node.join_cluster()
                yield

    def set_timing(self, seed, mean_latency_s):
        for name, stream in self._entropy_streams.items():
            stream.seed(f"{name} {seed}")
        self._virtual_time.latency_stream.seed(f"latency {seed}")
        self._virtual_time.mean_latency_s = mean_latency_s

    def set_time(self, now_s, lag_s):
        self._true_time = float(self.epoch + now_s)
        self._backend_time = self._true_time - lag_s

    def get_time(self, ranch_id):
        return self._backend_time

    async def start_timer(self, ranch_id, expires_at):
        has_expired, has_finished = asyncio.Event(), asyncio.Event()

        async def run_timer():
            await self.timers.sleep_until(expires_at - self.epoch)
            has_expired.set()
            await has_finished.wait()

        @contextlib.asynccontextmanager
        async def wait_for_expiry():
            await has_expired.wait()
            try:
                yield
            finally:
                has_finished.set()

        self.timers.start_task(run_timer())
        return wait_for_expiry()

    async def send_request(self, method, path, query, headers, body):
        """Return the status and the text of the response, or raise the error of a background task."""
        if self._task_errors:
            raise self._task_errors[0]
        headers = headers | {"content-length": str(len(body))}
        scope = {
            "type": "http",
            "method": method,
            "path": unquote(path),
            "query_string": urlencode(query).encode(),
            "headers": [(name.encode(), value.encode()) for name, value in headers.items()],
        }
        requests, responses = asyncio.Queue(), []
        requests.put_nowait({"type": "http.request", "body": body})

        async def record_message(message):
            responses.append(message)

        await self._application(scope, requests.get, record_message)
        await asyncio.sleep(self._virtual_time.draw_latency_s())
        content = b"".join(message.get("body", b"") for message in responses)
        self.response_digest.update(b"%r %b" % (self._virtual_time.now_s, content))
        return responses[0]["status"], content.decode()


@cache
def _create_api():
    """All sequences of a process share the routes, and each sets its own context."""
    return create_app(Database("postgresql://unused"), _SETTINGS, None, None)


def _bypass_subprocess(module, parse_file):
    """Starting the process that parses an uploaded file would take as long as the rest of a sequence."""
    return patch.object(module, "call_worker", lambda _, content, options, *__: parse_file(content, options))


def _clear_record_caches():
    """Every sequence issues the same ids, which the backend assumes to be unique."""
    for name, module in list(sys.modules.items()):
        if name.startswith(
            ("cuesta.storage.", "cuesta.api.", "cuesta.node.", "cuesta.service.", "cuesta.risk.")
        ):
            for value in vars(module).values():
                if isinstance(value, cachetools.Cache):
                    value.clear()
                elif hasattr(value, "cache_clear") and value.__module__ == name:
                    value.cache_clear()
