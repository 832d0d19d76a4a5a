"""Summarizes a version's deliveries, and the gateways that can serve them, from a sample of its collars."""

from collections import defaultdict
from collections.abc import Sequence
from statistics import fmean
from typing import NamedTuple

from cuesta.lorawan.duty_cycle import MINUTE_S
from cuesta.reconciler.airtime_scheduler import MIN_FALLBACK_SUCCESS
from cuesta.reconciler.delivery import Delivery
from cuesta.reconciler.dispatcher import Dispatcher
from cuesta.reconciler.settings import DeliverySettings
from cuesta.reconciler.windows import compute_duty_cycle_rate, list_windows


class GatewayReach(NamedTuple):
    collar_fraction: float  # Of the version's collars, those that it can serve.
    max_frame_rate: float  # Per second, like the next.
    duty_cycle_rate: float


class Workload(NamedTuple):
    collar_count: float
    fragments_per_collar: float
    frames_per_uplink: float
    reaches: dict[str, GatewayReach]  # By gateway id. Empty if no collar has been heard.


def summarize_deliveries(
    settings: DeliverySettings, dispatcher: Dispatcher, sample: Sequence[Delivery], collar_count: float
) -> Workload:
    link_rates: defaultdict[str, list[float]] = defaultdict(list)
    heard_count = 0
    for delivery in sample:
        collar = delivery.collar
        windows = list_windows(settings, collar.frequency_hz, collar.spreading_factor, collar.bandwidth_hz)
        if not (windows and collar.receptions):
            continue
        heard_count += 1
        rate = compute_duty_cycle_rate(settings, windows, sample[0].plan.payload_bytes)
        for rank, reception in enumerate(
            dispatcher.router.list_candidates(collar.receptions, collar.spreading_factor)
        ):
            _, success = dispatcher.router.select_window(reception, windows, sample[0].plan.payload_bytes)
            if rank == 0 or success >= MIN_FALLBACK_SUCCESS:
                link_rates[reception.gateway_id].append(rate)
    reaches = {
        gateway_id: GatewayReach(
            len(rates) / heard_count,
            dispatcher.gateways.table[gateway_id].downlink_limit / MINUTE_S,
            fmean(rates),
        )
        for gateway_id, rates in link_rates.items()
    }
    return Workload(
        collar_count,
        fmean(delivery.missing_count for delivery in sample),
        fmean(dispatcher.loss_model.estimate_frames_per_uplink(delivery.collar.link) for delivery in sample),
        reaches,
    )
