"""A herd's grazing plan."""

import json

import pytest
from playwright.sync_api import expect

from tests.support.browser import check_screen, click_button, follow_link, list_centres, select_paddock
from tests.support.console_ranch import get_dawn


def open_plan(ranch, page, *paddock_ids):
    ranch.move_herd("cows", "Home")
    for day_offset, paddock_id in enumerate(paddock_ids, 2):
        ranch.move_herd("cows", paddock_id, activate_at=get_dawn(day_offset).isoformat())
    ranch.sign_in(page)
    follow_link(page, "cows", "Plan moves")


def save_plan(page):
    click_button(page, "Save plan")
    expect(page.get_by_role("link", name="Grazing plan")).to_be_visible()


def test_rotation_is_planned_stored_reordered_and_postponed(ranch, page):
    open_plan(ranch, page)
    click_button(page, "Add a rotation")
    page.mouse.click(*list_centres(page, ".feature-label :text('River')")[0])
    click_button(page, "Hill")
    page.get_by_label("First move").fill(f"{get_dawn(2):%Y-%m-%dT%H:%M}")
    page.get_by_label("Days in each").fill("3")
    check_screen(page, "rotation")
    click_button(page, "Review plan")
    save_plan(page)
    assert ranch.list_moves("cows") == [("River", get_dawn(2)), ("Hill", get_dawn(5))]
    expect(page.get_by_text("The next move is not yet on every collar")).to_be_visible()
    check_screen(page, "herd")

    ranch.deliver_fences()
    follow_link(page, "Plan moves")
    expect(page.get_by_role("listitem").filter(has_text="River")).to_contain_text("Stored on 2 of 2")
    expect(page.get_by_text("Stored on every collar up to")).to_be_visible()
    check_screen(page, "plan")
    click_button(page, "Swap with the previous move")
    click_button(page, "Postpone all by a day")
    expect(page.locator(".section", has_text="Moves at a new time").locator(".row")).to_have_count(2)
    check_screen(page, "plan-review")
    save_plan(page)
    assert ranch.list_moves("cows") == [("Hill", get_dawn(3)), ("River", get_dawn(6))]


def test_daily_strips_continue_the_plan(ranch, page):
    open_plan(ranch, page, "Hill")
    click_button(page, "Add strips")
    page.get_by_label("Strips", exact=True).fill("3")
    page.get_by_label("Graze towards").select_option(label="East")
    select_paddock(page, "River")
    expect(page.locator(".overlay-label")).to_have_text(["1", "2", "3"])
    check_screen(page, "strips")
    click_button(page, "Review plan")
    save_plan(page)
    assert [time for _, time in ranch.list_moves("cows")] == [get_dawn(offset) for offset in range(2, 6)]
    _, *strips = ranch.call_api("GET", "/herds/cows/plan")["moves"]
    assert [strip["area_ha"] for strip in strips] == pytest.approx([4, 4, 4], abs=0.1)


def test_cancelling_a_move_keeps_one_that_a_colleague_added_meanwhile(ranch, phone):
    open_plan(ranch, phone, "Hill")
    click_button(phone, "Cancel move")
    click_button(phone, "Review plan")
    expect(phone.locator(".section")).to_contain_text("Moves that will not happenHill")
    ranch.move_herd("cows", "River", activate_at=get_dawn(9).isoformat())
    click_button(phone, "Save plan")
    expect(phone.get_by_text("Luis changed this herd")).to_be_visible()
    save_plan(phone)
    assert ranch.list_moves("cows") == [("River", get_dawn(9))]


def test_unsaved_changes_survive_a_postponement_by_a_colleague(ranch, phone):
    open_plan(ranch, phone, "Hill", "Home")
    click_button(phone, "Cancel move")
    moves = ranch.call_api("GET", "/herds/cows/plan")["moves"]
    postponed = [
        {"id": move["id"], "activate_at": get_dawn(day).isoformat()} for day, move in enumerate(moves, 7)
    ]
    ranch.call_api("PUT", "/herds/cows/plan", moves=postponed)
    click_button(phone, "Review plan")
    expect(phone.get_by_text("changed this herd")).to_be_visible()
    save_plan(phone)
    assert ranch.list_moves("cows") == [("Hill", get_dawn(7))]


def test_going_back_discards_a_postponement_and_a_plan_can_be_stopped(ranch, phone):
    open_plan(ranch, phone, "Hill", "Home")
    for button_name in ("Postpone all by a day", "Go back", "Postpone all by a day"):
        click_button(phone, button_name)
    save_plan(phone)
    assert ranch.list_moves("cows") == [("Hill", get_dawn(3)), ("Home", get_dawn(4))]
    follow_link(phone, "Plan moves")
    click_button(phone, "Stop the plan")
    click_button(phone, "Save plan")
    expect(phone.get_by_role("link", name="Move herd")).to_be_visible()
    assert ranch.list_moves("cows") == []


def test_times_follow_the_offsets_of_the_server_and_not_of_the_browser(ranch, phone):
    def add_an_hour(route):
        text = route.fetch(url=f"{route.request.url}&duration_s=0").text()
        update = json.loads(text.partition("data: ")[2])
        for period in update["ranch"]["utc_offsets"]:
            period["offset_s"] += 3600
        route.fulfill(body=f"data: {json.dumps(update)}\n\n", content_type="text/event-stream")

    phone.route("**/view/stream?*", add_an_hour)
    open_plan(ranch, phone, "Hill")
    expect(phone.get_by_role("listitem").filter(has_text="Hill")).to_contain_text("07:00")
    phone.unroute_all(behavior="ignoreErrors")
