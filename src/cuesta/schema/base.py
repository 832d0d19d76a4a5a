"""Base classes, field types and limits of the public API."""

from collections.abc import Mapping, Sequence
from datetime import date, datetime
from typing import Annotated, Any, Generic, TypeVar

from pydantic import (
    AfterValidator,
    BaseModel,
    BeforeValidator,
    ConfigDict,
    Field,
    StringConstraints,
    model_validator,
)

MAX_JSON_BYTES = 2**20
# Enough for MAX_COLLARS_PER_REQUEST collars with keys and ear tags.
MAX_UPLOAD_BYTES = 16 * 2**20
MAX_COLLARS_PER_REQUEST = 100_000
# This limits the commas and opening brackets, which bound the objects that parsing allocates. A collar has up
# to five.
MAX_JSON_DELIMITER_COUNT = 6 * MAX_COLLARS_PER_REQUEST
DEFAULT_PAGE_SIZE = 100
# One page holds the whole map of the largest ranch.
MAX_PAGE_SIZE = 10_000
# A page of edits or herds is shorter, because each item counts the progress of all its collars.
MAX_EDIT_PAGE_SIZE = 200
MAX_ID_LENGTH = 64

# These bound the cost and the size of an error response.
_MAX_MEMBER_COUNT = 64
_MAX_REPORTED_ERRORS = 10
_MAX_LOCATION_PART_LENGTH = 64

_CONTROL_CHARACTERS = r"\x00-\x1f\x7f-\x9f"
_RANCH_ID_PATTERN = r"^[A-Za-z0-9][A-Za-z0-9._-]*$"
_NETWORK_ID_PATTERN = r"^[a-z0-9][a-z0-9-]*$"
_RESOURCE_ID_PATTERN = rf"^[^{_CONTROL_CHARACTERS}/. ][^{_CONTROL_CHARACTERS}/]*$"
_NAME_PATTERN = rf"^ *[^{_CONTROL_CHARACTERS} ][^{_CONTROL_CHARACTERS}]*$"
_DEV_EUI_PATTERN = r"^[0-9A-Fa-f]{16}$"
_KEY_PATTERN = r"^[0-9A-Fa-f]{32}$"
_PATTERN_MESSAGES = {
    _RANCH_ID_PATTERN: "must be ASCII letters, digits, '.', '_' and '-', and start with a letter or digit",
    _NETWORK_ID_PATTERN: "must be lowercase ASCII letters, digits and '-', and must not start with '-'",
    _RESOURCE_ID_PATTERN: "must not be empty, contain '/' or control characters, or start with '.' or ' '",
    _NAME_PATTERN: "must not contain a control character, and must not be blank",
    _DEV_EUI_PATTERN: "must be 16 hexadecimal digits",
    _KEY_PATTERN: "must be 32 hexadecimal digits",
}

# A ranch id needs no escaping, because it becomes part of the network server's URLs.
RanchId = Annotated[str, StringConstraints(max_length=MAX_ID_LENGTH, pattern=_RANCH_ID_PATTERN)]
# An id is any text that can be one segment of a URL path.
ResourceId = Annotated[str, StringConstraints(max_length=MAX_ID_LENGTH, pattern=_RESOURCE_ID_PATTERN)]
NetworkId = Annotated[str, StringConstraints(max_length=32, pattern=_NETWORK_ID_PATTERN)]
# The id can start with that of a network.
GatewayId = Annotated[str, StringConstraints(max_length=2 * MAX_ID_LENGTH, pattern=_RESOURCE_ID_PATTERN)]
Name = Annotated[str, StringConstraints(min_length=1, max_length=200, pattern=_NAME_PATTERN)]
DevEui = Annotated[str, StringConstraints(pattern=_DEV_EUI_PATTERN, to_upper=True)]
CollarName = Annotated[Name, Field(description="A DevEUI, or the ear tag of an active collar.")]
CollarNames = Annotated[list[CollarName], Field(min_length=1, fail_fast=True)]
HexKey = Annotated[str, StringConstraints(pattern=_KEY_PATTERN)]
# The geometry is untyped, because the geometry package validates it and names the cause more precisely than a
# schema can.
Geometry = Annotated[dict[str, Any], Field(description="A GeoJSON geometry in WGS 84, longitude first.")]

