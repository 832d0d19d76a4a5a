"""The route that orders all ranches by how late they will finish, and names each one's cause."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Sequence
from math import inf

from cuesta.api.access import STAFF_ONLY
from cuesta.api.context import ApiContext, Context
from cuesta.api.gateways import fetch_gateway_loads
from cuesta.api.ranches import list_ranches
from cuesta.api.route_class import create_router
from cuesta.reconciler.scheduling.expected_uplinks import IDLE_INTERVAL_S
from cuesta.schema.base import MAX_PAGE_SIZE
from cuesta.schema.dawn import Dawn, DelayCause, RanchDelay
from cuesta.schema.gateways import GatewayLoad
from cuesta.schema.ranches import Ranch

router = create_router("ranches", prefix="")


@router.get("/dawn", dependencies=STAFF_ONLY)
async def get_dawn(context: Context) -> Dawn:
    """List the ranches, the last to finish first, each with the cause of its delay."""
    page = await list_ranches(context, None, MAX_PAGE_SIZE)
    ranches = page.items
    while page.next_cursor:
        page = await list_ranches(context, page.next_cursor, MAX_PAGE_SIZE)
        ranches += page.items
    gateways: defaultdict[str, list[GatewayLoad]] = defaultdict(list)
    loads = await fetch_gateway_loads(context, [ranch.id for ranch in ranches])
    for gateway in loads:
        gateways[gateway.ranch_id].append(gateway)
    delays = await asyncio.gather(*(_fetch_delay(context, ranch, gateways[ranch.id]) for ranch in ranches))
    return Dawn.model_validate(
        {"time": time.time(), "ranches": sorted(delays, key=_get_rank), "gateways": loads}
    )


def find_delay_cause(
    ranch: Ranch, gateways: Sequence[GatewayLoad]
) -> tuple[DelayCause | None, GatewayLoad | None]:
    worst = max(
        (gateway for gateway in gateways if gateway.pending_collar_count),
        key=lambda gateway: (gateway.is_silent, gateway.backlog_s or 0),
        default=None,
    )
    if worst and worst.is_silent:
        return "gateway_silent", worst
    if ranch.queue_length <= ranch.unreachable_count:
        return "unreachable_collars" if ranch.unreachable_count else None, None
    if worst and (worst.backlog_s or 0) > IDLE_INTERVAL_S:
        return "gateway_backlog", worst
    return "awaiting_reports", None


async def _fetch_delay(context: ApiContext, ranch: Ranch, gateways: Sequence[GatewayLoad]) -> RanchDelay:
    cause, gateway = find_delay_cause(ranch, gateways)
    blocked_count = sum(each.pending_collar_count for each in gateways if each.is_silent)
    is_progressing = ranch.queue_length > max(blocked_count, ranch.unreachable_count)
    view = await context.live_view.get_ranch(ranch.id) if is_progressing else None
    fields = {
        "estimated_completion_at": view and view.completion_time,
        "estimated_remaining_s": view and view.completion_time and view.completion_time - view.time,
        "cause": cause,
        "blocked_count": blocked_count,
        "gateway_id": gateway and gateway.gateway_id,
        "gateway_name": gateway and (gateway.name or gateway.gateway_id),
    }
    return RanchDelay.model_validate(dict(ranch) | fields)


def _get_rank(delay: RanchDelay) -> tuple[float, bool, str]:
    remaining_s = inf if delay.cause == "gateway_silent" else delay.estimated_remaining_s or 0
    return -remaining_s, delay.cause is None, delay.name
