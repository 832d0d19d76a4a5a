"""Spreads a generator's cells over stored networks, all of which its queue API serves."""

from collections import defaultdict
from collections.abc import Iterable, Mapping

from cuesta.bench.fleet import SyntheticRanch
from cuesta.bench.plan import RanchPlan, Target, Traffic
from cuesta.client.api import CuestaClient
from cuesta.schema.networks import NetworkRequest
from cuesta.simulator.run.errors import SimulationError


async def create_networks(
    target: Target,
    traffic: Traffic,
    server_access: Mapping[str, str],
    ranches: Iterable[tuple[RanchPlan, SyntheticRanch]],
    network_count: int,
) -> None:
    """Give each ranch its network's id and token. The settings are those of `build_node_environment`."""
    cells = defaultdict(list)
    for plan, ranch in ranches:
        cells[plan.cell_index].append(ranch)
    all_cells = list(cells.values())
    settings = {
        "dialect": traffic.dialect.value,
        "region": "EU868",
        "rx1_delay_s": 0,
        "max_downlinks_per_minute": traffic.max_downlinks_per_minute,
    }
    request = NetworkRequest.model_validate({**settings, **server_access})
    async with CuestaClient(target.urls, target.admin_token) as client:
        for index in range(min(network_count, len(all_cells))):
            members = [ranch for cell in all_cells[index::network_count] for ranch in cell]
            network = await client.networks.put_network(members[0].ranch_id, request)
            if network.webhook_token is None:
                raise SimulationError(f"network {network.id} exists already; choose another --seed")
            for ranch in members:
                ranch.network_id, ranch.webhook_token = network.id, network.webhook_token.encode()
