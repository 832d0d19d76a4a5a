"""Drives the web console in the Chromium that is on PATH."""

import contextlib
import os
import re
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
def open_page(browser, device, locale="en-GB"):
    """Yield a page, and fail if it had an uncaught exception or a Content-Security-Policy violation."""
    errors = []
    # A time zone that no test ranch has shows any use of the browser's own.
    with browser.new_context(**device, locale=locale, timezone_id="Asia/Kathmandu") as context:
        context.set_default_timeout(TIMEOUT_MS)
        expect.set_options(timeout=TIMEOUT_MS)
        page = context.new_page()
        page.on("pageerror", lambda error: errors.append(error.stack))
        page.on("console", lambda message: "Content Security" in message.text and errors.append(message.text))
        yield page
    assert not errors, "\n".join(errors)


def check_screen(page, name):
    """Fail if the page overflows sideways, or shows an API field name or a missing value.

    Save a screenshot in $SCREENSHOT_DIRECTORY, if that is set.
    """
    if directory := os.environ.get("SCREENSHOT_DIRECTORY"):
        page.screenshot(path=f"{directory}/{page.viewport_size['width']}-{name}.png", animations="disabled")
    overflows = "elements => elements.some((element) => element.scrollWidth > element.clientWidth)"
    assert not page.locator("html, .panel, dialog").evaluate_all(overflows)
    assert (
        re.findall(r"[a-z]+_[a-z]+|\b(?:undefined|null|NaN|false)\b|\[object", page.inner_text("body")) == []
    )


def click_button(page, name):
    """First accept the risks of a form that the button sends."""
    button = page.get_by_role("button", name=name).last
    if button.evaluate("button => button.type === 'submit' && Boolean(button.form?.elements.consent)"):
        accept_risks(button.locator("xpath=ancestor::form"))
    button.click()


def accept_risks(page):
    page.get_by_label("I accept th").check()


def confirm_dialog(page, button_name):
    click_button(page.get_by_role("dialog"), button_name)
    expect(page.get_by_role("dialog")).to_be_hidden()


def follow_link(page, *names):
    for name in names:
        page.get_by_role("link").filter(has=page.get_by_text(name, exact=True)).first.click()


def list_centres(page, selector):
    return page.locator(selector).evaluate_all("""elements => elements
        .map((element) => element.getBoundingClientRect())
        .map(({ x, y, width, height }) => [x + width / 2, y + height / 2])""")


def press_map(page, x_fraction, y_fraction):
    box = page.locator(".map").bounding_box()
    press = page.touchscreen.tap if page.viewport_size == PHONE["viewport"] else page.mouse.click
    press(box["x"] + x_fraction * box["width"], box["y"] + y_fraction * box["height"])


def drag_finger(page, start, end):
    session = page.context.new_cdp_session(page)
    for event_type, points in [("touchStart", [start]), ("touchMove", [end]), ("touchEnd", [])]:
        touch_points = [{"x": x, "y": y} for x, y in points]
        session.send("Input.dispatchTouchEvent", {"type": event_type, "touchPoints": touch_points})


def drag_first_corner(page, x_offset, y_offset):
    box = page.locator(".corner-handle").first.bounding_box()
    x, y = box["x"] + box["width"] / 2, box["y"] + box["height"] / 2
    page.mouse.move(x, y)
    page.mouse.down()
    page.mouse.move(x + x_offset, y + y_offset, steps=4)
    page.mouse.up()


def draw_ring(page, corners):
    expect(page.get_by_text("Tap the map at each corner")).to_be_visible()
    for corner in [*corners, corners[0]]:
        press_map(page, *corner)
    expect(page.get_by_text("Drag a corner")).to_be_visible()


def select_paddock(page, paddock_name):
    option = page.get_by_role("option", name=paddock_name)
    page.get_by_role("combobox").filter(has=option).select_option(label=option.text_content())


def start_move(page, herd_id, paddock_name):
    follow_link(page, "Herds", herd_id, "Move herd")
    select_paddock(page, paddock_name)


def send_move(page):
    click_button(page, "Review move")
    click_button(page, "Send to")
    expect(page.get_by_role("link", name="Move herd")).to_be_visible()
