"""The console against a cluster whose collars never report."""

import datetime
import itertools
import random
import re
from zoneinfo import ZoneInfo

import pytest
from playwright.sync_api import expect

from tests.support.browser import CORNERS, click_button, draw_ring, follow_link, locate_on_map, send_move
from tests.support.paddock_files import make_geojson
from tests.support.shapes import make_polygon, make_rectangle, make_star

MARKUP = "<img src=x onerror=alert(1)>"
FORMULA = "=SUM(A1:A9)"
TIME_ZONE = "Pacific/Fiji"
ORIGIN = (179.998, -16.8)  # The ranch spans the antimeridian.
PADDOCKS = {"Home": (0, 0, 400, 300), "River": (600, 0, 1000, 300)}
IDENTIFIERS = itertools.count(1)


class Ranch:
    """A new ranch with two herds of two collars, and two paddocks."""

    def __init__(self, cluster, http):
        self._cluster, self._http = cluster, http
        self._url = f"{cluster.url}/v1/ranches/ranch-{next(IDENTIFIERS)}"
        self.call_api("PUT", "", name="La Loma", time_zone=TIME_ZONE)
        for herd_id in ("cows", "cows", "bulls", "bulls"):
            self.add_collar(herd_id=herd_id)
        for name, bounds in PADDOCKS.items():
            self.put_feature(f"paddocks/{name}", name, bounds)

    def call_api(self, method, path, **body):
        headers = {"Authorization": f"Bearer {self._cluster.secrets.admin_token}"}
        response = self._http.fetch(self._url + path, method=method, headers=headers, data=body or None)
        assert response.ok, response.text()
        return response.json()

    def add_collar(self, **fields):
        self.call_api("POST", "/collars", collars=[{"dev_eui": f"{next(IDENTIFIERS):016X}", **fields}])

    def put_feature(self, path, name, bounds):
        self.call_api(
            "PUT", f"/{path}", name=name, geometry=make_polygon(make_rectangle(*bounds), origin=ORIGIN)
        )

    def move_herd(self, herd_id, paddock_id):
        self.call_api("POST", "/edits", herd_id=herd_id, paddock_id=paddock_id)

    def list_items(self, collection):
        return self.call_api("GET", f"/{collection}")["items"]

    def sign_in(self, page, name="Ana"):
        page.goto(self._cluster.url)
        page.get_by_label("Access token").fill(self.call_api("POST", "/tokens", name=name)["token"])
        click_button(page, "Sign in")


@pytest.fixture
def ranch(browser, cluster):
    with browser.new_context() as context:
        yield Ranch(cluster, context.request)


def start_move(page, herd_id, paddock_name):
    for link in ("Herds", herd_id, "Move herd"):
        follow_link(page, link)
    label = page.get_by_role("option", name=paddock_name).text_content()
    page.get_by_role("combobox").select_option(label=label)


def upload_file(page, name, content):
    page.get_by_label("File").set_input_files({"name": name, "mimeType": "text/plain", "buffer": content})


def test_wrong_token_and_signing_out_lead_to_the_sign_in_form(cluster, ranch, page):
    page.goto(cluster.url)
    page.get_by_label("Access token").fill("wrong")
    click_button(page, "Sign in")
    expect(page.get_by_role("alert")).to_contain_text("token")
    ranch.sign_in(page)
    expect(page.get_by_role("heading", name="La Loma")).to_be_visible()
    click_button(page, "Sign out")
    page.reload()
    expect(page.get_by_label("Access token")).to_be_visible()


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


def test_paddock_with_an_exclusion_zone_and_a_water_point_by_touch(ranch, phone):
    ranch.sign_in(phone)
    follow_link(phone, "Paddocks")
    follow_link(phone, "Add paddock")
    draw_ring(phone, CORNERS, phone.touchscreen.tap)
    click_button(phone, "Add exclusion zone")
    draw_ring(phone, [(0.4, 0.35), (0.6, 0.35), (0.5, 0.55)], phone.touchscreen.tap)
    phone.get_by_label("Name").fill("Creek")
    click_button(phone, "Save paddock")
    follow_link(phone, "Add water point")
    phone.get_by_label("Name").fill("Trough")
    phone.touchscreen.tap(*locate_on_map(phone, 0.8, 0.1))
    click_button(phone, "Save water point")

    start_move(phone, "cows", "Creek")
    click_button(phone, "Review move")
    expect(phone.get_by_text("None of the ranch's water points")).to_be_visible()
    [creek] = (paddock for paddock in ranch.list_items("paddocks") if paddock["name"] == "Creek")
    assert [len(ring) - 1 for ring in creek["geometry"]["coordinates"]] == [len(CORNERS), 3]
    assert phone.evaluate("document.documentElement.scrollWidth") == phone.viewport_size["width"]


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
    expect(page.get_by_role("alert")).to_contain_text(re.compile(r"queue.*Try again in \d+"))


def test_move_does_not_overwrite_a_concurrent_edit(ranch, page):
    ranch.sign_in(page)
    start_move(page, "cows", "River")
    click_button(page, "Review move")
    expect(page.get_by_text("No warnings")).to_be_visible()
    ranch.move_herd("cows", "Home")
    click_button(page, "Send to")
    expect(page.get_by_role("alert")).to_contain_text("changed meanwhile")
    assert [edit["paddock_name"] for edit in ranch.list_items("edits")] == ["Home"]


def test_move_is_saved_once_when_its_response_is_lost(ranch, page):
    def drop_response(route):
        assert route.fetch().status == 201
        route.abort()

    ranch.sign_in(page)
    page.route("**/edits", drop_response, times=1)
    start_move(page, "cows", "River")
    send_move(page)
    assert len(ranch.list_items("edits")) == 1


def test_no_verdict_is_shown_while_offline(ranch, page):
    ranch.move_herd("cows", "Home")
    ranch.sign_in(page)
    follow_link(page, "cows")
    for is_offline, verdict in [(True, "Status unknown"), (False, "Keep the gate closed")]:
        page.context.set_offline(is_offline)
        expect(page.locator(".gate")).to_contain_text(verdict)


def test_simplified_import_is_saved_only_on_approval(ranch, page):
    ranch.sign_in(page)
    follow_link(page, "Paddocks")
    follow_link(page, "Import file")
    circle = make_polygon(make_star(random.Random(1), 90, 400, variation=0), origin=ORIGIN)
    upload_file(page, "farm.geojson", make_geojson({"Pivot": circle}))
    click_button(page, "Preview")
    expect(page.get_by_text("Simplified from 90 corners, losing")).to_be_visible()
    click_button(page, "Save 1 paddock")
    assert len(ranch.list_items("paddocks")) == len(PADDOCKS)
    page.get_by_label("Use the simplified boundaries").check()
    click_button(page, "Save 1 paddock")
    expect(page.get_by_role("link", name="Pivot")).to_be_visible()


def test_collar_import_reports_the_bad_line(ranch, page):
    ranch.sign_in(page)
    follow_link(page, "Animals")
    follow_link(page, "Import collars")
    for dev_eui, expected in [("7.0E+15", "Line 2: dev_eui"), ("70B3D57ED0000001", "Imported 1 collar")]:
        upload_file(page, "collars.csv", f"DevEUI,Herd\n{dev_eui},calves".encode())
        click_button(page, "Import collars")
        expect(page.get_by_text(expected)).to_be_visible()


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
