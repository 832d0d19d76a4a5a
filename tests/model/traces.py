"""What happened to each collar. A failure prints the end of the trace of the collar that it names."""

import re
from collections import defaultdict

from cuesta.checker.containment.announcements import list_plan
from cuesta.checker.model.comparison import is_fence
from tests.support.fences import CENTER

_PRINTED_LINE_COUNT = 40


class Traces:
    def __init__(self, shapes):
        self._shapes = shapes
        self._lines = defaultdict(list)
        self._latest_texts = {}
        self._latest_states = {}

    def add_line(self, name, time_s, kind, text):
        """Omit a line whose `text` equals that of the collar's latest line of this `kind`."""
        if self._latest_texts.get((name, kind)) != text:
            self._latest_texts[name, kind] = text
            self._lines[name].append(f"{time_s:g} s, {kind}: {text}")

    def record_operation(self, model, label, warnings):
        for name, collar in model.collars.items():
            moves = [
                f"{'+'.join(move.fence) or 'none'} at {move.time_s:g}"
                + " no handover" * (not move.allows_handover)
                for move in list_plan(model, name)
            ]
            self.add_line(name, model.now_s, "plan", ", ".join(moves))
            codes = [
                " ".join(map(str, (each.code, *each.hazard_names, *filter(None, each.move_times_s))))
                for each in warnings
                if name in each.dev_euis or (not each.dev_euis and each.herd_id == model.get_herd_id(collar))
            ]
            if codes:
                self.add_line(name, model.now_s, f"warnings of {label}", ", ".join(codes))

    def record_observation(self, name, position, observation):
        state = observation.version, observation.containment, len(observation.open_geometries)
        if self._latest_states.get(name) == state:
            return
        self._latest_states[name] = state
        shape_names = [
            next((shape for shape in self._shapes if is_fence(geometry, (shape,), self._shapes)), "transit")
            for geometry in observation.held_geometries
        ]
        offset = position[0] - CENTER[0], position[1] - CENTER[1]
        text = f"version {observation.version} {shape_names}, {observation.containment} at {offset}"
        self.add_line(name, observation.time_s, "animal", text)

    def list_lines(self, message):
        match = re.search(r"\bc\d\b", message)
        return self._lines[match[0]][-_PRINTED_LINE_COUNT:] if match else []
