"""The console on a connection that fails, hangs or loses responses."""

import re

import pytest
from playwright.sync_api import expect

from tests.reproductions.support.http_proxy import Proxy
from tests.support.browser import (
    CORNERS,
    TIMEOUT_MS,
    check_screen,
    click_button,
    draw_ring,
    follow_link,
    send_move,
    start_move,
)

HAS_LOADED = "suffix => performance.getEntries().some(({ name }) => name.endsWith(suffix))"


def send_move_offline(ranch, page):
    ranch.sign_in(page)
    start_move(page, "cows", "River")
    click_button(page, "Review move")
    expect(page.get_by_role("button", name="Send to")).to_be_visible()
    # These modules are preloaded for use while offline.
    for module_name in ("release", "paddocks", "point-editor"):
        page.wait_for_function(HAS_LOADED, arg=f"/{module_name}.js")
    page.context.set_offline(True)
    click_button(page, "Send to")
    expect(page.locator(".outbox")).to_contain_text("Not saved yet")


def test_verdict_is_withdrawn_within_5_s_when_requests_hang(ranch, phone):
    ranch.move_herd("cows", "Home")
    ranch.deliver_fences()
    phone.clock.install()
    ranch.sign_in(phone)
    follow_link(phone, "cows")
    expect(phone.locator(".gate")).to_contain_text("You may open the gate")
    phone.route("**/v1/**", lambda route: None)
    phone.clock.run_for(5_000)
    assert "Status unknown" in phone.locator(".gate").inner_text()
    phone.unroute_all(behavior="ignoreErrors")


def test_a_refused_stream_is_repeated_only_after_its_retry_after(ranch, phone):
    request_times_ms = []

    def refuse_request(route):
        request_times_ms.append(phone.evaluate("Date.now()"))
        route.fulfill(status=503, headers={"Retry-After": "5"})

    ranch.sign_in(phone)
    phone.route("**/view/stream?*", refuse_request)
    for _ in range(2):
        with phone.expect_response("**/view/stream?*"):
            if not request_times_ms:
                phone.evaluate("dispatchEvent(new Event('online'))")
    assert request_times_ms[1] - request_times_ms[0] >= 4_900
    phone.unroute_all(behavior="ignoreErrors")


def test_a_stream_that_has_just_broken_off_resumes_without_the_change_feed(ranch, phone):
    ranch.sign_in(phone)
    follow_link(phone, "cows")
    urls = []
    phone.on("request", lambda request: urls.append(request.url))
    with phone.expect_response("**/view/stream?*"):
        phone.evaluate("dispatchEvent(new Event('online'))")
    assert not any("/collar-changes" in url for url in urls)


def test_no_verdict_is_shown_while_offline(ranch, desktop):
    ranch.move_herd("cows", "Home")
    ranch.send_uplink("Bella")
    ranch.sign_in(desktop)
    follow_link(desktop, "cows")
    for is_offline, verdict in [(False, "Keep the gate"), (True, "Status unknown"), (False, "Keep the gate")]:
        desktop.context.set_offline(is_offline)
        expect(desktop.locator(".gate")).to_contain_text(verdict)


@pytest.mark.parametrize("action", ["pause", "kill"])
def test_a_dropped_stream_is_shown_as_stale_and_resumes_from_its_cursor(backend, ranch, phone, action):
    ranch.move_herd("cows", "Home")
    ranch.deliver_fences()
    ranch.sign_in(phone)
    follow_link(phone, "cows")
    expect(phone.locator(".gate")).to_contain_text("You may open the gate")
    feed_responses, stream_urls = [], []
    phone.on("request", lambda each: "/view/stream" in each.url and stream_urls.append(each.url))
    phone.on(
        "response", lambda each: "/collar-changes" in each.url and each.ok and feed_responses.append(each)
    )
    fault = backend.portal.call(backend.cluster.inject_fault, action, "backend")
    try:
        expect(phone.locator(".gate")).to_contain_text("Status unknown", timeout=5_000)
        expect(phone.get_by_role("alert").filter(has_text="may be out of date")).to_be_visible()
    finally:
        backend.portal.call(backend.cluster.recover_fault, fault)
    expect(phone.locator(".gate")).to_contain_text("You may open the gate")
    assert stream_urls and all(re.search(r"[?&]cursor=[^&]", url) for url in stream_urls)
    assert not any(response.json()["is_reset"] for response in feed_responses)


