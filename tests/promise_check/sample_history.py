"""A small history without a violation, to which every rule applies.

One collar gets a fence, is split into a new herd, escapes and returns. An edit gets 429, and the ranch is
released. In other ranches, the staff release an area twice, a collar is transferred and stolen,
and a group gets a fence.
Each record has a label, by which a test can change it.
"""

import json
from datetime import UTC, datetime

DEV_EUI = "02C0000000000001"
TRADED_DEV_EUI = "02C0000000000003"
POSITION = {"longitude": 0.0001, "latitude": 0.0002}
RINGS = [[[0, 0], [100, 0], [0, 100]]]
GEOMETRY = {"type": "Polygon", "coordinates": [[[0, 0], [0.001, 0], [0, 0.001], [0, 0]]]}
RANCH_FIELDS = {"is_lossy": False, "has_groups": False, "network_id": "default"}


def format_time(unix_time):
    return unix_time and datetime.fromtimestamp(unix_time, UTC).isoformat()


def build_record(kind, time, **fields):
    return {"kind": kind, "ranch_id": "ranch", "time": time, "sent_at": time - 0.1, **fields}


def build_operation(name, time, body, version=None, fences=()):
    changes = {"id": name, "created_at": format_time(time), "fences": fences}
    response = {"version": version, "changes": changes | {"added_moves": [], "dropped_moves": []}}
    request = {"key": name, "path": f"/{name}", "body": body}
    return build_record("operation", time, name=name, target={}, status=201, response=response, **request)


def build_attempt(time, key, status, code=None):
    outcome = {"code": code, "change_id": None if code else key, "retry_after": code and "1"}
    return build_record("attempt", time, key=key, status=status, **outcome)


def build_report(label, time, version, containment, escape_count):
    fields = {
        "dev_eui": DEV_EUI,
        "protocol": 3,
        "containment": containment,
        "receipts": [["confirmed", version]],
    }
    fields |= {"position": [10, 20], "position_form": "whole", "stimuli": [time, 1], "has_stimuli": True}
    status = [escape_count, version, 0, 0]
    fields |= {"active_version": version, "has_area": False, "status": status, "reported_status": status}
    webhook = {"report_id": label, "network_id": "default", "status": 204}
    return {
        f"{label} report": build_record("report", time, report_id=label, escape_count=escape_count, **fields),
        f"{label} webhook": build_record("webhook", time + 0.2, **webhook),
    }


def build_collar(version, containment):
    versions = dict.fromkeys(("desired_version", "due_version", "confirmed_version"), version)
    status = {"stored_version": 0, "status": "synced", "has_due_fence": True, "flags": []}
    status |= {"position": POSITION, "position_at": format_time(40), "is_pulse_limit_reached": False}
    return {"dev_eui": DEV_EUI, "herd_id": "calves", "containment": containment, **versions, **status}


def build_herd(herd_id):
    return {
        "id": herd_id,
        "readiness": "ready",
        "current_edit": {"geometry": GEOMETRY},
        "scheduled_edits": [],
        "scheduled_count": 0,
    }


def build_proof_edit(version, rings, start, end):
    times = dict.fromkeys(("due_from", "possible_from"), format_time(start))
    times |= dict.fromkeys(("due_until", "possible_until"), format_time(end))
    return {
        "rings": rings,
        "assignments": [
            {"dev_eui": DEV_EUI, "version": version, "receipts": [{"kind": "confirmed"}], **times}
        ],
    }


def build_track(time, dev_eui, point_times, **fields):
    items = [{"time": format_time(each), "position": POSITION, "dev_eui": dev_eui} for each in point_times]
    return build_record("track", time, dev_eui=dev_eui, is_final=True, items=items, **fields)


def build_stimuli(dev_eui, cue_count, pulse_count, counted_until):
    total = {"cue_count": cue_count, "pulse_count": pulse_count, "unknown_s": 10}
    total["is_reported"] = cue_count is not None
    items = [total | {"counted_until": format_time(counted_until)}]
    return build_record("stimuli", 93, dev_eui=dev_eui, is_final=True, total=total, items=items)


def build_animal_records():
    """The track lacks the report of time 50, which a node had taken 5 s before it was killed."""
    grazing_record = {"paddock_id": "paddock", "animal_count": 1}
    grazing_record |= {"started_at": format_time(10), "ended_at": format_time(70)}
    paddock = {"paddock_id": "paddock", "geometry": GEOMETRY}
    return {
        "kill": build_record("service_fault", 55, action="kill", target="backend"),
        "recovery": build_record("fault_end", 58),
        "track": build_track(93, DEV_EUI, (20, 40, 80)),
        "stimuli": build_stimuli(DEV_EUI, 80, 1, 80),
        "unreported stimuli": build_stimuli("02C0000000000002", None, None, None),
        "grazing": build_record("grazing", 93, items=[grazing_record], paddocks=[paddock]),
    }


