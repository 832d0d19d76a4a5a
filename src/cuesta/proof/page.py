"""The printable page of a proof: one self-contained HTML file without scripts."""

import math
from datetime import datetime
from zoneinfo import ZoneInfo

from jinja2 import Environment, PackageLoader, StrictUndefined

from cuesta.protocol.fence import Point, convert_to_degrees, subtract_points
from cuesta.schema.proof import Proof, ProofHandover

_OUTLINE_SIZE = 100

_environment = Environment(
    loader=PackageLoader("cuesta.proof"),
    autoescape=True,
    undefined=StrictUndefined,
    trim_blocks=True,
    lstrip_blocks=True,
)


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


def _build_outline(rings: list[list[Point]], handovers: list[ProofHandover]) -> list[str]:
    """Return SVG path data of the fence and of each previous one, north up, in a square of _OUTLINE_SIZE."""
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
    return [
        " ".join(
            "M" + " ".join(f"{(x - left) * scale:.2f},{(y - top) * scale:.2f}" for x, y in ring) + "Z"
            for ring in fence
        )
        for fence in fences
    ]
