"""A ranch for browser tests, with collars that run the real firmware and report only when a test says so."""

import contextlib
import itertools
import time

from anyio.from_thread import start_blocking_portal

from cuesta.bench.tts_bodies import encode_uplink_copies
from cuesta.protocol.collar import Collar
from cuesta.protocol.fence import snap_point
from tests.support.fences import KEY
from tests.support.node_harness import start_harness
from tests.support.shapes import convert_offset, make_polygon, make_rectangle

TIME_ZONE = "Pacific/Fiji"
ORIGIN = (179.998, -16.8)  # The ranch spans the antimeridian.
PADDOCKS = {"Home": (0, 0, 400, 300), "Hill": (0, 300, 400, 600), "River": (600, 0, 1000, 300)}
ANIMALS = {"Bella": "cows", "Canción": "cows", "ES 0810 0017": "bulls", "Toro": "bulls"}
UPLINKS_PER_DELIVERY = 4

_identifiers = itertools.count(1)


@contextlib.contextmanager
def run_backend_in_thread(directory):
    """Yield a Harness with one node. Its `portal` runs coroutines on its event loop."""
    with (
        start_blocking_portal() as portal,
        portal.wrap_async_context_manager(start_harness(directory, node_count=1)) as harness,
    ):
        harness.portal = portal
        yield harness


class ConsoleRanch:
    def __init__(self, backend, http):
        self.id = f"ranch-{next(_identifiers)}"
        self.console_url = f"{backend.cluster.url}/console/"
        self.admin_token = backend.cluster.secrets.admin_token
        self.dev_euis = {}
        self._backend, self._http = backend, http
        self._firmware = {}
        self.call_api("PUT", "", name="La Loma", time_zone=TIME_ZONE)

    def add_examples(self):
        for animal_id, herd_id in ANIMALS.items():
            self.add_collar(animal_id, herd_id)
        for name, bounds in PADDOCKS.items():
            self.put_feature(f"paddocks/{name}", name, bounds)

    def call_api(self, method, path, token=None, **body):
        url = f"{self._backend.cluster.url}/v1/ranches/{self.id}{path}"
        headers = {"Authorization": f"Bearer {token or self.admin_token}"}
        response = self._http.fetch(url, method=method, headers=headers, data=body or None)
        assert response.ok, response.text()
        return response.json() if response.body() else None

    def list_items(self, collection):
        return self.call_api("GET", f"/{collection}")["items"]

    def create_token(self, name="Ana", **fields):
        return self.call_api("POST", "/tokens", name=name, **fields)

    def add_collar(self, animal_id, herd_id):
        dev_eui = self.dev_euis[animal_id] = f"{next(_identifiers):016X}"
        self._firmware[animal_id] = Collar(dev_eui, KEY)
        collar = {"dev_eui": dev_eui, "animal_id": animal_id, "herd_id": herd_id, "key": KEY.hex()}
        self.call_api("POST", "/collars", collars=[collar])

    def get_collar(self, animal_id):
        return self.call_api("GET", f"/collars/{self.dev_euis[animal_id]}")

    def put_feature(self, path, name, bounds):
        geometry = make_polygon(make_rectangle(*bounds), origin=ORIGIN)
        return self.call_api("PUT", f"/{path}", name=name, geometry=geometry)

    def move_herd(self, herd_id, paddock_id, **fields):
        """Save an edit as Luis, a colleague of the user."""
        token = self.create_token("Luis")["token"]
        return self.call_api("POST", "/edits", token, herd_id=herd_id, paddock_id=paddock_id, **fields)

    def sign_in(self, page, name="Ana", **fields):
        page.goto(f"{self.console_url}#token={self.create_token(name, **fields)['token']}")
        page.get_by_role("navigation", name="Sections").get_by_role("link").first.wait_for()

    def send_uplink(self, animal_id, offset_m=(100, 100)):
        """Report a position, and receive any downlink that the backend enqueues in response."""
        backend, firmware, dev_eui = self._backend, self._firmware[animal_id], self.dev_euis[animal_id]
        payload = firmware.build_report(snap_point(*convert_offset(*offset_m, origin=ORIGIN)), 90)
        gateways = [(f"{self.id}-gateway", -90)]
        [body] = encode_uplink_copies(self.id, dev_eui, time.time(), next(_identifiers), payload, 7, gateways)
        request_count = len(backend.queue_requests)
        response = backend.portal.call(backend.post, f"{backend.cluster.url}/v1/webhooks/tts/{self.id}", body)
        assert response.status == 204
        for request in backend.queue_requests[request_count:]:
            if request.dev_eui == dev_eui and request.items:
                firmware.receive_downlink(request.items[0].payload, time.time())

    def deliver_fences(self, *animal_ids):
        for index, animal_id in enumerate(animal_ids or self.dev_euis):
            for _ in range(UPLINKS_PER_DELIVERY):
                self.send_uplink(animal_id, (100 + 60 * index, 100 + 40 * index))
