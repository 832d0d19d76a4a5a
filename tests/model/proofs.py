"""Compares signed proofs with the model's snapshots, and their receipts with what the collars enforced."""

from bisect import bisect
from functools import partial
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
    statement = {"incidents": [], "periods": []} if reply.refusal else reply.json["statement"]
    incidents = statement["incidents"]
    errors = []
    for subject in _list_possible_subjects(ranch, step):
        try:
            for snapshot in snapshots:
                _check_snapshot(world, ranch, snapshot, statement, entries, subject(snapshot))
            _check_escapes(ranch, subject, incidents, snapshots)
            break
        except MismatchError as error:
            errors.append(error)
    else:
        raise errors[0]
    _check_incident_causes(world, incidents)
    await _check_edit_proofs(world, ranch, entries)
    due_entries = _select_due_entries(ranch, entries, snapshots[-1].now_s)
    for entry in due_entries if snapshots[-1].now_s > world.now_s - 1 and not world.backend_lag_s else ():
        is_confirmed = entry["version"] == ranch.collars[entry["dev_eui"]]["confirmed_version"]
        if is_confirmed and not entry["receipts"]:
            raise MismatchError("proof of the present lacks a receipt", str(entry))


def _select_due_entries(ranch, entries, time_s):
    return [entry for entry in entries if _is_in_period(ranch, entry["due_from"], entry["due_until"], time_s)]


def _check_snapshot(world, ranch, snapshot, statement, entries, names):
    _check_instant(snapshot, _select_due_entries(ranch, entries, snapshot.now_s), names)
    _check_periods(ranch, snapshot, statement["periods"], names)
    if "periods_without_collar" in statement:
        is_stated = any(
            ranch.translator.parse_time(span["started_at"])
            <= snapshot.now_s
            <= ranch.translator.parse_time(span["ended_at"])
            for span in statement["periods_without_collar"]
        )
        require_equal("proof's time without a collar", f"{snapshot.now_s} s", is_stated, not names)
    for name in names:
        _check_enforced_version(world, ranch, name, entries, statement["incidents"], snapshot.now_s)
        _check_unreported_time(world, ranch, name, statement["incidents"], snapshot)


def _check_unreported_time(world, ranch, name, incidents, snapshot):
    """Nothing is known of an animal until the collar that it wears reports a containment."""
    fitted_s, time_s = snapshot.collars[name].fitted_s, snapshot.now_s
    webhook_times_s = world.devices[name].webhook_times_s
    if any(sent_s <= time_s and arrived_s > fitted_s for sent_s, arrived_s in webhook_times_s):
        return
    world.counts["unreported times in proofs"] += 1
    if not any(
        incident["dev_eui"] == name
        and incident["kind"] in ("unknown", "silent", "unrecorded")
        and _is_in_period(ranch, incident["started_at"], incident["ended_at"], time_s)
        for incident in incidents
    ):
        detail = f"{name} was fitted at {fitted_s} s and unheard at {time_s} s, but it has {incidents}"
        raise MismatchError("proof omits an unknown time", detail)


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
        (incident["dev_eui"], incident["kind"]) == (name, "unknown_fence")
        and _is_in_period(ranch, incident["started_at"], incident["ended_at"], time_s)
        for incident in incidents
    ):
        return  # The proof says that a restore can have lost the fence.
    world.counts["enforced versions in proofs"] += 1
    world.counts["open fences in proofs"] += len(open_geometries := device.get_open_geometries(time_s))
    for kind, geometry in [
        ("enforced", device.geometries[version]),
        *(("open", geometry) for geometry in open_geometries),
    ]:
        listed = [entry for entry in entries if entry["dev_eui"] == name and entry["geometry"] == geometry]
        if not any(
            _is_in_period(ranch, entry["possible_from"], entry["possible_until"], time_s) for entry in listed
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
    periods = [
        period
        for period in periods
        if _is_in_period(ranch, period["started_at"], period["ended_at"], snapshot.now_s)
    ]
    actual = [(period["dev_eui"], period["animal_id"], period["herd_id"]) for period in periods]
    collars = {name: snapshot.collars[name] for name in sorted(names)}
    expected = [(name, collar.animal_id, snapshot.get_herd_id(collar)) for name, collar in collars.items()]
    require_equal("proof's periods", f"the proof at {snapshot.now_s} s", sorted(actual, key=str), expected)
    for period in periods:
        ranch.check_key(collars[period["dev_eui"]].animal_key, period["animal_key"])
        ranch.check_key(collars[period["dev_eui"]].herd_key, period["herd_key"])


def _check_escapes(ranch, subject, incidents, snapshots):
    """A proof has each escape of a collar that was its subject both before and after the report."""
    for name, time_s in ranch.escapes:
        index = bisect(snapshots, time_s, key=attrgetter("now_s"))
        if not 0 < index < len(snapshots) or any(
            name not in subject(snapshot) for snapshot in snapshots[index - 1 : index + 1]
        ):
            continue
        if not any(
            (incident["dev_eui"], incident["kind"]) == (name, "escaped")
            and _is_in_period(ranch, incident["started_at"], incident["ended_at"], time_s + 0.5)
            for incident in incidents
        ):
            raise MismatchError(
                "proof omits an escape", f"{name} escaped at {time_s} s, but it has {incidents}"
            )


def _check_incident_causes(world, incidents):
    for incident in incidents:
        uplinks = world.devices[incident["dev_eui"]].delivered_uplinks
        if incident["kind"] == "escaped" and all(
            uplink.report.containment != "escaped" and not uplink.report.escape_count for uplink in uplinks
        ):
            raise MismatchError("proof has an escape that was never reported", str(incident))


def _list_possible_subjects(ranch, step):
    """Return functions that list the subject's collars in a snapshot. The proof must agree with one.

    The id of no present herd names the last herd with collars that had it. The model allows any that had it.
    """
    present = ranch.model
    if step.subject == "dev_eui":
        return [partial(_list_collar_subjects, present, step.value)]
    if step.subject == "animal_id":
        animal_key = (present.corrected_ear_tags | present.animal_keys).get(step.value)
        return [partial(_list_members, "animal_key", animal_key)]
    herd_keys = sorted(key for herd_id, key in present.herd_names if herd_id == step.value)
    if step.value in present.herd_keys:
        herd_keys = [present.herd_keys[step.value]]
    elif not any(step.value in past.herd_keys and past.list_members(step.value) for past in ranch.snapshots):
        herd_keys.append(None)  # No period has the id that only an empty herd had.
    return [partial(_list_members, "herd_key", herd_key) for herd_key in herd_keys]


def _list_members(field, key, snapshot):
    return [name for name, collar in snapshot.collars.items() if getattr(collar, field) == key]


def _list_collar_subjects(present, subject_name, snapshot):
    """A collar's proof includes the earlier collars of an animal that has worn it without an ear tag."""
    return [
        name
        for name, collar in snapshot.collars.items()
        if name == subject_name
        or snapshot.now_s < present.untagged_replacements_s.get((subject_name, collar.animal_key), -inf)
    ]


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
