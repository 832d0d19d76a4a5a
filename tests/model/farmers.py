"""Performs the farmers' steps on the backend and on the model, and compares the responses."""

import asyncio
import json
from dataclasses import replace
from math import inf

from msgspec import structs

from cuesta.checker.model import operations
from cuesta.checker.model.comparison import (
    MismatchError,
    check_change_set,
    check_outcome,
    require_equal,
    require_fence,
)
from cuesta.checker.model.state import RefusalError, UnspecifiedError
from cuesta.checker.model.transitions import apply_operation
from cuesta.client.transport import Request
from cuesta.simulator.operations.translation import get_geometry, parse_warnings
from tests.model.conflicts import list_changed_herds, may_restore_fence
from tests.model.containment import check_needless_warnings
from tests.model.suspensions import check_lost_pens
from tests.model.world import SHAPES

_URGENT_TYPES = operations.ReleaseRanch | operations.UndoRelease


def predict_model(model, step):
    try:
        return apply_operation(model, step.operation, step.author, step.mode == "reviewed")
    except RefusalError:
        return model


def add_query(request, **query):
    return replace(request, query={**request.query, **query})


def _get_target_label(operation):
    return getattr(operation, "change_label", getattr(operation, "edit_name", "")).partition(".")[0]


def _names_release(model, operation):
    """Return whether `operation` undoes a release, or the undo of one."""
    change = isinstance(operation, operations.Undo) and model.changes.get(_get_target_label(operation))
    deltas = change.deltas.values() if change else ()
    return any(move.release_label for added, dropped in deltas for move in added + dropped)


def _list_risks(reply):
    return {
        (warning["code"], warning["severity"], warning["herd_id"], hazard_name)
        for warning in reply.json.get("warnings", ())
        for hazard_name in warning["parameters"].get("names", [None])
        if warning["severity"] != "note"
    }


def _check_returned_plan(ranch, model, step, reply):
    """`model` is the ranch just after `step`, whatever was saved before the response was sent."""
    if not isinstance(step.operation, operations.ReplacePlan):
        return
    herd_id = step.operation.herd_id
    edits = reply.json["moves"]
    moves = model.list_pending_moves(model.get_herd_key(herd_id))
    times_s = [ranch.translator.parse_time(edit["activate_at"]) for edit in edits]
    require_equal("returned plan's move times", herd_id, times_s, [move.time_s for move in moves])
    for edit, move in zip(edits, moves, strict=True):
        require_fence("returned plan", herd_id, get_geometry(edit), move.fence, SHAPES)


