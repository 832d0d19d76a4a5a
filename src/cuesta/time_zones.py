"""The one source of time zone rules: the tzdata package. A host's own database can be years out of date."""

from functools import cache
from importlib.resources import files
from zoneinfo import ZoneInfo


@cache
def list_time_zone_names() -> frozenset[str]:
    return frozenset((files("tzdata") / "zones").read_text(encoding="utf-8").split())


@cache
def load_time_zone(name: str) -> ZoneInfo:
    if name not in list_time_zone_names():
        # Earlier releases accepted the names that only a host has, such as "localtime".
        return ZoneInfo(name)
    with (files("tzdata.zoneinfo") / name).open("rb") as file:
        return ZoneInfo.from_file(file, key=name)
