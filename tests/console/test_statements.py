"""The console makes no false statement.

A test waits for content that appears with or without the false statement, and then reads the page once.
"""

import itertools
import re
import time

import pytest
from playwright.sync_api import expect

from cuesta.protocol.collar import Collar
from cuesta.simulator.world.network_server.tts_messages import Device, encode_message
from tests.reproductions.support.times import parse_time, wait_until
from tests.support.browser import (
    DESKTOP,
    TIMEOUT_MS,
    click_button,
    confirm_dialog,
    follow_link,
    open_page,
    start_move,
)
from tests.support.cluster import execute_statement
from tests.support.console_ranch import TIME_ZONE, ConsoleRanch, get_dawn, run_backend_in_thread

COWS = ("Bella", "Canción")
TIMEOUT_S = TIMEOUT_MS / 1000


@pytest.fixture
def downlink_loss(monkeypatch):
    monkeypatch.setattr(Collar, "receive_downlink", lambda *_: None)


@pytest.fixture
def isolated_backend(tmp_path):
    """After one `downlink_sent` event, a node expects that event for the downlinks of every ranch."""
    with run_backend_in_thread(tmp_path) as harness:
        yield harness


def assert_text_absent(locator, *false_statements):
    text = locator.text_content()
    assert not [each for each in false_statements if each in text], text


def exchange_until(ranch, predicate):
    """Send the cows' uplinks, all inside Home, until `predicate(herd)` is true."""

    def exchange_and_check():
        ranch.deliver_fences(*COWS)
        return predicate(ranch.call_api("GET", "/herds/cows"))

    assert wait_until(exchange_and_check, TIMEOUT_S)


def fence_cows(ranch):
    ranch.move_herd("cows", "Home")
    exchange_until(ranch, lambda herd: herd["inside_count"] == herd["ready_count"] == len(COWS))


def deliver_plan(ranch):
    exchange_until(
        ranch,
        lambda herd: herd["readiness"] == "ready" and (herd["stored_until"] or not herd["scheduled_count"]),
    )


def send_uplink_and_wait(ranch, animal_id):
    """Wait until the API returns this report, because contacts are saved in batches."""
    sent_at = time.time()
    time.sleep(0.002)  # This exceeds the rounding of `last_contact_at`.
    ranch.send_uplink(animal_id)

    def is_saved():
        contact_at = ranch.get_collar(animal_id)["last_contact_at"]
        return contact_at and parse_time(contact_at) > sent_at

    assert wait_until(is_saved, TIMEOUT_S)


def plan_move(ranch):
    ranch.move_herd("cows", "Home")
    return ranch.move_herd("cows", "Hill", activate_at=get_dawn(2).isoformat())


def locate_verdict(page):
    """Skip "Status unknown", which replaces the verdict while a poll is overdue."""
    return page.locator(".gate", has_text="confirmed")


def open_delivery_trace(ranch, page):
    ranch.sign_in(page)
    follow_link(page, "Animals", "Bella")
    return page.locator(".panel", has_text="Parts of the fence received", has_not_text="Status unknown")


def test_herd_history_omits_other_herds_after_an_undone_release(ranch, desktop):
    ranch.move_herd("cows", "Home")
    ranch.move_herd("bulls", "River")
    ranch.move_herd("bulls", "Hill", activate_at=get_dawn(2).isoformat())
    ranch.sign_in(desktop)
    follow_link(desktop, "Emergency")
    click_button(desktop, "Release all animals")
    click_button(desktop, "Undo the release")
    confirm_dialog(desktop, "Restore fences")
    expect(desktop.get_by_role("dialog")).to_have_count(0)
    ranch.call_api("PATCH", "/herds/bulls", id="steers")
    ranch.call_api("PATCH", "/herds/cows", id="bulls")
    desktop.goto(f"{ranch.console_url}#/ranches/{ranch.id}/history/bulls")
    history = desktop.locator(".list", has_text="Change undone")
    expect(history).to_contain_text("No fence → Home")
    assert_text_absent(history, "River", "Hill")


def test_herd_history_does_not_call_a_postponed_move_dropped(ranch, desktop):
    move = plan_move(ranch)
    postponed = {"id": move["id"], "activate_at": get_dawn(3).isoformat()}
    ranch.call_api("PUT", "/herds/cows/plan", moves=[postponed])
    ranch.sign_in(desktop)
    follow_link(desktop, "cows", "History and proof")
    assert_text_absent(desktop.locator(".list", has_text="At a new time: Hill"), "No longer planned")


def test_herd_history_says_how_many_animals_lose_a_move(ranch, desktop):
    plan_move(ranch)
    ranch.move_herd("bulls", "River")
    ranch.call_api("POST", "/herds/bulls/collars", dev_euis=[ranch.dev_euis["Bella"]])
    ranch.sign_in(desktop)
    follow_link(desktop, "cows", "History and proof")
    row = desktop.locator(".row", has_text="Animals changed herd")
    assert "No longer planned for 1 animal: Hill" in row.text_content()


