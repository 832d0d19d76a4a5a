"""Positioning the map, and drawing on it."""

import math
import random

import pytest
from playwright.sync_api import expect

from tests.support.browser import (
    CORNERS,
    check_screen,
    click_button,
    confirm_dialog,
    drag_finger,
    draw_ring,
    follow_link,
    list_centres,
    press_map,
)
from tests.support.console_ranch import ORIGIN
from tests.support.shapes import make_polygon, make_rectangle, make_star


def start_paddock(page):
    follow_link(page, "Paddocks", "Add paddock")
    page.get_by_label("Name").fill("Creek")


def test_paddock_with_an_exclusion_zone_and_a_water_point(ranch, page):
    ranch.sign_in(page)
    start_paddock(page)
    draw_ring(page, CORNERS)
    click_button(page, "Add exclusion zone")
    draw_ring(page, [(0.4, 0.35), (0.6, 0.35), (0.6, 0.5), (0.45, 0.55)])
    press_map(page, 0.6, 0.5)
    check_screen(page, "paddock-editor")
    click_button(page, "Delete corner")
    click_button(page, "Save paddock")
    follow_link(page, "Add water point")
    page.get_by_label("Name").fill("Trough")
    press_map(page, 0.5, 0.1)
    click_button(page, "Save water point")
    expect(page.get_by_role("link", name="Trough")).to_be_visible()
    [creek] = (paddock for paddock in ranch.list_items("paddocks") if paddock["name"] == "Creek")
    assert [len(ring) - 1 for ring in creek["geometry"]["coordinates"]] == [len(CORNERS), 3]


def test_imprecise_drag_moves_the_nearest_of_32_corners(ranch, phone):
    geometry = make_polygon(make_star(random.Random(1), 32, 400, variation=0), origin=ORIGIN)
    ranch.call_api("PUT", "/paddocks/pivot", name="Pivot", geometry=geometry)
    ranch.sign_in(phone)
    follow_link(phone, "Paddocks", "Pivot")
    expect(phone.get_by_text("32 corners")).to_be_visible()
    for index in range(0, 30, 3):
        before = list_centres(phone, ".corner-handle")
        x, y = before[index]
        drag_finger(phone, (x + 4, y - 4), (x + 24, y - 4))
        after = list_centres(phone, ".corner-handle")
        assert math.dist(after.pop(index), (x + 20, y)) < 2
        assert after == before[:index] + before[index + 1 :]


def test_crossing_edges_are_marked_and_a_blank_name_is_explained(ranch, phone):
    ranch.sign_in(phone)
    start_paddock(phone)
    draw_ring(phone, [(0.3, 0.3), (0.7, 0.7), (0.7, 0.3), (0.3, 0.7)])
    click_button(phone, "Save paddock")
    expect(phone.get_by_role("alert")).to_contain_text("Two edges cross")
    assert math.dist(*list_centres(phone, ".map, .problem-marker")) < 3
    check_screen(phone, "crossing-edges")
    phone.get_by_label("Name").fill("  ")
    click_button(phone, "Save paddock")
    expect(phone.get_by_role("alert")).to_have_text("Enter a name of 1 to 200 characters.")


def test_leaving_a_drawing_asks_first(ranch, phone):
    ranch.sign_in(phone)
    start_paddock(phone)
    draw_ring(phone, CORNERS)
    phone.evaluate("history.back()")
    confirm_dialog(phone, "Keep editing")
    expect(phone.locator(".corner-handle")).to_have_count(len(CORNERS))
    phone.get_by_role("link", name="Back").click()
    confirm_dialog(phone, "Discard")
    expect(phone.get_by_role("link", name="Add paddock")).to_be_visible()


@pytest.mark.parametrize("source", ["device", "coordinates"])
def test_empty_ranch_is_positioned_before_the_first_drawing(empty_ranch, phone, source):
    empty_ranch.sign_in(phone)
    expect(phone.get_by_role("link", name="Import a map file")).to_be_visible()
    check_screen(phone, "empty-ranch")
    start_paddock(phone)
    if source == "device":
        phone.context.grant_permissions(["geolocation"])
        phone.context.set_geolocation({"latitude": 40.2, "longitude": -4.5})
        click_button(phone, "Use my location")
    else:
        click_button(phone, "Enter coordinates")
        phone.get_by_label("Latitude and longitude").fill("40.2, -4.5")
        confirm_dialog(phone, "Show on the map")
    expect(phone.get_by_text("Where is your ranch?")).to_be_hidden()
    draw_ring(phone, CORNERS)
    click_button(phone, "Save paddock")
    expect(phone.get_by_role("link", name="Creek")).to_be_visible()
    [ring] = empty_ranch.list_items("paddocks")[0]["geometry"]["coordinates"]
    assert ring == [pytest.approx([-4.5, 40.2], abs=0.005)] * (len(CORNERS) + 1)


