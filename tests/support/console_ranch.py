"""A ranch for browser tests, with collars that run the real firmware and report only when a test says so."""

import contextlib
import datetime
import itertools
import time
from zoneinfo import ZoneInfo

from anyio.from_thread import start_blocking_portal

from cuesta.api.stalled_writes import PAUSE_REASON
from cuesta.protocol.capabilities import REFERENCE_CAPABILITIES
from cuesta.protocol.collar import Collar
from cuesta.protocol.fence import snap_point
from cuesta.protocol.v3.collar import Protocol3Collar
from tests.support.api import FORGET_FENCES, open_database
from tests.support.node_harness import start_harness
from tests.support.shapes import convert_offset, make_polygon, make_rectangle
from tests.support.uplinks import encode_uplink_copies

TIME_ZONE = "Pacific/Fiji"
ORIGIN = (179.998, -16.8)  # The ranch spans the antimeridian.
PADDOCKS = {"Home": (0, 0, 400, 300), "Hill": (0, 300, 400, 600), "River": (600, 0, 1000, 300)}
ANIMALS = {"Bella": "cows", "Canción": "cows", "ES 0810 0017": "bulls", "Toro": "bulls"}
MAX_UPLINKS_PER_DELIVERY = 10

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


def get_dawn(day_offset):
    day = datetime.datetime.now(ZoneInfo(TIME_ZONE)) + datetime.timedelta(days=day_offset)
    return day.replace(hour=6, minute=0, second=0, microsecond=0)


class ConsoleRanch:
    def __init__(self, backend, http):
        self.id = f"ranch-{next(_identifiers)}"
        self.gateway_id = f"{self.id}-gateway"
        self.console_url = f"{backend.cluster.url}/console/"
        self.admin_token = backend.cluster.secrets.admin_token
        self.dev_euis = {}
        self._backend = backend
        self._http = http
        self._firmware = {}
        self.call_api("PUT", "", name="La Loma", time_zone=TIME_ZONE)

    def add_examples(self):
        for animal_id, herd_id in ANIMALS.items():
            self.add_collar(animal_id, herd_id)
        for name, bounds in PADDOCKS.items():
            self.put_feature(f"paddocks/{name}", name, bounds)

    def run_with_database(self, function):
        async def run_function():
            async with open_database(self._backend.cluster.database.url) as database:
                return await function(database)

        return self._backend.portal.call(run_function)

    def forget_fences(self):
        self.run_with_database(lambda database: database.commit(FORGET_FENCES, self.id))

    def call_api(self, method, path, token=None, **body):
        url = f"{self._backend.cluster.url}/v1/ranches/{self.id}{path}"
        headers = {"Authorization": f"Bearer {token or self.admin_token}"}
        for _ in range(30):
            response = self._http.fetch(url, method=method, headers=headers, data=body or None)
            # A busy machine can pause the node. Any other stale attempt would be a bug.
            if response.status != 503 or PAUSE_REASON not in response.text():
                break
            time.sleep(1)
        assert response.ok, response.text()
        return response.json() if response.body() else None

    def list_items(self, collection):
        return self.call_api("GET", f"/{collection}")["items"]

    def create_token(self, name="Ana", **fields):
        return self.call_api("POST", "/tokens", name=name, **fields)

    def add_collar(self, animal_id, herd_id, firmware_version=None):
        """Return the collar's firmware, which runs protocol 3 if it has a version."""
        dev_eui = self.dev_euis[animal_id] = f"{next(_identifiers):016X}"
        key = bytes.fromhex(dev_eui * 2)
        self._firmware[animal_id] = (
            Protocol3Collar(dev_eui, key, firmware_version=firmware_version)
            if firmware_version
            else Collar(dev_eui, key, REFERENCE_CAPABILITIES)
        )
        collar = {"dev_eui": dev_eui, "animal_id": animal_id, "herd_id": herd_id, "key": key.hex()}
        self.call_api("POST", "/collars", collars=[collar])
        return self._firmware[animal_id]

    def get_collar(self, animal_id):
        return self.call_api("GET", f"/collars/{self.dev_euis[animal_id]}")

    def put_feature(self, path, name, bounds):
        geometry = make_polygon(make_rectangle(*bounds), origin=ORIGIN)
        return self.call_api("PUT", f"/{path}", name=name, geometry=geometry)

    def move_herd(self, herd_id, paddock_id, **fields):
        """Save an edit as Luis, a colleague of the user."""
        token = self.create_token("Luis")["token"]
        return self.call_api("POST", "/edits", token, herd_id=herd_id, paddock_id=paddock_id, **fields)

    def list_moves(self, herd_id):
        moves = self.call_api("GET", f"/herds/{herd_id}/plan")["moves"]
        return [
            (move["paddock_name"], datetime.datetime.fromisoformat(move["activate_at"])) for move in moves
        ]

    def sign_in(self, page, name="Ana", **fields):
        page.goto(f"{self.console_url}#token={self.create_token(name, **fields)['token']}")
        page.get_by_role("navigation", name="Sections").get_by_role("link").first.wait_for()

    def send_uplink(self, animal_id, offset_m=(100, 100), gateway_id=None, battery_percent=90):
        """Report a position, and return whether the collar received a downlink in response."""
        backend = self._backend
        firmware = self._firmware[animal_id]
        dev_eui = self.dev_euis[animal_id]
        payload = firmware.build_report(
            snap_point(*convert_offset(*offset_m, origin=ORIGIN)), battery_percent
        )
        gateways = [(gateway_id or self.gateway_id, -90)]
        [body] = encode_uplink_copies(
            self.id, dev_eui, time.time(), next(_identifiers), payload, 7, gateways, firmware.report_port
        )
        request_count = len(backend.queue_requests)
        response = backend.portal.call(backend.post, f"{backend.cluster.url}/v1/webhooks/tts/{self.id}", body)
        assert response.status == 204
        for request in backend.queue_requests[request_count:]:
            if request.dev_eui == dev_eui and request.items:
                firmware.receive_downlink(request.items[0].payload, time.time())
                return True
        return False

    def advance_collar_clocks(self, offset_s):
        for firmware in self._firmware.values():
            firmware.advance_time(time.time() + offset_s)

    def deliver_fences(self, *animal_ids):
        """Each uplink has another gateway, so that no downlink waits for airtime."""
        for index, animal_id in enumerate(animal_ids or self.dev_euis):
            for _ in range(MAX_UPLINKS_PER_DELIVERY):
                offset_m = (80 + 70 * index, 60 + 50 * index)
                if not self.send_uplink(animal_id, offset_m, f"gateway-{next(_identifiers)}"):
                    break
