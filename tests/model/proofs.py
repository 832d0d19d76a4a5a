"""Compares signed proofs with the model's snapshots, and their receipts with what the collars enforced."""

from bisect import bisect
from math import inf
from operator import attrgetter, itemgetter

from cuesta.checker.model.comparison import MismatchError, require_equal, require_fence
from cuesta.client.transport import Request
from cuesta.proof.verification import InvalidProofError, verify_receipts, verify_signature
from cuesta.protocol.fence import Fence
from cuesta.simulator.run.recorder import convert_to_geojson
from tests.model.world import SHAPES

_EDIT_PROOF_COUNT = 3
_get_assignment_fields = itemgetter("dev_eui", "animal_id", "herd_id", "version", "due_from")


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
    periods = [] if reply.refusal else reply.json["statement"]["periods"]
    for snapshot in snapshots:
        due_entries = [
            each
            for each in entries
            if _is_in_period(ranch, each["due_from"], each["due_until"], snapshot.now_s)
        ]
        names = _list_subjects(ranch.model, snapshot, step)
        _check_instant(snapshot, due_entries, names)
        _check_periods(ranch, snapshot, periods, names)
        for name in names:
            _check_enforced_version(world, ranch, name, entries, incidents, snapshot.now_s)
    _check_escapes(ranch, step, incidents, snapshots)
    _check_incident_causes(world, incidents)
    await _check_edit_proofs(world, ranch, entries)
    for entry in due_entries if snapshots[-1].now_s > world.now_s - 1 and not world.backend_lag_s else ():
        is_confirmed = entry["version"] == ranch.collars[entry["dev_eui"]]["confirmed_version"]
        if is_confirmed and not entry["receipts"]:
            raise MismatchError("proof of the present lacks a receipt", str(entry))


async def _verify_proof(world, reply):
    """Return the proof's assignments, each with its `edit_id` and that edit's `geometry`."""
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
            entries.append(entry | {"geometry": geometry, "edit_id": edit["id"]})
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
    world.counts["open fences in proofs"] += len(open_geometries := device.get_open_geometries(time_s))
    for kind, geometry in [
        ("enforced", device.geometries[version]),
        *(("open", each) for each in open_geometries),
    ]:
        listed = [entry for entry in entries if entry["dev_eui"] == name and entry["geometry"] == geometry]
        if not any(
            _is_in_period(ranch, each["possible_from"], each["possible_until"], time_s) for each in listed
        ):
            detail = f"{name} enforced version {version} at {time_s} s, for which the proof has {listed}"
            raise MismatchError(f"proof omits the {kind} fence", detail)


async def _check_edit_proofs(world, ranch, entries):
    """An edit's proof has each assignment that `entries` state as due or possible, from the same time."""
    entries = [entry for entry in entries if entry["due_from"] or entry["possible_from"]]
    for edit_id in list(dict.fromkeys(entry["edit_id"] for entry in entries))[-_EDIT_PROOF_COUNT:]:
        reply = await world.send_json(ranch, "GET", "/proof", edit_id=edit_id)
        require_equal("refusal of an edit's proof", edit_id, reply.refusal, None)
        listed = list(map(_get_assignment_fields, await _verify_proof(world, reply)))
        for entry in entries:
            if entry["edit_id"] == edit_id and _get_assignment_fields(entry) not in listed:
                raise MismatchError("edit's proof omits an assignment", f"{entry} is not among {listed}")
        world.counts["proofs of edits"] += 1


def _check_periods(ranch, snapshot, periods, names):
    actual = [
        (each["dev_eui"], each["animal_id"], each["herd_id"])
        for each in periods
        if _is_in_period(ranch, each["started_at"], each["ended_at"], snapshot.now_s)
    ]
    collars = {name: snapshot.collars[name] for name in sorted(names)}
    expected = [(name, collar.animal_id, snapshot.get_herd_id(collar)) for name, collar in collars.items()]
    require_equal("proof's periods", f"the proof at {snapshot.now_s} s", sorted(actual, key=str), expected)


def _check_escapes(ranch, step, incidents, snapshots):
    """A proof has each escape of a collar that was its subject both before and after the report."""
    for name, time_s in ranch.escapes:
        index = bisect(snapshots, time_s, key=attrgetter("now_s"))
        if not 0 < index < len(snapshots) or any(
            name not in _list_subjects(ranch.model, each, step) for each in snapshots[index - 1 : index + 1]
        ):
            continue
        if not any(
            (each["dev_eui"], each["kind"]) == (name, "escaped")
            and _is_in_period(ranch, each["started_at"], each["ended_at"], time_s + 0.5)
            for each in incidents
        ):
            raise MismatchError(
                "proof omits an escape", f"{name} escaped at {time_s} s, but it has {incidents}"
            )


def _check_incident_causes(world, incidents):
    for incident in incidents:
        uplinks = world.devices[incident["dev_eui"]].delivered_uplinks
        if incident["kind"] == "escaped" and all(each.report.containment != "escaped" for each in uplinks):
            raise MismatchError("proof has an escape that was never reported", str(incident))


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