def test_an_open_ranch_sends_no_requests(ranch, phone):
    ranch.move_herd("cows", "Home")
    ranch.sign_in(phone)
    follow_link(phone, "cows")
    expect(phone.locator(".gate")).to_contain_text("Keep the gate closed")
    urls = []
    phone.on("request", lambda request: urls.append(request.url))
    ranch.deliver_fences()
    expect(phone.locator(".gate")).to_contain_text("You may open the gate")
    assert [url for url in urls if "/v1/" in url] == []


def test_move_is_saved_once_when_its_response_is_lost(ranch, desktop):
    def drop_response(route):
        assert route.fetch().status == 201
        route.abort()

    ranch.sign_in(desktop)
    desktop.route("**/edits?expected_changes=*", drop_response, times=1)
    start_move(desktop, "cows", "River")
    send_move(desktop)
    assert len(ranch.list_items("edits")) == 1


def test_pending_move_can_be_stopped_from_another_view(ranch, phone):
    send_move_offline(ranch, phone)
    phone.get_by_role("link", name="Back").click()
    expect(phone.locator(".gate")).to_contain_text("Status unknown")
    check_screen(phone, "offline")
    click_button(phone, "Stop")
    phone.context.set_offline(False)
    expect(phone.locator(".outbox")).to_contain_text("Nothing has changed")
    assert ranch.list_items("edits") == []


def test_move_that_is_saved_late_says_so_and_keeps_the_current_drawing(ranch, desktop):
    send_move_offline(ranch, desktop)
    follow_link(desktop, "Paddocks", "Add paddock")
    draw_ring(desktop, CORNERS)
    desktop.context.set_offline(False)
    expect(desktop.locator(".outbox")).to_contain_text("Saved.")
    expect(desktop.locator(".fence-label")).to_have_text("cows")
    expect(desktop.locator(".corner-handle")).to_have_count(len(CORNERS))


def test_view_that_failed_to_load_offers_a_reload_which_uses_cached_modules(ranch, phone):
    session = phone.context.new_cdp_session(phone)
    session.send("Network.enable")
    session.send("Network.setBlockedURLs", {"urls": ["*/release.js"]})
    ranch.sign_in(phone)
    follow_link(phone, "Emergency")
    expect(phone.get_by_text("Check your connection")).to_be_visible()
    session.send("Network.setBlockedURLs", {"urls": []})
    click_button(phone, "Try again")
    expect(phone.get_by_role("button", name="Release all animals")).to_be_visible()
    assert (
        phone.evaluate("performance.getEntries().find(({ name }) => name.endsWith('/main.js')).transferSize")
        == 0
    )


def test_view_that_loads_after_its_page_has_closed_is_not_opened(ranch, desktop):
    held_routes = []
    desktop.route("**/views/people/people.js", lambda route: held_routes.append(route))
    ranch.sign_in(desktop, role="owner")
    follow_link(desktop, "More", "People")
    expect(desktop.locator(".loading")).to_be_visible()
    panel = desktop.locator(".panel").element_handle()
    desktop.goto(f"{ranch.console_url}#token={ranch.admin_token}")
    expect(desktop.get_by_role("heading", name="Cooperative")).to_be_visible()

    [route] = held_routes
    route.continue_()
    desktop.evaluate(
        "url => import(url).then(() => new Promise((done) => setTimeout(done)))", route.request.url
    )
    assert panel.query_selector(":scope > .loading")


def test_location_that_arrives_after_its_page_has_closed_raises_no_error(ranch, desktop):
    ranch.sign_in(desktop)
    desktop.evaluate(
        "() => { navigator.geolocation.getCurrentPosition = (each) => window.onPosition = each }"
    )
    click_button(desktop, "Show my location")
    desktop.goto(f"{ranch.console_url}#token={ranch.admin_token}")
    expect(desktop.get_by_role("heading", name="Cooperative")).to_be_visible()
    assert desktop.evaluate("onPosition({ coords: { latitude: 40.2, longitude: -4.5 } })") is None


def truncate_response(route):
    response = route.fetch()
    headers = {name: value for name, value in response.headers.items() if name != "content-length"}
    route.fulfill(headers=headers, body=response.body()[:-10])


