"""Sends one ranch's operations, one at a time, so that the checker knows their order."""

import time

from tests.reproductions.support.shapes import SIDE, build_paddock, convert_offset
from tests.reproductions.support.times import format_time

MAX_SCHEDULE_DELAY_S = 60


class Farmer:
    def __init__(self, client):
        self.client, self.generator = client, client.generator

    def send_operation(self, name, *arguments, **target):
        if not name.startswith("release") and self.generator.random() < 0.3:
            return self.client.send_reviewed_operation(name, *arguments, **target)
        return self.client.send_operation(name, *arguments, **target)

    def run_operations(self, ends_with_release):
        for herd_id in ("cows", "heifers"):
            body = {"herd_id": herd_id, "geometry": build_paddock(0), "urgent": True}
            self.send_operation("edit", "POST", "/edits", body)
        while not self.client.run.is_settling.wait(self.generator.uniform(1, 10)):
            operations = [self.change_plan, self.change_membership, self.release_and_undo]
            self.generator.choices(operations, [6, 4, 1])[0]()
        if ends_with_release:
            self.retire_collar()
            time.sleep(6)  # The collar reports once as a retired one.
            self.send_operation("release", "POST", "/release")

    def change_plan(self):
        operations = [self.edit_herd, self.replace_plan, self.cancel_move, self.pen_collar, self.rejoin_herd]
        response = self.generator.choices(operations, [3, 2, 2, 2, 1])[0]()
        if response and self.generator.random() < 0.25:
            time.sleep(self.generator.uniform(0, 10))
            self.send_operation("undo", "POST", f"/changes/{response['changes']['id']}/undo")

    def change_membership(self):
        operations = [
            self.join_herd,
            self.split_herd,
            self.merge_herds,
            self.retire_collar,
            self.reuse_collar,
            self.rename_herd,
        ]
        self.generator.choices(operations, [2, 2, 2, 2, 3, 1])[0]()

    def release_and_undo(self):
        self.send_operation("release", "POST", "/release")
        for _ in range(self.generator.randrange(4)):
            self.client.run.is_settling.wait(self.generator.uniform(0, 8))
            self.change_membership()
        self.client.run.is_settling.wait(self.generator.uniform(0, 20))
        self.send_operation("release_undo", "POST", "/release/undo")

    def edit_herd(self):
        policy = self.generator.choice(("keep", "cancel"))
        body = {"herd_id": self.choose_herd()["id"], "geometry": self.draw_fence(), "scheduled_moves": policy}
        body |= {"urgent": self.generator.random() < 0.2} | self.draw_optional_time("activate_at")
        if "activate_at" not in body and self.generator.random() < 0.4:
            body["individual_fences"] = "replace"
        return self.send_operation("edit", "POST", "/edits", body)

    def replace_plan(self):
        herd_id, now = self.choose_herd()["id"], int(time.time())
        delays_s = self.generator.sample(range(15, MAX_SCHEDULE_DELAY_S, 5), self.generator.randrange(5))
        moves = [{"geometry": self.draw_fence(), "activate_at": format_time(now + each)} for each in delays_s]
        return self.send_operation("plan", "PUT", f"/herds/{herd_id}/plan", {"moves": moves}, herd_id=herd_id)

    def cancel_move(self):
        herd = self.choose_herd()
        if not herd["scheduled_edits"]:
            return None
        edit = self.generator.choice(herd["scheduled_edits"])
        target = {"herd_id": herd["id"], "activate_at": edit["activate_at"]}
        return self.send_operation("cancellation", "POST", f"/edits/{edit['id']}/cancel", **target)

    def pen_collar(self):
        body = {
            "dev_euis": [self.choose_collar()],
            "geometry": self.draw_fence(),
            "scheduled_moves": "cancel",
        }
        return self.send_operation("pen", "POST", "/edits", body | self.draw_optional_time("until"))

    def rejoin_herd(self):
        return self.send_operation("rejoin", "POST", "/rejoin", {"dev_euis": self.list_collars()[::2]})

    def join_herd(self):
        herd_id = self.choose_herd()["id"]
        body = {"dev_euis": [self.choose_collar()], "confirm_fence_removal": self.generator.random() < 0.5}
        self.send_operation("join", "POST", f"/herds/{herd_id}/collars", body, herd_id=herd_id)

    def split_herd(self):
        dev_euis = [self.choose_collar()] if self.generator.random() < 0.8 else []
        body = {"id": f"herd-{self.generator.getrandbits(24):x}"} | (
            {"dev_euis": dev_euis} if dev_euis else {}
        )
        self.send_operation("split", "POST", "/herds", body)

    def merge_herds(self):
        herd_ids = [herd["id"] for herd in self.client.call_api("GET", "/herds")["items"]]
        if len(herd_ids) > 2:
            herd_id, source_id = self.generator.sample(herd_ids, 2)
            body = {"herd_ids": [source_id], "confirm_fence_removal": self.generator.random() < 0.5}
            self.send_operation("merge", "POST", f"/herds/{herd_id}/merge", body, herd_id=herd_id)

    def rename_herd(self):
        herd_id, body = self.choose_herd()["id"], {"id": f"herd-{self.generator.getrandbits(24):x}"}
        self.send_operation("rename", "PATCH", f"/herds/{herd_id}", body, herd_id=herd_id)

    def retire_collar(self):
        if len(dev_euis := self.list_collars()) > 4:
            dev_eui = self.generator.choice(dev_euis)
            self.send_operation("retirement", "DELETE", f"/collars/{dev_eui}", dev_eui=dev_eui)

    def reuse_collar(self):
        for spare_dev_eui in self.list_collars(is_retired=True)[:1]:
            if self.generator.random() < 0.5:
                body = {"collars": [{"dev_eui": spare_dev_eui, "herd_id": self.choose_herd()["id"]}]}
                self.send_operation("registration", "POST", "/collars", body)
            else:
                dev_eui, body = self.choose_collar(), {"dev_eui": spare_dev_eui}
                self.send_operation(
                    "replacement", "POST", f"/collars/{dev_eui}/replace", body, dev_eui=dev_eui
                )

    def list_collars(self, is_retired=False):
        """Return DevEUIs in the order of creation, which does not depend on their random values."""
        active = {item["dev_eui"] for item in self.client.call_api("GET", "/collars")["items"]}
        return [each.dev_eui for each in self.client.ranch.animals if (each.dev_eui in active) != is_retired]

    def choose_collar(self):
        return self.generator.choice(self.list_collars())

    def choose_herd(self):
        return self.generator.choice(self.client.call_api("GET", "/herds")["items"])

    def draw_optional_time(self, field_name):
        unix_time = int(time.time()) + self.generator.randrange(15, MAX_SCHEDULE_DELAY_S)
        return {field_name: format_time(unix_time)} if self.generator.random() < 0.5 else {}

    def draw_fence(self):
        """Return a paddock of the grid, with 4 corners or, for a transfer of several fragments, 32."""
        column, row = self.generator.randrange(3), self.generator.randrange(2)
        if self.generator.random() < 0.5:
            return build_paddock(column, row)
        return self.draw_irregular_fence(column, row)

    def draw_irregular_fence(self, column, row):
        west, south = column * SIDE, row * SIDE
        corners = [(west + index * 10, south - self.generator.randrange(60)) for index in range(30)]
        corners += [(west + SIDE, south + SIDE), (west, south + SIDE), corners[0]]
        return {"type": "Polygon", "coordinates": [[convert_offset(*corner) for corner in corners]]}
