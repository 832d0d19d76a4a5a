"""Translates the model's operations into requests, and the responses into the model's terms."""

from datetime import UTC, datetime
from typing import Any

import msgspec

from cuesta.checker.model import operations
from cuesta.checker.model.answers import ChangeSet, FenceChange, Geometry, HerdAnswer, ListedMove, RiskWarning
from cuesta.checker.model.comparison import Shapes
from cuesta.checker.model.state import RanchModel, UnspecifiedError
from cuesta.client.transport import Request

Json = dict[str, Any]

_ROUTES: dict[type, str] = {
    operations.SaveEdit: "POST /edits",
    operations.SaveTransit: "POST /transit-moves",
    operations.ReplacePlan: "PUT /herds/{herd_id}/plan",
    operations.CancelEdit: "POST /edits/{edit_name}/cancel",
    operations.UndoEdit: "POST /edits/{edit_name}/undo",
    operations.UndoChange: "POST /changes/{change_label}/undo",
    operations.UndoHerdChange: "POST /herds/{herd_id}/undo",
    operations.RejoinHerd: "POST /rejoin",
    operations.ReleaseRanch: "POST /release",
    operations.UndoRelease: "POST /release/undo",
    operations.CreateHerd: "POST /herds",
    operations.JoinHerd: "POST /herds/{herd_id}/collars",
    operations.MergeHerds: "POST /herds/{herd_id}/merge",
    operations.RenameHerd: "PATCH /herds/{herd_id}",
    operations.DeleteHerd: "DELETE /herds/{herd_id}",
    operations.RegisterCollars: "POST /collars",
    operations.ReplaceCollar: "POST /collars/{old_dev_eui}/replace",
    operations.RetireCollar: "DELETE /collars/{old_dev_eui}",
}


def get_geometry(edit: Json | None) -> Geometry:
    return edit["geometry"] if edit else None


def parse_warnings(response: Json, epoch: float) -> tuple[RiskWarning, ...]:
    """Return the warnings of an operation's `response`. `epoch` is the Unix time of simulated time 0."""
    return tuple(
        RiskWarning(
            code=warning["code"],
            herd_id=warning.get("herd_id"),
            dev_euis=tuple(warning["dev_euis"]),
            move_times_s=tuple(
                move["activate_at"] and datetime.fromisoformat(move["activate_at"]).timestamp() - epoch
                for move in warning.get("moves", ())
            ),
            hazard_names=tuple(warning["parameters"].get("names", ())),
        )
        for warning in response.get("warnings", ())
    )


