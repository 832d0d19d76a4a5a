"""Compares signed proofs with the model's snapshots, and their receipts with what the collars enforced."""

from math import inf

from cuesta.checker.model.comparison import MismatchError, require_equal, require_fence
from cuesta.client.transport import Request
from cuesta.proof.verification import InvalidProofError, verify_receipts, verify_signature
from cuesta.protocol.fence import Fence
from cuesta.simulator.run.recorder import convert_to_geojson
from tests.model.world import SHAPES


async def check_proof(world, step):
    ranch = world.ranches[step.ranch_index]
    snapshots = [snapshot for snapshot in ranch.snapshots if snapshot.now_s > world.prune_cutoff_s]
    if not (snapshots := snapshots[-1 - step.age :][: step.snapshot_count]):
        return
    start, end = (ranch.translator.format_time(snapshots[index].now_s) for index in (0, -1))
    query = {step.subject: step.value} | ({"at": start} if start == end else {"start": start, "end": end})
    reply = await world.send_json(ranch, "GET", "/proof", **query)
    if reply.refusal not in (None, "not_found"):
        raise MismatchError(f"proof was refused with {reply.refusal}", reply.text)
    entries = [] if reply.refusal else await _verify_proof(world, reply)
    incidents = [] if reply.refusal else reply.json["statement"].get("incidents", [])
    for snapshot in snapshots:
        due_entries = [
            each
            for each in entries
            if _is_in_period(ranch, each["due_from"], each["due_until"], snapshot.now_s)
        ]
        names = _list_subjects(ranch.model, snapshot, step)
        _check_instant(snapshot, due_entries, names)
        for name in names:
            _check_enforced_version(world, ranch, name, entries, incidents, snapshot.now_s)
    if step.subject == "dev_eui" and not reply.refusal:
        _check_escapes(ranch, step.value, incidents, snapshots[0].now_s, snapshots[-1].now_s)
    for entry in due_entries if snapshots[-1].now_s > world.now_s - 1 and not world.backend_lag_s else ():
        is_confirmed = entry["version"] == ranch.collars[entry["dev_eui"]]["confirmed_version"]
        if is_confirmed and not entry["receipts"]:
            raise MismatchError("proof of the present lacks a receipt", str(entry))


async def _verify_proof(world, reply):
    """Return the proof's assignments, each with its edit's `geometry`."""
    public_key = bytes.fromhex((await world.send_request(Request("GET", "/v1/proof-key"))).json["public_key"])
    try:
        statement = verify_signature(reply.text.encode(), public_key).statement
        verify_receipts(statement, {device.dev_eui: [device.key] for device in world.devices.values()})
    except InvalidProofError as error:
        raise MismatchError("invalid proof", str(error)) from error
    entries = []
    for edit in reply.json["statement"]["edits"]:
        geometry = convert_to_geojson(Fence(tuple(tuple(map(tuple, ring)) for ring in edit["rings"])))
        for entry in edit["assignments"]:
            if any(receipt["kind"] == "confirmed" for receipt in entry["receipts"]):
                enforced = world.devices[entry["dev_eui"]].geometries.get(entry["version"], "no such version")
                require_equal("proof's receipt", str(entry), geometry, enforced)
            entries.append(entry | {"geometry": geometry})
    return entries


def _is_in_period(ranch, start, end, time_s):
    start_s, end_s = (ranch.translator.parse_time(text) if text else inf for text in (start, end))
    return start_s <= time_s < end_s


def _check_enforced_version(world, ranch, name, entries, incidents, time_s):
    """A proof lists each fence that the collar can have enforced, and so the one that it did enforce."""
    device = world.devices[name]
    version = device.get_enforced_version(time_s)
    if not version or device.has_foreign_versions or "wrong_clock" in device.faults:
        return
    if "unknown_version" in device.faults and any(
        (each["dev_eui"], each["kind"]) == (name, "unknown_fence")
        and _is_in_period(ranch, each["started_at"], each["ended_at"], time_s)
        for each in incidents
    ):
        return  # The proof says that a restore can have lost the fence.
    world.counts["enforced versions in proofs"] += 1
    listed = [
        entry
        for entry in entries
        if entry["dev_eui"] == name and entry["geometry"] == device.geometries[version]
    ]
    if not any(
        _is_in_period(ranch, each["possible_from"], each["possible_until"], time_s) for each in listed
    ):
        detail = f"{name} enforced version {version} at {time_s} s, for which the proof has {listed}"
        raise MismatchError("proof omits the enforced fence", detail)


def _check_escapes(ranch, name, incidents, start_s, end_s):
    incidents = [each for each in incidents if each["kind"] == "escaped"]
    for time_s in (time_s for each, time_s in ranch.escapes if each == name and start_s <= time_s <= end_s):
        if not any(
            _is_in_period(ranch, each["started_at"], each["ended_at"], time_s + 0.5) for each in incidents
        ):
            raise MismatchError(
                "proof omits an escape", f"{name} escaped at {time_s} s, but it has {incidents}"
            )


def _list_subjects(present, snapshot, step):
    if step.subject == "herd_id":
        keys = {model.herd_keys.get(step.value) for model in (present, snapshot)}
        return [name for name, collar in snapshot.collars.items() if collar.herd_key in keys]
    return [name for name, collar in snapshot.collars.items() if step.value in (name, collar.animal_id)]


def _check_instant(snapshot, entries, expected_names):
    names = sorted(entry["dev_eui"] for entry in entries)
    instant = f"at {snapshot.now_s} s"
    expected_names = [name for name in expected_names if name in names or snapshot.get_due_fence(name)]
    require_equal("proof's collars", f"the proof {instant}", names, sorted(expected_names))
    for entry in entries:
        name = entry["dev_eui"]
        collar = snapshot.collars[name]
        owner = f"{name} {instant}"
        require_equal("proof's animal_id", owner, entry["animal_id"], collar.animal_id)
        require_equal("proof's herd_id", owner, entry["herd_id"], snapshot.get_herd_id(collar))
        require_fence("proof's fence", owner, entry["geometry"], snapshot.get_due_fence(name), SHAPES)
