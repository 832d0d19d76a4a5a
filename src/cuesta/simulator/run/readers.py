"""Status readers, which poll every node during a run, and the read-back at its end."""

import asyncio
import contextlib
import random
import time
from collections import Counter
from http import HTTPStatus
from itertools import accumulate

from cuesta.checker import events
from cuesta.client.api import CuestaClient
from cuesta.client.transport import ApiError, ClientError, UnavailableError
from cuesta.simulator.run.access import SINGLE_ATTEMPT, BackendAccess
from cuesta.simulator.run.recorder import Recorder
from cuesta.simulator.scenario import Scenario
from cuesta.simulator.world.layout import RanchLayout

STATUS_READS_PER_SECOND = 25  # The rate applies on each node, in wall-clock time.
_RECENT_READ_PROBABILITY = 0.8  # A stale or premature status is most likely just around a change.
_READ_BACK_SERVER = "load balancer"
_CONTACT_WRITE_DELAY_S = 4.0  # Eight times the interval between batches of contacts.
_CONTACT_TIMEOUT_S = 10.0
_CONTACT_POLL_INTERVAL_S = 0.2
_CONTACT_RECOVERY_S = 3600.0  # Every reachable collar is heard again within this simulated time.


async def poll_status(
    node_url: str,
    access: BackendAccess,
    recorder: Recorder,
    ranches: list[RanchLayout],
    interval_s: float,
    stop: asyncio.Event,
) -> None:
    """Read collars from one node until `stop` is set."""
    retired_dev_euis = {replacement.old_dev_eui for ranch in ranches for replacement in ranch.replacements}
    herds = [(ranch.ranch_id, herd.collars) for ranch in ranches for herd in ranch.herds]
    cumulative_sizes = list(accumulate(len(collars) for _, collars in herds))
    async with CuestaClient(
        node_url, access.admin_token, retry=SINGLE_ATTEMPT, authority=access.node_authority
    ) as client:
        while not await _wait_for_event(stop, random.expovariate(1 / interval_s)):
            if recorder.recent_collars and random.random() < _RECENT_READ_PROBABILITY:
                ranch_id, dev_eui = random.choice(recorder.recent_collars)
            else:
                [(ranch_id, collars)] = random.choices(herds, cum_weights=cumulative_sizes)
                dev_eui = random.choice(collars).dev_eui
            if dev_eui not in retired_dev_euis:
                await _read_status(client, node_url, recorder, ranch_id, dev_eui)


async def are_collars_synced(client: CuestaClient, ranch: RanchLayout) -> bool:
    """Return whether the API answers, and shows that each reachable collar has confirmed its whole plan."""
    dev_euis = {collar.dev_eui for collar in ranch.list_devices() if collar.is_reachable}
    try:
        collars = [collar async for collar in client.select_ranch(ranch.ranch_id).list_collars()]
    except ClientError:
        return False
    return all(
        collar.confirmed_version == collar.desired_version for collar in collars if collar.dev_eui in dev_euis
    )


async def read_back_ranch(client: CuestaClient, recorder: Recorder, ranch: RanchLayout) -> None:
    """Record all edits and the status of all collars of `ranch`."""
    ranch_client = client.select_ranch(ranch.ranch_id)
    edits = [
        events.SavedEdit(edit.id, edit.version, edit.geometry) async for edit in ranch_client.list_edits()
    ]
    if ranch.ranch_id in recorder.operated_ranch_ids:
        change_ids = [change.id async for change in ranch_client.list_changes()]
        recorder.write_event(events.ChangeListing(time.monotonic(), ranch.ranch_id, change_ids))
    recorder.write_event(events.EditListing(time.monotonic(), ranch.ranch_id, edits))
    started_at = time.monotonic()
    missing_dev_euis = {collar.dev_eui for herd in ranch.herds for collar in herd.collars}
    missing_dev_euis |= {replacement.collar.dev_eui for replacement in ranch.replacements}
    missing_dev_euis -= {replacement.old_dev_eui for replacement in ranch.replacements}
    async for collar in ranch_client.list_collars():
        recorder.record_status(ranch.ranch_id, collar, started_at, _READ_BACK_SERVER)
        missing_dev_euis.discard(collar.dev_eui)
    for dev_eui in missing_dev_euis & recorder.registered_dev_euis:
        recorder.record_missing_collar(ranch.ranch_id, dev_eui, started_at, _READ_BACK_SERVER)


async def wait_for_contacts(client: CuestaClient, recorder: Recorder, ranches: list[RanchLayout]) -> None:
    """Give the nodes time to save their last batch of contacts. The checker judges what remains missing."""
    await asyncio.sleep(recorder.last_response_at + _CONTACT_WRITE_DELAY_S - time.monotonic())
    deadline = time.monotonic() + _CONTACT_TIMEOUT_S
    for ranch in ranches:
        expected_count = recorder.count_outside_animals(ranch)
        while expected_count and time.monotonic() < deadline:
            herds = [herd async for herd in client.select_ranch(ranch.ranch_id).list_herds()]
            if sum(herd.unfenced_count + herd.escaped_count for herd in herds) >= expected_count:
                break
            await asyncio.sleep(_CONTACT_POLL_INTERVAL_S)


async def read_back_animals(
    client: CuestaClient, recorder: Recorder, scenario: Scenario, ranch_id: str, end_s: float
) -> None:
    """Record the escape events of a ranch whose run ended at `end_s`, and the counts of its herds."""
    ranch_client = client.select_ranch(ranch_id)
    herds = [herd async for herd in ranch_client.list_herds()]
    escaped_dev_euis = [
        event.dev_eui
        async for event in ranch_client.list_events()
        if event.type == "animal_outside" and event.dev_eui
    ]
    recorder.write_event(
        events.AnimalListing(
            time.monotonic(),
            ranch_id,
            end_s,
            unfenced_count=sum(herd.unfenced_count for herd in herds),
            escaped_count=sum(herd.escaped_count for herd in herds),
            escape_event_counts=dict(Counter(escaped_dev_euis)),
            may_lack_contacts=any(
                fault.at_s + (fault.duration_s or 0) + _CONTACT_RECOVERY_S > end_s
                for fault in scenario.faults
            ),
        )
    )


async def _wait_for_event(event: asyncio.Event, timeout_s: float) -> bool:
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(timeout_s):
            await event.wait()
    return event.is_set()


async def _read_status(
    client: CuestaClient, node_url: str, recorder: Recorder, ranch_id: str, dev_eui: str
) -> None:
    started_at = time.monotonic()
    try:
        collar = await client.select_ranch(ranch_id).get_collar(dev_eui)
    except UnavailableError:
        return  # No answer is never a wrong answer.
    except ApiError as error:
        if error.attempt.status == HTTPStatus.TOO_MANY_REQUESTS:
            return
        if error.attempt.status != HTTPStatus.NOT_FOUND:
            raise
        recorder.record_missing_collar(ranch_id, dev_eui, started_at, node_url)
    else:
        recorder.record_status(ranch_id, collar, started_at, node_url)
