"""Serves the console and its map library under a strict Content-Security-Policy.

The browser contacts no other origin, except a configured tile server.
"""

import re

import jinja2
from starlette.applications import Starlette
from starlette.datastructures import MutableHeaders
from starlette.middleware.gzip import GZipMiddleware
from starlette.requests import Request
from starlette.responses import HTMLResponse, Response
from starlette.routing import Mount, Route
from starlette.staticfiles import StaticFiles
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from cuesta.console.assets import (
    LEAFLET_DIRECTORY,
    STATIC_DIRECTORY,
    compute_asset_digest,
    list_imported_modules,
    map_view_imports,
)

_TILE_URL = re.compile(r"(?P<origin>https?://(\{s\}\.)?[A-Za-z0-9.-]+(:\d+)?)/\S*")


class _ImmutableFiles(StaticFiles):
    async def get_response(self, path: str, scope: Scope) -> Response:
        response = await super().get_response(path, scope)
        response.headers["Cache-Control"] = "public, max-age=31536000, immutable"
        return response


def create_console_app(tile_url: str | None, tile_attribution: str) -> ASGIApp:
    """Return the application to mount at /console. Raise ValueError for an invalid `tile_url`."""
    asset_path = f"assets/{compute_asset_digest()}"
    index_page = _render_index_page(asset_path, tile_url, tile_attribution)

    async def get_index_page(request: Request) -> HTMLResponse:
        return HTMLResponse(index_page, headers={"Cache-Control": "no-cache"})

    routes = [
        Route("/", get_index_page),
        Mount(f"/{asset_path}/leaflet", _ImmutableFiles(directory=LEAFLET_DIRECTORY)),
        Mount(f"/{asset_path}", _ImmutableFiles(directory=STATIC_DIRECTORY)),
    ]
    headers = {
        "Content-Security-Policy": _build_content_security_policy(tile_url),
        "X-Content-Type-Options": "nosniff",
        "Referrer-Policy": "strict-origin",  # Public tile servers refuse requests without a Referer.
    }
    return _add_headers(GZipMiddleware(Starlette(routes=routes), compresslevel=4), headers)


def _render_index_page(asset_path: str, tile_url: str | None, tile_attribution: str) -> str:
    environment = jinja2.Environment(loader=jinja2.PackageLoader("cuesta.console"), autoescape=True)
    return environment.get_template("index.html.jinja").render(
        tile_url=tile_url,
        tile_attribution=tile_attribution,
        asset_path=asset_path,
        module_paths=list_imported_modules("js/main.js"),
        prefetch_module_paths=list_imported_modules("js/prefetch.js"),
        view_imports=map_view_imports(),
    )


def _build_content_security_policy(tile_url: str | None) -> str:
    image_sources = "'self' data:"  # Leaflet cancels a tile request by assigning a data URL.
    if tile_url:
        match = _TILE_URL.fullmatch(tile_url)
        if not match or not all(placeholder in tile_url for placeholder in ("{z}", "{x}", "y}")):
            raise ValueError("the tile URL must have the form https://host/path/{z}/{x}/{y}.png")
        image_sources += " " + match["origin"].replace("{s}", "*")
    return (
        "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; "
        f"img-src {image_sources}; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
    )


def _add_headers(app: ASGIApp, headers: dict[str, str]) -> ASGIApp:
    async def handle_request(scope: Scope, receive: Receive, send: Send) -> None:
        async def send_with_headers(message: Message) -> None:
            if message["type"] == "http.response.start":
                MutableHeaders(scope=message).update(headers)
            await send(message)

        await app(scope, receive, send_with_headers)

    return handle_request
