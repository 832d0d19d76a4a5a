"""The staff's releases across both ranches: their selection, their growth, their undo and their end."""

import json
from typing import NamedTuple

import shapely

from cuesta.checker.model import operations
from cuesta.checker.model.comparison import MismatchError, require_equal
from cuesta.checker.model.state import UnspecifiedError
from cuesta.client.transport import Request
from tests.model import steps
from tests.model.world import SHAPES, Reply

_AUTHOR = "administrator"
_AREA_SCALE = 0.2  # An area is a box around a paddock's centre, so that it touches no other paddock.


class AreaRelease(NamedTuple):
    id: str
    paddock_names: frozenset = frozenset()
    labels: frozenset = frozenset()  # These name its changes, in both ranches.
    is_undone: bool = False


def _build_area(paddock_names):
    outlines = [shapely.geometry.shape(SHAPES[name]).envelope for name in sorted(paddock_names)]
    return shapely.MultiPolygon([shapely.affinity.scale(each, _AREA_SCALE, _AREA_SCALE) for each in outlines])


def _touches(area, geometry):
    return bool(geometry) and area.intersects(shapely.geometry.shape(geometry))


def _list_herd_ids(herds, ranch):
    """A deleted herd is omitted, because a new herd can have its id."""
    present_herds = [each for each in herds if each.get("state") != "deleted"]
    return {each["herd_id"] for each in present_herds if each["ranch_id"] == ranch.id}


