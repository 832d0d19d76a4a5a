"""How The Things Stack estimates the time of a gateway without GPS (`gatewayserver/scheduling`).

Each uplink that arrives sets the gateway's clock, unfiltered. Basics Station supplies a round trip with each
uplink, and a packet forwarder with each downlink that it acknowledges.
"""

from collections import deque
from statistics import median

from msgspec.structs import replace

from cuesta.simulator.world.air import GatewayReception
from cuesta.simulator.world.context import CellContext
from cuesta.simulator.world.gateway import Gateway
from cuesta.simulator.world.randomness import draw_event

_MIN_ROUND_TRIP_COUNT = 5
_MAX_ROUND_TRIP_COUNT = 20
_ROUND_TRIP_LIFETIME_S = 1800.0
_MAX_UPLINK_COUNT = 16  # This exceeds the number of uplinks that are on the backhaul at once.


class TtsGatewayClock:
    """It lasts for one connection of `gateway`."""

    def __init__(self, context: CellContext, gateway: Gateway) -> None:
        self._context = context
        self._settings = context.scenario.network_server
        self._gateway = gateway
        self._random_generator = context.create_stream(
            "backhaul", gateway.layout.eui, str(gateway.restart_count)
        )
        self._uplinks: deque[tuple[float, float]] = deque(maxlen=_MAX_UPLINK_COUNT)  # Arrival and end times.
        self._round_trips: deque[tuple[float, float]] = deque(maxlen=_MAX_ROUND_TRIP_COUNT)  # Time, duration.
        self._frame_count = len(gateway.result.frames)

    def record_uplink(self, reception: GatewayReception) -> GatewayReception:
        """Return `reception`, which ends now, with what the server measures of it."""
        time_s, delay_s = self._context.events.time_s, self._draw_delay_s()
        self._uplinks.append((time_s + delay_s, time_s))
        if self._settings.basics_station:
            self._round_trips.append((time_s, delay_s + self._draw_delay_s()))
        round_trip_s = median(self._list_round_trips() or [0.0])
        return replace(reception, backhaul_delay_s=delay_s, round_trip_s=round_trip_s)

    def find_start_time(self, transmit_at: float) -> float | None:
        """Return when a frame for the absolute time `transmit_at` starts, or None if it is refused."""
        round_trips_s = self._list_round_trips()
        arrived = [uplink for uplink in self._uplinks if uplink[0] <= self._context.events.time_s]
        if len(round_trips_s) < _MIN_ROUND_TRIP_COUNT or not arrived:
            return None
        arrival_s, end_s = max(arrived)
        return end_s + transmit_at - self._context.get_server_time(arrival_s) - median(round_trips_s) / 2

    def _list_round_trips(self) -> list[float]:
        time_s, frames = self._context.events.time_s, self._gateway.result.frames
        for frame in () if self._settings.basics_station else frames[self._frame_count :]:
            if not draw_event(self._random_generator, self._settings.tx_ack_loss_probability):
                duration_s = self._draw_delay_s() + self._draw_delay_s()
                self._round_trips.append((min(frame.start_s, time_s), duration_s))
        self._frame_count = len(frames)
        return [
            duration_s for at_s, duration_s in self._round_trips if time_s - at_s <= _ROUND_TRIP_LIFETIME_S
        ]

    def _draw_delay_s(self) -> float:
        settings = self._settings
        return settings.backhaul_delay_s + settings.backhaul_jitter_s * self._random_generator.expovariate(1)
