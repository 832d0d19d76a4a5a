"""What the readers of all map formats produce."""

import math
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass, field

from cuesta.geometry.errors import InputError, quote_value
from cuesta.geometry.files.maps.items import KINDS, Kind
from cuesta.geometry.files.notes import Note
from cuesta.geometry.files.tables.columns import ColumnSelection, normalize_column_name
from cuesta.geometry.files.tables.sheets import format_cell

# The names are in order of preference, as normalize_column_name writes them. A shapefile keeps 10 characters
# of a name.
NAME_COLUMNS = (
    "paddockname",
    "paddockna",
    "paddocknam",
    "paddock",
    "pasturename",
    "pasturena",
    "pasture",
    "pastname",
    "nombrepotrero",
    "nombredelpotrero",
    "nombreparcela",
    "nombredelaparcela",
    "potrero",
    "cercado",
    "fieldname",
    "field",
    "name",
    "nombre",
    "title",
    "label",
    "etiqueta",
    "parcela",
    "lote",
    "paddockid",
    "fieldid",
)
KIND_COLUMN = "kind"


@dataclass(slots=True)
class Feature:
    location: str  # This says where the feature is in the file, such as "layer 'North', feature 3".
    name: str = ""
    declared_kind: str | None = None
    geometry: object = None  # Unvalidated GeoJSON in WGS 84 degrees.
    error: InputError | None = None  # This says why the geometry cannot be read.
    is_boundary_line: bool = False  # This marks a line that means a boundary even if its ends are far apart.
    properties: Mapping[str, object] = field(default_factory=dict)
    # The names of the feature's archive member and layer, if it has them.
    layer: tuple[str, ...] = ()

    @property
    def source(self) -> str:
        return f"{self.location} ({quote_value(self.name)})" if self.name else self.location

    @contextmanager
    def capture_errors(self) -> Iterator[None]:
        """Make an InputError in the block a defect of this feature instead of the whole file."""
        try:
            yield
        except InputError as error:
            self.error = error


@dataclass(frozen=True, slots=True)
class Reading:
    """What the readers of one upload share."""

    columns: ColumnSelection
    notes: list[Note] = field(default_factory=list)
    default_kind: Kind | None = None

    def create_feature(self, location: str, properties: Mapping[str, object]) -> Feature:
        """Return a feature with the name and the kind that `properties` give, and no geometry yet."""
        feature = Feature(location, properties=properties)
        fields_by_name = {}
        for column in self.columns.find_candidates("name", NAME_COLUMNS, properties):
            if name := format_name(properties[column]):
                feature.name = name
                fields_by_name[column] = "name"
                break
        for column in self.columns.find_candidates("kind", [KIND_COLUMN], properties):
            feature.declared_kind = format_name(properties[column])
            if parse_kind(feature.declared_kind):
                fields_by_name[column] = "kind"
                break
        self.columns.record_use(properties, fields_by_name)
        return feature


def parse_kind(text: str | None) -> Kind | None:
    """Ignore case, spacing, punctuation and a plural."""
    name = normalize_column_name(text or "").removesuffix("s")
    return next((kind for kind in KINDS if normalize_column_name(kind) == name), None)


def format_name(value: object) -> str:
    # A numeric column with a missing value is read as floats, with NaN for that value.
    is_number = isinstance(value, float) and not math.isnan(value)
    return format_cell(value) if is_number or isinstance(value, str | int) else ""
