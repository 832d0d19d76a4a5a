"""What the node supplies to the API."""

import asyncio
from collections.abc import Callable
from contextlib import AbstractAsyncContextManager
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Annotated

from fastapi import Depends, Request
from starlette.types import Scope

from cuesta.api.event_counters import EventCounters
from cuesta.api.event_polls import EventPolls
from cuesta.api.live_view import LiveView
from cuesta.api.proof_slots import ProofSlots
from cuesta.api.releases.applier import ReleaseApplier
from cuesta.api.token_uses import TokenUses
from cuesta.domain.clock import Clock
from cuesta.forecast.processes import PredictionProcesses
from cuesta.service.overload import UploadSlots
from cuesta.service.runtime.tasks import BackgroundTasks
from cuesta.service.settings import NodeSettings
from cuesta.storage.connection.admission import WorkClass
from cuesta.storage.connection.database import TIMEOUT_S, Database
from cuesta.storage.ranches.transactions import RanchSnapshot, read_ranch


@dataclass(frozen=True, slots=True)
class ApiContext:
    database: Database
    settings: NodeSettings
    live_view: LiveView
    clock: Clock
    upload_slots: UploadSlots = field(default_factory=UploadSlots)
    proof_slots: ProofSlots = field(default_factory=ProofSlots)
    event_polls: EventPolls = field(default_factory=EventPolls)
    event_counters: EventCounters = field(default_factory=EventCounters)
    prediction_processes: PredictionProcesses = field(default_factory=PredictionProcesses)
    token_uses: TokenUses = field(default_factory=TokenUses)
    overview_lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    release_applier: ReleaseApplier = field(default_factory=ReleaseApplier)
    tasks: BackgroundTasks = field(default_factory=BackgroundTasks)
    # If set, this has another process renew the overview's summaries that are older than its argument.
    delegate_renewal: Callable[[float], None] | None = None

    def read_ranch(
        self, ranch_id: str, timeout_s: float = TIMEOUT_S, reuses_plans: bool = False
    ) -> AbstractAsyncContextManager[RanchSnapshot]:
        get_time = partial(self.clock.get_time, ranch_id)
        return read_ranch(self.database, ranch_id, get_time, timeout_s, reuses_plans, applies_releases=True)


def classify_request(scope: Scope) -> WorkClass:
    if scope.get("is_urgent"):
        return WorkClass.URGENT
    return WorkClass.READ if scope["method"] in ("GET", "HEAD") else WorkClass.NORMAL


# Dependencies are coroutines because FastAPI would run a plain function in a thread.
async def get_context(request: Request) -> ApiContext:
    context: ApiContext = request.app.state.context
    return replace(context, database=context.database.create_view(classify_request(request.scope)))


Context = Annotated[ApiContext, Depends(get_context)]
