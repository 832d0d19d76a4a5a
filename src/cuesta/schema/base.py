"""Base classes, field types and limits of the public API."""

from datetime import datetime
from typing import Annotated, Any, Generic, TypeVar

from pydantic import AfterValidator, BaseModel, BeforeValidator, ConfigDict, Field, StringConstraints

MAX_JSON_BYTES = 2**20
# Enough for MAX_COLLARS_PER_REQUEST collars with keys and ear tags.
MAX_UPLOAD_BYTES = 16 * 2**20
# The deepest valid body, a FeatureCollection of a MultiPolygon in an edit, has 9 levels.
MAX_JSON_DEPTH = 32
MAX_COLLARS_PER_REQUEST = 100_000
DEFAULT_PAGE_SIZE = 100
# One page holds the whole map of the largest ranch.
MAX_PAGE_SIZE = 10_000

RANCH_ID_PATTERN = r"^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$"
_CONTROL_CHARACTERS = r"\x00-\x1f\x7f-\x9f"

RanchId = Annotated[str, StringConstraints(pattern=RANCH_ID_PATTERN)]
# Any text that is one URL path segment: no slash, and no leading dot.
ResourceId = Annotated[
    str, StringConstraints(max_length=64, pattern=rf"^[^{_CONTROL_CHARACTERS}/. ][^{_CONTROL_CHARACTERS}/]*$")
]
Name = Annotated[
    str, StringConstraints(min_length=1, max_length=200, pattern=rf"^[^{_CONTROL_CHARACTERS}]*$")
]
DevEui = Annotated[str, StringConstraints(pattern=r"^[0-9A-Fa-f]{16}$", to_upper=True)]
Geometry = Annotated[dict[str, Any], Field(description="A GeoJSON geometry in WGS 84, longitude first.")]


def _require_date_time_text(value: object) -> object:
    """Refuse the numbers and bare dates that pydantic would otherwise convert to a time."""
    if isinstance(value, datetime) or (isinstance(value, str) and ":" in value):
        return value
    raise ValueError("expected a date and time such as 2030-05-01T06:00:00Z")


def _require_supported_year(value: datetime) -> datetime:
    # Collars keep time in 32 bits of seconds.
    if not 2000 <= value.year < 2100:
        raise ValueError(f"year {value.year} is outside the range 2000 to 2099")
    return value


REQUIRE_DATE_TIME_TEXT = BeforeValidator(_require_date_time_text)
REQUIRE_SUPPORTED_YEAR = AfterValidator(_require_supported_year)


class RequestModel(BaseModel):
    """A request body. Unknown fields are errors: a misspelled ``activate_at`` must not move a herd now."""

    model_config = ConfigDict(extra="forbid", frozen=True, defer_build=True)


class ResponseModel(BaseModel):
    """A response body. Unknown fields are ignored, so that an old client works with a new server."""

    model_config = ConfigDict(
        frozen=True, defer_build=True, from_attributes=True, json_schema_serialization_defaults_required=True
    )


ItemT = TypeVar("ItemT")


class Page(ResponseModel, Generic[ItemT]):
    items: list[ItemT]
    next_cursor: str | None = Field(description="The `cursor` of the next page; null on the last page.")


class FieldError(ResponseModel):
    location: str
    message: str


class Problem(ResponseModel):
    """RFC 9457 problem details, with the extension members ``code`` and ``errors``."""

    type: str = "about:blank"
    title: str
    status: int
    detail: str
    code: str = Field(description="A stable name of the cause, such as `stale_version` or `queue_full`.")
    errors: list[FieldError] = []
