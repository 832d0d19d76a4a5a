"""The printable page of a proof: one self-contained HTML file without scripts."""

import math
from datetime import datetime
from typing import NamedTuple
from zoneinfo import ZoneInfo

from jinja2 import Environment, PackageLoader, StrictUndefined

from cuesta.protocol.fence import GRID_UNITS_PER_DEGREE, Point, convert_to_degrees, subtract_points
from cuesta.schema.proof import Proof, ProofHandover

_OUTLINE_SIZE = 100
_METRES_PER_GRID_UNIT = 111_195 / GRID_UNITS_PER_DEGREE  # On a sphere, which is within 0.6% everywhere.

_environment = Environment(
    loader=PackageLoader("cuesta.proof"),
    autoescape=True,
    undefined=StrictUndefined,
    trim_blocks=True,
    lstrip_blocks=True,
)


class _Outline(NamedTuple):
    paths: list[str]  # SVG path data of the fence and of each previous one.
    scale_bar_m: float
    scale_bar_width: float


def render_page(proof: Proof) -> str:
    time_zone = ZoneInfo(proof.statement.time_zone)

    def format_time(value: datetime) -> str:
        return f"{value.astimezone(time_zone):%Y-%m-%d %H:%M:%S %Z}"

    return _environment.get_template("proof.html.jinja").render(
        proof=proof,
        statement=proof.statement,
        format_time=format_time,
        convert_to_degrees=convert_to_degrees,
        build_outline=_build_outline,
        outline_size=_OUTLINE_SIZE,
    )


def _build_outline(rings: list[list[Point]], handovers: list[ProofHandover]) -> _Outline:
    """Draw the fences north up, in a square of _OUTLINE_SIZE."""
    origin = rings[0][0]
    longitude_scale = math.cos(math.radians(convert_to_degrees(origin)[1]))

    def project_corner(corner: Point) -> tuple[float, float]:
        x, y = subtract_points(corner, origin)
        return x * longitude_scale, -y

    fences = [
        [list(map(project_corner, ring)) for ring in fence]
        for fence in (rings, *(each.rings for each in handovers))
    ]
    xs, ys = zip(*(corner for fence in fences for corner in fence[0]), strict=True)
    left, top = min(xs), min(ys)
    scale = _OUTLINE_SIZE / max(max(xs) - left, max(ys) - top)
    paths = [
        " ".join(
            "M" + " ".join(f"{(x - left) * scale:.2f},{(y - top) * scale:.2f}" for x, y in ring) + "Z"
            for ring in fence
        )
        for fence in fences
    ]
    max_bar_m = _OUTLINE_SIZE / 2 / scale * _METRES_PER_GRID_UNIT
    magnitude = 10.0 ** math.floor(math.log10(max_bar_m))
    bar_m = max(step * magnitude for step in (1, 2, 5) if step * magnitude <= max_bar_m)
    return _Outline(paths, bar_m, bar_m / _METRES_PER_GRID_UNIT * scale)
