"""Predicts each ranch's rollout, and tries the remedies for one that is late."""

from collections.abc import Mapping, Sequence
from functools import cache, partial
from math import ceil, inf

from cuesta.forecast.cell_model import CellModel
from cuesta.forecast.inputs import ForecastInput, ObservedRanch
from cuesta.protocol.fence import Point, convert_to_degrees
from cuesta.schema.forecasts import GatewayAdvice, RanchForecast
from cuesta.simulator.report.percentiles import compute_quantiles

_Latencies = Mapping[tuple[str, str], list[float]]  # The key is the ranch id and the herd id.

# A small cell's p99 depends on the luck of a few collars, so it is run more often.
_CELL_BUDGET = 1300  # The unit is one run of one idle collar.
_MOVING_COLLAR_COST = 3  # A moving collar adds this to the cost that every collar has.
_MAX_RUN_COUNT = 4
_SIMULATED_SITE_COUNT = 2
_GOOD_LINK_LOSS_DB = 133.0  # An RX1 downlink at SF7 then has a margin of 5 dB.


def predict_cell(forecast: ForecastInput, ranches: Sequence[ObservedRanch]) -> list[RanchForecast]:
    """Return a forecast for each of `ranches` in which a herd moves."""
    results = [
        _count_collars(ranch)
        for ranch in ranches
        if any(herd.move or herd.is_planned for herd in ranch.herds)
    ]
    if not any(result.collar_count for result in results):
        return results
    model = CellModel(forecast, ranches)
    collar_count = sum(len(herd.capabilities) for herd in model.herds.values())
    run_cost = collar_count + _MOVING_COLLAR_COST * sum(result.collar_count for result in results)
    run_count = min(max(round(_CELL_BUDGET / run_cost), 1), _MAX_RUN_COUNT)
    runs = [model.simulate_moves(seed) for seed in range(run_count)]
    simulate_remedy = cache(partial(model.simulate_moves, 0))

    def predict_ranch(result: RanchForecast) -> RanchForecast:
        result = _summarize_runs(result, runs, forecast.deadline_s)
        if not result.is_late:
            return result
        sites = []
        for herd_id, location in _rank_sites(model, result.ranch_id, runs[0]):
            outcome = _summarize_runs(result, [simulate_remedy(new_gateway=location)], forecast.deadline_s)
            if outcome.late_collar_count < result.late_collar_count:
                sites.append(
                    GatewayAdvice(
                        location=list(convert_to_degrees(location)),
                        herd_id=herd_id,
                        p99_s=outcome.p99_s,
                        late_collar_count=outcome.late_collar_count,
                    )
                )
        gateway = min(sites, key=lambda site: (site.late_collar_count, site.p99_s or inf), default=None)
        lead_s = _round_latency(max(_list_latencies(result.ranch_id, [simulate_remedy(is_planned=True)])))
        advice = "plan_ahead" if lead_s else "add_gateway" if gateway else None
        return result.model_copy(update={"gateway": gateway, "planning_lead_s": lead_s, "advice": advice})

    return [predict_ranch(result) if result.collar_count else result for result in results]


def _count_collars(ranch: ObservedRanch) -> RanchForecast:
    moving_herds = [herd for herd in ranch.herds if herd.move]
    return RanchForecast(
        ranch_id=ranch.ranch_id,
        name=ranch.name,
        collar_count=sum(len(herd.capabilities) for herd in moving_herds if herd.observations),
        unobserved_collar_count=sum(len(herd.capabilities) for herd in moving_herds if not herd.observations),
        planned_collar_count=sum(len(herd.capabilities) for herd in ranch.herds if herd.is_planned),
    )


def _summarize_runs(result: RanchForecast, runs: Sequence[_Latencies], deadline_s: float) -> RanchForecast:
    latencies_s = _list_latencies(result.ranch_id, runs)
    p50_s, p99_s = compute_quantiles(latencies_s, [50, 99])
    return result.model_copy(
        update={
            "p50_s": _round_latency(p50_s),
            "p99_s": _round_latency(p99_s),
            "late_collar_count": ceil(sum(latency_s > deadline_s for latency_s in latencies_s) / len(runs)),
            "is_late": p99_s > deadline_s,
        }
    )


def _list_latencies(ranch_id: str, runs: Sequence[_Latencies]) -> list[float]:
    return [latency_s for run in runs for key in run if key[0] == ranch_id for latency_s in run[key]]


def _round_latency(latency_s: float) -> float | None:
    return None if latency_s == inf else float(round(latency_s))


def _rank_sites(model: CellModel, ranch_id: str, latencies: _Latencies) -> list[tuple[str, Point]]:
    """Return the herds at whose centres a gateway would reach the collars that wait longest."""
    herds = {key: herd for key, herd in model.herds.items() if key[0] == ranch_id}

    def score_site(site: tuple[str, Point]) -> float:
        return sum(
            latency_s**2
            for key, herd in herds.items()
            if model.predict_loss_db(herd, site[1]) < _GOOD_LINK_LOSS_DB
            for latency_s in latencies.get(key, ())
        )

    sites = [(herd.herd_id, herd.center) for herd in herds.values() if herd.center]
    return sorted(sites, key=score_site, reverse=True)[:_SIMULATED_SITE_COUNT]
