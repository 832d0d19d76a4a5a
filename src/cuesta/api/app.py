"""Assembles the public API and the console into one ASGI application."""

from collections.abc import Callable
from importlib.metadata import version
from typing import Any

from fastapi import FastAPI
from fastapi.responses import RedirectResponse
from pydantic.json_schema import models_json_schema

from cuesta.api import (
    change_feed,
    changes,
    collars,
    cooperative,
    dawn,
    delivery_traces,
    destinations,
    edits,
    events,
    exports,
    gateways,
    grazing,
    herds,
    imports,
    inventory,
    keys,
    networks,
    people,
    progress,
    proofs,
    ranches,
    registration,
    strips,
    tracks,
    welfare,
)
from cuesta.api.context import ApiContext
from cuesta.api.features import create_feature_router
from cuesta.api.forecasts import routes as forecast_routes
from cuesta.api.live_view import LiveView
from cuesta.api.problems import PROBLEM_MEDIA_TYPE, add_problem_handlers
from cuesta.api.releases import routes as release_routes
from cuesta.api.views import routes as view_routes
from cuesta.api.views.hub import ViewHub
from cuesta.console.app import create_console_app
from cuesta.domain.clock import Clock
from cuesta.schema.base import Problem
from cuesta.schema.features import COLLECTION_PATHS
from cuesta.service.settings import NodeSettings
from cuesta.storage.connection.database import Database

_SCHEMA_REFERENCE = "#/components/schemas/{model}"
_PROBLEM_RESPONSE = {
    "description": "Problem details (RFC 9457)",
    "content": {PROBLEM_MEDIA_TYPE: {"schema": {"$ref": _SCHEMA_REFERENCE.format(model="Problem")}}},
}


class _Application(FastAPI):
    def openapi(self) -> dict[str, Any]:
        """Add the authentication of GuardedRoute, and the schema of Problem.

        FastAPI collects only the models of application/json responses.
        """
        document = super().openapi()
        _, schema = models_json_schema([(Problem, "serialization")], ref_template=_SCHEMA_REFERENCE)
        document["components"]["schemas"].update(schema["$defs"])
        document["components"]["securitySchemes"] = {"HTTPBearer": {"type": "http", "scheme": "bearer"}}
        for operations in document["paths"].values():
            for operation in operations.values():
                operation["security"] = [{"HTTPBearer": []}]
        return document


def create_app(
    database: Database,
    settings: NodeSettings,
    live_view: LiveView,
    clock: Clock,
    delegate_renewal: Callable[[float], None] | None = None,
) -> FastAPI:
    app = _Application(
        title="Cuesta",
        version=version("cuesta"),
        # Both documentation pages are off, because they load scripts from a CDN.
        docs_url=None,
        redoc_url=None,
        # A redirect built behind the load balancer could downgrade to http.
        redirect_slashes=False,
        # The content type check protects cookies from cross-site requests, and the API uses no cookies.
        strict_content_type=False,
        generate_unique_id_function=lambda route: route.name,
    )
    app.state.context = ApiContext(database, settings, live_view, clock, delegate_renewal=delegate_renewal)
    app.state.view_hub = ViewHub(app.state.context)
    add_problem_handlers(app)
    modules = (
        ranches,
        people,
        destinations,
        forecast_routes,
        collars,
        delivery_traces,
        tracks,
        welfare,
        inventory,
        grazing,
        change_feed,
        view_routes,
        cooperative,
        dawn,
        registration,
        herds,
        edits,
        changes,
        strips,
        progress,
        imports,
        exports,
        events,
        proofs,
        gateways,
        keys,
        networks,
        release_routes,
    )
    routers = [
        *(module.router for module in modules),
        registration.bulk_router,
        release_routes.file_router,
        destinations.cooperative_router,
    ]
    for router in [*routers, *map(create_feature_router, COLLECTION_PATHS)]:
        app.include_router(router, responses={"4XX": _PROBLEM_RESPONSE, 503: _PROBLEM_RESPONSE})
    for path in ("/", "/console"):
        app.add_api_route(path, _redirect_to_console, include_in_schema=False)
    app.mount("/console", create_console_app(settings.tile_url, settings.tile_attribution))
    return app


async def _redirect_to_console() -> RedirectResponse:
    return RedirectResponse("/console/")
