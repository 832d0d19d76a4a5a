"""What ChirpStack's broker carries for a generator's gateways: downlink commands and statistics."""

import time
from collections import Counter, deque

from chirpstack_api import gw

from cuesta.bench.fleet import Fleet
from cuesta.simulator.run.gateway_broker import Subscriptions

STATISTICS_INTERVAL_S = 30.0
_UNCONFIRMED_DATA_DOWN = b"\x60"
_FRAME_TAIL = bytes(59)  # Only the device address of a frame is real.


class GatewayReports:
    def __init__(self, fleet: Fleet) -> None:
        self.subscriptions = Subscriptions()
        self._fleet = fleet
        self._gateway_ids = deque(gateway.eui for ranch in fleet.ranches for gateway in ranch.gateways)
        self._frame_counts: Counter[str] = Counter()
        self._previous_times = fleet.time_s, time.monotonic()
        self._due_count = 0.0

    def publish_command(self, gateway_id: str, dev_eui: str) -> None:
        self._frame_counts[gateway_id] += 1
        command = gw.DownlinkFrame(gateway_id=gateway_id)
        command.items.add(phy_payload=_UNCONFIRMED_DATA_DOWN + bytes.fromhex(dev_eui[8:])[::-1] + _FRAME_TAIL)
        self.subscriptions.publish_gateway_message(gateway_id, "command/down", command.SerializeToString())

    def publish_due_statistics(self) -> None:
        """The gateways report in turn, by the fleet's clock or in real time, whichever is faster."""
        times = self._fleet.time_s, time.monotonic()
        elapsed_s = max(new - old for new, old in zip(times, self._previous_times, strict=True))
        self._previous_times = times
        self._due_count += len(self._gateway_ids) * min(elapsed_s / STATISTICS_INTERVAL_S, 1.0)
        while self._due_count >= 1:
            self._due_count -= 1
            self._gateway_ids.rotate()
            gateway_id = self._gateway_ids[0]
            frame_count = self._frame_counts.pop(gateway_id, 0)
            payload = gw.GatewayStats(
                gateway_id=gateway_id, tx_packets_emitted=frame_count
            ).SerializeToString()
            self.subscriptions.publish_gateway_message(gateway_id, "event/stats", payload)
