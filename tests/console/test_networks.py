"""The staff's pages of networks."""

import pytest
from playwright.sync_api import expect

from tests.console.test_staff import sign_in_as_staff
from tests.support.browser import PHONE, check_screen, click_button, confirm_dialog, follow_link, open_page
from tests.support.network_servers import API_KEY, FakeTts


@pytest.fixture
def server_url(backend):
    with backend.portal.wrap_async_context_manager(FakeTts().serve()) as server:
        yield server.url


def test_manager_adds_a_network_and_moves_a_ranch_to_it(ranch, page, server_url):
    sign_in_as_staff(ranch, page, "manager")
    follow_link(page, "More", "Networks")
    click_button(page, "Add a network")
    page.get_by_role("textbox", name="Name").fill(name := f"<b>North</b> {ranch.id}")
    page.get_by_label("Identifier").fill(f"north-{ranch.id}")
    page.get_by_label("Server address").fill(server_url)
    page.get_by_label("API key").fill("wrong")
    page.get_by_label("Radio region").select_option("AS923-1")
    click_button(page, "Save")
    expect(page.get_by_role("dialog")).to_contain_text("the server refuses it")
    check_screen(page, "add-network")
    page.get_by_label("API key").fill(API_KEY)
    click_button(page, "Save")
    assert len(page.get_by_label("Webhook token").input_value()) == 64
    click_button(page, "Close")

    follow_link(page, name)
    expect(page.get_by_text("The server answers")).to_be_visible()
    click_button(page, "Change")
    page.get_by_label("Radio region").select_option("EU868")
    confirm_dialog(page, "Save")
    expect(page.locator(".facts")).to_contain_text("EU868")
    click_button(page, "Move a ranch here")
    page.get_by_role("combobox").select_option(ranch.id)
    confirm_dialog(page, "Move a ranch here")
    expect(page.get_by_text("Moving from default")).to_be_visible()
    check_screen(page, "network")
    click_button(page, "Finish the move")
    expect(page.get_by_role("dialog")).to_contain_text("0 of 4")
    confirm_dialog(page, "Finish the move")
    expect(page.get_by_text("Moving from default")).to_be_hidden()
    assert ranch.call_api("GET", "")["network_id"] == f"north-{ranch.id}"


def test_observer_reads_the_networks_in_spanish(browser, ranch):
    with open_page(browser, PHONE, locale="es-ES") as page:
        sign_in_as_staff(ranch, page, "observer")
        follow_link(page, "Más", "Redes", "Red predeterminada")
        expect(page.get_by_text("El servidor responde")).to_be_visible()
        expect(page.get_by_role("button", name="Traer una finca")).to_be_hidden()
        check_screen(page, "network-es")
