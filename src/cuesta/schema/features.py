"""A ranch's map: named paddocks, hazards, water points and the parcels of its boundary."""

import hashlib
import re
from collections.abc import Container
from typing import Literal

from pydantic import Field

from cuesta.schema.base import EXAMPLE_POLYGON, MAX_ID_LENGTH, Geometry, Name, RequestModel, ResponseModel
from cuesta.schema.changes import HazardConflict
from cuesta.schema.warnings import AssessedResult

ProofFeatureKind = Literal["paddock", "hazard", "water_point"]
FeatureKind = Literal[ProofFeatureKind, "boundary"]
ExportFormat = Literal["geojson", "kml"]

COLLECTION_PATHS: dict[FeatureKind, str] = {
    "paddock": "paddocks",
    "hazard": "hazards",
    "water_point": "water-points",
    "boundary": "boundaries",
}


def derive_feature_id(name: str, used_ids: Container[str]) -> str:
    """Return a readable id for a new feature. A renamed feature still uses the id of its former name."""
    slug = "-".join(re.findall(r"[a-z0-9]+", name.lower()))
    while True:
        digest = hashlib.sha256(name.encode()).hexdigest()[:8]
        feature_id = f"{slug[: MAX_ID_LENGTH - len(digest) - 1]}-{digest}".removeprefix("-")
        if feature_id not in used_ids:
            return feature_id
        name += " "


class FeatureRequest(RequestModel):
    name: Name
    geometry: Geometry = Field(examples=[EXAMPLE_POLYGON])
    expected_revision: Name | None = Field(default=None, description="The `revision` that was read.")


class Feature(ResponseModel):
    id: str
    kind: FeatureKind
    name: str
    geometry: Geometry
    area_ha: float | None = Field(description="Null unless the feature is a paddock.")
    revision: str = Field(description="Changes with the name or the geometry.")
    release_id: str | None = Field(
        default=None, description="Set for the area of a release. It is read-only."
    )


class SavedFeature(Feature, AssessedResult):
    conflicting_moves: list[HazardConflict] = Field(description="Due and pending fences that a hazard meets.")
