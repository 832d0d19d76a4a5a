"""Moving a herd, undoing that, and doing so while a colleague does."""

import datetime
import re

import pytest
from playwright.sync_api import expect

from tests.support.browser import (
    CORNERS,
    check_screen,
    click_button,
    confirm_dialog,
    drag_first_corner,
    draw_ring,
    follow_link,
    list_centres,
    send_move,
    start_move,
)
from tests.support.console_ranch import TIME_ZONE, get_dawn


def get_current_edit(ranch):
    return ranch.call_api("GET", "/herds/cows")["current_edit"]


def test_verdict_names_the_fence_and_follows_the_confirmations(ranch, page):
    ranch.move_herd("cows", "Home")
    ranch.deliver_fences()
    ranch.sign_in(page)
    check_screen(page, "herds")
    start_move(page, "cows", "River")
    check_screen(page, "move")
    click_button(page, "Review move")
    expect(page.get_by_text("Home → River")).to_be_visible()
    expect(page.get_by_text("2 animals are outside this fence")).to_be_visible()
    expect(page.get_by_text("Delivery: 9 in 10 collars in about")).to_be_visible()
    check_screen(page, "move-review")
    click_button(page, "Send to")
    expect(page.locator(".gate")).to_contain_text("Keep the gate closedRiver: 0 of 2 confirmed · 9 in 10")
    check_screen(page, "waiting")
    ranch.deliver_fences()
    expect(page.locator(".gate .notice.bad")).to_contain_text(
        "2 animals are unfencedYou may open the gate to River"
    )
    check_screen(page, "unfenced")
    follow_link(page, "Bella")
    expect(page.locator(".notice.bad")).to_contain_text("No fence holds it")


@pytest.mark.parametrize("cause", ["release", "undelivered move"])
def test_a_review_that_warns_of_unfenced_animals_does_not_say_that_all_are_held(ranch, desktop, cause):
    ranch.move_herd("cows", "Home")
    ranch.deliver_fences()
    if cause == "release":
        ranch.call_api("POST", "/release")
        ranch.deliver_fences()
    ranch.move_herd("cows", "Home" if cause == "release" else "River")
    ranch.sign_in(desktop)
    start_move(desktop, "cows", "Hill")
    click_button(desktop, "Review move")
    expect(desktop.get_by_role("button", name="Send to")).to_be_visible()
    expect(desktop.get_by_text("The other collars keep the previous fence open")).to_be_visible()
    expect(desktop.get_by_text("until each animal has walked")).to_have_count(0)


def test_handover_shows_both_fences_until_the_animals_have_crossed(ranch, desktop):
    ranch.move_herd("cows", "Home")
    ranch.deliver_fences()
    ranch.sign_in(desktop)
    start_move(desktop, "cows", "Hill")
    click_button(desktop, "Review move")
    expect(desktop.get_by_text("The previous fence stays open")).to_be_visible()
    click_button(desktop, "Send to")
    follow_link(desktop, "Its animals")
    ranch.deliver_fences()
    expect(desktop.get_by_text("An earlier fence still applies")).to_have_count(2)
    expect(desktop.locator(".previous-fence")).to_be_visible()
    check_screen(desktop, "handover")
    for index, animal_id in enumerate(["Bella", "Canción"] * 4):
        ranch.advance_collar_clocks(30 * index)
        ranch.send_uplink(animal_id, (200, 450))
    expect(desktop.locator(".previous-fence")).to_be_hidden()


def test_second_tap_on_review_does_not_send_the_move(ranch, phone):
    ranch.sign_in(phone)
    start_move(phone, "cows", "River")
    phone.clock.install()
    phone.clock.pause_at(datetime.datetime.now(datetime.UTC) + datetime.timedelta(minutes=1))
    click_button(phone, "Review move")
    expect(phone.get_by_role("button", name="Send to")).to_be_disabled()
    phone.touchscreen.tap(*list_centres(phone, "[type=submit]")[0])
    phone.clock.run_for(1_000)
    expect(phone.get_by_role("button", name="Send to")).to_be_enabled()
    assert ranch.list_items("edits") == []


def test_transit_move_uses_the_ranch_time_zone_and_explains_a_past_time(ranch, desktop):
    ranch.move_herd("cows", "Home")
    ranch.sign_in(desktop)
    start_move(desktop, "cows", "River")
    desktop.get_by_label("By a corridor").check()
    desktop.get_by_label(TIME_ZONE).fill(f"{get_dawn(-2):%Y-%m-%dT%H:%M}")
    click_button(desktop, "Review move")
    expect(desktop.get_by_role("alert")).to_have_text("That time has already passed. Choose a later one.")
    desktop.get_by_label(TIME_ZONE).fill(f"{get_dawn(2):%Y-%m-%dT%H:%M}")
    send_move(desktop)
    assert (get_current_edit(ranch)["kind"], ranch.list_moves("cows")) == (
        "transit",
        [("River", get_dawn(2))],
    )
    expect(desktop.get_by_text("Next: River")).to_contain_text(f"{get_dawn(2):%Y}, 06:00")