class Translator:
    """A translator serves one ranch. `epoch` is the Unix time of simulated time 0."""

    def __init__(self, ranch_id: str, shapes: Shapes, epoch: float) -> None:
        self.ranch_path = f"/v1/ranches/{ranch_id}"
        self.edit_ids: dict[str, str] = {}  # The key is the edit's name.
        self.change_ids: dict[str, str] = {}  # The key is the change's label.
        self._shapes = shapes
        self._epoch = epoch

    def format_time(self, time_s: float) -> str:
        return datetime.fromtimestamp(self._epoch + time_s, UTC).isoformat()

    def parse_time(self, text: str) -> float:
        return datetime.fromisoformat(text).timestamp() - self._epoch

    def build_request(self, operation: operations.Operation) -> Request:
        """Raise UnspecifiedError if `operation` names an edit or a change whose id is unknown."""
        fields = self._convert_fields(operation)
        method, template = _ROUTES[type(operation)].split()
        path = self.ranch_path + template.format_map(fields)
        fields = {name: value for name, value in fields.items() if f"{{{name}}}" not in template}
        query, body = (fields, {}) if isinstance(operation, operations.UndoEdit) else ({}, fields)
        content = msgspec.json.encode(body) if body else None
        return Request(method, path, query, content, idempotency_key=operation.label)

    def build_hazard_request(self, name: str, geometry: Geometry, label: str | None = None) -> Request:
        """Return the request that saves a hazard or, if `geometry` is None, deletes it."""
        path = f"{self.ranch_path}/hazards/{name}"
        if geometry is None:
            return Request("DELETE", path, idempotency_key=label)
        content = msgspec.json.encode({"name": name, "geometry": geometry})
        return Request("PUT", path, {}, content, idempotency_key=label)

    def _convert_fields(self, operation: operations.Operation) -> Json:
        fields: Json = msgspec.to_builtins(operation)
        del fields["type"], fields["label"]
        for name in [name for name in fields if name.endswith("_s")]:
            fields[name.removesuffix("_s")] = self.format_time(fields.pop(name))
        for name, ids in (("edit_name", self.edit_ids), ("change_label", self.change_ids)):
            if name in fields:
                if fields[name] not in ids:
                    raise UnspecifiedError(f"{name} {fields[name]} has no known id")
                fields[name] = ids[fields[name]]
        if isinstance(operation, operations.ReplacePlan):
            moves = [
                {"activate_at": self.format_time(time_s), **self._convert_shape(shape)}
                for time_s, shape in operation.moves
            ]
            fields |= {"moves": moves, "confirm_far_fence": True}
        if isinstance(operation, operations.SaveEdit | operations.SaveTransit):
            fields["confirm_far_fence"] = True
            fields |= {} if "paddock_id" in fields else self._convert_shape(fields.pop("shape", None))
        if isinstance(operation, operations.SaveTransit):
            fields["confirm_hazard_crossing"] = True
        return fields

    def _convert_shape(self, shape: str | None) -> Json:
        return {"geometry": self._shapes[shape], "paddock_name": shape} if shape else {"geometry": None}

    def record_ids(self, label: str, response: Json) -> None:
        """Record the ids of the change and the edits in the response to operation `label`."""
        self.change_ids[label] = response["changes"]["id"]
        if "kind" in response:
            self.edit_ids[label] = response["id"]
        parts = [response["transit"], response["destination"]] if "transit" in response else []
        for index, edit in enumerate(response.get("moves", parts)):
            self.edit_ids[f"{label}.{index}"] = edit["id"]

    def record_copied_ids(self, ranch: RanchModel, herds: list[Json]) -> None:
        """Record the ids of pending moves that a new herd has copied, which no response to a write has."""
        ids = {
            (herd["id"], self.parse_time(edit["activate_at"])): edit["id"]
            for herd in herds
            for edit in herd["scheduled_edits"]
        }
        for herd_id, key in ranch.herd_keys.items():
            for move in ranch.list_pending_moves(key):
                if edit_id := ids.get((herd_id, move.time_s)):
                    self.edit_ids.setdefault(move.name, edit_id)

    def parse_change_set(self, changes: Json) -> ChangeSet:
        return ChangeSet(
            [
                FenceChange(group["dev_euis"], get_geometry(group["before"]), get_geometry(group["after"]))
                for group in changes["fences"]
            ],
            [self._parse_move(move, move["has_fence"]) for move in changes["added_moves"]],
            [self._parse_move(move, move["has_fence"]) for move in changes["dropped_moves"]],
            changes["penned_dev_euis"],
        )

    def parse_herds(self, herds: list[Json]) -> dict[str, HerdAnswer]:
        return {
            herd["id"]: HerdAnswer(
                herd["readiness"],
                herd["collar_count"],
                herd["is_released"],
                get_geometry(herd["current_edit"]),
                [self._parse_move(edit, edit["geometry"] is not None) for edit in herd["scheduled_edits"]],
            )
            for herd in herds
        }

    def _parse_move(self, move: Json, has_fence: bool) -> ListedMove:
        paddock_name = None if move["kind"] == "transit" else move["paddock_name"]
        return ListedMove(self.parse_time(move["activate_at"]), has_fence, paddock_name)
