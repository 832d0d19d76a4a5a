"""Routes for forecasts. The node that accepts one computes it, and any node serves its result."""

import asyncio
import json
import pickle
import sys
from contextlib import suppress
from datetime import timedelta
from subprocess import PIPE

from cuesta.api.access import OPERATOR_ONLY, STAFF_ONLY
from cuesta.api.attempts import KeyedAttempt
from cuesta.api.context import Context
from cuesta.api.forecasts.observation import observe_fleet
from cuesta.api.route_class import create_router
from cuesta.forecast.inputs import ForecastInput
from cuesta.schema.base import ResourceId
from cuesta.schema.forecasts import Forecast, ForecastRequest
from cuesta.service.logs import logger
from cuesta.storage.connection.database import Database
from cuesta.storage.cooperative import forecasts
from cuesta.storage.errors import StoreUnavailableError

router = create_router("forecasts", prefix="/forecasts")

_RENEWAL_INTERVAL_S = forecasts.LEASE.total_seconds() / 6


@router.post("", status_code=202, dependencies=OPERATOR_ONLY)
async def start_forecast(context: Context, request: ForecastRequest, attempt: KeyedAttempt) -> Forecast:
    """Start a forecast, unless another is running. Poll it until its `status` is not `running`."""
    forecast_id = attempt.request_id.hex()[:16]
    fleet = await observe_fleet(context, request)
    if await forecasts.insert_forecast(context.database, forecast_id, request.deadline_s, attempt):
        context.tasks.start(_compute_forecast(context.database, forecast_id, fleet))
    return await get_forecast(context, forecast_id)


@router.get("/{forecast_id}", dependencies=STAFF_ONLY)
async def get_forecast(context: Context, forecast_id: ResourceId) -> Forecast:
    """Return one of the last 20 forecasts. The id `latest` selects the newest."""
    return Forecast.model_validate(await forecasts.get_forecast(context.database, forecast_id))


async def _compute_forecast(database: Database, forecast_id: str, fleet: ForecastInput) -> None:
    process = await asyncio.create_subprocess_exec(
        sys.executable, "-P", "-m", "cuesta.forecast", stdin=PIPE, stdout=PIPE, stderr=PIPE
    )
    exchange = asyncio.create_task(process.communicate(pickle.dumps(fleet)))
    while not (await asyncio.wait([exchange], timeout=_RENEWAL_INTERVAL_S))[0]:
        with suppress(StoreUnavailableError):
            await forecasts.update_forecast(database, forecast_id, forecasts.LEASE)
    output, errors = exchange.result()
    if process.returncode:
        logger.error("forecast_failed", forecast_id=forecast_id, output=errors.decode(errors="replace"))
    ranches = None if process.returncode else json.loads(output)
    await forecasts.update_forecast(database, forecast_id, timedelta(), ranches)