def replace_response(route):
    route.fulfill(content_type="text/html", body="<html>proxy</html>")


@pytest.mark.parametrize(
    ("button_name", "handle_route"),
    [
        ("CSV", truncate_response),
        ("CSV", replace_response),
        ("Printable proof", truncate_response),
        ("Signed proof", truncate_response),
    ],
)
def test_download_that_a_proxy_damaged_is_not_saved(ranch, desktop, button_name, handle_route):
    downloads = []
    desktop.on("download", lambda download: downloads.append(download))
    desktop.route(re.compile(r"/v1/.*/(exports|proof)"), handle_route)
    ranch.sign_in(desktop)
    follow_link(desktop, "Animals")
    if button_name != "CSV":
        follow_link(desktop, "Bella", "History and proof")
        desktop.get_by_text("Download a proof").click()
    click_button(desktop, button_name)
    expect(desktop.get_by_role("dialog")).to_contain_text("The download failed")
    assert downloads == []


def test_ranch_opens_although_its_map_takes_longer_than_the_request_timeout(backend, ranch, desktop):
    def select_action(_, path, __):
        return "throttle_response" if "/hazards?" in path else "forward"

    with Proxy(backend.cluster.url, select_action) as proxy:
        desktop.goto(f"{proxy.url}/console/#token={ranch.create_token()['token']}")
        expect(desktop.get_by_role("link", name="cows")).to_be_visible(timeout=2 * TIMEOUT_MS)
        proxy.shutdown()


def test_move_is_repeated_after_a_stale_attempt(ranch, desktop):
    def refuse_attempt(route):
        problem = {"status": 503, "code": "stale_attempt"}
        route.fulfill(status=503, content_type="application/problem+json", json=problem)

    ranch.sign_in(desktop)
    desktop.route("**/edits?expected_changes=*", refuse_attempt, times=1)
    start_move(desktop, "cows", "River")
    send_move(desktop)
    assert len(ranch.list_items("edits")) == 1


@pytest.mark.parametrize(
    "replacement",
    [
        *({"status": status, "body": "<html>proxy</html>"} for status in (401, 403, 409)),
        {"status": 200, "body": ""},
        {
            "status": 400,
            "content_type": "application/problem+json",
            "json": {"status": 400, "title": "Blocked"},
        },
    ],
)
def test_move_is_repeated_after_a_proxy_replaces_its_response(ranch, desktop, replacement):
    def replace_response(route):
        assert route.fetch().status == 201
        route.fulfill(**replacement)

    ranch.sign_in(desktop)
    desktop.route("**/edits?expected_changes=*", replace_response, times=1)
    start_move(desktop, "cows", "River")
    send_move(desktop)
    assert len(ranch.list_items("edits")) == 1


def test_move_behind_a_refusing_proxy_has_an_unknown_outcome(ranch, desktop):
    def replace_response(route):
        route.fetch()
        route.fulfill(status=403, body="<html>proxy</html>")

    ranch.sign_in(desktop)
    desktop.route("**/edits?expected_changes=*", replace_response)
    start_move(desktop, "cows", "River")
    click_button(desktop, "Review move")
    with desktop.expect_response("**/edits?expected_changes=*"):
        click_button(desktop, "Send to")
    click_button(desktop, "Stop")
    expect(desktop.get_by_text("may or may not have been saved")).to_be_visible()
    assert len(ranch.list_items("edits")) == 1


@pytest.mark.parametrize("is_stopped", [False, True])
def test_leaving_a_sent_drawing_does_not_say_that_it_is_unsaved(ranch, desktop, is_stopped):
    ranch.sign_in(desktop)
    follow_link(desktop, "cows", "Move herd")
    draw_ring(desktop, CORNERS)
    click_button(desktop, "Review move")
    desktop.route("**/edits?expected_changes=*", lambda route: route.abort())
    click_button(desktop, "Send to")
    expect(desktop.locator(".outbox")).to_contain_text("Not saved yet")
    if is_stopped:
        click_button(desktop, "Stop")
        expect(desktop.get_by_text("may or may not have been saved")).to_be_visible()
    follow_link(desktop, "Animals")
    expect(desktop.get_by_role("dialog")).to_contain_text("may have been saved, or may still be")
