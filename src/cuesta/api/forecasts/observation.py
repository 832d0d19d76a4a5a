"""Collects a forecast's input from the database and from each ranch's owner."""

from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass
from functools import cache

from msgspec.structs import replace

from cuesta.api.context import ApiContext
from cuesta.forecast.inputs import ForecastInput, HerdMove, ObservedGateway, ObservedHerd, ObservedRanch
from cuesta.geometry.geojson import parse_fence
from cuesta.lorawan.sensitivity import GATEWAY_SENSITIVITY_DBM
from cuesta.protocol.capabilities import Capabilities
from cuesta.protocol.fence import snap_point
from cuesta.reconciler.links.survey import LinkCounts, RanchSurvey
from cuesta.reconciler.settings import DeliverySettings
from cuesta.schema.forecasts import ForecastMove, ForecastRequest
from cuesta.service.membership.cells import assign_cells
from cuesta.service.networks import build_default_network, build_networks
from cuesta.storage.cooperative import forecasts
from cuesta.storage.errors import NotFoundError
from cuesta.storage.gateways.links import list_neighbours
from cuesta.storage.networks.records import list_serving_network_ids, load_networks
from cuesta.storage.plans.loading import load_plans
from cuesta.storage.ranches import features
from cuesta.storage.ranches.ranch_records import RanchNotFoundError
from cuesta.storage.registration.imports import list_ranch_names

_PLANNING_HORIZON_S = 86_400
_decode_capabilities = cache(Capabilities.from_int)


@dataclass(frozen=True)
class FleetObserver:
    """Observes each cell only when its turn comes, so that no step grows with the fleet."""

    context: ApiContext
    template: ForecastInput  # This has all gateways, and no cell.
    cells: list[list[str]]  # The ranch ids of each cell in which a herd moves, the largest first.
    names: dict[str, str]  # The keys of this and the next two are ranch ids.
    settings: dict[str, DeliverySettings | None]
    moves: dict[str, dict[str, HerdMove]] | None  # If this is None, each herd without a planned move moves.

    async def observe_cell(self, ranch_ids: Sequence[str]) -> ForecastInput:
        ranches = []
        for ranch_id in ranch_ids:
            moves = None if self.moves is None else self.moves.get(ranch_id, {})
            ranch = await _observe_ranch(self.context, ranch_id, self.names[ranch_id], moves)
            ranches.append(replace(ranch, settings=self.settings[ranch_id]))
        observations = (
            observation for ranch in ranches for herd in ranch.herds for observation in herd.observations
        )
        gateway_ids = self.template.gateways.keys() & {
            key for observation in observations for key in observation.signals_dbm
        }
        gateways = {gateway_id: self.template.gateways[gateway_id] for gateway_id in gateway_ids}
        return replace(self.template, cells=[ranches], gateways=gateways)


async def create_observer(context: ApiContext, request: ForecastRequest) -> FleetObserver:
    """Raise `NotFoundError` if `request` names an unknown ranch, herd or paddock."""
    database = context.database
    names = await list_ranch_names(database, None)
    herd_sizes = await forecasts.count_herd_collars(database)
    moves_by_ranch = defaultdict(list)
    for move in request.moves or ():
        if move.ranch_id not in names:
            raise RanchNotFoundError(move.ranch_id)
        moves_by_ranch[move.ranch_id].append(move)
    herd_moves = {
        ranch_id: await _resolve_moves(context, moves, herd_sizes[ranch_id])
        for ranch_id, moves in moves_by_ranch.items()
    }
    cell_ids = {ranch_id: ranch_id for ranch_id in names} | assign_cells(await list_neighbours(database))
    cells: dict[str, list[str]] = {cell_ids[ranch_id]: [] for ranch_id in moves_by_ranch or names}
    for ranch_id in names:
        cells.get(cell_ids[ranch_id], []).append(ranch_id)
    _, records = await load_networks(database, context.settings.fleet_key)
    networks = build_networks(build_default_network(context.settings), records)
    settings = {network_id: network.delivery for network_id, network in networks.items()}
    network_ids = await list_serving_network_ids(database, list(names))
    gateways = {
        gateway_id: ObservedGateway(snap_point(*location) if location else None, limit)
        for gateway_id, location, limit in await forecasts.list_gateway_facts(database)
    }
    return FleetObserver(
        context,
        ForecastInput(context.settings.delivery, [], gateways, request.spread_s, request.deadline_s),
        sorted(
            cells.values(), key=lambda cell: -sum(sum(herd_sizes[ranch_id].values()) for ranch_id in cell)
        ),
        names,
        {ranch_id: settings.get(network_ids[ranch_id][0]) for ranch_id in names},
        herd_moves if request.moves else None,
    )


async def _observe_ranch(
    context: ApiContext, ranch_id: str, name: str, moves: Mapping[str, HerdMove] | None
) -> ObservedRanch:
    async with context.read_ranch(ranch_id) as ranch:
        herd_facts = await forecasts.fetch_herd_facts(ranch)
        plans = await load_plans(ranch, None, with_collars=False)
    herd_ids = [herd.herd_id for herd in herd_facts]
    if moves is None:
        planned_ids = {
            herd.herd_id
            for herd in plans.herds.values()
            if any(0 < move.starts_at - plans.now <= _PLANNING_HORIZON_S for move in herd.moves)
        }
        herd_moves = {herd_id: HerdMove(None, None) for herd_id in herd_ids if herd_id not in planned_ids}
    else:
        planned_ids = set()
        herd_moves = dict(moves)
    survey = await context.live_view.get_survey(ranch_id) or RanchSurvey(LinkCounts(), [])
    observations = {
        collar.dev_eui: collar
        for collar in survey.collars
        if collar.signals_dbm and collar.spreading_factor in GATEWAY_SENSITIVITY_DBM
    }
    herds = [
        ObservedHerd(
            herd.herd_id,
            [_decode_capabilities(value) if value else None for value in herd.capabilities],
            [observations[dev_eui] for dev_eui in herd.dev_euis if dev_eui in observations],
            None if herd.longitude is None or herd.latitude is None else (herd.longitude, herd.latitude),
            herd.held_fences,
            herd_moves.get(herd.herd_id),
            herd.herd_id in planned_ids,
        )
        for herd in herd_facts
    ]
    return ObservedRanch(ranch_id, name, herds, survey.counts)


async def _resolve_moves(
    context: ApiContext, moves: Sequence[ForecastMove], herd_ids: Collection[str]
) -> dict[str, HerdMove]:
    """Return each herd's move. If a herd has several moves, the last one applies."""
    herd_moves: dict[str, HerdMove] = {}
    for move in moves:
        if move.herd_id and move.herd_id not in herd_ids:
            raise NotFoundError(f"ranch {move.ranch_id!r} has no collar in herd {move.herd_id!r}")
        fence = None
        if move.paddock_id:
            paddock = await features.get_feature(context.database, move.ranch_id, "paddock", move.paddock_id)
            fence = parse_fence(paddock.geometry)
        herd_moves |= dict.fromkeys(
            [move.herd_id] if move.herd_id else herd_ids, HerdMove(move.start_s, fence)
        )
    return herd_moves
