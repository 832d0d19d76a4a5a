"""Stand-ins for the servers' APIs on loopback sockets. Their responses have the shapes of the real ones."""

import asyncio
import contextlib
import json

import grpc
from chirpstack_api import api
from google.protobuf.empty_pb2 import Empty
from starlette.requests import Request
from starlette.responses import JSONResponse

from cuesta.simulator.run.http_server import serve_application

API_KEY = "test-key"


class FakeTts:
    def __init__(self):
        self.url = None
        self.requests = []  # Each element is a path and a JSON body.
        self.queue_status = 200
        self.queue = []
        self.statuses_by_path = {}  # Every request whose path contains a key gets that key's status.
        self.rate_limited_count = 0  # This many of the next requests get 429.
        self.delay_s = 0
        self.devices = []
        self.mac_parameters = {"rx1_delay": 5, "rx2_data_rate_index": 3}
        self.webhook = None
        self.gateways = []
        self.skips_payload_crypto = False
        self.application_rights = [
            "RIGHT_APPLICATION_DEVICES_READ",
            "RIGHT_APPLICATION_DEVICES_WRITE",
            "RIGHT_APPLICATION_DEVICES_WRITE_KEYS",
            "RIGHT_APPLICATION_TRAFFIC_READ",
            "RIGHT_APPLICATION_TRAFFIC_DOWN_WRITE",
        ]
        self.connection_statistics = None
        self.gateway_rights = ["RIGHT_GATEWAY_INFO"]

    def add_device(self, dev_eui, attributes):
        self.devices.append(
            {"ids": {"device_id": f"eui-{dev_eui.lower()}", "dev_eui": dev_eui}, "attributes": attributes}
        )

    @contextlib.asynccontextmanager
    async def serve(self):
        async with serve_application(self, "127.0.0.1") as self.url:
            yield self

    async def __call__(self, scope, receive, send):
        request = Request(scope, receive)
        body = json.loads(await request.body() or "null")
        self.requests.append((scope["raw_path"].decode(), body))
        await asyncio.sleep(self.delay_s)
        status, content = self._route_request(request, body)
        return await JSONResponse(content, status, {"Location": "/redirected"})(scope, receive, send)

    def _route_queue_request(self, request_line, body):
        statuses = (status for key, status in self.statuses_by_path.items() if key in request_line)
        if (status := next(statuses, self.queue_status)) != 200:
            return status, {"message": "queue response"}
        if body is None:
            return 200, {"downlinks": self.queue} if self.queue else {}
        if request_line.endswith("/replace"):
            self.queue = []
        self.queue = [*self.queue, *body["downlinks"]]
        return 200, {}

    def _route_request(self, request, body):
        path = request.url.path
        if request.headers["authorization"] != f"Bearer {API_KEY}":
            return 401, {"message": "invalid token"}
        if self.rate_limited_count:
            self.rate_limited_count -= 1
            return 429, {"message": "rate limit exceeded"}
        if "/down" in path:
            return self._route_queue_request(f"{request.method} {path}", body)
        if path == "/api/v3/as/webhooks/collars/cuesta":
            self.webhook = body["webhook"] if request.method == "PUT" else self.webhook
            return (200, self.webhook) if self.webhook else (404, {"message": "entity not found"})
        if content := {
            "/api/v3/applications/collars/rights": {"rights": self.application_rights},
            "/api/v3/as/applications/collars/link": {"skip_payload_crypto": self.skips_payload_crypto},
            "/api/v3/gateways": {"gateways": self.gateways},
            "/api/v3/gs/gateways/tts-mast/connection/stats": self.connection_statistics,
            "/api/v3/gateways/tts-mast": {"name": "Hill mast"},
            "/api/v3/gateways/tts-mast/rights": {"rights": self.gateway_rights},
        }.get(path):
            return 200, content
        can_read_devices = "RIGHT_APPLICATION_DEVICES_READ" in self.application_rights
        if path == "/api/v3/applications/collars/devices" and can_read_devices:
            limit, page = int(request.query_params["limit"]), int(request.query_params["page"])
            devices = self.devices[(page - 1) * limit : page * limit]
            return 200, {"end_devices": devices} if devices else {}
        if path.startswith("/api/v3/ns/applications/collars/devices/"):
            return 200, {
                "mac_state": {"desired_parameters": self.mac_parameters}
            } if self.mac_parameters else {}
        return 403, {"message": "no rights for application"}


