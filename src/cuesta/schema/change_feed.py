"""The change feed of a ranch's collars."""

from pydantic import Field

from cuesta.schema.base import ResponseModel
from cuesta.schema.collars import Collar


class CollarChanges(ResponseModel):
    is_reset: bool = Field(
        description="Discard every collar from earlier responses before applying this one."
    )
    items: list[Collar] = Field(description="New and changed collars. An unchanged one may be repeated.")
    removed: list[str] = Field(description="The DevEUIs of collars that were retired or transferred.")
    has_more: bool = Field(description="The copy is incomplete until a response in which this is false.")
    cursor: str = Field(description="For the next request, to any node.")
