"""The farmers: they register a ranch, save its edits and replace its collars, through the public API."""

import contextlib
import time
from collections.abc import Coroutine
from datetime import UTC, datetime
from http import HTTPStatus
from itertools import groupby
from typing import Any, Protocol

import structlog

from cuesta.checker import events
from cuesta.checker.index import EditHistory
from cuesta.client.ranch import RanchClient
from cuesta.client.transport import ApiError, ClientError, UnavailableError
from cuesta.schema.collars import CollarRegistration, CollarReplacement
from cuesta.schema.edits import Edit, EditRequest, SavedEdit
from cuesta.schema.ranches import Ranch, RanchRequest
from cuesta.simulator.operations.translation import parse_warnings
from cuesta.simulator.run.recorder import Recorder
from cuesta.simulator.run.staff import Staff
from cuesta.simulator.world.edit_plan import AreaRelease, PlannedEdit
from cuesta.simulator.world.layout import CollarLayout, HerdLayout, RanchLayout, Replacement
from cuesta.simulator.world.results import PredictedTimes
from cuesta.simulator.world.rollout import RolloutTracker

_DEFAULT_RETRY_DELAY_S = 1.0  # This applies after a failure that has no Retry-After.

_logger = structlog.get_logger()


class Clock(Protocol):
    def synchronize(self) -> float:
        """Advance the cell to the present, and return that time."""

    async def sleep_until(self, time_s: float) -> None: ...


async def register_ranch(
    client: RanchClient, ranch: RanchLayout, queue_limit: int | None, network_id: str | None = None
) -> Ranch:
    await client.put_ranch(RanchRequest(name=ranch.name, queue_limit=queue_limit, network_id=network_id))
    await client.register_collars(
        _build_registration(collar.former_herd_id or herd.herd_id, collar)
        for herd in ranch.herds
        for collar in herd.collars
    )
    return await client.get_ranch()


