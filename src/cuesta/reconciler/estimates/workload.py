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
from cuesta.reconciler.scheduling.airtime_scheduler import MIN_FALLBACK_SUCCESS
from cuesta.reconciler.scheduling.dispatcher import Dispatcher
from cuesta.reconciler.settings import DeliverySettings
from cuesta.reconciler.transfers.delivery import Delivery

_TYPICAL_REPORT_BYTES = 12
_MIN_SUCCESS = 0.05


class GatewayReach(NamedTuple):
    uplink_fraction: float  # The gateway can answer this fraction of the version's uplinks.
    success_probability: float  # That its downlink is strong enough.
    max_frame_rate: float  # The rates of this class are per second.
    duty_cycle_rate: float


class Workload(NamedTuple):
    collar_count: float
    fragments_per_collar: float
    frames_per_uplink: float
    success_probability: float  # That a downlink of the best gateway is strong enough.
    uplink_airtime_s: float
    # The key is the gateway id. The dictionary is empty if no collar has been heard.
    reaches: dict[str, GatewayReach]
    collars_per_frame: float = 1.0


def summarize_deliveries(
    settings: DeliverySettings, dispatcher: Dispatcher, sample: Sequence[Delivery], collar_count: float
) -> Workload:
    links: defaultdict[str, list[tuple[float, float, float]]] = defaultdict(list)
    best_successes = []
    airtimes_s = []
    payload_bytes = sample[0].plan.payload_bytes
    missing_counts = [delivery.missing_count for delivery in sample]
    for index, delivery in enumerate(sample):
        collar = delivery.collar
        windows = list_windows(settings, collar.frequency_hz, collar.spreading_factor, collar.bandwidth_hz)
        if not windows:
            continue
        if settings.large_fragments or collar.capabilities.max_downlink_bytes > MAX_FRAGMENT_BYTES:
            # A delivery is sized to the data rate only at its collar's next uplink.
            dispatcher.limit_payload(sized := copy(delivery), windows)
            missing_counts[index] = min(delivery.missing_count, sized.plan.transfer.fragment_count)
        successes: dict[str, float] = {}
        for reception in list_candidates(settings, collar.receptions, collar.spreading_factor):
            _, success = dispatcher.router.select_window(reception, windows, payload_bytes)
            if not successes or success >= MIN_FALLBACK_SUCCESS:
                successes[reception.gateway_id] = max(success, _MIN_SUCCESS)
        best_successes += list(successes.values())[:1]
        data_rate = DataRate(collar.spreading_factor, collar.bandwidth_hz)
        airtimes_s.append(compute_uplink_airtime_s(_TYPICAL_REPORT_BYTES, data_rate))
        rate = compute_duty_cycle_rate(settings, windows, payload_bytes)
        for gateway_id, success in successes.items():
            share = 1 if settings.profile.tries_all_gateways else 1 / len(successes)
            links[gateway_id].append((share, success, rate))
    reaches = {}
    for gateway_id, rows in links.items():
        shares, gateway_successes, rates = zip(*rows, strict=True)
        reaches[gateway_id] = GatewayReach(
            sum(shares) / len(best_successes),
            fmean(gateway_successes),
            dispatcher.gateways.table[gateway_id].downlink_limit / MINUTE_S,
            fmean(rates),
        )
    return Workload(
        collar_count,
        fmean(missing_counts),
        fmean(dispatcher.loss_model.estimate_frames_per_uplink(delivery.collar.link) for delivery in sample),
        fmean(best_successes or [1]),
        fmean(airtimes_s or [0]),
        reaches,
    )
