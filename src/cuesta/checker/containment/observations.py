"""The inputs and the results of the containment rules."""

from typing import Literal, NamedTuple

from cuesta.checker.model.answers import Geometry

Containment = Literal["no_fence", "not_entered", "contained", "escaped"]
Position = tuple[float, float]  # A position is a longitude and a latitude.


class Observation(NamedTuple):
    """An animal's true position, and what its collar enforces at that time."""

    time_s: float
    position: Position
    containment: Containment
    version: int
    geometry: Geometry
    open_geometries: tuple[Geometry, ...]
    supports_handover: bool
    is_protocol_1: bool = False
    follows_removal: bool = False  # The move that the collar activated before this one had no fence.
    preceding_geometry: Geometry = None  # The fence of that move, if it is known.
    # A wrong clock or a restore has separated the collar from its plan, so no operation predicts its fences.
    is_off_plan: bool = False

    @property
    def is_enforcing(self) -> bool:
        return self.containment in ("contained", "escaped")

    @property
    def held_geometries(self) -> tuple[Geometry, ...]:
        """Return the active fence, and then the open ones."""
        return (self.geometry, *self.open_geometries) if self.geometry else ()


class Finding(NamedTuple):
    subject: str  # This names the rule that is broken.
    detail: str
