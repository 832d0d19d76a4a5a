"""The printable page of a proof: one self-contained HTML file without scripts."""

import tomllib
from datetime import datetime
from functools import lru_cache
from importlib.resources import files

from jinja2 import Environment, PackageLoader, StrictUndefined

from cuesta.proof.maps import MapDrawer
from cuesta.protocol.fence import Point, convert_to_degrees
from cuesta.schema.notifications import Language
from cuesta.schema.proof import Proof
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
    origin = next((edit.rings[0][0] for edit in statement.edits if edit.rings), None)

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
        drawer=origin and MapDrawer(origin, statement.features),
        format_time=format_time,
        format_period=format_period,
        uncertain_edits=statement.list_uncertain_edits(),
        format_position=_format_position,
    )
    stream.enable_buffering(1000)  # A long proof has millions of small strings.
    return "".join(stream)


def _format_position(point: Point | None) -> str:
    """Return latitude and longitude, in the form that map services accept."""
    if point is None:
        return ""
    longitude, latitude = convert_to_degrees(point)
    return f"{latitude:.5f},{longitude:.5f}"
