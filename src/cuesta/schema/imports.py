"""The options and the results of file imports. A dry run and a save take the same options."""

from typing import Annotated, Any, Literal

from pydantic import AfterValidator, Field

from cuesta.schema.base import (
    MAX_COLLARS_PER_REQUEST,
    Geometry,
    Name,
    RequestModel,
    ResourceId,
    ResponseModel,
)
from cuesta.schema.features import FeatureKind
from cuesta.schema.ranches import TimeZoneName
from cuesta.schema.warnings import AssessedResult

ImportKind = FeatureKind | Literal["exclusion_zone"]


def parse_numbers(text: str) -> set[int]:
    """Return the numbers of a list such as '2,5-7'."""
    numbers: list[int] = []
    for part in filter(str.strip, text.split(",")):
        bounds = [bound.strip() for bound in part.split("-")]
        if len(bounds) > 2 or not all(map(str.isdecimal, bounds)) or int(bounds[0]) > int(bounds[-1]):
            raise ValueError(f"{part!r} is not a number or a range such as 5-7")
        if len(numbers) + int(bounds[-1]) - int(bounds[0]) >= MAX_COLLARS_PER_REQUEST:
            raise ValueError(f"has more than {MAX_COLLARS_PER_REQUEST:,} numbers")
        numbers += range(int(bounds[0]), int(bounds[-1]) + 1)
    return set(numbers)


def _require_numbers(text: str) -> str:
    parse_numbers(text)
    return text


Numbers = Annotated[
    str, AfterValidator(_require_numbers), Field(description="Numbers from the preview, such as `2,5-7`.")
]
ColumnName = Annotated[
    str | None, Field(description="The column to read. Empty: none. Omitted: one with a known name.")
]


class ImportOptions(RequestModel):
    dry_run: bool = Field(default=False, description="Return the preview, and save nothing.")
    expected_changes: str | None = Field(
        default=None, description="A preview's `digest`. Approves that result, and saves no other."
    )
    skip: Numbers = ""


class MapImportOptions(ImportOptions):
    filename: Name = Field(description="Its extension selects the format.")
    name_column: ColumnName = None
    default_kind: FeatureKind | None = Field(default=None, description="Of features that declare none.")
    paddocks: Numbers = ""
    hazards: Numbers = ""
    water_points: Numbers = ""
    boundaries: Numbers = ""
    exclusion_zones: Numbers = ""
    approve_simplification: bool = Field(default=False, description="Approves all repairs.")
    replace: bool = Field(default=False, description="Approves all changes to saved features.")


class CollarImportOptions(ImportOptions):
    herd_id: ResourceId | None = Field(default=None, description="The herd of rows that name none.")
    dev_eui_column: ColumnName = None
    herd_column: ColumnName = None
    ear_tag_column: ColumnName = None
    key_column: ColumnName = None
    ranch_column: ColumnName = None
    reactivate: bool = Field(default=False, description="Otherwise retired collars are skipped.")
    confirm_fence_removal: bool = Field(default=False, description="Required if a collar loses its fence.")
    copy_plan_from: ResourceId | None = Field(default=None, description="The herd that new herds copy.")


class CooperativeImportOptions(CollarImportOptions):
    time_zone: TimeZoneName | None = Field(default=None, description="Required if a ranch is created.")


class ImportNote(ResponseModel):
    code: str
    message: str
    parameters: dict[str, Any]


class ImportColumn(ResponseModel):
    name: str
    field: str | None = Field(description="What it was read as; null if it was ignored.")


class ImportItem(ResponseModel):
    number: int = Field(description="Its position in the file, whatever the options.")
    status: Literal["new", "repaired", "changed", "unchanged", "merged", "skipped", "unusable"]
    notes: list[ImportNote]


class ImportPreview(AssessedResult):
    columns: list[ImportColumn]
    file_notes: list[ImportNote]
    digest: str = Field(description="Identifies this result; see `expected_changes`.")


class Simplification(ResponseModel):
    """How a repaired feature differs from the file's. A paddock lies inside its original."""

    original_geometry: Geometry
    original_corner_count: int
    lost_area_ha: float


class ImportedFeature(ImportItem):
    id: str | None = Field(description="Null unless it becomes, or is, a feature of the ranch.")
    kind: ImportKind | None
    name: str
    source: str
    geometry: Geometry | None
    area_ha: float | None
    simplification: Simplification | None
    available_kinds: list[ImportKind]
    suggested_kind: ImportKind | None


class ImportResult(ImportPreview):
    features: list[ImportedFeature] = Field(description="The paddocks, hazards and water points.")
    other_features: list[ImportedFeature] = Field(description="Those that are merged, skipped or unusable.")
    notes: list[str] = Field(description="The messages of all notes.")


class ImportedCollar(ImportItem):
    sheet: str | None
    line_number: int
    dev_eui: str | None
    ranch_id: str | None
    herd_id: str | None
    animal_id: str | None


class CollarImportResult(ImportPreview):
    rows: list[ImportedCollar]
    collar_count: int = Field(description="Rows that are neither skipped nor unusable.")
    created_count: int
