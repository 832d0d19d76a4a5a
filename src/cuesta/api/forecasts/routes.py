"""Routes for forecasts. The node that accepts one coordinates it, and any node serves its result."""

from cuesta.api.access import OPERATOR_ONLY, STAFF_ONLY
from cuesta.api.attempts import KeyedAttempt
from cuesta.api.context import Context
from cuesta.api.forecasts.computation import compute_forecast
from cuesta.api.forecasts.observation import create_observer
from cuesta.api.route_class import create_router
from cuesta.schema.base import ResourceId
from cuesta.schema.forecasts import Forecast, ForecastRequest
from cuesta.storage.cooperative import forecasts

router = create_router("forecasts", prefix="/forecasts")


@router.post("", status_code=202, dependencies=OPERATOR_ONLY)
async def start_forecast(context: Context, request: ForecastRequest, attempt: KeyedAttempt) -> Forecast:
    """Start a forecast, unless another is running. Poll it until its `status` is not `running`."""
    forecast_id = attempt.request_id.hex()[:16]
    observer = await create_observer(context, request)
    if await forecasts.insert_forecast(context.database, forecast_id, request.deadline_s, attempt):
        context.tasks.start(compute_forecast(context, forecast_id, observer))
    return await get_forecast(context, forecast_id)


@router.get("/{forecast_id}", dependencies=STAFF_ONLY)
async def get_forecast(context: Context, forecast_id: ResourceId) -> Forecast:
    """Return one of the last 20 forecasts. The id `latest` selects the newest."""
    return Forecast.model_validate(await forecasts.get_forecast(context.database, forecast_id))
