"""Two ranches on a real backend, their collars, their clocks, and the model of each."""

import asyncio
import json
import re
import time
from collections import Counter
from dataclasses import dataclass, field
from functools import partial
from math import inf

from cuesta.checker.containment.judge import ContainmentJudge
from cuesta.checker.model.assignments import AssignmentLog
from cuesta.checker.model.comparison import MismatchError
from cuesta.checker.model.state import RanchModel, UnspecifiedError
from cuesta.client.transport import Request
from cuesta.protocol.tags import derive_collar_key
from cuesta.simulator.operations.shapes import build_roads, build_shapes
from cuesta.simulator.operations.translation import Translator, parse_warnings
from cuesta.simulator.world.messages import QueueResponse
from tests.model.animals import Animal
from tests.model.devices import COLLAR_NAMES, Device
from tests.model.radio import Radio
from tests.model.traces import Traces
from tests.support.fences import CENTER

AUTHORS = ("Ana", "Ben")
_DEV_EUI_PREFIX = "CE0123456789ABA"
RANCH_IDS = ("ranch-0", "ranch-1")
SHAPES = build_shapes(CENTER)
ROADS = build_roads(CENTER)


@dataclass
class Reply:
    refusal: str | None
    json: dict  # This has collar names in place of DevEUIs.
    text: str


@dataclass
class Ranch:
    id: str
    translator: Translator
    model: RanchModel = field(default_factory=RanchModel)
    # Copies of the model at earlier times, none of which is the time of a change.
    snapshots: tuple = ()
    restored_change_count: float = inf  # A move of this `sequence` or above is from after the latest restore.
    tokens: dict = field(default_factory=dict)  # The key is the author.
    collars: dict = field(default_factory=dict)  # The collars as the API last listed them.
    herds: dict = field(default_factory=dict)  # The herds as the API last listed them.
    checked_change_count: int = 0  # This was the number of changes at the time of the last listing.
    checked_model: RanchModel = field(default_factory=RanchModel)  # This was the state at that time.
    judge: ContainmentJudge = field(default_factory=lambda: ContainmentJudge(SHAPES))
    escapes: list = field(default_factory=list)  # This holds the collar and the time of each reported escape.
    keys: dict = field(
        default_factory=dict
    )  # This pairs the model's keys of animals and herds with the API's.
    events: list = field(default_factory=list)  # These events have been read.
    checked_event_count: int = 0
    recent_models: list = field(default_factory=list)  # The states since events were last checked.
    release_authors: list = field(default_factory=list)  # These saved the releases since the latest restore.
    restored_release_count: int = 0  # The latest restore brought back this many `ranch_released` events.
    # This maps each collar to the inputs of its last compared plan.
    checked_plans: dict = field(default_factory=dict)

    def check_key(self, model_key, api_key):
        """An animal or a herd has one key for ever, and no other has it."""
        if (self.keys.setdefault(model_key, api_key), self.keys.setdefault(api_key, model_key)) != (
            api_key,
            model_key,
        ):
            raise MismatchError("key has changed or is shared", f"{model_key} has {api_key} in {self.keys}")


def list_unmoved_collars(before, after):
    """List the collars that have the same due move in both models."""
    return [
        name
        for name in before.collars.keys() & after.collars.keys()
        if len({each.get_due_move(each.collars[name], each.now_s).name for each in (before, after)}) == 1
    ]