class AreaReleases:
    def __init__(self, world, farmers):
        self._world = world
        self._farmers = farmers

    async def release_area(self, step):
        world = self._world
        earlier = None if step.extended_age is None else self._get_release(step.extended_age)
        body = {"ranch_ids": [world.ranches[index].id for index in step.ranch_indexes]}
        if step.herd_id in world.ranches[0].model.herd_keys:
            body["herds"] = [{"ranch_id": world.ranches[0].id, "herd_id": step.herd_id}]
        if step.paddock_names:
            body["geometry"] = shapely.geometry.mapping(_build_area(step.paddock_names))
        if not any(body.values()):
            raise UnspecifiedError("the release selects nothing")
        path, body = (f"/{earlier.id}/extend", body) if earlier else ("", body | {"name": step.label})
        await world.wait_for_contacts()
        preview = await self._send_request(path, body, dry_run="true")
        if self._is_pruned(preview):
            return
        require_equal(
            "refusal", path, preview.refusal, "release_undone" if earlier and earlier.is_undone else None
        )
        if preview.refusal:
            return
        listed = (await self._send_request(f"/{earlier.id}", method="GET")).json["herds"] if earlier else []
        for index, ranch in enumerate(world.ranches):
            await self._check_selection(
                step, ranch, index, preview.json, earlier, _list_herd_ids(listed, ranch)
            )

        for _ in range(1 + step.is_repeated):
            release = (await self._send_request(path, body, step.label)).json
        require_equal("failed ranches", step.label, release["failed_ranches"], [])
        labels = set()
        for index, ranch in enumerate(world.ranches):
            herd_ids = _list_herd_ids(preview.json["herds"], ranch)
            if herd_ids or (index in step.ranch_indexes and not ranch.model.herd_keys):
                labels.add(step.label)
                await self._record_change(index, operations.ReleaseHerds(step.label, tuple(sorted(herd_ids))))
        record = earlier or AreaRelease(release["id"])
        self._put_release(
            record._replace(
                paddock_names=record.paddock_names | set(step.paddock_names), labels=record.labels | labels
            )
        )
        await self._check_states(release["id"])

    async def undo_release(self, step):
        world = self._world
        release = self._get_release(step.age)
        reply = await self._send_request(f"/{release.id}/undo", key=step.label)
        if self._is_pruned(reply):
            return
        require_equal("refusal of an undo", release.id, reply.refusal, None)
        await self._apply_pending_tasks()
        failures = (await self._send_request(f"/{release.id}", method="GET")).json["failed_ranches"]
        codes = {each["ranch_id"]: each["code"] for each in failures}
        self._put_release(release._replace(is_undone=True))
        undone_labels = {label for each in world.area_releases if each.is_undone for label in each.labels}
        operation = operations.UndoReleases(
            step.label, tuple(sorted(release.labels)), tuple(sorted(undone_labels))
        )
        for index, ranch in enumerate(world.ranches):
            # A further undo only repeats the first where that has failed.
            is_due = not release.is_undone or (release.id, ranch.id) in world.failed_undos
            if is_due and any(map(ranch.model.is_released_by, release.labels)):
                await self._record_change(index, operation, codes.get(ranch.id))
            else:
                require_equal("failure of an undo", ranch.id, codes.get(ranch.id), None)
        world.failed_undos = {each for each in world.failed_undos if each[0] != release.id}
        world.failed_undos |= {(release.id, ranch_id) for ranch_id in codes}
        await self._check_states(release.id)

    async def end_hazard(self, step):
        reply = await self._send_request(f"/{self._get_release(step.age).id}/end")
        if not self._is_pruned(reply):
            require_equal("hazard after its end", "the release", reply.json["is_hazard"], False)

    def _get_release(self, age):
        if not (releases := self._world.area_releases):
            raise UnspecifiedError("there is no release across ranches")
        return releases[-1 - age % len(releases)]

    def _put_release(self, release):
        releases = {each.id: each for each in (*self._world.area_releases, release)}
        self._world.area_releases = tuple(releases.values())

    def _is_pruned(self, reply):
        return reply.refusal == "not_found" and self._world.prune_cutoff_s > 0

    async def _send_request(self, path, body=None, key=None, method="POST", **query):
        content = body and json.dumps(body).encode()
        request = Request(method, f"/v1/releases{path}", query, content, idempotency_key=key)
        return await self._world.send_request(request)

    async def _apply_pending_tasks(self):
        for ranch in self._world.ranches:
            await self._world.require_success(ranch, "GET", "/release")

    async def _record_change(self, ranch_index, operation, refusal=None):
        ranch = self._world.ranches[ranch_index]
        response = {}
        if not refusal:
            [change] = (await self._world.require_success(ranch, "GET", "/changes", limit="1"))["items"]
            kind = "release" if isinstance(operation, operations.ReleaseHerds) else "undo"
            require_equal("latest change", ranch.id, (change["kind"], change["author"]), (kind, _AUTHOR))
            response = {"changes": change, "warnings": change["warnings"]}
        step = steps.Operate(operation, ranch_index, _AUTHOR)
        self._farmers.record_replies([(step, Reply(refusal, response, ""))])

    async def _check_selection(self, step, ranch, index, preview, earlier, listed_ids):
        """A herd must be selected if its due fence or a saved position is in the area, and needs a cause."""
        world, model = self._world, ranch.model
        collars = (await world.require_success(ranch, "GET", "/collars"))["items"]
        selected_ids = _list_herd_ids(preview["herds"], ranch)
        earlier_names = earlier.paddock_names if earlier else set()
        for herd_id, key in model.herd_keys.items():
            names = set(step.paddock_names)
            names = names - earlier_names if herd_id in listed_ids else names and names | earlier_names
            area = _build_area(names)
            members = [each for each in collars if each["herd_id"] == herd_id]
            positions = [each["position"] for each in members if each["position"]]
            fences = [model.get_due_fence(each["dev_eui"]) for each in members]
            is_certain = (
                any(area.intersects(shapely.Point(*each.values())) for each in positions)
                or any(_touches(area, SHAPES[fence[0]]) for fence in fences if len(fence) == 1)
                or index in step.ranch_indexes
                or (index, herd_id) == (0, step.herd_id)
            )
            is_covered = (
                herd_id in listed_ids
                and model.get_current_move(key).release_label
                and not model.list_pending_moves(key)
                and not any(
                    model.timelines[model.get_collar(each["dev_eui"]).timeline_key] for each in members
                )
            )
            # A collar can still hold an earlier fence, and the outline of a transit fence is unknown.
            moves = [move for move in model.timelines[key] if move.time_s <= model.now_s]
            fences += [move.fence for move in moves]
            held = [
                each for member in members for each in world.devices[member["dev_eui"]].geometries.values()
            ]
            is_possible = is_certain or any(_touches(area, each) for each in held)
            is_possible |= bool(names) and any(len(each) > 1 for each in fences)
            is_possible |= any(_touches(area, SHAPES[name]) for each in fences for name in each)
            if herd_id in selected_ids and (is_covered or not is_possible):
                raise MismatchError("herd is selected without a cause", f"{ranch.id} {herd_id}: {preview}")
            if herd_id not in selected_ids and is_certain and not is_covered:
                raise MismatchError("herd is not selected", f"{ranch.id} {herd_id}: {preview}")
            is_unlocated = step.paddock_names and members and not positions
            known_ids = selected_ids | listed_ids | _list_herd_ids(preview["unlocated_herds"], ranch)
            if is_unlocated and herd_id not in known_ids:
                raise MismatchError("herd of unknown position is not listed", f"{ranch.id} {herd_id}")
            world.counts[f"herds {'in' if herd_id in selected_ids else 'outside'} an area release"] += 1

    async def _check_states(self, release_id):
        herds = (await self._send_request(f"/{release_id}", method="GET")).json["herds"]
        for ranch in self._world.ranches:
            for herd in (
                each for each in herds if each["ranch_id"] == ranch.id and each["state"] != "deleted"
            ):
                move = ranch.model.get_current_move(ranch.model.get_herd_key(herd["herd_id"]))
                require_equal(
                    "released state", str(herd), herd["state"] == "released", bool(move.release_label)
                )