EXAMPLE_POLYGON: dict[str, Any] = {
    "type": "Polygon",
    "coordinates": [[[-4.5, 40.2], [-4.497, 40.2], [-4.497, 40.202], [-4.5, 40.202], [-4.5, 40.2]]],
}


def _require_date_time_text(value: object) -> object:
    """Refuse the numbers and bare dates that pydantic would otherwise convert to a time."""
    if isinstance(value, datetime) or (isinstance(value, str) and ":" in value):
        return value
    raise ValueError("expected a date and time such as 2030-05-01T06:00:00Z")


def _require_supported_year(value: date) -> date:
    # Collars keep time in 32 bits of seconds.
    if not 2000 <= value.year < 2100:
        raise ValueError(f"year {value.year} is outside the range 2000 to 2099")
    return value


REQUIRE_DATE_TIME_TEXT = BeforeValidator(_require_date_time_text)
REQUIRE_SUPPORTED_YEAR = AfterValidator(_require_supported_year)


class RequestModel(BaseModel):
    """A request body. Unknown fields are errors: a misspelled ``activate_at`` must not move a herd now."""

    model_config = ConfigDict(extra="forbid", frozen=True)

    @model_validator(mode="before")
    @classmethod
    def limit_member_count(cls, value: object) -> object:
        """Refuse with one error what would otherwise get an error for each unknown member."""
        if isinstance(value, dict) and len(value) > _MAX_MEMBER_COUNT:
            raise ValueError(f"has {len(value)} members; the valid ones are {', '.join(cls.model_fields)}")
        return value


class ResponseModel(BaseModel):
    """A response body. Unknown fields are ignored, so that an old client works with a new server."""

    model_config = ConfigDict(
        frozen=True, from_attributes=True, json_schema_serialization_defaults_required=True
    )


ItemT = TypeVar("ItemT")


class Page(ResponseModel, Generic[ItemT]):
    items: list[ItemT]
    next_cursor: str | None = Field(description="The `cursor` of the next page; null on the last page.")


class FieldError(ResponseModel):
    location: str
    message: str


def convert_validation_errors(errors: Sequence[Mapping[str, Any]]) -> list[FieldError]:
    """Convert the first of pydantic's errors. Their input values are omitted, because they may be secrets."""
    return [
        FieldError(location=_format_location(error["loc"]), message=_format_message(error))
        for error in errors[:_MAX_REPORTED_ERRORS]
    ]


def summarize_errors(errors: Sequence[FieldError]) -> str:
    return "; ".join(f"{error.location}: {error.message}".removeprefix(": ") for error in errors)


def _format_location(location: Sequence[str | int]) -> str:
    return ".".join(str(part)[:_MAX_LOCATION_PART_LENGTH] for part in location)


def _format_message(error: Mapping[str, Any]) -> str:
    if error["type"] == "string_pattern_mismatch" and error["ctx"]["pattern"] in _PATTERN_MESSAGES:
        return _PATTERN_MESSAGES[error["ctx"]["pattern"]]
    return str(error["msg"]).removeprefix("Value error, ")


class Problem(ResponseModel):
    """RFC 9457 problem details, with the extension members ``code``, ``parameters`` and ``errors``."""

    type: str = "about:blank"
    title: str
    status: int
    detail: str
    code: str = Field(description="A stable name of the cause, such as `stale_version` or `queue_full`.")
    parameters: dict[str, Any] = Field(default={}, description="Values for a client's own text for `code`.")
    errors: list[FieldError] = []
