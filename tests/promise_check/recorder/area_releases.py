"""The staff release areas, extend and undo the releases, while farmers fence released herds again.

Each herd has a cell of its own, which all its fences stay in. The checker thus knows what an area selects.
"""

import time
from types import SimpleNamespace

from tests.promise_check.recorder.client import RanchClient
from tests.promise_check.recorder.collars import CollarRunner
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.responses import send_request
from tests.reproductions.support.shapes import build_rectangle
from tests.reproductions.support.times import wait_until

HERD_IDS = ("cows", "heifers", "calves")
RANCH_COUNT = 4
CELL_SIDE = 400
FIRST_ROW = 4  # The fences of all other ranches are south of this row.
APPLICATION_TIMEOUT_S = 90
CRASH_RELEASE_NAME = "Crash"  # The releases with this name have a rule of their own.


class StaffClient(RanchClient):
    """Its paths are relative to `base_path`, and the change id of an attempt is the release's id."""

    def __init__(self, run, base_path="/v1/releases"):
        super().__init__(run, SimpleNamespace(ranch_id="staff"), "staff")
        self.base_path = base_path

    def send_request(self, method, path, body=None, headers=None, timeout_s=6):
        url, token = self.choose_url(), self.run.deployment.cluster.admin_token
        return send_request(url, token, method, self.base_path + path, body, headers, timeout_s)

    def get_change_id(self, document):
        return document.get("id")


def build_cell_rectangle(cell, margin):
    west, south = cell[0] * CELL_SIDE, (FIRST_ROW + cell[1]) * CELL_SIDE
    east, north = west + CELL_SIDE, south + CELL_SIDE
    return build_rectangle(west + margin, south + margin, east - margin, north - margin)


class AreaReleaser:
    def __init__(self, run):
        self.run, self.staff = run, StaffClient(run)
        self.generator, self.farmers, self.cells = self.staff.generator, {}, {}
        for row in range(RANCH_COUNT):
            self.start_ranch(row)

    def start_ranch(self, row):
        ranch = Ranch(self.run.deployment.cluster, (3,))
        ranch.register_animals((2,), HERD_IDS[1])
        ranch.register_animals((3,), HERD_IDS[2])
        farmer = self.farmers[ranch.ranch_id] = RanchClient(self.run, ranch, f"area farmer {row}")
        for column, (herd_id, animal) in enumerate(zip(HERD_IDS, ranch.animals, strict=True)):
            self.cells[ranch.ranch_id, herd_id] = column, row
            farmer.write_record("area_herd", herd_id=herd_id, dev_eui=animal.dev_eui)
            self.fence_herd(ranch.ranch_id, herd_id)
            client = RanchClient(self.run, ranch, f"area collar {row} {column}")
            self.run.start_thread(
                CollarRunner(client, animal, False, self.run.deployment.servers[0]).run_collar
            )

    def run_releases(self):
        """The last release is not undone, so the collars of its herds must end without a fence."""
        while True:
            self.run.is_release_starting.set()
            release = self.staff.send_operation("area_release", "POST", "", self.draw_target())
            self.run.is_release_starting.clear()
            assert release, "POST /v1/releases was refused"
            path = f"/{release['id']}"
            self.fence_random_herds()
            if self.generator.random() < 0.4:
                self.staff.send_operation("area_extension", "POST", f"{path}/extend", self.draw_target())
                self.fence_random_herds()
            self.record_herds(path)
            if self.run.is_settling.wait(self.generator.uniform(0, 6)):
                return
            self.staff.send_operation("area_undo", "POST", f"{path}/undo")
            self.fence_random_herds()
            self.record_herds(path)
            self.staff.call_api("POST", f"{path}/end")

    def draw_target(self):
        herds = list(self.cells)
        cells = [self.cells[herd] for herd in self.generator.sample(herds, self.generator.randint(1, 6))]
        polygons = [build_cell_rectangle(cell, 100)["coordinates"] for cell in cells]
        named_herds = self.generator.sample(herds, self.generator.randrange(3))
        return {
            "geometry": {"type": "MultiPolygon", "coordinates": polygons},
            "ranch_ids": self.generator.sample(list(self.farmers), self.generator.choice((0, 0, 1))),
            "herds": [{"ranch_id": ranch_id, "herd_id": herd_id} for ranch_id, herd_id in named_herds],
        }

    def fence_random_herds(self):
        for herd in self.generator.sample(list(self.cells), self.generator.randrange(4)):
            self.fence_herd(*herd)

    def fence_herd(self, ranch_id, herd_id):
        geometry = build_cell_rectangle(self.cells[ranch_id, herd_id], self.generator.randrange(20, 60))
        body = {"herd_id": herd_id, "geometry": geometry, "confirm_far_fence": True}
        self.farmers[ranch_id].send_operation("area_edit", "POST", "/edits", body)

    def record_herds(self, path):
        """Read all herds once the release at `path` is applied, without repeating any request."""
        wait_until(lambda: not self.staff.call_api("GET", path)["pending_ranch_ids"], APPLICATION_TIMEOUT_S)
        sent_at, release = time.time(), self.staff.call_api("GET", path)
        herds = [
            herd | {"ranch_id": ranch_id}
            for ranch_id, farmer in self.farmers.items()
            for herd in farmer.call_api("GET", "/herds")["items"]
        ]
        self.staff.write_record("area_read", sent_at=sent_at, release=release, herds=herds)

    def record_final_state(self):
        for request, _ in self.staff.saved_requests:
            self.staff.send_attempt(request, time.time(), 60)
        release_ids = [
            each["id"] for each in self.staff.list_all_items("") if each["name"] != CRASH_RELEASE_NAME
        ]
        self.record_herds(f"/{self.staff.saved_requests[-1][1]['id']}")
        self.staff.write_record("area_final", release_ids=release_ids)
        for farmer in self.farmers.values():
            farmer.write_record("area_events", items=farmer.call_api("GET", "/events?limit=10000")["items"])