def test_coordinates_are_read_as_people_write_them(ranch, desktop):
    desktop.goto(ranch.console_url)
    parse_coordinates = """text => import(new URL("map/coordinates.js", [...document.scripts].at(-1).src))
        .then((module) => module.parseCoordinates(text).coordinates).catch(() => null)"""
    for text in ("40.2,-4.5", "40,2 -4,5", "40,2; -4,5", "40.2n 4.5w", "40°12'00.0\"N 4°30'00.0\"O"):
        assert desktop.evaluate(parse_coordinates, text) == pytest.approx([-4.5, 40.2]), text
    for text in ("40,2", "Madrid", "140.2, 4", "40 12 4 30"):
        assert desktop.evaluate(parse_coordinates, text) is None, text


def test_road_is_drawn_and_reshaped_as_a_line(ranch, page):
    ranch.sign_in(page)
    follow_link(page, "Paddocks", "Add hazard")
    page.get_by_label("Shape").select_option(label="A line, such as a road")
    page.get_by_label("Name").fill("Lane")
    for corner in CORNERS[:3]:
        press_map(page, *corner)
    check_screen(page, "line-editor")
    click_button(page, "Save hazard")
    follow_link(page, "Lane")
    expect(page.locator(".corner-handle")).to_have_count(3)
    first, _, last = ranch.list_items("hazards")[0]["geometry"]["coordinates"]
    page.mouse.click(*list_centres(page, ".corner-handle")[1])
    click_button(page, "Delete corner")
    click_button(page, "Save hazard")
    page.wait_for_url("**/paddocks")
    expected = {"type": "LineString", "coordinates": [pytest.approx(first), pytest.approx(last)]}
    assert ranch.list_items("hazards")[0]["geometry"] == expected


def test_no_button_or_fence_label_covers_a_corner(ranch, page):
    ranch.put_feature("paddocks/Wide", "Wide", (0, 700, 1500, 1800))
    ranch.move_herd("cows", "Wide")
    ranch.sign_in(page)
    follow_link(page, "Paddocks", "Wide")
    expect(page.locator(".corner-handle")).to_have_count(4)
    check_screen(page, "uncovered-corners")
    # One call reads all boxes, because a poll can replace a label between two calls.
    elements = page.locator(".leaflet-control, .fence-label span")
    boxes = elements.evaluate_all("elements => elements.map((each) => each.getBoundingClientRect().toJSON())")
    assert boxes
    for box in boxes:
        for x, y in list_centres(page, ".corner-handle, .midpoint-handle"):
            assert not (0 <= x - box["x"] <= box["width"] and 0 <= y - box["y"] <= box["height"])


def test_pen_editor_marks_its_animal_and_the_map_shows_pens(ranch, page):
    ranch.move_herd("cows", "Home")
    ranch.deliver_fences()
    ranch.sign_in(page)
    follow_link(page, "Animals", "Bella")
    expect(page.get_by_role("link", name="Google Maps")).to_be_visible()
    check_screen(page, "navigation-links")
    page.get_by_role("link", name="Pen this animal").click()
    expect(page.locator(".overlay-label")).to_have_text("Bella")
    check_screen(page, "pen-editor")
    dev_euis = [ranch.dev_euis["Bella"]]
    geometry = make_polygon(make_rectangle(30, 20, 130, 100), origin=ORIGIN)
    ranch.call_api("POST", "/edits", dev_euis=dev_euis, geometry=geometry)
    page.goto(f"{ranch.console_url}#/ranches/{ranch.id}/herd/cows")
    pen_label = page.locator(".fence-label", has_text="Pen: Bella")
    expect(pen_label).to_have_count(1)
    check_screen(page, "pen-on-map")
    ranch.call_api("POST", "/rejoin", dev_euis=dev_euis)
    expect(pen_label).to_have_count(0)


def test_gateway_takes_and_shows_coordinates(ranch, page):
    ranch.send_uplink("Bella")
    page.goto(f"{ranch.console_url}#token={ranch.admin_token}")
    expect(page.get_by_role("heading", name="Cooperative")).to_be_visible()
    page.goto(f"{ranch.console_url}#/ranches/{ranch.id}/gateway/{ranch.gateway_id}")
    page.get_by_role("link", name="Set name and position").click()
    click_button(page.locator(".editor"), "Enter coordinates")
    page.get_by_label("Latitude and longitude").fill("16.801 S, 179.997 E")
    confirm_dialog(page, "Show on the map")
    page.get_by_label("Name").fill("Mast")
    click_button(page, "Save")
    expect(page.locator(".facts")).to_contain_text("-16.80100, 179.99700")
    for name in ("Google Maps", "Apple Maps", "Other app"):
        assert page.get_by_role("link", name=name).get_attribute("href").endswith("=-16.80100,179.99700")
    check_screen(page, "gateway-position")
