"""Summarizes a version's deliveries, and the gateways that can serve them, from a sample of its collars."""

from collections import defaultdict
from collections.abc import Sequence
from copy import copy
from statistics import fmean
from typing import NamedTuple

from cuesta.lorawan.airtime import DataRate, compute_uplink_airtime_s
from cuesta.lorawan.duty_cycle import MINUTE_S
from cuesta.protocol.fragment import MAX_FRAGMENT_BYTES
from cuesta.reconciler.links.routes import list_candidates
from cuesta.reconciler.links.windows import compute_duty_cycle_rate, list_windows
from cuesta.reconciler.scheduling.airtime_scheduler import MIN_FALLBACK_SUCCESS, MIN_SUCCESS
from cuesta.reconciler.scheduling.dispatcher import Dispatcher
from cuesta.reconciler.settings import DeliverySettings
from cuesta.reconciler.transfers.delivery import Delivery

_TYPICAL_REPORT_BYTES = 12
_TYPICAL_DUTY_CYCLE_RATE = 0.3  # EU868 sustains this rate with RX2 at SF9.


class GatewayReach(NamedTuple):
    uplink_fraction: float  # The gateway can answer this fraction of the version's uplinks.
    success_probability: float  # The probability that its downlink is strong enough.
    max_frame_rate: float  # The rates of this class are per second.
    duty_cycle_rate: float


class Workload(NamedTuple):
    """The collars of a version that get it by unicast, or those that get it by group frames."""

    collar_count: float
    total_count: int  # This counts the version's collars, including those that already have it.
    is_urgent: bool
    assigned_at: float
    queued_at: float
    fragments_per_collar: float
    success_probability: float  # This applies to the best gateway of each collar.
    uplink_airtime_s: float
    reaches: dict[str, GatewayReach]  # The key is the gateway id.
    collars_per_frame: float = 1.0
    # With group frames, these are the times until each sampled member's burst.
    burst_delays_s: Sequence[float] = ()


def summarize_deliveries(
    settings: DeliverySettings,
    dispatcher: Dispatcher,
    sample: Sequence[Delivery],
    collar_count: float,
    total_count: int,
) -> Workload:
    links: defaultdict[str, list[tuple[float, float, float]]] = defaultdict(list)
    best_successes = []
    data_rates = []
    payload_bytes = sample[0].plan.payload_bytes
    missing_counts = [delivery.missing_count for delivery in sample]
    for index, delivery in enumerate(sample):
        collar = delivery.collar
        windows = list_windows(settings, collar.frequency_hz, collar.spreading_factor, collar.bandwidth_hz)
        candidates = list_candidates(settings, collar.receptions, collar.spreading_factor) if windows else []
        if not candidates:
            continue
        if settings.large_fragments or collar.capabilities.max_downlink_bytes > MAX_FRAGMENT_BYTES:
            # A delivery is sized to the data rate only at its collar's next uplink.
            dispatcher.limit_payload(sized := copy(delivery), windows)
            missing_counts[index] = min(delivery.missing_count, sized.plan.transfer.fragment_count)
        successes: dict[str, float] = {}
        for reception in candidates:
            _, success = dispatcher.router.select_window(reception, windows)
            if not successes or success >= MIN_FALLBACK_SUCCESS:
                successes[reception.gateway_id] = max(success, MIN_SUCCESS)
        best_successes.append(successes[candidates[0].gateway_id])
        data_rates.append(DataRate(collar.spreading_factor, collar.bandwidth_hz))
        rate = compute_duty_cycle_rate(settings, windows, payload_bytes)
        for gateway_id, success in successes.items():
            share = 1 if settings.profile.tries_all_gateways else 1 / len(successes)
            links[gateway_id].append((share, success, rate))
    if not links:  # A herd that this node has not heard is assumed to be near one gateway.
        data_rates.append(DataRate(7))
        links[sample[0].collar.record.gateway_id or ""].append((1, 1, _TYPICAL_DUTY_CYCLE_RATE))
    reaches = {}
    for gateway_id, rows in links.items():
        shares, gateway_successes, rates = zip(*rows, strict=True)
        gateway = dispatcher.gateways.table.get(gateway_id)
        reaches[gateway_id] = GatewayReach(
            sum(shares) / len(data_rates),
            fmean(gateway_successes),
            gateway.downlink_limit / MINUTE_S if gateway else settings.max_downlink_rate,
            fmean(rates),
        )
    return Workload(
        collar_count,
        total_count,
        sample[0].assignment.urgent,
        sample[0].assignment.assigned_at,
        max(delivery.queued_at for delivery in sample),
        fmean(missing_counts),
        fmean(best_successes or [1]),
        fmean(compute_uplink_airtime_s(_TYPICAL_REPORT_BYTES, data_rate) for data_rate in data_rates),
        reaches,
    )
