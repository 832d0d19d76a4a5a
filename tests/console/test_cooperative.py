"""The administrator's pages, and notification subscriptions."""

import re
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest
from playwright.sync_api import expect

from tests.support.browser import check_screen, click_button, confirm_dialog, follow_link, press_map
from tests.support.cluster import execute_statement
from tests.support.console_ranch import ORIGIN


class WebhookHandler(BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.send_response(410 if self.path.endswith("/gone") else 204)
        self.end_headers()


@pytest.fixture
def receiver_url():
    with HTTPServer(("127.0.0.1", 0), WebhookHandler) as server:
        threading.Thread(target=server.serve_forever, args=[0.05]).start()
        yield f"http://127.0.0.1:{server.server_port}/events"
        server.shutdown()


def test_late_ranch_leads_to_the_gateway_that_delays_it(backend, ranch, page):
    ranch.call_api("PUT", "", name=ranch.id)
    ranch.move_herd("cows", "Home")
    for animal_id in ("Bella", "Canción"):
        ranch.send_uplink(animal_id)
    gateway_url = f"{backend.cluster.url}/v1/gateways/{ranch.gateway_id}"
    headers = {"Authorization": f"Bearer {ranch.admin_token}"}
    assert page.request.put(gateway_url, headers=headers, data={"location": ORIGIN}).ok
    page.goto(f"{ranch.console_url}#token={ranch.admin_token}")
    row = page.get_by_role("link").filter(has=page.get_by_text(ranch.id, exact=True))
    expect(row).to_contain_text(re.compile(r"Waiting for the collars to report2 of 4 collars waiting\d+ min"))

    follow_link(page, "Gateways", ranch.gateway_id, "Set name and position")
    name = f"Mast of {ranch.id}"
    page.get_by_label("Name").fill(name)
    press_map(page, 0.4, 0.4)
    click_button(page, "Save")
    expect(page.locator(".section", has_text="Herds that it delays")).to_contain_text(
        f"cows{ranch.id}2 collars"
    )
    [gateway] = ranch.list_items("gateways")
    assert list(ORIGIN) != gateway["location"] == pytest.approx(ORIGIN, abs=0.01)

    statement = f"UPDATE gateways SET last_seen_at = last_seen_at - 3600 WHERE name = '{name}'"
    execute_statement(backend.cluster.database.url, statement)
    page.reload()
    expect(page.locator(".map")).to_contain_text(f"{name} · Down")
    check_screen(page, "gateway")
    follow_link(page, "Dawn")
    expect(row).to_contain_text(f"Gateway {name} is down")
    is_down = ["is down" in text for text in page.locator(".row").all_inner_texts()]
    assert is_down == sorted(is_down, reverse=True)
    check_screen(page, "dawn")


def test_forecast_names_a_late_ranch_and_its_remedies(ranch, page):
    def shorten_deadline(route):
        route.continue_(post_data=route.request.post_data_json | {"deadline_s": 10})

    ranch.move_herd("cows", "Home")
    for animal_id in ranch.dev_euis:
        ranch.send_uplink(animal_id)
    page.goto(f"{ranch.console_url}#token={ranch.admin_token}")
    follow_link(page, "Forecast")
    page.get_by_label("If these herds move").select_option(ranch.id)
    page.route("**/forecasts", shorten_deadline)
    with page.expect_response("**/forecasts") as started:
        click_button(page, "Run the forecast")
    expected = {"id": started.value.json()["id"], "status": "complete"}
    page.wait_for_event(
        "response",
        lambda each: "latest" in each.url and each.json().items() >= expected.items(),
        timeout=60_000,
    )
    expect(page.locator(".row").first).to_contain_text("4 of 4 collars late")
    expect(page.locator(".row").first).to_contain_text("Plan the moves at least")

    def add_site(route):
        """No new gateway would help a ranch as small as this one."""
        forecast = route.fetch().json()
        forecast["ranches"][0]["gateway"] = {"location": [179.9, -16.8], "herd_id": "cows", "p99_s": 5}
        route.fulfill(json=forecast)

    page.route("**/forecasts/latest", add_site)
    expect(page.locator(".section", has_text="Sites for new gateways")).to_contain_text(
        "-16.80000, 179.90000"
    )
    check_screen(page, "forecast")
    page.unroute_all(behavior="wait")


def test_administrator_adds_a_destination_and_a_farmer_subscribes(ranch, page, receiver_url):
    ana = ranch.create_token("Ana")
    page.goto(f"{ranch.console_url}#token={ranch.admin_token}")
    expect(page.get_by_role("heading", name="Cooperative")).to_be_visible()
    page.goto(f"{ranch.console_url}#/ranches/{ranch.id}/notifications")
    click_button(page, "Add destination")
    page.get_by_label("Name").fill("Office")
    page.get_by_label("Belongs to").select_option(label="Ana (Farmer)")
    page.get_by_label("Apprise URL").fill("nonsense")
    click_button(page, "Save")
    expect(page.get_by_role("alert")).to_contain_text("cannot send to that address")
    page.get_by_label("Apprise URL").fill(receiver_url)
    click_button(page, "Save")
    expect(page.get_by_label("Signing secret")).not_to_be_empty()
    confirm_dialog(page, "Close")

    page.goto(f"{ranch.console_url}#token={ana['token']}")
    expect(page.get_by_role("banner")).to_contain_text("Ana")
    follow_link(page, "More", "Notifications")
    click_button(page, "Choose events")
    page.get_by_label("A battery is low").uncheck()
    page.get_by_label("Language").select_option("es")
    check_screen(page, "subscription")
    confirm_dialog(page, "Save")
    click_button(page, "Send a test")
    expect(page.get_by_text("Last message delivered")).to_be_visible()
    expect(page.get_by_role("button", name="Add destination")).to_be_hidden()
    check_screen(page, "notifications")
    [destination] = ranch.list_items("destinations")
    assert destination["language"] == "es"
    assert {"animal_outside", "battery_low"}.intersection(destination["event_types"]) == {"animal_outside"}


def test_ranch_with_one_collar_behind_a_dead_gateway_has_an_estimate(backend, ranch, phone):
    ranch.call_api("PUT", "", name=ranch.id)
    ranch.move_herd("cows", "Home")
    ranch.send_uplink("Bella")
    ranch.send_uplink("Canción", gateway_id=f"{ranch.id}-dead")
    phone.goto(f"{ranch.console_url}#token={ranch.admin_token}")
    row = phone.get_by_role("link").filter(has=phone.get_by_text(ranch.id, exact=True))
    statement = f"UPDATE gateways SET last_seen_at = last_seen_at - 3600 WHERE gateway_id = '{ranch.id}-dead'"
    while "is down" not in row.inner_text():  # The node writes a new gateway within seconds.
        execute_statement(backend.cluster.database.url, statement)
        phone.wait_for_event("response", lambda response: "/dawn?" in response.url)
    expect(row).to_contain_text(re.compile(r"does not apply to 1 collar behind it\d+ min"))
    check_screen(phone, "dawn-estimate")


def test_owner_is_shown_a_destination_that_keeps_failing(backend, ranch, page, receiver_url):
    ranch.call_api("PUT", "/destinations/Barn", url=f"{receiver_url}/gone")
    statement = f"UPDATE recipients SET failure_count = 10 WHERE ranch_id = '{ranch.id}'"
    ranch.call_api("POST", "/destinations/Barn/test")
    ranch.sign_in(page, role="owner")
    follow_link(page, "More", "Notifications")
    expect(page.get_by_text("Failing since")).to_be_visible()
    execute_statement(backend.cluster.database.url, statement)
    follow_link(page, "Herds")
    page.reload()
    page.get_by_role("link", name="Notifications are not arriving: Barn").click()
    expect(page.get_by_text("Failing since")).to_be_visible()
    check_screen(page, "failing-notifications")
    click_button(page, "Delete")
    confirm_dialog(page, "Delete")
    expect(page.get_by_role("link", name="Notifications are not arriving")).to_be_hidden()


def test_owner_assigns_a_destination_whose_events_are_withheld(ranch, page, receiver_url):
    ranch.call_api("PUT", "/destinations/Barn", url=receiver_url)
    token = ranch.call_api("POST", "/tokens", name="Luis")
    ranch.call_api("DELETE", f"/tokens/{token['id']}")
    ranch.sign_in(page, role="owner")
    page.get_by_role("link", name="Notifications are not arriving: Barn").click()
    expect(page.get_by_text("Alerts are paused")).to_be_visible()
    check_screen(page, "withheld-notifications")
    click_button(page, "Assign")
    page.get_by_label("Belongs to").select_option(label="The whole ranch")
    confirm_dialog(page, "Save")
    expect(page.get_by_role("link", name="Notifications are not arriving")).to_be_hidden()


def test_destination_cannot_be_added_before_its_people_have_loaded(ranch, desktop):
    held_routes = []
    ranch.create_token("Ana")
    desktop.route("**/staff/people?*", lambda route: held_routes.append(route), times=1)
    desktop.goto(f"{ranch.console_url}#token={ranch.admin_token}")
    expect(desktop.get_by_role("heading", name="Cooperative")).to_be_visible()
    with desktop.expect_request("**/staff/people?*"):
        desktop.goto(f"{ranch.console_url}#/ranches/{ranch.id}/notifications")
    expect(desktop.get_by_role("button", name="Add destination")).to_be_disabled()
    while not held_routes:
        desktop.wait_for_timeout(50)
    held_routes[0].continue_()
    click_button(desktop, "Add destination")
    desktop.get_by_label("Belongs to").select_option(label="Ana (Farmer)")
