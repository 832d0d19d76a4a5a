"""Compares each ranch's events with what its collars enforced and reported. `escapes` covers escapes."""

from cuesta.checker.model.comparison import MismatchError, is_fence, require_equal
from cuesta.simulator.operations.translation import get_geometry
from tests.model.world import SHAPES


async def check_events(world, ranch):
    """Check the events that are new since the previous call."""
    events = await world.list_events(ranch)
    for event in events[ranch.checked_event_count :]:
        if (is_justified := _JUSTIFICATIONS.get(event["type"])) and (
            ranch.translator.parse_time(event["occurred_at"]) > world.restored_s
        ):
            if not await is_justified(world, ranch, event):
                raise MismatchError(f"false event {event['type']}", str(event))
            world.counts[f"events {event['type']}"] += 1
    ranch.checked_event_count = len(events)
    ranch.recent_models = [ranch.model]
    require_equal(
        "authors of ranch_released events",
        ranch.id,
        [event["details"]["author"] for event in events if event["type"] == "ranch_released"][
            ranch.restored_release_count :
        ],
        ranch.release_authors,
    )


def _has_confirmed(device, is_expected):
    """Return whether the backend got a receipt for a version whose geometry satisfies `is_expected`."""
    versions = {0, *(uplink.report.confirmed_version for uplink in device.delivered_uplinks)}
    return any(is_expected(device.geometries[version]) for version in versions)


async def _was_herd_ready(world, ranch, event):
    def has_due_fence(model, name):
        return _has_confirmed(
            world.devices[name], lambda each: is_fence(each, model.get_due_fence(name), SHAPES)
        )

    herd_id = event["details"]["herd_id"]
    return any(
        model.get_current_move(model.herd_keys[herd_id]).fence
        and all(has_due_fence(model, name) for name in model.list_members(herd_id))
        for model in ranch.recent_models
        if herd_id in model.herd_keys
    )


async def _was_edit_complete(world, ranch, event):
    path = f"/edits/{event['edit_id']}"
    reply = await world.send_json(ranch, "GET", path)
    if reply.refusal:
        return world.prune_cutoff_s > 0
    geometry = get_geometry(reply.json)
    fence = ("edit",) if geometry else ()
    return all(
        _has_confirmed(world.devices[each["dev_eui"]], lambda held: is_fence(held, fence, {"edit": geometry}))
        for each in (await world.require_success(ranch, "GET", f"{path}/collars"))["items"]
        if each["state"] == "confirmed"
    )


async def _was_animal_unfenced(world, _, event):
    device = world.devices[event["dev_eui"]]
    if event["details"].get("cause") == "storage_lost":
        return "storage_lost" in device.faults
    return any(uplink.report.containment == "not_entered" for uplink in device.delivered_uplinks)


async def _was_animal_straggling(world, _, event):
    return any(len(geometries) > 1 for _, geometries in world.devices[event["dev_eui"]].open_geometries)


_JUSTIFICATIONS = {
    "herd_ready": _was_herd_ready,
    "edit_complete": _was_edit_complete,
    "animal_unfenced": _was_animal_unfenced,
    "animal_not_entered": _was_animal_unfenced,
    "animal_straggling": _was_animal_straggling,
}