def build_trade_records():
    target = {"target": {"dev_eui": TRADED_DEV_EUI}}
    collar = {"dev_eui": TRADED_DEV_EUI}
    records = {
        "transfer": build_operation("transfer", 20, None) | target,
        "theft": build_operation("theft", 30, None) | target,
        "edit after theft": build_operation("trader_edit", 35, None, 2),
        "stolen activation": build_record("enforcement", 36, version=1, rings=RINGS, **collar),
        "transferred track": build_track(93, TRADED_DEV_EUI, ()),
        "trader final": build_record(
            "trader_final",
            93,
            stolen_collars=[collar | {"stolen_at": format_time(30)}],
            events=[collar | {"occurred_at": format_time(25)}],
        ),
    }
    return {label: record | {"ranch_id": "trader"} for label, record in records.items()}


def build_area_release(release_id, state):
    herds = [{"ranch_id": "area", "herd_id": "cows", "state": state}]
    return {"id": release_id, "herds": herds, "pending_ranch_ids": [], "failed_ranches": []}


def build_area_records():
    """The herd is released, fenced again before the undo, and released again."""
    area = {"geometry": {"coordinates": [GEOMETRY["coordinates"]]}, "ranch_ids": [], "herds": []}
    edit, herd = {"herd_id": "cows", "geometry": GEOMETRY}, build_herd("cows") | {"ranch_id": "area"}
    first, second = build_area_release("first", "fenced_again"), build_area_release("second", "released")
    records = {
        "area herd": build_record("area_herd", 1, herd_id="cows", dev_eui="02C0000000000004"),
        "area edit": build_operation("area_edit", 10, edit),
        "area release": build_operation("area_release", 20, area) | {"key": "first", "response": first},
        "area attempt": build_attempt(21, "first", 201),
        "second area edit": build_operation("area_edit", 30, edit),
        "area undo": build_operation("area_undo", 40, None) | {"response": first},
        "area read": build_record("area_read", 45, release=first, herds=[herd | {"is_released": False}]),
        "second area release": build_operation("area_release", 50, area) | {"response": second},
        "area removal": build_record("enforcement", 55, dev_eui="02C0000000000004", version=3, rings=[]),
        "area final": build_record("area_final", 90, release_ids=["second", "first"]),
        "area events": build_record("area_events", 90, items=[{"type": "ranch_released"}] * 2),
    }
    return {label: record | {"ranch_id": "area"} for label, record in records.items()}


def build_view_records():
    items = [build_collar(1, "contained")]
    return {
        "view update": build_record("view_update", 52, has_cursor=True, is_reset=False),
        "view read": build_record("view_collars", 52, items=items),
        "receipt read": build_record("receipt_read", 53, items=items),
        "final view": build_record("final_view", 91, items=items, lists=[items, items]),
    }


def build_network_records():
    """The ranch moves to a second network after its last report, which that network repeats."""
    move = {"name": "move", "body": {"network_id": "second"}}
    owners = {"owners_before": {"ranch": "node"}, "owners_after": {"ranch": "node"}}
    crash = dict.fromkeys(("was_fenced", "was_pending", "is_released"), True)
    return {
        "other queue": build_record(
            "other_queue", 30, dev_eui=DEV_EUI, network_id="second", has_downlink=False
        ),
        "move": build_record("network_operation", 82, **move),
        "moved webhook": build_record("webhook", 83, report_id=DEV_EUI, network_id="second", status=204),
        "move read": build_record("move_read", 84, is_complete=True),
        "move end": build_record("network_operation", 85, name="move_end"),
        "foreign webhook": build_record("webhook", 86, report_id=DEV_EUI, network_id="default", status=403),
        "outage": build_record("network_outage", 87, network_id="default", is_delivered=True, **owners),
        "release crash": build_record("release_crash", 88, **crash),
    }


