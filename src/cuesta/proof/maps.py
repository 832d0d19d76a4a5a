"""Draws a statement's fences and escapes among its paddocks and hazards. SVG units are metres, north up."""

import math
from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import shapely
from shapely.geometry.base import BaseGeometry

from cuesta.geometry.surroundings import clip_to_box
from cuesta.protocol.fence import GRID_UNITS_PER_DEGREE, Point, convert_to_degrees, subtract_points
from cuesta.schema.proof import ProofEdit, ProofFeature, ProofIncident, Statement

# Assumes a sphere, which is accurate to 0.6% everywhere.
_METRES_PER_GRID_UNIT = 111_195 / GRID_UNITS_PER_DEGREE
_ASPECT_RATIO = 1.6
_ZOOM_OUT_FACTOR = 1.6  # The view's size, relative to what it must show.
_MIN_WIDTH_M = 100.0
_MAX_LABEL_COUNT = 16
_MAX_MARKED_ESCAPE_COUNT = 200
_FENCE_COLOUR_COUNT = 6  # proof.css defines them.
# The size of a label's character, as fractions of the view's width.
_CHARACTER_WIDTH, _CHARACTER_HEIGHT = 0.014, 0.035


class Label(NamedTuple):
    """`x` and `y` are percentages of the view's width."""

    kind: str
    text: str
    x: float
    y: float


class DrawnFence(NamedTuple):
    """Edits with the same rings share one."""

    number: int
    path: str
    name: str | None
    was_due: bool
    is_confirmed: bool

    @property
    def css_classes(self) -> str:
        states = [("not-due", self.was_due), ("unconfirmed", self.is_confirmed)]
        names = [name for name, is_true in states if not is_true]
        return " ".join([f"colour-{(self.number - 1) % _FENCE_COLOUR_COUNT}", *names])


class MapView(NamedTuple):
    transform: str  # Converts metres to percentages of the view's width.
    fences: list[DrawnFence]
    fence_labels: list[Label]
    previous_paths: list[str]
    labels: list[Label]
    markers: list[Label]
    scale_bar_m: float
    scale_bar_width: float


