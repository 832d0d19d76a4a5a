"""The console against a cluster whose collars never report."""

import datetime
import re
from zoneinfo import ZoneInfo

from playwright.sync_api import expect

from tests.support.browser import click_button, follow_link, send_move, start_move
from tests.support.console_ranch import TIME_ZONE

MARKUP = "<img src=x onerror=alert(1)>"
FORMULA = "=SUM(A1:A9)"


def test_markup_and_formulas_stay_text(ranch, page):
    ranch.call_api("PUT", "", name=MARKUP)
    for animal_id in (MARKUP, FORMULA):
        ranch.add_collar(herd_id=MARKUP, animal_id=animal_id)
    for path in ("paddocks/markup", "hazards/markup"):
        ranch.put_feature(path, MARKUP, (0, 400, 400, 700))
    ranch.sign_in(page, name=MARKUP)

    def assert_shown_as_text(selector):
        expect(page.locator(selector).filter(has_text=MARKUP).first).to_be_visible()
        assert page.locator("img[src=x]").count() == 0

    start_move(page, MARKUP, MARKUP)
    click_button(page, "Review move")
    assert_shown_as_text(".notice")
    click_button(page, "Send to 2 collars")
    for selector in ("h1", "h2", ".facts", ".row", ".fence-label", ".feature-label"):
        assert_shown_as_text(selector)

    follow_link(page, "Animals")
    page.get_by_role("searchbox").fill("=sum")
    expect(page.locator(".row")).to_have_text([re.compile(re.escape(FORMULA) + "Never heard")])
    with page.expect_download() as download:
        click_button(page, "Export CSV")
    assert f'"\'{FORMULA}"' in download.value.path().read_text(encoding="utf-8")


def test_transit_move_in_the_ranch_time_zone_then_cancellation(ranch, page):
    ranch.move_herd("cows", "Home")
    ranch.sign_in(page)
    later = datetime.datetime.now(ZoneInfo(TIME_ZONE)) + datetime.timedelta(days=2)
    dawn = later.replace(hour=6, minute=0, second=0, microsecond=0)
    start_move(page, "cows", "River")
    page.get_by_label("Via transit fence").check()
    page.get_by_label(TIME_ZONE).fill(f"{dawn:%Y-%m-%dT%H:%M}")
    send_move(page)
    herd = ranch.call_api("GET", "/herds/cows")
    assert herd["current_edit"]["kind"] == "transit"
    assert datetime.datetime.fromisoformat(herd["scheduled_edits"][0]["activate_at"]) == dawn
    expect(page.locator(".row", has_text="River")).to_contain_text("06:00")
    expect(page.get_by_text("May still switch")).to_be_hidden()

    click_button(page, "Cancel move")
    click_button(page.get_by_role("dialog"), "Cancel move")
    expect(page.get_by_text("Scheduled moves")).to_be_hidden()
    expect(page.locator(".section", has_text="May still switch (2)").locator(".row")).to_have_count(2)


def test_removal_is_urgent_and_undo_restores_the_fence(ranch, page):
    ranch.move_herd("cows", "Home")
    ranch.sign_in(page)
    follow_link(page, "cows")
    for action in ("Remove fence", "Undo"):
        click_button(page, action)
        click_button(page.get_by_role("dialog"), action)
        expect(page.get_by_role("dialog")).to_be_hidden()
    undo, removal, original = ranch.list_items("edits")
    assert (removal["geometry"], removal["urgent"]) == (None, True)
    assert undo["geometry"] == original["geometry"]


def test_full_queue_says_when_to_retry(ranch, page):
    ranch.call_api("PUT", "", name="La Loma", queue_limit=2)
    ranch.move_herd("bulls", "Home")
    ranch.sign_in(page)
    start_move(page, "cows", "River")
    click_button(page, "Review move")
    expect(page.get_by_role("alert")).to_contain_text(re.compile(r"waiting.*Try again in \d+"))


def test_move_does_not_overwrite_a_concurrent_edit(ranch, page):
    ranch.sign_in(page)
    start_move(page, "cows", "River")
    click_button(page, "Review move")
    expect(page.get_by_text("No warnings")).to_be_visible()
    ranch.move_herd("cows", "Home")
    click_button(page, "Send to")
    expect(page.get_by_role("alert")).to_contain_text("changed meanwhile")
    assert [edit["paddock_name"] for edit in ranch.list_items("edits")] == ["Home"]


SYNCED = {"status": "synced", "confirmed_version": 5, "flags": []}
PENDING = {**SYNCED, "status": "pending", "confirmed_version": 4}
# The second collar's state, the edit's pending count, whether a move is scheduled, and the verdict.
VERDICT_CASES = [
    (SYNCED, 0, False, "You may open the gate"),
    ({**SYNCED, "status": "stored"}, 0, True, "You may open the gate"),
    (PENDING, 0, False, "Keep the gate closed"),
    (PENDING, 0, True, "Keep the gate closed"),
    (SYNCED, 1, False, "Keep the gate closed"),
    ({**SYNCED, "confirmed_version": 4}, 0, False, "Keep the gate closed"),
    ({**PENDING, "confirmed_version": 5}, 0, False, "Keep the gate closed"),
    ({**SYNCED, "status": "pending", "flags": ["storage_lost"]}, 0, True, "Keep the gate closed"),
    ({**SYNCED, "flags": ["unknown_version"]}, 0, False, "Keep the gate closed"),
    ({**PENDING, "flags": ["silent"]}, 1, False, "Find 1 animal first"),
]


def test_gate_opens_only_when_collars_and_progress_agree(cluster, page):
    page.goto(cluster.url)
    decide_gate = "async herd => (await import('./js/status.js')).decideGate(herd, true).title"
    for collar, pending_count, has_scheduled_move, expected in VERDICT_CASES:
        progress = {"pending": pending_count, "stored": 0, "unreachable": 0, "superseded": 0}
        herd = {
            "collars": [SYNCED, collar],
            "current_edit": {"version": 5, "geometry": {}, "progress": progress},
            "scheduled_edits": [{}] * has_scheduled_move,
        }
        assert page.evaluate(decide_gate, herd) == expected, herd