class Farmer:
    """Acts on each herd of a ranch in order: a redraw waits until the edit before it is saved.

    A release waits for no edit. `client` must not retry. The farmer repeats a failed request after
    Retry-After, in simulated seconds.
    """

    def __init__(
        self,
        client: RanchClient,
        recorder: Recorder,
        clock: Clock,
        rollout: RolloutTracker,
        ranch: RanchLayout,
        epoch: float,
        staff: Staff | None = None,
    ) -> None:
        self._staff = staff
        self._client = client
        self._recorder = recorder
        self._clock = clock
        self._rollout = rollout
        self._ranch = ranch
        self._epoch = epoch
        self.herd_ids = {  # The keys are the DevEUIs of the active collars.
            collar.dev_eui: herd.herd_id for herd in ranch.herds for collar in herd.collars
        }
        self.saved_edits: list[EditHistory] = []
        self.unfinished_task_count = 0

    def create_tasks(self, edits: list[PlannedEdit]) -> list[Coroutine[Any, Any, None]]:
        """Return the coroutines that save the ranch's `edits` and replace its collars."""
        actions: list[PlannedEdit | Replacement] = [edit for edit in edits if not edit.is_release]
        actions += self._ranch.replacements
        tasks = [
            self._perform_actions([action for action in actions if action.herd_id == herd.herd_id])
            for herd in self._ranch.herds
        ]
        tasks.append(self._perform_releases([edit for edit in edits if edit.is_release]))
        tasks += [
            self._regroup_collars(herd)
            for herd in self._ranch.herds
            if any(collar.former_herd_id for collar in herd.collars)
        ]
        self.unfinished_task_count = len(tasks)
        return tasks

    async def _perform_actions(self, actions: list[PlannedEdit | Replacement]) -> None:
        for action in sorted(actions, key=lambda action: action.at_s):
            await self._clock.sleep_until(action.at_s)
            if isinstance(action, PlannedEdit):
                await self._save_edit([action])
            else:
                await self._replace_collar(action)
        self.unfinished_task_count -= 1

    async def _regroup_collars(self, new_herd: HerdLayout) -> None:
        """No fence exists yet, so the history lists these collars under `new_herd` from its start."""
        await self._clock.sleep_until(self._ranch.regrouping_at_s)
        while True:
            try:
                await self._client.register_collars(
                    _build_registration(new_herd.herd_id, collar)
                    for collar in new_herd.collars
                    if collar.former_herd_id
                )
                break
            except UnavailableError as error:
                await wait_for_retry(self._clock, error)
        self.unfinished_task_count -= 1

    async def _perform_releases(self, edits: list[PlannedEdit]) -> None:
        for at_s, parts in groupby(edits, key=lambda edit: edit.at_s):
            await self._clock.sleep_until(at_s)
            await self._save_edit(list(parts))
        self.unfinished_task_count -= 1

    async def _save_edit(self, parts: list[PlannedEdit]) -> None:
        """`parts` has one element for each herd that the edit or the release concerns."""
        edit = parts[0]
        herd_ids = {part.herd_id for part in parts}
        history = EditHistory(
            events.EditRequest(
                time.monotonic(),
                edit.ranch_id,
                f"edit-{edit.index}",
                None if edit.is_release else edit.herd_id,
                [dev_eui for dev_eui, herd_id in self.herd_ids.items() if herd_id in herd_ids],
                None if edit.is_release else edit.to_geojson(),
                edit.at_s,
                edit.urgent,
                edit.activate_at_s,
                sorted(herd_ids) if edit.area_release else None,
            )
        )
        self._recorder.write_event(history.request)
        if edit.area_release:
            await self._follow_area_release(history, parts, edit.area_release)
            return
        while True:
            try:
                saved = await self._attempt_edit(history)
            except ClientError as error:
                if error.attempt.status == HTTPStatus.TOO_MANY_REQUESTS:
                    self._rollout.record_refusal(edit)
                elif isinstance(error, ApiError):
                    _logger.warning(
                        "edit_rejected",
                        ranch_id=edit.ranch_id,
                        status=error.attempt.status,
                        detail=str(error),
                    )
                    return
                await wait_for_retry(self._clock, error)
            else:
                prediction = await self._fetch_estimate(saved)
                for part in parts:
                    self._rollout.record_saved_edit(part, saved.version, prediction)
                return

    async def _follow_area_release(
        self, history: EditHistory, parts: list[PlannedEdit], plan: AreaRelease
    ) -> None:
        assert self._staff
        request, started_at = history.request, time.monotonic()
        release = await self._staff.release_area(plan.area)
        herd_ids = sorted(herd.herd_id for herd in release.herds if herd.ranch_id == request.ranch_id)
        self._recorder.write_event(
            events.AreaSelection(
                time.monotonic(),
                request.ranch_id,
                request.idempotency_key,
                herd_ids,
                len(release.herds),
                plan.herd_count,
            )
        )
        if not herd_ids:
            return
        edit, change = await self._staff.read_saved_edit(request.ranch_id, release.id)
        self._record_success(history, started_at, edit, change)
        for part in parts:
            self._rollout.record_saved_edit(part, edit.version)

    async def _send_request(self, request: events.EditRequest) -> SavedEdit:
        if request.herd_id is None:
            return await self._client.release_ranch(idempotency_key=request.idempotency_key)
        activate_at = (
            None
            if request.activate_at_s is None
            else datetime.fromtimestamp(self._epoch + request.activate_at_s, UTC)
        )
        body = EditRequest(
            herd_id=request.herd_id,
            geometry=request.geometry,
            urgent=request.urgent,
            activate_at=activate_at,
            scheduled_moves="keep",
        )
        return await self._client.save_edit(body, idempotency_key=request.idempotency_key)

    async def _attempt_edit(self, history: EditHistory) -> SavedEdit:
        started_at = time.monotonic()
        self._recorder.recent_collars.append((history.request.ranch_id, history.request.dev_euis[0]))
        try:
            saved = await self._send_request(history.request)
        except ClientError as error:
            status, retry_after_s = error.attempt.status, error.attempt.retry_after_s
            self._record_response(history.request, started_at, status, retry_after_s=retry_after_s)
            raise
        self._record_success(history, started_at, saved, saved.model_dump(mode="json"))
        return saved

    def _record_response(
        self, request: events.EditRequest, started_at: float, status: int | None, **fields: Any
    ) -> events.EditResponse:
        simulated_s = self._clock.synchronize()
        response = events.EditResponse(
            time.monotonic(),
            request.ranch_id,
            request.idempotency_key,
            started_at,
            simulated_s,
            status,
            **fields,
        )
        self._recorder.write_event(response)
        return response

    def _record_success(
        self, history: EditHistory, started_at: float, saved: Edit | SavedEdit, result: dict[str, Any]
    ) -> None:
        """`result` is the JSON that has the warnings."""
        history.success = self._record_response(
            history.request,
            started_at,
            HTTPStatus.CREATED,
            edit=events.SavedEdit(saved.id, saved.version, saved.geometry),
            saved_s=saved.created_at.timestamp() - self._epoch,
            warnings=parse_warnings(result, self._epoch),
        )
        self.saved_edits.append(history)

    async def _fetch_estimate(self, saved: SavedEdit) -> PredictedTimes | None:
        with contextlib.suppress(ClientError):
            edit = await self._client.get_edit(saved.id)
            if (estimate := edit.estimate) and edit.estimated_completion_at:
                last_s = edit.estimated_completion_at.timestamp() - self._epoch
                now_s = last_s - (edit.estimated_remaining_s or 0)
                return PredictedTimes(
                    now_s + estimate.p90_s, last_s, now_s + estimate.last_min_s, now_s + estimate.last_max_s
                )
        return None

    async def _replace_collar(self, replacement: Replacement) -> None:
        collar = replacement.collar
        self._recorder.write_event(
            events.Retirement(time.monotonic(), replacement.ranch_id, replacement.old_dev_eui)
        )
        self._recorder.record_registration(replacement.ranch_id, replacement.herd_id, [collar])
        while True:
            try:
                registered = await self._client.replace_collar(
                    replacement.old_dev_eui, CollarReplacement(dev_eui=collar.dev_eui)
                )
                break
            except UnavailableError as error:
                await wait_for_retry(self._clock, error)
        self._recorder.write_event(
            events.RegistrationResponse(
                time.monotonic(),
                replacement.ranch_id,
                collar.dev_eui,
                self._clock.synchronize(),
                parse_warnings(registered.model_dump(mode="json"), self._epoch),
            )
        )
        self.herd_ids[collar.dev_eui] = self.herd_ids.pop(replacement.old_dev_eui)
        self._rollout.record_replacement(replacement, registered.desired_version)


async def wait_for_retry(clock: Clock, error: ClientError) -> None:
    await clock.sleep_until(clock.synchronize() + (error.attempt.retry_after_s or _DEFAULT_RETRY_DELAY_S))


def _build_registration(herd_id: str, collar: CollarLayout) -> CollarRegistration:
    return CollarRegistration(dev_eui=collar.dev_eui, herd_id=herd_id, animal_id=collar.animal_id)
