"""A model of docs/reference/releases.md, for one release at a time.

A herd is (ranch id, herd id). Its fences and the polygons of an area are rectangles, and no herd's
animal is inside an area that its fences do not touch.
"""

import copy
from collections import Counter
from dataclasses import dataclass, field

from tests.promise_check.checker.values import convert_geometry


def do_rectangles_overlap(first_ring, second_ring):
    return all(
        min(first) <= max(second) and min(second) <= max(first)
        for first, second in zip(zip(*first_ring, strict=True), zip(*second_ring, strict=True), strict=True)
    )


@dataclass
class ReleaseState:
    fences: dict = field(default_factory=dict)  # The rings of each herd's last edit.
    herd_states: dict = field(default_factory=dict)  # The `state` of each herd of the latest release.
    area: list = field(default_factory=list)  # The rings of that release, which are equal or disjoint.
    event_counts: Counter = field(default_factory=Counter)  # The `ranch_released` events, by ranch id.

    def get_due_fence(self, herd):
        return [] if self.herd_states.get(herd) == "released" else self.fences[herd]

    def select_herds(self, body, added_rings):
        named_herds = {(each["ranch_id"], each["herd_id"]) for each in body["herds"]}
        return {
            herd
            for herd, fence in self.fences.items()
            if herd in named_herds
            or herd[0] in body["ranch_ids"]
            or any(do_rectangles_overlap(fence[0], ring) for ring in added_rings)
        }

    def apply_area_release(self, operation):
        self.herd_states, self.area = {}, []
        self.apply_area_extension(operation)

    def apply_area_extension(self, operation):
        body = operation["body"]
        rings = [convert_geometry({"coordinates": each})[0] for each in body["geometry"]["coordinates"]]
        added_rings = [ring for ring in rings if ring not in self.area]
        self.area += added_rings
        herds = [each for each in self.select_herds(body, added_rings) if self.get_due_fence(each)]
        self.event_counts.update({ranch_id for ranch_id, _ in herds})
        self.herd_states |= dict.fromkeys(herds, "released")

    def apply_area_undo(self, _operation):
        self.herd_states |= {herd: "resumed" for herd in self.herd_states if not self.get_due_fence(herd)}

    def apply_area_edit(self, operation):
        herd = operation["ranch_id"], operation["body"]["herd_id"]
        self.fences[herd] = convert_geometry(operation["body"]["geometry"])
        if self.herd_states.get(herd) == "released":
            self.herd_states[herd] = "fenced_again"


class ReleaseHistory:
    def __init__(self, records):
        self.records = records
        self.operations = [each for each in records["operation"] if each["name"].startswith("area_")]
        self.final_state, self._states = ReleaseState(), []
        for operation in self.operations:
            if operation["status"] < 300:
                getattr(self.final_state, f"apply_{operation['name']}")(operation)
                self._states.append((operation, copy.deepcopy(self.final_state)))

    def get_state(self, time):
        """Return the state after the last operation that was answered by `time`."""
        return next(state for operation, state in reversed(self._states) if operation["time"] <= time)
