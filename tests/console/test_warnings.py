"""Warnings come first, need consent, stay on the herd, and offer their remedy."""

from playwright.sync_api import expect

from tests.support.browser import (
    accept_risks,
    check_screen,
    click_button,
    confirm_dialog,
    follow_link,
    start_move,
)
from tests.support.console_ranch import get_dawn


def test_move_across_a_road_cannot_be_sent_until_its_risks_are_accepted(ranch, page):
    ranch.move_herd("cows", "Home")
    ranch.deliver_fences()
    ranch.put_feature("hazards/road", "Highway", (480, -200, 500, 700))
    ranch.sign_in(page)
    start_move(page, "cows", "River")
    click_button(page, "Review move")
    expect(page.locator(".risk").first).to_contain_text("Highway")
    expect(page.locator(".risk").first).to_be_in_viewport(ratio=1)
    page.wait_for_timeout(1000)  # Every review ignores taps at first.
    expect(page.get_by_role("button", name="Send to")).to_be_disabled()
    check_screen(page, "risk-review")
    accept_risks(page)
    click_button(page, "Send to")
    expect(page.get_by_role("link", name="Move herd")).to_be_visible()
    expect(page.locator(".risk").first).to_contain_text("Highway")
    check_screen(page, "risk-herd")
    follow_link(page, "Herds")
    expect(page.locator(".card .risk")).to_contain_text("Highway")
    check_screen(page, "risk-herds")


def test_marked_move_offers_a_corridor(ranch, page):
    ranch.move_herd("cows", "Home")
    ranch.move_herd("cows", "River", activate_at=get_dawn(2).isoformat())
    ranch.sign_in(page)
    follow_link(page, "cows", "Plan moves")
    expect(page.get_by_role("listitem").filter(has_text="River")).to_contain_text("do not join")
    check_screen(page, "risk-plan")
    click_button(page, "Add a corridor")
    confirm_dialog(page, "Save plan")
    expect(page.locator(".risk")).to_have_count(0)
    assert ranch.call_api("GET", "/herds/cows")["current_edit"]["kind"] == "transit"


def test_moves_into_a_redrawn_paddock_are_updated_on_request(ranch, phone):
    ranch.move_herd("cows", "Home")
    ranch.move_herd("cows", "Hill", activate_at=get_dawn(2).isoformat())
    paddock = ranch.put_feature("paddocks/Hill", "Hill", (0, 300, 400, 450))
    ranch.sign_in(phone)
    follow_link(phone, "cows")
    click_button(phone, "Update the moves")
    confirm_dialog(phone, "Save plan")
    expect(phone.locator(".risk")).to_have_count(0)
    [move] = ranch.call_api("GET", "/herds/cows/plan")["moves"]
    assert move["geometry"] == paddock["geometry"]


def test_released_herd_shows_its_suspended_moves(ranch, phone):
    ranch.move_herd("cows", "Hill", activate_at=get_dawn(2).isoformat())
    ranch.call_api("POST", "/release")
    ranch.sign_in(phone)
    follow_link(phone, "cows")
    expect(phone.locator(".notice", has_text="Suspended")).to_contain_text("Hill")
    start_move(phone, "cows", "Home")
    click_button(phone, "Review move")
    expect(phone.locator(".risk", has_text="no longer resume")).to_contain_text("Hill")


def test_saving_a_hazard_in_a_fence_needs_consent_and_names_the_herd(ranch, phone):
    ranch.put_feature("hazards/bog", "Bog", (100, 100, 150, 150))
    ranch.move_herd("cows", "Home")
    ranch.sign_in(phone)
    follow_link(phone, "Paddocks", "Bog")
    click_button(phone, "Save hazard")
    expect(phone.get_by_role("dialog")).to_contain_text("The fence touches a hazard: Bog.cows")
    check_screen(phone, "risk-hazard")
    confirm_dialog(phone, "Save hazard")
    phone.get_by_role("link", name="Open cows").click()
    expect(phone.get_by_role("link", name="Move herd")).to_be_visible()
    expect(phone.locator(".risk")).to_contain_text("Bog")