def get_skipped_madrid_time():
    """Summer time next starts on the last Sunday of March, when 02:00 becomes 03:00."""
    days = (get_dawn(offset) for offset in itertools.count(2))
    return next(day for day in days if day.month == 3 and day.day >= 25 and day.isoweekday() == 7).replace(
        hour=2
    )


@pytest.mark.parametrize("is_time_skipped", [False, True])
def test_plan_lists_each_move_once_after_a_lost_response(ranch, desktop, is_time_skipped):
    def drop_response(route):
        route.fetch()
        route.abort()

    local_time = get_dawn(2)
    if is_time_skipped:
        ranch.call_api("PUT", "", time_zone="Europe/Madrid")
        local_time = get_skipped_madrid_time()
    ranch.move_herd("cows", "Home")
    ranch.sign_in(desktop)
    follow_link(desktop, "cows", "Plan moves")
    click_button(desktop, "Add a rotation")
    click_button(desktop, "Hill")
    desktop.get_by_label("First move").fill(f"{local_time:%Y-%m-%dT%H:%M}")
    click_button(desktop, "Review plan")
    desktop.route(re.compile(r"/plan\?expected_changes"), drop_response)
    with desktop.expect_event("requestfailed", lambda request: request.method == "PUT"):
        click_button(desktop, "Save plan")
    click_button(desktop.locator(".outbox"), "Stop")
    click_button(desktop, "Go back")
    desktop.unroute_all(behavior="ignoreErrors")
    assert_text_absent(desktop.locator(".timeline", has_text="Stored on"), "Not saved yet")


def test_animals_counted_in_the_previous_paddock_are_not_listed_as_inside(ranch, desktop):
    fence_cows(ranch)
    ranch.move_herd("cows", "Hill")
    ranch.sign_in(desktop)
    follow_link(desktop, "cows")
    panel = desktop.locator(".panel", has=locate_verdict(desktop))
    expect(panel).to_contain_text("An earlier fence still applies: 2")
    expect(panel.get_by_text("Inside the last fence that it received")).to_have_count(2)


def test_animals_are_not_in_the_previous_paddock_after_an_immediate_undo(ranch, desktop):
    fence_cows(ranch)
    ranch.move_herd("cows", "Hill")
    exchange_until(ranch, lambda _: all(ranch.get_collar(each)["handover"] == "open" for each in COWS))
    ranch.call_api("POST", "/herds/cows/undo")
    deliver_plan(ranch)
    for animal_id in COWS:
        send_uplink_and_wait(ranch, animal_id)
    ranch.sign_in(desktop)
    follow_link(desktop, "cows")
    expect(locate_verdict(desktop)).to_contain_text("An earlier fence still applies: 2")


def test_keeping_planned_moves_does_not_drop_one_at_the_same_time(ranch, desktop):
    plan_move(ranch)
    ranch.sign_in(desktop)
    start_move(desktop, "cows", "River")
    desktop.get_by_label("At a set time").check()
    desktop.get_by_label(TIME_ZONE).fill(f"{get_dawn(2):%Y-%m-%dT%H:%M}")
    desktop.get_by_label("Keep them").check()
    click_button(desktop, "Review move")
    expect(desktop.get_by_text("Another move is planned at that time")).to_be_visible()


def test_end_of_a_pen_is_not_called_a_planned_move(ranch, desktop):
    plan_move(ranch)
    until = get_dawn(1)
    ranch.call_api(
        "POST", "/edits", dev_euis=[ranch.dev_euis["Bella"]], paddock_id="Hill", until=until.isoformat()
    )
    ranch.sign_in(desktop)
    start_move(desktop, "cows", "River")
    desktop.get_by_label("At a set time").check()
    desktop.get_by_label(TIME_ZONE).fill(f"{until:%Y-%m-%dT%H:%M}")
    click_button(desktop, "Review move")
    panel = desktop.locator(".panel", has_text=re.compile("Another move is planned|Send to the collars"))
    assert_text_absent(panel, "Another move is planned")


def test_present_fence_stays_confirmed_when_the_plan_is_stopped(ranch, desktop):
    plan_move(ranch)
    deliver_plan(ranch)
    ranch.sign_in(desktop)
    follow_link(desktop, "cows")
    expect(locate_verdict(desktop)).to_contain_text("Home: 2 of 2 confirmed")
    follow_link(desktop, "Plan moves")
    click_button(desktop, "Stop the plan")
    click_button(desktop, "Save plan")
    expect(locate_verdict(desktop)).to_contain_text(
        "Home, sent again to cancel stored moves: 0 of 2 confirmed"
    )


def test_review_of_a_postponement_does_not_deny_its_warning(ranch, desktop):
    plan_move(ranch)
    deliver_plan(ranch)
    ranch.sign_in(desktop)
    follow_link(desktop, "cows", "Plan moves")
    click_button(desktop, "Postpone all by a day")
    assert_text_absent(desktop.locator("form", has_text="a cancelled move"), "No warnings")


