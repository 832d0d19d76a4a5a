"""Estimates the simulator's radio parameters from what the backend has observed."""

from collections.abc import Sequence
from math import dist, log10, sqrt
from statistics import NormalDist, fmean, linear_regression, pstdev
from typing import NamedTuple

from msgspec.structs import replace

from cuesta.forecast.inputs import ObservedHerd
from cuesta.lorawan.airtime import DataRate
from cuesta.lorawan.regions import REGIONS
from cuesta.lorawan.sensitivity import get_gateway_sensitivity_dbm
from cuesta.protocol.fence import Point, convert_to_degrees
from cuesta.reconciler.links.survey import LinkCounts
from cuesta.simulator.scenario import RadioSettings
from cuesta.simulator.world.projection import Projection

HERD_RADIUS_M = 200.0  # The mean distance of a herd's animals from a gateway at its centre.

_MIN_FRAME_COUNT = 50  # With fewer frames, the simulator's defaults apply.
_UNCENSORED_FRACTION = 0.85
_MAX_LOSS_PROBABILITY = 0.5
_MIN_BURST_RATIO = 1.3  # Bursts up to this multiple of those of independent losses are sampling noise.
_MIN_FIT_COUNT = 10
_EXPONENT_RANGE = 2.0, 4.5


class HerdLinks(NamedTuple):
    mean_losses_db: dict[str, float]  # The keys are the ids of the gateways that have heard the herd.
    shadowing_sigma_db: float  # The standard deviation between the herd's collars.


def estimate_fading(radio: RadioSettings, counts: LinkCounts) -> RadioSettings:
    if counts.heard_count < _MIN_FRAME_COUNT:
        return radio
    return replace(radio, fading_sigma_db=sqrt(counts.fading_variance_sum / counts.heard_count))


def estimate_loss(radio: RadioSettings, observed: LinkCounts, lossless: LinkCounts) -> RadioSettings:
    """`lossless` is the same survey of a simulation that loses frames only to collisions and weak signals."""
    if observed.heard_count < _MIN_FRAME_COUNT:
        return radio
    explained_ratio = _compute_heard_ratio(lossless)
    probability = min(max(1 - _compute_heard_ratio(observed) / explained_ratio, 0), _MAX_LOSS_PROBABILITY)
    entry_probability = 1 - (1 - observed.burst_count / observed.heard_count) / explained_ratio
    # A burst has at most ten frames on average.
    burst_ratio = probability / max(entry_probability, probability / 10) if probability else 0
    burst_frames = burst_ratio / (1 - probability) if burst_ratio > _MIN_BURST_RATIO else 1
    return replace(radio, frame_loss_probability=probability, loss_burst_frames=burst_frames)


def estimate_herd_links(radio: RadioSettings, herd: ObservedHerd, counts: LinkCounts) -> HerdLinks:
    """A distant gateway hears only strong uplinks, so its mean follows from the share that it hears."""
    signals_dbm: dict[str, list[float]] = {}
    for observation in herd.observations:
        for gateway_id, signal_dbm in observation.signals_dbm.items():
            signals_dbm.setdefault(gateway_id, []).append(signal_dbm)
    common_count = _UNCENSORED_FRACTION * max(map(len, signals_dbm.values()))
    strongest = max((signals for signals in signals_dbm.values() if len(signals) >= common_count), key=fmean)
    sigma_db = max(pstdev(strongest), radio.fading_sigma_db)
    sensitivity_dbm = fmean(
        get_gateway_sensitivity_dbm(DataRate(observation.spreading_factor))
        for observation in herd.observations
    )
    mean_losses_db = {}
    for gateway_id, signals in signals_dbm.items():
        fraction = len(signals) / (len(herd.observations) * _compute_heard_ratio(counts))
        mean_dbm = fmean(signals)
        if fraction < 1 and mean_dbm < sensitivity_dbm + 2.5 * sigma_db:
            # This term comes from the mean of the upper `fraction` of a normal distribution.
            mean_dbm -= sigma_db * NormalDist().pdf(NormalDist().inv_cdf(fraction)) / fraction
        mean_losses_db[gateway_id] = REGIONS[radio.region].device_eirp_dbm - mean_dbm
    return HerdLinks(mean_losses_db, sqrt(sigma_db**2 - radio.fading_sigma_db**2))


def measure_link_m(herd_center: Point, gateway_location: Point) -> float:
    position = Projection.from_degrees(*convert_to_degrees(herd_center)).to_position(gateway_location)
    return max(dist((0, 0), position), HERD_RADIUS_M)


def fit_path_loss(radio: RadioSettings, samples: Sequence[tuple[float, float]]) -> RadioSettings:
    """Fit the log-distance model to `samples` of distance in metres and loss in dB."""
    if not samples:
        return radio
    decibel_distances = [10 * log10(distance_m / 1000) for distance_m, _ in samples]
    losses_db = [loss_db for _, loss_db in samples]
    exponent = radio.path_loss_exponent
    if len(set(decibel_distances)) >= _MIN_FIT_COUNT:
        exponent = sorted([*_EXPONENT_RANGE, linear_regression(decibel_distances, losses_db).slope])[1]
    loss_1km_db = fmean(losses_db) - exponent * fmean(decibel_distances)
    return replace(radio, path_loss_exponent=exponent, path_loss_1km_db=loss_1km_db)


def _compute_heard_ratio(counts: LinkCounts) -> float:
    return counts.heard_count / (counts.heard_count + counts.lost_count) if counts.heard_count else 1.0
