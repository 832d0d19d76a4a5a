"""The cues and pulses of animals, by day."""

import datetime as dt
from typing import Literal

from pydantic import Field

from cuesta.schema.base import ResponseModel


class StimulusCounts(ResponseModel):
    cue_count: int | None = Field(description="Null if no report has counted any part of the time.")
    pulse_count: int | None
    unknown_s: int = Field(description="The time in a collar that the counts do not cover, of all animals.")
    is_reported: bool = Field(
        description="False if no collar had reported counts yet, as with older firmware."
    )


class StimulusDay(StimulusCounts):
    date: dt.date = Field(description="In the ranch's time zone.")
    counted_from: dt.datetime | None = Field(
        description="The counts are those from this time to `counted_until`. It can be on an earlier day."
    )
    counted_until: dt.datetime | None
    animal_count: int = Field(description="The animals that wore a collar on that day.")
    counted_animal_count: int = Field(description="Those of them that have counts.")


class AnimalStimuli(StimulusCounts):
    """The ear tag, collar and herd are the animal's last ones in the selection."""

    animal_key: str
    animal_id: str | None
    dev_eui: str
    herd_id: str


class AnimalStimulusDay(AnimalStimuli):
    date: dt.date
    counted_from: dt.datetime | None
    counted_until: dt.datetime | None


class Learning(ResponseModel):
    """The pulses per cue, in the first and in the last third of the days that have cues."""

    state: Literal["learned", "learning", "not_learning"]
    first_pulse_ratio: float
    latest_pulse_ratio: float


class StimulusRecord(ResponseModel):
    items: list[StimulusDay] = Field(description="Each day on which a collar was worn, in order.")
    total: StimulusCounts
    learning: Learning | None = Field(description="Null unless three days have cues.")
    animals: list[AnimalStimuli] = Field(description="Each animal's total, those with the most pulses first.")
    has_more_animals: bool = Field(description="Whether there are more than `limit`.")
