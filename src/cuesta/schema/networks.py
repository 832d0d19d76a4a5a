"""Networks: the network servers that serve the ranches, and their radio settings."""

from typing import Annotated, Literal

from pydantic import Field, StringConstraints

from cuesta.schema.base import Name, RequestModel, ResponseModel

DialectName = Literal["tts", "chirpstack"]
Region = Literal["EU868", "US915", "AU915", "AS923-1", "AS923-1-DWELL"]

_Url = Annotated[str, StringConstraints(max_length=2000)]
_LocalGatewayId = Annotated[str, StringConstraints(pattern=r"^[0-9A-Za-z_-]{1,64}$")]
_QualifiedGatewayId = Annotated[str, StringConstraints(pattern=r"^([a-z0-9-]{1,32}:)?[0-9A-Za-z_-]{1,64}$")]


class NetworkSettings(RequestModel):
    """Each radio setting has the meaning of the `CUESTA_*` variable of the same name."""

    dialect: DialectName
    url: _Url = Field(description="The base URL of the server's API. It may contain `{ranch_id}`.")
    region: Region
    name: Name | None = None
    rx2_spreading_factor: Annotated[int, Field(strict=True, ge=7, le=12)] = 9
    rx1_delay_s: Annotated[int, Field(strict=True, ge=0, le=15)] = 5
    rx_window: Annotated[int, Field(strict=True, ge=0, le=2)] = 0
    downlink_tx_power_dbm: Annotated[int, Field(strict=True, ge=-1, le=36)] = -1
    max_downlinks_per_minute: Annotated[int, Field(strict=True, ge=0, le=10_000)] = 0
    duty_cycle_model: Literal["sliding_hour", "off_time"] = "sliding_hour"
    basics_station: bool = False
    network_enforces_duty_cycle: bool | None = None
    group_delivery: bool = True
    large_fragments: bool = False
    shared_gateways: dict[_LocalGatewayId, _QualifiedGatewayId] = Field(
        default={},
        max_length=10_000,
        description="For each gateway that another network uses too, its id in `GET /v1/gateways`.",
    )


class NetworkRequest(NetworkSettings):
    """An omitted setting takes its default. An omitted secret keeps its value."""

    key: Annotated[str, StringConstraints(max_length=4096)] | None = Field(
        default=None, description="The server's API key. A new network, `url` or `dialect` requires it."
    )
    gateway_broker_url: _Url | None = Field(
        default=None, description="ChirpStack's MQTT broker, for group frames. Null removes it."
    )


class Network(ResponseModel):
    id: str
    name: str
    dialect: DialectName
    url: str | None
    region: Region
    rx2_spreading_factor: int
    rx1_delay_s: int
    rx_window: int
    downlink_tx_power_dbm: int
    max_downlinks_per_minute: int
    duty_cycle_model: str
    basics_station: bool
    network_enforces_duty_cycle: bool | None
    group_delivery: bool
    large_fragments: bool
    shared_gateways: dict[str, str]
    has_gateway_broker: bool
    webhook_path: str = Field(description="Append `/RANCH_ID` if all of an application's collars are in it.")
    has_previous_webhook_token: bool
    ranch_count: int
    leaving_ranch_count: int = Field(description="The ranches that have it as `previous_network_id`.")


class SavedNetwork(Network):
    webhook_token: str | None = Field(description="Only the request that creates a token returns it.")


class NetworkHealth(ResponseModel):
    status: Literal["ok", "wrong_url", "wrong_key"]
    detail: str | None
    response_time_s: float