class Farmers:
    def __init__(self, world):
        self.world = world
        self._change_times_s = {}  # The key is the change's label.

    async def operate(self, step):
        request = self.build_request(step)
        if step.mode in ("reviewed", "import"):
            has_unwritten_contacts = self.world.has_unwritten_contacts
            reply = review = await self.send_request(step, add_query(request, dry_run="true"))
            if any(row["status"] == "unusable" for row in review.json.get("rows", ())):
                reply.refusal = "unusable_row"  # The farmer does not approve such an import.
            if not review.refusal:
                ranch = self.world.ranches[step.ranch_index]
                _check_returned_plan(ranch, predict_model(ranch.model, step), step, review)
                reply = await self._save_reviewed(step, request, review)
                if reply.refusal in ("plan_changed", "import_changed") and has_unwritten_contacts:
                    reply = await self._repeat_review(step, request, review)
        else:
            reply = await self.send_request(step, request)
        if step.mode == "repeated" and not reply.refusal:
            repetition = await self.send_request(step, request)
            require_equal("repeated request", "it", repetition.json.get("changes"), reply.json.get("changes"))
        self.record_replies([(step, reply)])

    async def operate_concurrently(self, step):
        steps = [step.first, step.second]
        ranch = self.world.ranches[step.first.ranch_index]
        requests = list(map(self.build_request, steps))
        for first, second in (steps, steps[::-1]):
            predict_model(predict_model(ranch.model, first), second)
        replies = await asyncio.gather(*map(self._send_beside, steps, requests, steps[::-1]))
        pairs = list(zip(steps, replies, strict=True))
        if any(reply.json.get("kind") == "release" for reply in replies):
            # An undo that began before this release is refused, so that it does not revert the release.
            pairs = [
                (each, reply)
                for each, reply in pairs
                if not (
                    isinstance(each.operation, operations.UndoRelease) and reply.refusal == "plan_changed"
                )
            ]
        if any(reply.refusal for reply in replies):  # Then both orders give the same state.
            try:
                return self.record_replies(pairs)
            except MismatchError:
                return self.record_replies(pairs[::-1])
        [latest] = (await self.world.require_success(ranch, "GET", "/changes", limit="1"))["items"]
        return self.record_replies(pairs if replies[1].json["changes"]["id"] == latest["id"] else pairs[::-1])

    async def interrupt_review(self, step, perform_step):
        reviewed = structs.replace(step.reviewed, mode="reviewed")
        ranch = self.world.ranches[step.reviewed.ranch_index]
        request = self.build_request(reviewed)
        review = await self.send_request(reviewed, add_query(request, dry_run="true"))
        if review.refusal:
            return self.record_replies([(reviewed, review)])
        before = ranch.model
        herd_id = isinstance(reviewed.operation, operations.SaveEdit) and reviewed.operation.herd_id
        if herd_id and step.uses_expected_version:
            version = (await self.world.require_success(ranch, "GET", f"/herds/{herd_id}"))["version"]
            key = before.get_herd_key(herd_id)
            await perform_step(step.other)
            body = json.dumps(json.loads(request.body) | {"expected_version": version}).encode()
            reply = await self.send_request(reviewed, replace(request, body=body))
            is_conflict = reply.refusal == "stale_version" and key in list_changed_herds(before, ranch.model)
            if not reply.refusal:
                expected_moves = before.list_live_moves(key)
                require_equal(
                    "stale edit was saved", herd_id, ranch.model.list_live_moves(key), expected_moves
                )
        else:
            await perform_step(step.other)
            herd_keys = list_changed_herds(before, predict_model(before, reviewed))
            herd_keys |= list_changed_herds(ranch.model, predict_model(ranch.model, reviewed))
            is_outdated = not herd_keys.isdisjoint(list_changed_herds(before, ranch.model))
            reply = await self._save_reviewed(reviewed, request, review)
            paddock_id = getattr(reviewed.operation, "paddock_id", None)
            if before.paddock_shapes.get(paddock_id) != ranch.model.paddock_shapes.get(paddock_id):
                require_equal("refusal after a change of the paddock", paddock_id, bool(reply.refusal), True)
                is_outdated = True
            is_conflict = reply.refusal == "plan_changed" and is_outdated
            if reply.refusal == "plan_changed" and not is_outdated:
                reply = await self._repeat_review(reviewed, request, review)
        return None if is_conflict else self.record_replies([(reviewed, reply)])

    def build_request(self, step):
        """Raise UnspecifiedError if the model has no expectation for `step`."""
        ranch = self.world.ranches[step.ranch_index]
        operation = step.operation
        entries = operation.collars if isinstance(operation, operations.RegisterCollars) else [operation]
        if any(
            self.world.find_ranch(getattr(each, "dev_eui", None)) not in (None, ranch) for each in entries
        ):
            raise UnspecifiedError("a collar belongs to the other ranch")
        predict_model(ranch.model, step)
        request = ranch.translator.build_request(operation)
        if step.mode not in ("patch", "import"):
            return request
        options = json.loads(request.body)
        rows = options.pop("collars")
        if step.mode == "patch":
            ranch.model.get_collar(dev_eui := rows[0].pop("dev_eui"))
            return Request("PATCH", f"{request.path}/{dev_eui}", body=json.dumps(rows[0] | options).encode())
        lines = [f"{row['dev_eui']},{row['herd_id']},{row.get('animal_id', '')}" for row in rows]
        query = {name: str(value).lower() for name, value in (options | {"reactivate": True}).items()}
        content = "\n".join(["dev_eui,herd,ear_tag", *lines]).encode()
        return Request("POST", f"{ranch.translator.ranch_path}/imports/collars", query, content, "text/csv")

    async def send_request(self, step, request):
        return await self.world.send_request(
            request, self.world.ranches[step.ranch_index].tokens[step.author]
        )

    async def _send_beside(self, step, request, other_step):
        """An urgent `other_step` can end the session of `step` during its commit, so that it is repeated."""
        try:
            return await self.send_request(step, request)
        except MismatchError as error:
            other = other_step.operation
            is_urgent = isinstance(other, _URGENT_TYPES) or getattr(other, "urgent", False)
            model = self.world.ranches[other_step.ranch_index].model
            is_urgent |= _names_release(model, other)
            if not (is_urgent and error.subject == "status 503 outcome_unknown"):
                raise
        self.world.counts["preempted commits"] += 1
        return await self.send_request(step, request)

    async def _save_reviewed(self, step, request, review):
        digest = review.json.get("digest") or review.json["changes"]["digest"]
        reply = await self.send_request(step, add_query(request, expected_changes=digest))
        if "changes" in reply.json:
            parse_change_set = self.world.ranches[step.ranch_index].translator.parse_change_set
            actual, expected = (parse_change_set(each.json["changes"]) for each in (reply, review))
            require_equal("saved changes differ from the dry run", "the response", actual, expected)
        return reply

    async def _repeat_review(self, step, request, review):
        """A report can add a risk to `review`, and a change of a copied herd can alter its result."""
        new_review = await self.send_request(step, add_query(request, dry_run="true"))
        if new_review.refusal:
            return new_review
        parse_change_set = self.world.ranches[step.ranch_index].translator.parse_change_set
        old, new = (
            each.json["rows"] if step.mode == "import" else parse_change_set(each.json["changes"])
            for each in (review, new_review)
        )
        if old == new and _list_risks(new_review) <= _list_risks(review):
            raise MismatchError("plan_changed without a new risk", f"{review.json}, then {new_review.json}")
        self.world.counts["reviews of a new risk"] += 1
        return await self._save_reviewed(step, request, new_review)

    def record_replies(self, pairs):
        """Compare the replies to steps that ran in this order. After a mismatch, the model is unchanged."""
        world = self.world
        ranch = world.ranches[pairs[0][0].ranch_index]
        models = [ranch.model]
        for step, reply in pairs:
            models.append(self._check_reply(ranch, models[-1], step, reply))
        for (step, reply), model in zip(pairs, models[1:], strict=True):
            warnings = parse_warnings(reply.json, world.epoch)
            check_needless_warnings(world, ranch, model, step.operation, warnings)
            check_lost_pens(ranch.model, model, step.operation, warnings)
            world.record_change(ranch, model, reply.json)
            world.counts[f"{type(step.operation).__name__} {reply.refusal or 'saved'}"] += 1
            world.counts["operations"] += 1
            self._change_times_s[step.operation.label] = world.now_s - world.backend_lag_s
            if model.is_released_by(step.operation.label):
                ranch.release_authors.append(step.author)
            if "changes" in reply.json:
                ranch.translator.record_ids(step.operation.label, reply.json)
            for warning in reply.json.get("warnings", ()):
                if warning["code"] == "restores_fences":
                    world.warned_names.update(warning["dev_euis"])
                elif warning["code"] == "releases_retired_collars":
                    world.released_names.update(warning["dev_euis"])

    def _check_reply(self, ranch, before, step, reply):
        if self._is_optional_refusal(before, step, reply.refusal):
            return before
        if reply.refusal == "no_transit_fence":
            raise MismatchError("no_transit_fence", "any two of SHAPES can be joined")
        after = check_outcome(before, step.operation, reply.refusal, step.author, step.mode == "reviewed")
        if "changes" in reply.json:
            check_change_set(before, after, ranch.translator.parse_change_set(reply.json["changes"]), SHAPES)
            _check_returned_plan(ranch, after, step, reply)
        return after

    def _is_optional_refusal(self, model, step, refusal):
        """Return whether the manual permits this refusal, although it may not require it."""
        operation = step.operation
        label = _get_target_label(operation)
        if refusal == "unknown_version":
            is_edit = isinstance(operation, operations.SaveEdit)
            applies_now = is_edit and (operation.activate_at_s or 0) <= model.now_s
            is_exempt = applies_now or isinstance(
                operation, operations.ReleaseRanch | operations.ReleaseHerds
            )
            ranch = self.world.ranches[step.ranch_index]
            return not is_exempt and may_restore_fence(self.world, ranch, model, predict_model(model, step))
        if refusal == "not_found":
            return self._change_times_s.get(label, inf) <= self.world.prune_cutoff_s
        is_latest = label == next(reversed(model.changes), None)
        return refusal == "history_unavailable" and self.world.prune_cutoff_s > 0 and not is_latest
