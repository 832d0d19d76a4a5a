"""The printable page of a proof: one self-contained HTML file without scripts."""

import tomllib
from collections.abc import Iterable
from datetime import datetime
from functools import lru_cache
from importlib.resources import files

from jinja2 import Environment, PackageLoader, StrictUndefined

from cuesta.proof.maps import MapDrawer
from cuesta.protocol.fence import Point, convert_to_degrees
from cuesta.schema.notifications import Language
from cuesta.schema.proof import Proof, ProofAssignment, ProofEdit
from cuesta.time_zones import load_time_zone

PHRASES = tomllib.loads((files("cuesta.proof") / "phrases.toml").read_text(encoding="utf-8"))

_environment = Environment(
    loader=PackageLoader("cuesta.proof"),
    autoescape=True,
    undefined=StrictUndefined,
    trim_blocks=True,
    lstrip_blocks=True,
)


def render_page(proof: Proof, language: Language = "en") -> str:
    statement = proof.statement
    time_zone = load_time_zone(statement.time_zone)
    has_fence = any(edit.rings for edit in statement.edits)

    @lru_cache(maxsize=4096)
    def format_time(value: datetime) -> str:
        return f"{value.astimezone(time_zone):%Y-%m-%d %H:%M:%S %Z}"

    def format_period(start: datetime, end: datetime | None) -> str:
        phrase: str = PHRASES[language]["period" if end else "open_period"]
        return phrase.format(start=format_time(start), end=end and format_time(end))

    stream = _environment.get_template("proof.html.jinja").stream(
        proof=proof,
        statement=statement,
        language=language,
        phrases=PHRASES[language],
        edits=statement.list_ordered_edits(),
        drawer=MapDrawer(statement) if has_fence else None,
        format_time=format_time,
        format_period=format_period,
        uncertain_edits=statement.list_uncertain_edits(),
        format_position=_format_position,
        format_versions=format_versions,
    )
    stream.enable_buffering(1000)  # A long proof has millions of small strings.
    return "".join(stream)


def format_versions(assignments: Iterable[ProofAssignment], edit: ProofEdit) -> str:
    """A collar that joins a herd gets its fence under a later version than `edit.version`."""
    versions = sorted({assignment.version for assignment in assignments}) or [edit.version]
    return ", ".join(map(str, versions))


def _format_position(point: Point | None) -> str:
    """Return latitude and longitude, in the form that map services accept."""
    if point is None:
        return ""
    longitude, latitude = convert_to_degrees(point)
    return f"{latitude:.5f},{longitude:.5f}"