class MapDrawer:
    def __init__(self, statement: Statement) -> None:
        """One of the statement's edits must have rings."""
        edits = [edit for edit in statement.list_ordered_edits() if edit.rings]
        self._origin = origin = edits[0].rings[0][0]
        self._longitude_scale = math.cos(math.radians(convert_to_degrees(origin)[1]))
        # Hazards get their labels first.
        self._features = sorted(statement.features, key=lambda feature: feature.kind != "hazard")
        self._tree = shapely.STRtree([self._project_feature(feature) for feature in self._features])
        edits_by_path = defaultdict(list)
        for edit in edits:
            edits_by_path[self._build_path(edit.rings, "Z")].append(edit)
        self._fences: dict[str, DrawnFence] = {}  # The key is an edit's id.
        for number, (path, equal_edits) in enumerate(edits_by_path.items(), 1):
            fence = DrawnFence(
                number,
                path,
                name=next((edit.paddock_name for edit in equal_edits if edit.paddock_name), None),
                was_due=any(map(statement.was_due, equal_edits)),
                is_confirmed=any(map(statement.count_confirmed_collars, equal_edits)),
            )
            self._fences |= dict.fromkeys((edit.id for edit in equal_edits), fence)

    def get_fence(self, edit: ProofEdit) -> DrawnFence | None:
        return self._fences.get(edit.id)

    def build_layer_path(self, kind: str, shape: str) -> str:
        """Return the path data of all features of one `kind` and `shape`, which all views share."""
        suffix = {"point": "h0", "line": "", "polygon": "Z"}[shape]
        features = (feature for feature in self._features if (feature.kind, feature.shape) == (kind, shape))
        return " ".join(self._build_path(_orient_rings(feature), suffix) for feature in features)

    def build_view(self, edits: Sequence[ProofEdit], escapes: Sequence[ProofIncident] = ()) -> MapView:
        """Frame the fences of `edits`, of which one must have rings, and mark the numbered `escapes`."""
        fences = {self._fences[edit.id]: edit.rings for edit in edits if edit.rings}
        previous_fences = [handover.rings for edit in edits for handover in edit.handovers]
        marked_points = [
            (kind, str(number), point)
            for number, escape in enumerate(escapes[:_MAX_MARKED_ESCAPE_COUNT], 1)
            for kind, point in [("return", escape.end_position), ("escape", escape.position)]
            if point
        ]
        points = [corner for fence in [*fences.values(), *previous_fences] for corner in fence[0]]
        xs, ys = zip(*map(self._project_point, points + [marker[2] for marker in marked_points]), strict=True)
        extent = max(max(xs) - min(xs), (max(ys) - min(ys)) * _ASPECT_RATIO)
        width = max(extent * _ZOOM_OUT_FACTOR, _MIN_WIDTH_M)
        left, top = (min(xs) + max(xs) - width) / 2, (min(ys) + max(ys) - width / _ASPECT_RATIO) / 2

        def create_label(kind: str, text: str, point: tuple[float, ...]) -> Label:
            x, y = (point[0] - left) / width, (point[1] - top) / width
            return Label(kind, text, round(100 * x, 2), round(100 * y, 2))

        magnitude = 10.0 ** math.floor(math.log10(width / 4))
        bar_m = max(step * magnitude for step in (1, 2, 5) if step * magnitude <= width / 4)
        fence_paths = {fence.path for fence in fences}
        previous_paths = dict.fromkeys(self._build_path(fence, "Z") for fence in previous_fences)
        return MapView(
            transform=f"scale({100 / width:.6g}) translate({-left:.1f} {-top:.1f})",
            fences=list(fences),
            fence_labels=[
                create_label(fence.css_classes, str(fence.number), self._find_interior_point(rings))
                for fence, rings in list(fences.items())[:_MAX_LABEL_COUNT]
                if len(fences) > 1
            ],
            previous_paths=[path for path in previous_paths if path not in fence_paths],
            labels=[
                create_label(feature.kind, feature.name, point)
                for feature, point in self._place_labels(left, top, width)
            ],
            markers=[
                create_label(kind, text, self._project_point(point)) for kind, text, point in marked_points
            ],
            scale_bar_m=bar_m,
            scale_bar_width=round(100 * bar_m / width, 2),
        )

    def _place_labels(
        self, left: float, top: float, width: float
    ) -> list[tuple[ProofFeature, tuple[float, float]]]:
        """Return a point on each visible feature whose name fits beside the earlier ones."""
        view = shapely.box(left, top, left + width, top + width / _ASPECT_RATIO)
        inner_view = view.buffer(-2 * _CHARACTER_HEIGHT * width)
        labels: list[tuple[ProofFeature, tuple[float, float]]] = []
        boxes: list[shapely.Polygon] = []
        for index in sorted(self._tree.query(inner_view, "intersects"))[: 4 * _MAX_LABEL_COUNT]:
            feature = self._features[index]
            if not (part := clip_to_box(self._tree.geometries[index], inner_view)):
                continue
            is_line = isinstance(part, shapely.LineString | shapely.MultiLineString)
            point = part.interpolate(0.1, normalized=True) if is_line else part.representative_point()
            half_width = len(feature.name) * _CHARACTER_WIDTH * width / 2
            x = min(max(point.x, left + half_width), left + width - half_width)
            box = shapely.box(x - half_width, point.y - _CHARACTER_HEIGHT * width, x + half_width, point.y)
            if len(labels) < _MAX_LABEL_COUNT and not any(map(box.intersects, boxes)):
                labels.append((feature, (x, point.y)))
                boxes.append(box)
        return labels

    def _find_interior_point(self, rings: Sequence[Sequence[Point]]) -> tuple[float, float]:
        shell, *holes = (list(map(self._project_point, ring)) for ring in rings)
        point = shapely.Polygon(shell, holes).representative_point()
        return point.x, point.y

    def _project_point(self, point: Point) -> tuple[float, float]:
        x, y = subtract_points(point, self._origin)
        return x * self._longitude_scale * _METRES_PER_GRID_UNIT, -y * _METRES_PER_GRID_UNIT

    def _project_feature(self, feature: ProofFeature) -> BaseGeometry:
        points = list(map(self._project_point, feature.rings[0]))
        if feature.shape == "point":
            return shapely.Point(points[0])
        return shapely.make_valid(
            (shapely.LineString if feature.shape == "line" else shapely.Polygon)(points)
        )

    def _build_path(self, rings: Iterable[Iterable[Point]], suffix: str) -> str:
        return " ".join(
            "M" + " ".join("{:.1f},{:.1f}".format(*self._project_point(point)) for point in ring) + suffix
            for ring in rings
        )


def _orient_rings(feature: ProofFeature) -> list[list[Point]]:
    """Wind holes against their outer ring, so that the overlap of two polygons in one path stays filled."""
    if feature.shape != "polygon":
        return feature.rings
    return [
        ring if shapely.LinearRing(ring).is_ccw == (index == 0) else ring[::-1]
        for index, ring in enumerate(feature.rings)
    ]
