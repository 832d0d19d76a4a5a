"""Why one collar is waiting."""

from datetime import datetime

from pydantic import Field

from cuesta.delivery_states import DownlinkState, WaitingReason
from cuesta.schema.base import ResponseModel


class TracedUplink(ResponseModel):
    received_at: datetime
    frame_counter: int
    spreading_factor: int
    is_late: bool = Field(description="Its webhook arrived after the collar had stopped listening.")
    gateway_count: int
    gateway_id: str | None = Field(description="The gateway that heard it best.")
    rssi_dbm: float | None
    snr_db: float | None


class TracedDownlink(ResponseModel):
    downlink_id: int = Field(
        description="The Things Stack shows it as the correlation id cuesta:downlink:ID."
    )
    decided_at: datetime
    version: int | None = Field(description="Null unless the downlink is a fragment.")
    fragment_index: int | None
    payload_bytes: int
    gateway_id: str | None = Field(description="As predicted, unless the network server has named it.")
    state: DownlinkState
    error: str | None = Field(description="The network server's refusal, or why the downlink was cancelled.")


class DeliveryTrace(ResponseModel):
    """It is kept in the memory of the ranch's owner, and starts again when that node reloads the ranch."""

    dev_eui: str
    waiting_reason: WaitingReason | None = Field(description="Null if the collar has nothing to receive.")
    retry_at: datetime | None = Field(description="While backing off, the time of the next attempt.")
    target_version: int | None
    fragment_count: int
    held_fragment_indices: list[int] = Field(description="Those of target_version that the collar reported.")
    uplinks: list[TracedUplink] = Field(description="The latest 8, newest first.")
    downlinks: list[TracedDownlink] = Field(description="Up to 8, newest first.")
