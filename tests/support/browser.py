"""Drives the web console in the Chromium that is on PATH."""

import contextlib
import shutil

from playwright.sync_api import expect, sync_playwright

CHROMIUM_PATH = shutil.which("chromium")
DESKTOP = {"viewport": {"width": 1280, "height": 800}}
PHONE = {"viewport": {"width": 390, "height": 780}, "is_mobile": True, "has_touch": True}
TIMEOUT_MS = 45_000
# Fractions of the map's width and height, clear of its controls.
CORNERS = [(0.25, 0.2), (0.75, 0.15), (0.85, 0.5), (0.6, 0.72), (0.22, 0.7)]


@contextlib.contextmanager
def launch_browser():
    with sync_playwright() as playwright:
        # Chromium's background services cannot resolve their hosts, so it contacts only loopback.
        arguments = ["--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--disable-quic"]
        yield playwright.chromium.launch(executable_path=CHROMIUM_PATH, args=arguments)


@contextlib.contextmanager
def open_page(browser, device):
    """Yield a page, and fail if it had an uncaught exception or a Content-Security-Policy violation."""
    errors = []
    # A time zone that no test ranch has shows any use of the browser's own.
    with browser.new_context(**device, timezone_id="Asia/Kathmandu") as context:
        context.set_default_timeout(TIMEOUT_MS)
        expect.set_options(timeout=TIMEOUT_MS)
        page = context.new_page()
        page.on("pageerror", lambda error: errors.append(error.stack))
        page.on("console", lambda message: "Content Security" in message.text and errors.append(message.text))
        yield page
    assert errors == []


def click_button(page, name):
    page.get_by_role("button", name=name).last.click()


def follow_link(page, name):
    page.get_by_role("link").filter(has=page.get_by_text(name, exact=True)).first.click()


def locate_on_map(page, x_fraction, y_fraction):
    box = page.get_by_role("region", name="Ranch map").bounding_box()
    return box["x"] + x_fraction * box["width"], box["y"] + y_fraction * box["height"]


def draw_ring(page, corners, press):
    """Mark `corners` with `press`, which is page.mouse.click or page.touchscreen.tap, and close the ring."""
    expect(page.get_by_text("Tap the map at each corner")).to_be_visible()
    for corner in [*corners, corners[0]]:
        press(*locate_on_map(page, *corner))
    expect(page.get_by_text("Drag a corner")).to_be_visible()


def send_move(page):
    click_button(page, "Review move")
    click_button(page, "Send to")
    expect(page.get_by_role("link", name="Move herd")).to_be_visible()
