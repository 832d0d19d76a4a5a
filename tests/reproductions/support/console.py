"""Opens the console of a cluster in Chromium."""

import contextlib
import shutil
import sys

import pytest
from playwright.sync_api import expect, sync_playwright


@contextlib.contextmanager
def open_console(ranch, route, token=None, url=None):
    if not shutil.which("chromium"):
        pytest.skip("needs chromium on PATH")
    url = url or ranch.cluster.url
    with sync_playwright() as playwright:
        arguments = [
            "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
            "--disable-quic",
            "--no-proxy-server",
        ]
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"), args=arguments)
        page = browser.new_context(viewport={"width": 1280, "height": 900}, locale="en-GB").new_page()
        page.set_default_timeout(20_000)
        expect.set_options(timeout=20_000)
        page.goto(f"{url}/console/#token={token or ranch.cluster.admin_token}")
        page.wait_for_selector("nav.tabs a")
        page.goto(f"{url}/console/#/ranches/{ranch.ranch_id}/{route}")
        try:
            yield page
        except Exception:
            print(page.inner_text("body"), file=sys.stderr)
            raise
        finally:
            browser.close()


def click_button(page, name):
    for checkbox in page.get_by_label("I accept th").all():
        checkbox.check()
    page.get_by_role("button", name=name).last.click()


@contextlib.contextmanager
def drop_write_responses(page):
    """Each write other than a dry run reaches the server, and the browser gets a connection reset."""

    def handle_route(route):
        if route.request.method == "GET" or "dry_run" in route.request.url:
            return route.continue_()
        route.fetch()
        route.abort("connectionreset")
        return None

    page.route("**/v1/**", handle_route)
    yield
    page.unroute_all(behavior="ignoreErrors")
