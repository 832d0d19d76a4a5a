"""``cuesta forecast``."""

from typing import Annotated

import typer

from cuesta.cli.common.errors import EXIT_FAILURE, CommandError
from cuesta.cli.common.output import print_json, print_table, print_warning
from cuesta.cli.common.session import Session, api_command
from cuesta.cli.ranch.features import get_feature_id
from cuesta.schema.forecasts import ForecastMove, ForecastRequest, RanchForecast

_HEADERS = ["Ranch", "Collars", "p50", "p99", "Late", "Plan ahead by", "Or add a gateway at", "p99 with it"]


@api_command
async def forecast_dawn(
    session: Session,
    moves: Annotated[
        list[str] | None,
        typer.Argument(
            metavar="[RANCH[/HERD[/PADDOCK]]]...",
            help="The default is every herd that has no move scheduled within 24 hours.",
        ),
    ] = None,
    spread_minutes: Annotated[float, typer.Option(help="Farmers save their moves over this period.")] = 30,
    deadline_minutes: Annotated[float, typer.Option(help="A ranch is late if its p99 exceeds this.")] = 60,
) -> None:
    """Predict which ranches are late if the given herds move, and what helps. Requires an operator."""
    parsed_moves = [await _parse_move(session, move) for move in moves or filter(None, [session.ranch_id])]
    request = ForecastRequest(
        moves=parsed_moves or None, spread_s=60 * spread_minutes, deadline_s=60 * deadline_minutes
    )
    forecast = await session.client.wait_for_forecast((await session.client.start_forecast(request)).id)
    if forecast.status == "failed":
        raise CommandError("the forecast failed, or its node did; see the nodes' logs", EXIT_FAILURE)
    if unobserved_count := sum(ranch.unobserved_collar_count for ranch in forecast.ranches):
        print_warning(
            f"collars left out because their herds have not been heard recently: {unobserved_count:,}"
        )
    if session.as_json:
        print_json(forecast)
        return
    ranches = [ranch for ranch in forecast.ranches if ranch.collar_count]
    late_count = sum(ranch.is_late for ranch in ranches)
    print_table(_HEADERS, map(_format_row, ranches))
    print(f"Ranches that need over {deadline_minutes:g} min: {late_count} of {len(ranches)}.")
    if planned_count := sum(ranch.planned_collar_count for ranch in forecast.ranches):
        print(f"{planned_count:,} further collars have their move scheduled already.")


async def _parse_move(session: Session, text: str) -> ForecastMove:
    ranch_id, herd_id, paddock, *_ = [*text.split("/", 2), "", ""]
    paddock_id = paddock and await get_feature_id(session.client.select_ranch(ranch_id), "paddock", paddock)
    return ForecastMove(ranch_id=ranch_id, herd_id=herd_id or None, paddock_id=paddock_id or None)


def _format_row(ranch: RanchForecast) -> list[object]:
    gateway = ranch.gateway
    return [
        ranch.ranch_id,
        ranch.collar_count,
        _format_duration(ranch.p50_s),
        _format_duration(ranch.p99_s),
        ranch.late_collar_count,
        _format_duration(ranch.planning_lead_s) if ranch.is_late else None,
        gateway and f"{gateway.location[1]:.5f}, {gateway.location[0]:.5f} ({gateway.herd_id})",
        gateway and _format_duration(gateway.p99_s),
    ]


def _format_duration(duration_s: float | None) -> str:
    return "over 12 h" if duration_s is None else f"{duration_s / 60:.0f} min"
