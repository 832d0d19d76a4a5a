"""The request and the result of reading a map, and the call of the subprocess that reads it."""

import functools
from typing import Any, Literal, TypeAlias, get_args

from msgspec import Struct, field

from cuesta.geometry.files.notes import Column, Note
from cuesta.geometry.files.sandbox import call_worker, run_python

Kind: TypeAlias = Literal["paddock", "hazard", "water_point", "exclusion_zone", "boundary"]
Status: TypeAlias = Literal["new", "repaired", "changed", "unchanged", "merged", "skipped", "unusable"]

KINDS: tuple[Kind, ...] = get_args(Kind)
# GDAL selects a driver by content, and some drivers open the files or URLs that the content names.
ALLOWED_GDAL_DRIVERS = frozenset({"ESRI Shapefile", "GPKG"})


class MapOptions(Struct, frozen=True):
    filename: str
    columns: dict[str, str] = field(default_factory=dict)  # This maps each field to its chosen column.
    # The key is the item number. A value of None skips the item.
    kinds: dict[int, Kind | None] = field(default_factory=dict)
    # The kind of the items whose kind neither `kinds` nor the file gives.
    default_kind: Kind | None = None


class Simplification(Struct, frozen=True):
    """How a proposal differs from the file's shape. Saving it needs the user's approval."""

    original_corner_count: int
    original_geometry: dict[str, Any]
    lost_area_ha: float


class MapItem(Struct):
    """One point, line or polygon of the file. Its number does not depend on `MapOptions.kinds`."""

    number: int
    source: str
    name: str
    status: Status = "new"
    kind: Kind | None = None  # None if the item is skipped or unusable.
    available_kinds: list[Kind] = field(default_factory=list)
    suggested_kind: Kind | None = None
    # The geometry that would be saved or, if there is none, the geometry in the file.
    geometry: dict[str, Any] | None = None
    area_ha: float | None = None
    simplification: Simplification | None = None
    notes: list[Note] = field(default_factory=list)
    id: str | None = None

    def leave_out(self, status: Literal["skipped", "unusable"], note: Note) -> None:
        self.status = status
        self.kind = None
        self.notes.insert(0, note)


class MapFile(Struct, frozen=True):
    items: list[MapItem]
    columns: list[Column]
    notes: list[Note]


class AreaFile(Struct, frozen=True):
    geometry: dict[str, Any]
    area_ha: float
    notes: list[str]


def import_map(content: bytes, options: MapOptions) -> MapFile:
    """Read a file whose format is given by the extension of `options.filename`. This call blocks."""
    return call_worker("cuesta.geometry.files.maps.worker", content, options, MapFile, _build_variables())


def import_area(content: bytes, filename: str) -> AreaFile:
    """Act like `import_map`, but return all land that the file encloses as one geometry."""
    module_name = "cuesta.geometry.files.maps.area_worker"
    return call_worker(module_name, content, MapOptions(filename), AreaFile, _build_variables())


def _build_variables() -> dict[str, str]:
    return {"GDAL_SKIP": ",".join(_list_gdal_drivers() - ALLOWED_GDAL_DRIVERS), "PROJ_NETWORK": "OFF"}


@functools.cache
def _list_gdal_drivers() -> frozenset[str]:
    """GDAL takes only a deny list, and reads it on loading. A subprocess keeps GDAL out of the node."""
    output = run_python(["-c", "import pyogrio; print(*pyogrio.list_drivers(), sep=',', end='')"], b"", {})
    return frozenset(output.decode().split(","))
