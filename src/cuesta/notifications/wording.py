"""Words a notification as plain text, with one section for each type of event."""

import tomllib
from collections import defaultdict
from datetime import datetime
from functools import cache
from importlib.resources import files
from typing import Any, NamedTuple, get_args
from zoneinfo import ZoneInfo

from cuesta.event_types import EventType
from cuesta.notifications.model import Notification, NotifiedEvent

MAX_LINES_PER_SECTION = 20


class Message(NamedTuple):
    title: str
    body: str


def compose_message(notification: Notification, language: str) -> Message:
    phrases, time_zone = _load_phrases()[language], ZoneInfo(notification.time_zone)
    sections = {}
    for event_type in get_args(EventType):
        if groups := _group_events([event for event in notification.events if event.type == event_type]):
            heading, template = phrases[event_type]
            lines = [
                _format_line(template, group, phrases, time_zone) for group in groups[:MAX_LINES_PER_SECTION]
            ]
            if omitted_count := len(groups) - len(lines):
                lines.append(phrases["omitted"].format(count=omitted_count))
            sections[heading] = "\n".join([heading, *lines])
    title = f"{notification.ranch_name}: {next(iter(sections), phrases['test'][0])}"
    return Message(title, "\n\n".join(sections.values()) or phrases["test"][1])


@cache
def _load_phrases() -> dict[str, dict[str, Any]]:
    return tomllib.loads(files(__package__).joinpath("phrases.toml").read_text(encoding="utf-8"))


def _group_events(events: list[NotifiedEvent]) -> list[list[NotifiedEvent]]:
    """Return the events of each line. The overdue collars of one herd's move share a line."""
    groups: dict[object, list[NotifiedEvent]] = defaultdict(list)
    for event in events:
        key = (event.edit_id, event.herd_id) if event.type == "collar_overdue" else event.sequence
        groups[key].append(event)
    return list(groups.values())


def _format_line(
    template: str, events: list[NotifiedEvent], phrases: dict[str, Any], time_zone: ZoneInfo
) -> str:
    def format_time(timestamp: float) -> str:
        return f"{datetime.fromtimestamp(timestamp, time_zone):%Y-%m-%d %H:%M}"

    event, details = events[0], events[0].details
    occurred_at = event.occurred_at.timestamp()
    text = template.format(
        animal=event.animal_id or event.dev_eui,
        herd=event.herd_id or "-",
        count=len(events),
        paddock=details.get("paddock_name") or phrases["drawn_fence"],
        activation_time=format_time(details.get("activate_at") or occurred_at),
        gateway=details.get("gateway_name") or details.get("gateway_id"),
        hazard=details.get("hazard_name"),
        battery_percent=details.get("battery_percent"),
    )
    if position := details.get("position"):
        text += phrases["position"].format(longitude=position[0], latitude=position[1])
    return f"- {format_time(occurred_at)}: {text}"