def test_undo_names_its_result_and_reverts_the_latest_change(ranch, page):
    ranch.move_herd("cows", "Home")
    ranch.move_herd("cows", "River", activate_at=get_dawn(2).isoformat())
    ranch.sign_in(page)
    follow_link(page, "cows")
    for action, result in [
        ("Undo", "will not happenRiver"),
        ("Remove fence", "Home → No fence"),
        ("Undo", "No fence → Home"),
    ]:
        click_button(page, action)
        expect(page.get_by_role("dialog")).to_contain_text(result)
        check_screen(page, action)
        confirm_dialog(page, action)
    assert (get_current_edit(ranch)["paddock_name"], ranch.list_moves("cows")) == ("Home", [])


def test_second_user_sees_who_changed_the_herd_and_keeps_the_drawing(ranch, phone, desktop):
    ranch.sign_in(phone)
    follow_link(phone, "cows", "Move herd")
    draw_ring(phone, CORNERS)
    click_button(phone, "Review move")
    ranch.sign_in(desktop, "Luis")
    start_move(desktop, "cows", "River")
    send_move(desktop)

    click_button(phone, "Send to")
    expect(phone.locator(".notice.bad")).to_contain_text(re.compile("Luis changed this herd.*River"))
    check_screen(phone, "conflict")
    assert get_current_edit(ranch)["author"] == "Luis"
    follow_link(desktop, "History and proof")
    expect(desktop.locator(".row").first).to_contain_text("by Luis")
    click_button(phone, "Send to")
    expect(desktop.locator(".row").first).to_contain_text(re.compile("River → Drawn fence.*by Ana"))
    check_screen(desktop, "history")
    assert len(get_current_edit(ranch)["geometry"]["coordinates"][0]) == len(CORNERS) + 1


def test_paddock_reshaped_after_the_review_is_reviewed_again(ranch, desktop):
    ranch.sign_in(desktop)
    start_move(desktop, "cows", "River")
    click_button(desktop, "Review move")
    expect(desktop.get_by_text("River · 11.9 ha")).to_be_visible()
    ranch.put_feature("paddocks/River", "River", (600, 0, 1400, 300))
    click_button(desktop, "Send to")
    expect(desktop.locator("form")).to_contain_text(re.compile("the result has changed.*River · 23.9 ha"))
    assert ranch.list_items("edits") == []


def test_saving_a_paddock_does_not_silently_overwrite_a_reshape(ranch, desktop):
    ranch.sign_in(desktop)
    follow_link(desktop, "Paddocks", "River")
    desktop.get_by_label("Name").fill("Creek")
    reshaped = ranch.put_feature("paddocks/River", "River", (600, 0, 1400, 300))
    click_button(desktop, "Save paddock")
    expect(desktop.get_by_role("alert")).to_contain_text("changed since you opened it")
    click_button(desktop, "Save paddock")
    expect(desktop.get_by_role("link", name="Creek")).to_be_visible()
    assert ranch.call_api("GET", "/paddocks/River")["geometry"] == reshaped["geometry"]


def test_full_queue_says_when_to_retry(ranch, desktop):
    ranch.call_api("PUT", "", name="La Loma", queue_limit=2)
    ranch.move_herd("bulls", "Home")
    ranch.sign_in(desktop)
    start_move(desktop, "cows", "River")
    click_button(desktop, "Review move")
    expect(desktop.get_by_role("alert")).to_contain_text(re.compile(r"waiting.*Try again in \d+"))


def test_emergency_release_shows_its_progress_and_can_be_undone(ranch, page):
    for herd_id in ("cows", "bulls"):
        ranch.move_herd(herd_id, "Home")
    ranch.move_herd("cows", "River", activate_at=get_dawn(2).isoformat())
    ranch.deliver_fences()
    ranch.sign_in(page)
    follow_link(page, "Emergency")
    expect(page.get_by_text("No fence will hold 4 animals: bulls and cows.")).to_be_visible()
    check_screen(page, "release")
    click_button(page, "Release all animals")
    expect(page.locator(".gate")).to_contain_text("0 of 4")
    expect(page.get_by_role("button", name="Release all animals")).to_be_visible()
    ranch.deliver_fences("Bella", "Canción", "Toro")
    expect(page.locator(".gate")).to_contain_text("3 of 4")
    expect(page.get_by_role("link", name="ES 0810 0017")).to_be_visible()
    check_screen(page, "release-progress")
    click_button(page, "Undo the release")
    expect(page.get_by_text("No fence → Home")).to_have_count(2)
    check_screen(page, "release-undo")
    confirm_dialog(page, "Restore fences")
    assert (get_current_edit(ranch)["paddock_name"], ranch.list_moves("cows")) == (
        "Home",
        [("River", get_dawn(2))],
    )


def test_an_adjusted_fence_keeps_its_name_and_namesakes_show_their_ids(ranch, desktop):
    ranch.put_feature("paddocks/upper", "Home", (0, 600, 400, 900))
    ranch.move_herd("cows", "Hill")
    ranch.sign_in(desktop)
    follow_link(desktop, "cows", "Move herd")
    expect(desktop.get_by_role("combobox")).to_contain_text("Home (upper)")
    desktop.get_by_role("combobox").select_option(label="Adjust the current fence")
    drag_first_corner(desktop, 30, 25)
    send_move(desktop)
    expect(desktop.locator(".gate")).to_contain_text("Hill: 0 of 2 confirmed")
    adjusted, original = ranch.list_items("edits")
    assert adjusted["paddock_name"] == "Hill" and adjusted["geometry"] != original["geometry"]