def build_group_records():
    """Of two members, one is stolen and leaves. The other reports low bits first, and then gets a fence."""
    member, stolen = {"dev_eui": "02C0000000000005"}, {"dev_eui": "02C0000000000006"}
    members = {each["dev_eui"]: "cows" for each in (member, stolen)}
    fence_group = {"dev_euis": [member["dev_eui"]], "after": {"geometry": GEOMETRY}}
    setup = RANCH_FIELDS | {"has_groups": True, "members": members, "event_types": []}
    report = build_report("partial", 5, 0, None, None)
    report["partial report"] |= member | {"position_form": "low_bits", "receipts": [], "has_stimuli": False}
    records = {
        "group ranch": build_record("ranch", 1, **setup),
        **report,
        "membership": build_record("membership", 6, group_id="group", member_index=0, **member),
        "stolen membership": build_record("membership", 7, group_id="group", member_index=1, **stolen),
        "member theft": build_operation("theft", 10, None) | {"target": stolen},
        "departure": build_record("membership", 15, group_id=None, member_index=None, **stolen),
        "group edit": build_operation(
            "edit", 20, {"herd_id": "cows", "geometry": GEOMETRY}, 1, [fence_group]
        ),
        "first frame": build_record("group_frame", 25, session_id="session", frame_counter=0, payload="01"),
        "second frame": build_record("group_frame", 55, session_id="session", frame_counter=16, payload="02"),
        "message": build_record("group_message", 55, group_id="group", version=1, member_indices=[0]),
        "reception": build_record("group_reception", 55, has_activated=True, **member),
        "group activation": build_record("enforcement", 55, version=1, rings=RINGS, **member),
        "group final": build_record("final", 90, collars=[], events=[], change_ids=["theft", "edit"]),
        "member track": build_track(93, member["dev_eui"], (5,)),
    }
    return {label: record | {"ranch_id": "groups"} for label, record in records.items()}


def build_sample_history():
    """Return the records by label, in order. No two of them share an object."""
    events = [
        {"sequence": 1, "type": "animal_outside", "occurred_at": format_time(40), "dev_eui": DEV_EUI},
        {"sequence": 2, "type": "ranch_released", "occurred_at": format_time(70), "dev_eui": None},
    ]
    escape = {
        "dev_eui": DEV_EUI,
        "kind": "escaped",
        "started_at": format_time(40),
        "ended_at": format_time(50),
        "is_uncertain": False,
    }
    statement = {
        "edits": [build_proof_edit(1, RINGS, 10, 70), build_proof_edit(2, [], 70, None)],
        "incidents": [escape],
    }
    fence_group = {"dev_euis": [DEV_EUI], "after": {"geometry": GEOMETRY}}
    edit = build_operation("edit", 10, {"herd_id": "cows", "geometry": GEOMETRY}, 1, [fence_group])
    records = {
        "ranch": build_record(
            "ranch", 1, members={DEV_EUI: "cows"}, event_types=["animal_outside"], **RANCH_FIELDS
        ),
        "review": build_record("review", 9, path=edit["path"], changes=edit["response"]["changes"]),
        "attempt": build_attempt(10, "edit", 201),
        "edit": edit,
        "repeated attempt": build_attempt(11, "edit", 201),
        "downlink": build_record("downlink", 15, queue_length=1),
        "activation": build_record("enforcement", 15, dev_eui=DEV_EUI, version=1, rings=RINGS),
        **build_report("first", 20, 1, "contained", 0),
        "split": build_operation("split", 25, {"id": "calves", "dev_euis": [DEV_EUI]}),
        "herds": build_record("herds", 30, items=[build_herd("cows"), build_herd("calves")]),
        "empty herd": build_operation("split", 32, {"id": "empty"}),
        "join": build_operation("join", 35, {"dev_euis": [DEV_EUI]}) | {"target": {"herd_id": "calves"}},
        **build_report("escape", 40, 1, "escaped", 1),
        "escape read": build_record("collars", 45, items=[build_collar(1, "escaped")]),
        **build_report("return", 50, 1, "contained", 2),
        "return read": build_record("collars", 55, items=[build_collar(1, "contained")]),
        "failed attempt": build_attempt(60, "refused", 503, "store_unavailable"),
        "refused attempt": build_attempt(61, "refused", 429, "queue_full"),
        "release": build_operation("release", 70, None, 2, [fence_group | {"after": None}]),
        "removal": build_record("enforcement", 75, dev_eui=DEV_EUI, version=2, rings=[]),
        **build_report("removal", 80, 2, "no_fence", 2),
        "revocation": build_record("revocation", 81, token_id="token"),
        "token use": build_record("token_use", 82, token_id="token", status=401),
        "skewed read": build_record("skewed_read", 83, status=503),
        **{
            f"{kind} {event['sequence']}": build_record(kind, 85, event=event)
            for kind in ("polled_event", "streamed_event")
            for event in events
        },
        "final": build_record(
            "final",
            90,
            collars=[build_collar(2, "no_fence")],
            events=events,
            change_ids=["edit", "split", "split", "join", "release"],
        ),
        "stored edit": build_record("stored_edit", 91, key="edit", edit={"version": 1, "geometry": GEOMETRY}),
        "proof": build_record("proof", 92, dev_eui=DEV_EUI, statement=statement),
        "notification": build_record("notification", 93, sequence=1),
        **build_animal_records(),
        **build_trade_records(),
        **build_area_records(),
        **build_view_records(),
        **build_network_records(),
        **build_group_records(),
        "end": build_record("end", 94),
    }
    return json.loads(json.dumps(records))
