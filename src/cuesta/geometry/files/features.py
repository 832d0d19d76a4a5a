"""What the readers of all paddock formats produce."""

import math
from collections.abc import Mapping
from dataclasses import dataclass

from cuesta.geometry.errors import quote_value
from cuesta.geometry.files.tables import normalize_column_name

# In order of preference, as normalize_column_name writes them. A shapefile keeps 10 characters of a name.
NAME_COLUMNS = (
    *("paddockname", "paddockna", "paddocknam", "paddock", "pasturename", "pasturena", "pasture"),
    *("fieldname", "field", "name", "title", "label", "paddockid", "fieldid"),
)


@dataclass(frozen=True, slots=True)
class Feature:
    location: str  # Where it is in the file, such as "layer 'North', feature 3".
    name: str
    geometry: object  # Unvalidated GeoJSON in WGS 84 degrees, or None.
    is_boundary_line: bool = False  # A line that means a boundary even if its ends are far apart.

    @property
    def source(self) -> str:
        return f"{self.location} ({quote_value(self.name)})" if self.name else self.location


def select_name(properties: Mapping[str, object]) -> str:
    """Return the value of the property most likely to be a paddock's name, or an empty string."""
    values = {normalize_column_name(key): value for key, value in properties.items()}
    for value in map(values.get, NAME_COLUMNS):
        # A numeric column with a missing value is read as floats, with NaN for that value.
        if isinstance(value, float) and not math.isnan(value):
            return f"{value:.15g}"
        if isinstance(value, str | int) and str(value).strip():
            return str(value)
    return ""