class FakeChirpStack:
    def __init__(self):
        self.url = None
        self.requests = []
        self.queue_code = None
        self.answers_reads = asyncio.Event()
        self.queue = []
        self.delay_s = 0
        self.devices = []
        self.profile = api.DeviceProfile(name="collar", rx1_delay=5)
        self.integration = None

    def add_device(self, dev_eui, attributes):
        self.devices.append(api.DeviceListItem(dev_eui=dev_eui.lower(), tags=attributes))

    @contextlib.asynccontextmanager
    async def serve(self):
        devices = api.DeviceServiceServicer()
        profiles = api.DeviceProfileServiceServicer()
        devices.Enqueue = devices.FlushQueue = devices.DeleteQueueItem = self._update_queue
        devices.GetActivation = self._get_activation
        devices.List = self._list_devices
        profiles.Get = self._get_profile
        profiles.ListAdrAlgorithms = self._list_adr_algorithms
        applications = api.ApplicationServiceServicer()
        applications.Get = self._get_application
        applications.GetHttpIntegration = self._get_integration
        applications.CreateHttpIntegration = applications.UpdateHttpIntegration = self._set_integration
        gateways = api.GatewayServiceServicer()
        gateways.Get = self._get_gateway
        server = grpc.aio.server()
        api.add_GatewayServiceServicer_to_server(gateways, server)
        api.add_DeviceServiceServicer_to_server(devices, server)
        api.add_DeviceProfileServiceServicer_to_server(profiles, server)
        api.add_ApplicationServiceServicer_to_server(applications, server)
        self.url = f"http://127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
        await server.start()
        yield self
        await server.stop(grace=None)

    async def _update_queue(self, request, context):
        if dict(context.invocation_metadata())["authorization"] != f"Bearer {API_KEY}":
            await context.abort(grpc.StatusCode.UNAUTHENTICATED)
        self.requests.append(request)
        if self.queue_code:
            await context.abort(self.queue_code, "queue response")
        await asyncio.sleep(self.delay_s)
        if isinstance(request, api.FlushDeviceQueueRequest) or getattr(request, "flush_queue", False):
            self.queue.clear()
        queued_ids = [item.id for item in self.queue]
        if isinstance(request, api.EnqueueDeviceQueueItemRequest):
            if request.queue_item.id in queued_ids:
                await context.abort(grpc.StatusCode.INTERNAL, "duplicate key value")
            self.queue.append(request.queue_item)
            return api.EnqueueDeviceQueueItemResponse()
        if isinstance(request, api.DeleteDeviceQueueItemRequest):
            if request.id not in queued_ids:
                await context.abort(grpc.StatusCode.NOT_FOUND)
            del self.queue[queued_ids.index(request.id)]
        return Empty()

    async def _get_activation(self, request, context):
        self.requests.append(request)
        if self.queue_code:
            await context.abort(self.queue_code, "activation response")
        await self.answers_reads.wait()
        return api.GetDeviceActivationResponse()

    async def _list_devices(self, request, context):
        return api.ListDevicesResponse(result=self.devices[request.offset : request.offset + request.limit])

    async def _get_profile(self, request, context):
        return api.GetDeviceProfileResponse(device_profile=self.profile)

    async def _list_adr_algorithms(self, request, context):
        if dict(context.invocation_metadata())["authorization"] != f"Bearer {API_KEY}":
            await context.abort(grpc.StatusCode.UNAUTHENTICATED)
        return api.ListDeviceProfileAdrAlgorithmsResponse()

    async def _get_gateway(self, request, context):
        if request.gateway_id != "chirpstack-mast":
            await context.abort(grpc.StatusCode.NOT_FOUND)
        return api.GetGatewayResponse(gateway=api.Gateway(name="Hill mast"))

    async def _get_application(self, request, context):
        return api.GetApplicationResponse()

    async def _get_integration(self, request, context):
        if self.integration is None:
            await context.abort(grpc.StatusCode.NOT_FOUND)
        return api.GetHttpIntegrationResponse(integration=self.integration)

    async def _set_integration(self, request, context):
        if self.integration is not None and isinstance(request, api.CreateHttpIntegrationRequest):
            await context.abort(grpc.StatusCode.ALREADY_EXISTS)
        self.integration = request.integration
        return Empty()
