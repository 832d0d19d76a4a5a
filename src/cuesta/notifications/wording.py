"""Words a notification as one plain text of bounded size, with one section for each type of event."""

import tomllib
from collections import defaultdict
from collections.abc import Callable, Iterator
from datetime import datetime
from functools import cache
from importlib.resources import files
from typing import Any, NamedTuple, get_args
from zoneinfo import ZoneInfo

from cuesta.event_types import EventType
from cuesta.notifications.model import Notification, NotifiedEvent
from cuesta.time_zones import load_time_zone

MAX_LINES_PER_SECTION = 20
_RETURN_KEY = "animal_outside_returned"
MAX_LISTED_HERDS = 10

# Chat services differ in how they escape mentions, links and formatting, and some cannot. None of them reads
# the full-width form of a character as markup.
_FULL_WIDTH_OFFSET = 0xFEE0
_INERT_CHARACTERS = {ord(character): ord(character) + _FULL_WIDTH_OFFSET for character in "@<>[]&`*~|:"}


class Message(NamedTuple):
    title: str
    body: str

    @property
    def size(self) -> int:
        """Return the size in bytes of the title and the body, as a service without titles joins them."""
        return len(f"{self.title}\r\n{self.body}".encode())


class _Item(NamedTuple):
    """The three lengths at which an event can be told."""

    line: str
    name_with_position: str
    name: str


def compose_message(
    notification: Notification,
    language: str,
    size_limit: int,
    fits_service: Callable[[Message], bool] = lambda _: True,
    *,
    is_plain_text: bool = False,
) -> Message:
    """Return the most detailed message that fits the service and `size_limit` bytes.

    Unless the service shows plain text, the characters of markup in users' text are replaced.
    """
    phrases = _load_phrases()[language]
    time_zone = load_time_zone(notification.time_zone)
    replacements = {} if is_plain_text else _INERT_CHARACTERS
    sections: dict[str, list[_Item]] = defaultdict(list)
    for event_type in get_args(EventType):
        for group in _group_events([event for event in notification.events if event.type == event_type]):
            heading = phrases[_get_phrase_key(group[0])][0]
            sections[heading].append(_format_item(group, phrases, time_zone, replacements))
    if returned := sections.pop(heading := phrases[_RETURN_KEY][0], None):
        sections[heading] = returned  # It needs no action, so it is last.
    ranch_name = (notification.ranch_name or phrases["cooperative"]).translate(replacements)[
        : size_limit // 4
    ]
    if not sections:
        test_key = "test" if notification.ranch_id else "cooperative_test"
        heading, body = phrases["withheld" if notification.is_withheld else test_key]
        return Message(f"{ranch_name}: {heading}", body)
    title = f"{ranch_name}: {next(iter(sections))}"
    for body in _generate_bodies(sections, phrases):
        if (message := Message(title, body)).size <= size_limit and fits_service(message):
            break
    return message


@cache
def _load_phrases() -> dict[str, dict[str, Any]]:
    return tomllib.loads(files(__package__).joinpath("phrases.toml").read_text(encoding="utf-8"))


def _get_phrase_key(event: NotifiedEvent) -> str:
    if event.type == "animal_outside" and event.details.get("has_returned"):
        return _RETURN_KEY
    if event.type == "ranch_released" and "herd_ids" in event.details:
        return "herds_released"
    return f"{event.type}_removal" if event.details.get("is_removal") else event.type


def _generate_bodies(sections: dict[str, list[_Item]], phrases: dict[str, Any]) -> Iterator[str]:
    """Yield ever shorter texts. The last ones have only the counts of the most urgent sections."""
    for line_count in _halve_count(MAX_LINES_PER_SECTION):
        yield "\n\n".join(
            _format_section(heading, items, line_count, phrases) for heading, items in sections.items()
        )
    yield "\n".join(
        _format_summary(heading, [item.name_with_position for item in items], len(items))
        for heading, items in sections.items()
    )
    for name_count in _halve_count(max(map(len, sections.values()))):
        yield "\n".join(
            _format_summary(heading, [item.name for item in items[:name_count]], len(items))
            for heading, items in sections.items()
        )
    counts = [(heading, len(items)) for heading, items in sections.items()]
    for section_count in range(len(counts), 0, -1):
        lines = [f"{heading} ({count})" for heading, count in counts[:section_count]]
        if omitted_count := sum(count for _, count in counts[section_count:]):
            lines.append(phrases["omitted"].format(count=omitted_count))
        yield "\n".join(lines)


def _halve_count(count: int) -> Iterator[int]:
    return (count >> shift for shift in range(count.bit_length()))


def _format_section(heading: str, items: list[_Item], line_count: int, phrases: dict[str, Any]) -> str:
    lines = [heading, *(item.line for item in items[:line_count])]
    if names := [item.name for item in items[line_count:]]:
        lines.append(phrases["others"].format(count=len(names), names=", ".join(names)))
    return "\n".join(lines)


def _format_summary(heading: str, names: list[str], item_count: int) -> str:
    return f"{heading} ({item_count}): {', '.join(names)}{', ...' if len(names) < item_count else ''}"


def _group_events(events: list[NotifiedEvent]) -> list[list[NotifiedEvent]]:
    """Return the events of each line. The overdue collars of one herd's move share a line."""
    groups: dict[object, list[NotifiedEvent]] = defaultdict(list)
    for event in events:
        key = (event.edit_id, event.herd_id) if event.type == "collar_overdue" else event.sequence
        groups[key].append(event)
    return list(groups.values())


def _join_herd_ids(herd_ids: list[str]) -> str:
    return ", ".join(herd_ids[:MAX_LISTED_HERDS]) + (", ..." if herd_ids[MAX_LISTED_HERDS:] else "")


def _format_item(
    events: list[NotifiedEvent], phrases: dict[str, Any], time_zone: ZoneInfo, replacements: dict[int, int]
) -> _Item:
    def format_time(timestamp: float) -> str:
        return f"{datetime.fromtimestamp(timestamp, time_zone):%Y-%m-%d %H:%M}"

    event = events[0]
    time_zone = load_time_zone(event.time_zone) if event.time_zone else time_zone
    details = events[0].details
    occurred_at = event.occurred_at.timestamp()
    # The first of these that an event has is its name in a summary.
    user_texts = {
        "animal": event.animal_id or event.dev_eui if len(events) == 1 else None,
        "herd": event.herd_id,
        "gateway": details.get("gateway_name") or details.get("gateway_id"),
        "destination": details.get("destination_id"),
        "author": details.get("author"),
        "herds": _join_herd_ids(details.get("herd_ids", [])),
        "hazard": details.get("hazard_name"),
        "paddock": details.get("paddock_name") or phrases["drawn_fence"],
    }
    text = phrases[_get_phrase_key(event)][1].format(
        count=len(events),
        activation_time=format_time(details.get("activate_at") or occurred_at),
        battery_percent=details.get("battery_percent"),
        pulse_count=details.get("pulse_count"),
        **{field: (value or "-").translate(replacements) for field, value in user_texts.items()},
    )
    ranch_prefix = f"{event.ranch_name.translate(replacements)}: " if event.ranch_name else ""
    line = f"- {format_time(occurred_at)}: {ranch_prefix}{text}"
    name = ranch_prefix + next(filter(None, user_texts.values())).translate(replacements)
    if not (position := details.get("position")):
        return _Item(line, name, name)
    longitude, latitude = position
    line += phrases["position"].format(longitude=longitude, latitude=latitude)
    return _Item(line, f"{name} ({latitude:.5f},{longitude:.5f})", name)