class World:
    def __init__(self, node):
        self.node = node
        self.epoch = node.epoch
        self.shapes = SHAPES
        self.now_s = 0
        self.backend_lag_s = self.network_offset_s = 0
        self.prune_cutoff_s = self.restored_s = -inf
        self.contacts_written_at = -inf  # By this monotonic time, the node has written every report.
        self.step_started_at = -inf  # A monotonic time.
        self.ranches = [Ranch(ranch_id, Translator(ranch_id, SHAPES, self.epoch)) for ranch_id in RANCH_IDS]
        self.assignments = AssignmentLog()
        self.counts = Counter()
        self.traces = Traces(SHAPES)
        self.radio = Radio(self)
        node.handle_queue_request = self._update_queue
        node.handle_multicast_request = self.radio.push_multicast
        self.backup_versions = {}  # This holds each collar's `desired_version` in the restored backup.
        self.warned_names = set()  # A `restores_fences` warning has listed these names since the restore.
        self.announced_names = set()  # `changes.fences` has listed these names in the present step.
        self.ahead_names = set()  # These hold a lost version, and no farmer has chosen their fence since.
        self.replanned_names = set()  # These have had a move from after the restore in their plan.
        self.entered_names = set()  # These have entered service, and no farmer has chosen their fence since.
        self.released_names = set()  # A release has named these retired collars since the restore.
        self.lost_versions = set()  # Each is a collar's name, and a version of it that any restore has lost.
        self.withheld_versions = set()  # Each is a silent collar's name, and a reissue of the backup's fence.
        self.version_floor = -1  # Versions from after the latest restore are above this value.
        self.has_uplink_orders = True  # False if the latest restore lacked the order of uplinks.
        self.area_releases = ()  # The releases across ranches, the oldest first.
        self.failed_undos = set()  # Each is the id of such a release, and that of a ranch.
        self.devices = {}
        for index, name in enumerate(COLLAR_NAMES):
            dev_eui = self._insert_dev_euis(name)
            self.devices[name] = Device(index, dev_eui, derive_collar_key(node.fleet_key, dev_eui))
        self.animals = {
            name: Animal(device, partial(self._check_animal, name)) for name, device in self.devices.items()
        }

    def _check_animal(self, name, time_s):
        observation = self.devices[name].build_observation(time_s)
        self.devices[name].record_open_geometries(time_s, observation.open_geometries)
        self.traces.record_observation(name, self.devices[name].position, observation)
        for ranch in self.ranches:
            for finding in ranch.judge.check_observation(ranch.model, name, observation):
                raise MismatchError(finding.subject, finding.detail)

    def _insert_dev_euis(self, text):
        return re.sub(r"(?<![\w-])c(\d)(?![\w-])", rf"{_DEV_EUI_PREFIX}\1", text)

    def _update_queue(self, request):
        device = self.devices.get(request.dev_eui.replace(_DEV_EUI_PREFIX, "c"))
        return device.update_queue(request) if device else QueueResponse(200)

    def find_ranch(self, name):
        """Return the ranch in which a collar is active or retired."""
        return next(
            (
                each
                for each in self.ranches
                if name in each.model.collars.keys() | each.model.retired_dev_euis
            ),
            None,
        )

    def get_active_ranch(self, name):
        ranch = self.find_ranch(name)
        if ranch is None or name not in ranch.model.collars:
            raise UnspecifiedError(f"collar {name} is not active")
        return ranch

    def has_restored_fence(self, collar):
        """Return whether the due version of `collar`, as the API lists it, is from before a restore."""
        return collar["due_version"] <= self.version_floor

    def record_change(self, ranch, model, response, unfenced_names=()):
        """Record that the operation which got `response` has made `model` the state of `ranch`.

        `unfenced_names` are the collars whose fence removal the request had to confirm.
        """
        warnings = parse_warnings(response, self.epoch)
        if "changes" in response:
            names = {name for each in response["changes"]["fences"] for name in each["dev_euis"]}
        else:  # An import lists each collar's new herd instead.
            names = model.collars.keys() - list_unmoved_collars(ranch.model, model)
        # A response cannot say which fence a collar that enters service has had since the backup.
        self.announced_names.update(names & ranch.model.collars.keys())
        entered_names = model.collars.keys() - ranch.model.collars.keys()
        self.entered_names.update(entered_names)
        # It can say that the collar is left with none, however.
        self.announced_names.update(unfenced_names)
        for warning in warnings:
            if warning.code == "fence_removed" and None in warning.move_times_s:
                self.announced_names.update(entered_names.intersection(warning.dev_euis))
        self.traces.record_operation(model, next(reversed(model.changes)), warnings)
        ranch.judge.record_operation(ranch.model, model, warnings)
        self.set_model(ranch, model)

    async def reset_reports(self, ranch, names):
        for name in names:
            if self.devices[name].delivered_uplinks:
                events = await self.list_events(ranch)
                self.devices[name].reset_reports(events[-1]["sequence"] if events else 0)

    @property
    def has_unwritten_contacts(self):
        return time.monotonic() < self.contacts_written_at

    async def wait_for_contacts(self):
        await asyncio.sleep(max(self.contacts_written_at - time.monotonic(), 0))

    async def list_events(self, ranch):
        while True:
            after = ranch.events[-1]["sequence"] if ranch.events else 0
            page = await self.require_success(ranch, "GET", "/events", after=str(after))
            ranch.events += page["items"]
            if not (page["items"] and page["next_cursor"]):
                return ranch.events

    def set_model(self, ranch, model):
        ranch.model = model
        ranch.recent_models.append(model)
        self.assignments.record_plans(model)

    def advance_time(self, duration_s):
        start_s = self.now_s
        self.now_s = self.now_s + duration_s
        self.set_backend_lag(0)
        for animal in self.animals.values():
            animal.advance_time(self.epoch, start_s, self.now_s)
        for ranch in self.ranches:
            ranch.snapshots += (ranch.model.advance_time(start_s + duration_s // 2 + 0.5),)
            ranch.model = ranch.model.advance_time(self.now_s)
            ranch.recent_models.append(ranch.model)

    def set_backend_lag(self, lag_s):
        self.backend_lag_s = lag_s
        self.node.set_time(self.now_s, lag_s)

    async def send_request(self, request, token=None):
        headers = {"authorization": f"Bearer {token or self.node.admin_token}"}
        if request.idempotency_key:
            headers["idempotency-key"] = request.idempotency_key
        if request.body:
            headers["content-type"] = request.content_type
        status, text = await self.node.send_request(
            request.method,
            self._insert_dev_euis(request.path),
            {name: self._insert_dev_euis(value) for name, value in request.query.items()},
            headers,
            self._insert_dev_euis((request.body or b"").decode()).encode(),
        )
        document = json.loads(text.replace(_DEV_EUI_PREFIX, "c") or "{}")
        if status >= 429:
            raise MismatchError(
                f"status {status} {document['code']}", f"{request.method} {request.path}: {text}"
            )
        return Reply(document["code"] if status >= 400 else None, document, text)

    async def send_json(self, ranch, method, path, body=None, **query):
        content = None if body is None else json.dumps(body).encode()
        return await self.send_request(Request(method, ranch.translator.ranch_path + path, query, content))

    async def require_success(self, ranch, method, path, body=None, **query):
        reply = await self.send_json(ranch, method, path, body, **query)
        if reply.refusal:
            raise MismatchError(f"{method} was refused with {reply.refusal}", f"{path}: {reply.text}")
        return reply.json