def test_part_of_an_ear_tag_finds_its_events(ranch, desktop):
    fence_cows(ranch)
    for animal_id in COWS:
        ranch.send_uplink(animal_id, offset_m=(900, 900))
    desktop.goto(f"{ranch.console_url}#token={ranch.admin_token}")
    follow_link(desktop, "Events")
    desktop.get_by_label("Type").select_option("animal_outside")
    expect(desktop.locator(".row", has_text="Bella").first).to_be_visible()
    other_rows = desktop.locator(".row", has_text="Canción")
    expect(other_rows.first).to_be_visible()
    desktop.get_by_label("Ear tag or DevEUI").fill("ella")
    expect(other_rows).to_have_count(0)
    assert_text_absent(desktop.locator("body"), "No event matches")


@pytest.mark.usefixtures("downlink_loss")
def test_animal_page_gives_one_reason_for_a_wait(ranch, desktop):
    ranch.move_herd("cows", "Home")
    assert wait_until(lambda: ranch.send_uplink("Bella"), TIMEOUT_S)
    send_uplink_and_wait(ranch, "Bella")
    # The gateway has airtime: the trace on the same page says that the fragment is queued.
    assert_text_absent(open_delivery_trace(ranch, desktop), "Waiting for gateway airtime")


@pytest.mark.usefixtures("downlink_loss")
def test_collar_that_receives_nothing_is_not_waiting_for_its_report(isolated_backend, desktop):
    ranch = ConsoleRanch(isolated_backend, desktop.request)
    ranch.add_examples()
    dev_eui = ranch.dev_euis["Bella"]
    gateway_ids = (f"{ranch.gateway_id}-{index}" for index in itertools.count())

    def transmit_and_check():
        if not ranch.send_uplink("Bella", gateway_id=next(gateway_ids)):
            return False
        *_, item = (
            item for each in isolated_backend.queue_requests if each.dev_eui == dev_eui for item in each.items
        )
        downlink = {"f_port": item.port, "correlation_ids": item.correlation_ids}
        body = encode_message(Device(ranch.id, dev_eui), time.time(), "downlink_sent", downlink)
        url = f"{isolated_backend.cluster.url}/v1/webhooks/tts/{ranch.id}"
        assert isolated_backend.portal.call(isolated_backend.post, url, body).status == 204
        return "not_receiving" in ranch.get_collar("Bella")["flags"]

    ranch.move_herd("cows", "Home")
    assert wait_until(transmit_and_check, TIMEOUT_S)
    assert_text_absent(open_delivery_trace(ranch, desktop), "Waiting for its next report")


def test_silent_collar_is_not_described_as_inside_its_fence(backend, ranch, desktop):
    fence_cows(ranch)
    send_uplink_and_wait(ranch, "Bella")
    columns = ", ".join(f"{name} = {name} - 37 * 60" for name in ("seen_at", "position_at", "reported_at"))
    statement = f"UPDATE contacts SET {columns} WHERE dev_eui = '{ranch.dev_euis['Bella']}'"
    execute_statement(backend.cluster.database.url, statement)
    assert ranch.get_collar("Bella")["flags"] == ["silent"]
    ranch.sign_in(desktop)
    follow_link(desktop, "Animals", "Bella")
    panel = desktop.locator(".panel", has_text="Last heard", has_not_text="Status unknown")
    assert_text_absent(panel.filter(has_text="Gone silent"), "Inside its fence")


def test_history_of_an_unknown_ear_tag_does_not_imply_that_it_existed(ranch, desktop):
    ear_tag = "unregistered"
    ranch.sign_in(desktop)
    desktop.goto(f"{ranch.console_url}#/ranches/{ranch.id}/animal-history/{ear_tag}")
    panel = desktop.locator(".panel", has_text=f"History of {ear_tag}")
    assert_text_absent(panel.filter(has_not_text="Loading…"), "no longer exists")


def test_printed_proof_does_not_label_an_ear_tag_as_a_collar(ranch, desktop):
    ranch.move_herd("cows", "Home")
    ranch.sign_in(desktop)
    follow_link(desktop, "Animals", "Bella", "History and proof")
    desktop.get_by_text("Download a proof").click()
    with desktop.expect_download() as download:
        click_button(desktop, "Printable proof")
    proof = desktop.context.new_page()
    proof.set_content(download.value.path().read_text())
    assert_text_absent(proof.locator("dl").first, "CollarBella")


def test_service_of_a_webhook_is_translated(browser, empty_ranch):
    with open_page(browser, DESKTOP, locale="es-ES") as page:
        empty_ranch.call_api("PUT", "/destinations/Establo", url=empty_ranch.console_url)
        page.goto(f"{empty_ranch.console_url}#token={empty_ranch.create_token(role='owner')['token']}")
        follow_link(page, "Más", "Avisos")
        panel = page.locator(".panel", has=page.get_by_role("heading", name="Avisos"))
        assert_text_absent(panel.filter(has_not=page.locator(".loading")), "Signed webhook")


def test_viewer_and_observer_have_different_spanish_names(browser, empty_ranch):
    with open_page(browser, DESKTOP, locale="es-ES") as page:
        with page.expect_response("**/js/roles.js") as response:
            page.goto(empty_ranch.console_url)
        labels = page.evaluate("async url => (await import(url)).ROLE_LABELS", response.value.url)
    assert labels["viewer"] != labels["observer"]
