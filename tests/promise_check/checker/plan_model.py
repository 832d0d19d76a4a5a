"""A model of docs/reference/plans.md, for the operations that the recorder sends.

The recorder undoes only the latest change, and saves no move during a release.
"""

import copy
import math
from dataclasses import dataclass, field

from tests.promise_check.checker.values import convert_geometry, parse_time


@dataclass
class PlanState:
    members: dict  # The herd id of each active collar.
    moves: dict  # For each herd id, the rings of each start time.
    pens: dict = field(default_factory=dict)  # The rings and the end time, by DevEUI.
    released_herd_ids: set = field(default_factory=set)
    saved_at: float = -math.inf
    # The operation that produced this state was committed between these times.
    sent_at: float = -math.inf
    answered_at: float = -math.inf

    def get_herd_fence(self, herd_id, time):
        moves = {} if herd_id in self.released_herd_ids else self.moves[herd_id]
        return moves.get(max((start for start in moves if start <= time), default=None), [])

    def list_pending_moves(self, herd_id, time):
        moves = {} if herd_id in self.released_herd_ids else self.moves[herd_id]
        return sorted(move for move in moves.items() if move[0] > time)

    def get_due_fence(self, dev_eui, time):
        """Return None for a retired collar."""
        if (herd_id := self.members.get(dev_eui)) is None:
            return None
        rings, ends_at = self.pens.get(dev_eui, ([], -math.inf))
        is_penned = time < ends_at and herd_id not in self.released_herd_ids
        return rings if is_penned else self.get_herd_fence(herd_id, time)

    def list_due_fences(self, dev_eui, end):
        """Return the fences that this state makes due between `saved_at` and `end`."""
        times = [self.saved_at, *self.moves.get(self.members.get(dev_eui), ())]
        times += self.pens.get(dev_eui, ())[1:]
        return [self.get_due_fence(dev_eui, time) for time in times if self.saved_at <= time <= end]

    def apply_edit(self, body):
        start = (
            max(self.saved_at, parse_time(body["activate_at"])) if "activate_at" in body else self.saved_at
        )
        if body.get("scheduled_moves") != "keep":
            self.drop_later_moves(body["herd_id"], start)
        self.moves[body["herd_id"]][start] = convert_geometry(body["geometry"])
        if body.get("individual_fences") == "replace":
            self.pens = {key: pen for key, pen in self.pens.items() if self.members[key] != body["herd_id"]}

    def drop_later_moves(self, herd_id, time):
        self.moves[herd_id] = {start: rings for start, rings in self.moves[herd_id].items() if start <= time}

    def apply_plan(self, body, herd_id):
        self.drop_later_moves(herd_id, self.saved_at)
        for move in body["moves"]:
            self.moves[herd_id][parse_time(move["activate_at"])] = convert_geometry(move["geometry"])

    def apply_cancellation(self, _body, herd_id, activate_at):
        self.moves[herd_id].pop(parse_time(activate_at), None)

    def apply_pen(self, body):
        pen = convert_geometry(body["geometry"]), parse_time(body.get("until"))
        self.pens |= dict.fromkeys(body["dev_euis"], pen)

    def apply_rejoin(self, body):
        for dev_eui in body["dev_euis"]:
            self.pens.pop(dev_eui, None)

    def apply_join(self, body, herd_id):
        self.members |= dict.fromkeys(body["dev_euis"], herd_id)

    def apply_split(self, body):
        self.moves[body["id"]] = {}
        for dev_eui in body.get("dev_euis", ()):
            self.moves[body["id"]] = dict(self.moves[self.members[dev_eui]])
            if self.members[dev_eui] in self.released_herd_ids:
                self.released_herd_ids.add(body["id"])
            self.members[dev_eui] = body["id"]

    def apply_merge(self, body, herd_id):
        self.members |= {key: herd_id for key, value in self.members.items() if value in body["herd_ids"]}
        for source_id in body["herd_ids"]:
            del self.moves[source_id]

    def apply_rename(self, body, herd_id):
        self.members |= {key: body["id"] for key, value in self.members.items() if value == herd_id}
        self.moves[body["id"]] = self.moves.pop(herd_id)
        if herd_id in self.released_herd_ids:
            self.released_herd_ids.add(body["id"])

    def apply_retirement(self, _body, dev_eui):
        del self.members[dev_eui]
        self.pens.pop(dev_eui, None)

    apply_theft = apply_retirement

    def apply_registration(self, body):
        self.members |= {collar["dev_eui"]: collar["herd_id"] for collar in body["collars"]}

    def apply_replacement(self, body, dev_eui):
        self.members[body["dev_eui"]] = self.members.pop(dev_eui)
        if dev_eui in self.pens:
            self.pens[body["dev_eui"]] = self.pens.pop(dev_eui)

    def apply_release(self, _body):
        self.released_herd_ids = set(self.moves)

    def apply_release_undo(self, _body):
        self.released_herd_ids = set()


def build_states(members, saved_operations):
    """Return the initial state, and the state after each operation."""
    states = [PlanState(members, {herd_id: {} for herd_id in members.values()})]
    for operation in saved_operations:
        is_undo, response = operation["name"] == "undo", operation["response"]
        state = copy.deepcopy(states[-2 if is_undo else -1])
        state.sent_at, state.answered_at = operation["sent_at"], operation["time"]
        # A retirement without warnings has no response body.
        state.saved_at = parse_time(response["changes"]["created_at"]) if response else operation["time"]
        if not is_undo:
            getattr(state, f"apply_{operation['name']}")(operation["body"], **operation["target"])
        states.append(state)
    return states
