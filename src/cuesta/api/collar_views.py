"""Converts stored collar states to their public form."""

from collections.abc import Sequence
from datetime import UTC, datetime
from typing import Any

import msgspec
from msgspec import Raw

from cuesta.domain.status import get_collar_readiness, get_status, list_flags
from cuesta.protocol.fence import convert_to_degrees
from cuesta.protocol.report import Containment, HandoverState
from cuesta.schema.collars import Collar, ProbableCause
from cuesta.schema.edits import CollarProgress
from cuesta.schema.inventory import format_firmware_version
from cuesta.storage.collars import collar_states
from cuesta.storage.collars.telemetry import Telemetry
from cuesta.storage.connection.batches import iterate_batches
from cuesta.storage.progress import edit_progress as progress

# A collar that fell silent at or below this charge has probably run out.
_LOW_BATTERY_PERCENT = 10

_CONTAINMENT_NAMES: dict[int | None, str] = {member: member.name.lower() for member in Containment}
_HANDOVER_NAMES = [member.name.lower() for member in HandoverState]

_encode_json = msgspec.json.Encoder().encode


def convert_collar(collar: collar_states.Collar) -> Collar:
    return Collar.model_validate(describe_collar(collar))


def describe_collar(collar: collar_states.Collar) -> dict[str, Any]:
    """Return the fields of `Collar` as values for `msgspec.json`, which costs a third of a model."""
    # Contacts are saved later than receipts, so the last one can still refer to the previous fence.
    is_current = (collar.reported_version or 0) >= collar.facts.confirmed_version
    is_escaped = collar.containment == Containment.ESCAPED  # An escape outlasts its fence.
    containment = _CONTAINMENT_NAMES.get(collar.containment) if is_current or is_escaped else None
    facts = collar.facts
    flags = list_flags(facts)
    readiness = get_collar_readiness(facts, collar.due_version)
    has_fault = readiness == "needs_attention" or flags not in ([], ["never_heard"])
    status = get_status(facts, collar.plan.versions)
    has_welfare_alert = bool(collar.is_motionless or collar.is_pulse_limit_reached)
    return {
        "dev_eui": collar.dev_eui,
        "herd_id": collar.herd_id,
        "animal_key": collar.animal_key,
        "status": status,
        "animal_state": collar.animal_state,
        "has_due_fence": readiness == "ready",
        "needs_attention": containment == "escaped" or has_fault or has_welfare_alert,
        "is_unfenced": collar.animal_facts.is_unenforced and collar.plan.is_fence_due,
        "is_penned": collar.plan.is_penned,
        "desired_version": facts.desired_version,
        "due_version": collar.due_version,
        "confirmed_version": facts.confirmed_version,
        "stored_version": facts.stored_version,
        "contained": None if containment in (None, "no_fence") else containment == "contained",
        "containment": containment,
        "gateway_id": collar.gateway_id,
        "battery_percent": collar.battery_percent,
        "protocol": _get_protocol(collar),
        "firmware_version": format_firmware_version(collar.firmware_version),
        "handover": _HANDOVER_NAMES[collar.handover or 0],
        "is_key_rotation_pending": collar.is_key_rotation_pending,
        "is_pulse_limit_reached": collar.is_pulse_limit_reached,
        "is_motionless": collar.is_motionless,
        "flags": flags,
        "stolen_at": _convert_time(collar.stolen_at),
        "retired_at": _convert_time(collar.retired_at),
        **_describe_contact(collar, is_waiting=status not in ("unassigned", "synced")),
    }


async def encode_collars(collars: Sequence[collar_states.Collar]) -> list[Raw]:
    return [
        Raw(_encode_json(describe_collar(collar)))
        async for batch in iterate_batches(collars)
        for collar in batch
    ]


def describe_telemetry(telemetry: Telemetry) -> dict[str, Any]:
    """Return the fields of `CollarTelemetry` as values for `msgspec.json`."""
    return {
        "dev_eui": telemetry.dev_eui,
        "battery_percent": telemetry.battery_percent,
        "gateway_id": telemetry.gateway_id,
        **_describe_position(telemetry),
    }


def _convert_time(seconds: float | None) -> datetime | None:
    return None if seconds is None else datetime.fromtimestamp(seconds, UTC)


def _get_protocol(collar: collar_states.Collar) -> int | None:
    if collar.seen_at is None:
        return None
    return 3 if collar.is_authenticated else 2 if collar.capabilities else 1


def convert_collar_progress(entry: progress.CollarProgress) -> CollarProgress:
    is_waiting = entry.may_still_switch or entry.state not in ("confirmed", "superseded")
    return CollarProgress.model_validate(
        {
            "dev_eui": entry.dev_eui,
            "version": entry.version,
            "state": entry.state,
            "stored_at": entry.stored_at,
            "confirmed_at": entry.confirmed_at,
            "may_still_switch": entry.may_still_switch,
            **(_describe_contact(entry.collar, is_waiting) if entry.collar else {}),
        }
    )


def _describe_position(collar: collar_states.Collar | Telemetry) -> dict[str, Any]:
    position = None
    if (point := collar.position) is not None:
        longitude, latitude = convert_to_degrees(point)
        position = {"longitude": longitude, "latitude": latitude}
    return {
        "last_contact_at": _convert_time(collar.seen_at),
        "position": position,
        "position_at": _convert_time(collar.position_at) if position else None,
    }


def _describe_contact(collar: collar_states.Collar, is_waiting: bool) -> dict[str, Any]:
    return {
        "animal_id": collar.animal_id,
        **_describe_position(collar),
        "probable_cause": _diagnose_delay(collar) if is_waiting and collar.retired_at is None else None,
    }


def _diagnose_delay(collar: collar_states.Collar) -> ProbableCause:
    battery_percent = collar.battery_percent
    flags = list_flags(collar.facts)
    if "silent" in flags and battery_percent is not None and battery_percent <= _LOW_BATTERY_PERCENT:
        return "low_battery"
    if flags:
        return flags[0]
    if get_status(collar.facts, collar.plan.versions) == "stored":
        return "awaiting_activation"
    return "awaiting_downlink" if collar.fragment_count else "awaiting_report"
