import pytest
from pyreqwest.client import ClientBuilder
from pyreqwest.middleware.asgi import ASGITestMiddleware

from cuesta.console.app import create_console_app


@pytest.mark.parametrize(
    ("tile_url", "image_sources"),
    [
        (None, "'self' data:"),
        ("https://{s}.tiles.example/{z}/{y}/{x}.jpg?key=1", "'self' data: https://*.tiles.example"),
    ],
)
async def test_policy_allows_no_origin_but_the_tile_server(tile_url, image_sources):
    middleware = ASGITestMiddleware(create_console_app(tile_url, ""))
    async with ClientBuilder().with_middleware(middleware).build() as client:
        response = await client.get("http://console.invalid/").build().send()
    policy = dict(item.split(" ", 1) for item in response.headers["content-security-policy"].split("; "))
    assert policy.pop("img-src") == image_sources
    assert set(policy.values()) == {"'none'", "'self'"}


@pytest.mark.parametrize("tile_url", ["tiles.example/{z}/{x}/{y}", "https://a; b/{z}/{x}/{y}", "https://a/b"])
def test_invalid_tile_url_is_refused(tile_url):
    with pytest.raises(ValueError, match="tile URL"):
        create_console_app(tile_url, "")
