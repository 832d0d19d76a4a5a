"""The route that pushes a ranch's changes."""

from typing import Annotated

from fastapi import Query, Request
from fastapi.sse import EventSourceResponse

from cuesta.api.access import OwnTokens, hash_token, read_bearer_token
from cuesta.api.change_feed import FeedCursor, decode_cursor
from cuesta.api.event_streams import StreamResponse
from cuesta.api.route_class import create_router
from cuesta.api.views.hub import ViewHub
from cuesta.api.views.subscribers import Subscriber
from cuesta.schema.base import RanchId
from cuesta.schema.views import ViewUpdate
from cuesta.storage.collars.change_feed import Position
from cuesta.storage.people.grants import Grant

router = create_router("ranches")

_MAX_DURATION_S = 3600


@router.get("/view/stream", responses={200: {"model": ViewUpdate, "content": {"text/event-stream": {}}}})
async def stream_view(
    request: Request,
    ranch_id: RanchId,
    tokens: OwnTokens,
    cursor: FeedCursor = "",
    duration_s: Annotated[
        int, Query(ge=0, description="The stream ends with a message after this, or after an hour.")
    ] = 0,
) -> EventSourceResponse:
    """Stream the ranch's herds, gateways and the collars that have changed since `cursor`, as they change."""
    token_hash = hash_token(read_bearer_token(request))
    subscriber = Subscriber(
        Position(decode_cursor(cursor).since),
        frozenset(Grant(token.id, token_hash, token.role) for token in tokens),
        min(duration_s, _MAX_DURATION_S),
    )
    hub: ViewHub = request.app.state.view_hub
    hub.add_subscriber(ranch_id, subscriber)
    await subscriber.wait_for_start()
    return StreamResponse(subscriber.generate_messages(), subscriber.close)
