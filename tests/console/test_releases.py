"""The cooperative's Emergency page."""

import pytest
from playwright.sync_api import expect

from tests.console.test_text import check_spanish_page
from tests.support.browser import (
    PHONE,
    check_screen,
    click_button,
    confirm_dialog,
    draw_ring,
    follow_link,
    open_page,
)
from tests.support.console_ranch import ORIGIN, run_backend_in_thread
from tests.support.paddock_files import make_kml, make_placemark
from tests.support.shapes import make_polygon, make_rectangle

HOME_FIRE = make_polygon(make_rectangle(-300, -200, 200, 500), origin=ORIGIN)
HOME_FIRE_FILE = {
    "name": "fire.kml",
    "mimeType": "application/octet-stream",
    "buffer": make_kml(make_placemark("Front", HOME_FIRE["coordinates"][0])),
}


@pytest.fixture
def backend(tmp_path):
    """An area concerns every ranch, so each test has its own backend."""
    with run_backend_in_thread(tmp_path) as harness:
        yield harness


@pytest.fixture
def fenced_ranch(ranch):
    ranch.move_herd("cows", "Home")
    ranch.move_herd("bulls", "River")
    ranch.deliver_fences("Bella", "Canción")
    return ranch


def open_selection(page, ranch, link_names=("Emergency", "Choose herds to release")):
    page.goto(f"{ranch.console_url}#token={ranch.admin_token}")
    for name in link_names:
        page.get_by_role("link", name=name, exact=True).click()


def list_released_ids(ranch):
    return ranch.call_api("GET", "/release")["herd_ids"]


def test_an_imported_area_is_released_followed_extended_and_undone(fenced_ranch, page):
    ranch = fenced_ranch
    open_selection(page, ranch)
    page.get_by_label("Select herds by").select_option("file")
    page.get_by_label("File", exact=True).set_input_files(HOME_FIRE_FILE)
    page.get_by_label("Name that farmers see").fill("Ridge fire")
    click_button(page, "Show the herds")
    panel = page.locator(".panel")
    expect(panel).to_contain_text("1 herd · 2 animals · 1 ranch")
    expect(panel).to_contain_text("1 herd of unknown position is not released.")
    check_screen(page, "emergency-preview")
    assert list_released_ids(ranch) == []

    click_button(page, "Release these herds")
    expect(panel).to_contain_text("0 of 2 animals are free")
    assert list_released_ids(ranch) == ["cows"]
    ranch.deliver_fences("Bella")
    expect(panel).to_contain_text("1 of 2 animals are free")
    fenced = page.locator("section").filter(has=page.get_by_role("heading", name="Still fenced"))
    expect(fenced.get_by_role("listitem")).to_have_count(1)
    expect(fenced).to_contain_text("CanciónLa Loma · cowsWaiting for its next report-16.79901, 179.99941")
    expect(page.locator(".herd-marker")).to_have_count(2)
    check_screen(page, "emergency-progress")

    page.get_by_role("button", name="Release", exact=True).click()
    confirm_dialog(page, "Release bulls")
    expect(panel).to_contain_text("1 of 4 animals are free")
    expect(fenced).to_contain_text("Never heard")
    ranch.move_herd("bulls", "River")
    click_button(page, "Undo the release")
    expect(page.get_by_role("dialog")).to_contain_text("1 herd has had a change since, and keeps it.")
    check_screen(page, "emergency-undo")
    confirm_dialog(page, "Restore fences")
    expect(panel).to_contain_text("The release is undone")
    assert list_released_ids(ranch) == []

    assert [each["name"] for each in ranch.list_items("hazards")] == ["Ridge fire"]
    click_button(page, "End the hazard")
    confirm_dialog(page, "End the hazard")
    follow_link(page, "Emergency")
    expect(panel).to_contain_text("Undone by Administrator · Hazard ended by Administrator")
    check_screen(page, "emergency-list")
    assert ranch.list_items("hazards") == []


def test_an_area_is_drawn_on_a_phone_and_shown_to_the_farmer(ranch, phone):
    ranch.move_herd("cows", "Home")
    ranch.move_herd("bulls", "River")
    phone.context.grant_permissions(["geolocation"])
    phone.context.set_geolocation({"longitude": ORIGIN[0], "latitude": ORIGIN[1]})
    open_selection(phone, ranch)
    phone.locator(".map-prompt").get_by_role("button", name="location").click()
    expect(phone.locator(".map.positioned")).to_be_visible()
    draw_ring(phone, [(0.3, 0.3), (0.7, 0.3), (0.7, 0.7), (0.3, 0.7)])
    check_screen(phone, "emergency-drawing")
    click_button(phone, "Show the herds")
    phone.get_by_label("bulls").check()
    click_button(phone, "Release these herds")
    expect(phone.locator(".panel")).to_contain_text("0 of 4 animals are free")

    ranch.sign_in(phone)
    expect(phone.get_by_role("link", name="Emergency release: 2 herds")).to_be_visible()
    follow_link(phone, "Paddocks")
    expect(phone.locator(".panel")).to_contain_text("EmergencyOnly the cooperative can end this hazard.")


def test_whole_ranches_are_released_in_spanish(browser, fenced_ranch):
    with open_page(browser, PHONE, locale="es-ES") as page:
        open_selection(page, fenced_ranch, ["Emergencia", "Elegir los rebaños que se liberan"])
        page.get_by_label("Seleccionar los rebaños por").select_option("ranches")
        page.get_by_label("La Loma").check()
        check_spanish_page(page, "emergency-ranches")
        click_button(page, "Mostrar los rebaños")
        click_button(page, "Liberar estos rebaños")
        expect(page.locator(".panel")).to_contain_text("0 de 4 animales están libres")
        check_spanish_page(page, "emergency-progress")
    assert list_released_ids(fenced_ranch) == ["bulls", "cows"]


def test_a_manager_adds_a_destination_of_the_cooperative(ranch, phone):
    open_selection(phone, ranch, ["More"])
    follow_link(phone, "Notifications")
    click_button(phone, "Add destination")
    phone.get_by_label("Name").fill("Duty")
    phone.get_by_label("Belongs to").select_option(label="The whole staff")
    phone.get_by_label("Apprise URL").fill(ranch.console_url)
    click_button(phone, "Save")
    confirm_dialog(phone, "Close")

    expect(phone.get_by_role("article")).to_contain_text("The whole staff")
    check_screen(phone, "cooperative-notifications")
    assert ranch.list_items("destinations") == []
