"""The staff's pages: people, ranches, the search and the events of the whole cooperative."""

import re
from typing import get_args

import pytest
from playwright.sync_api import expect

from cuesta.event_types import EventType
from tests.support.browser import (
    DESKTOP,
    PHONE,
    check_screen,
    click_button,
    confirm_dialog,
    follow_link,
    open_page,
)


def sign_in_as_staff(ranch, page, role):
    response = page.request.post(
        f"{ranch.console_url}../v1/staff/tokens",
        headers={"Authorization": f"Bearer {ranch.admin_token}"},
        data={"name": "Marta", "role": role, "device_name": "Oficina"},
    )
    page.goto(f"{ranch.console_url}#token={response.json()['token']}")
    expect(page.get_by_role("banner")).to_contain_text("Marta")


def test_manager_adds_a_ranch_and_invites_an_observer(browser, ranch, page):
    sign_in_as_staff(ranch, page, "manager")
    click_button(page, "Add a ranch")
    page.get_by_role("textbox", name="Name").fill("Peña Álta")
    expect(page.get_by_label("Identifier")).to_have_value("pena-alta")
    page.get_by_label("Identifier").fill(ranch.id)
    page.get_by_label("Time zone").select_option("Europe/Madrid")
    click_button(page, "Save")
    expect(page.get_by_role("dialog")).to_contain_text("Another ranch has that identifier")
    check_screen(page, "add-ranch")
    page.get_by_label("Identifier").fill(f"{ranch.id}-new")
    confirm_dialog(page, "Save")
    expect(page.get_by_role("banner")).to_contain_text("Peña ÁltaMarta (Manager)")
    expect(page.get_by_text("Nobody has access yet")).to_be_visible()

    page.get_by_role("link", name="Cooperative").click()
    expect(page.get_by_role("heading", name="Cooperative")).to_be_visible()
    follow_link(page, "More", "Staff")
    name = f"Vet {ranch.id}"
    click_button(page, "Invite someone")
    page.get_by_label("Name").fill(name)
    page.get_by_label("Observer").check()
    click_button(page, "Create link")
    link = page.get_by_role("textbox", name="Invitation link").input_value()
    confirm_dialog(page, "Close")
    with open_page(browser, PHONE) as guest:
        guest.goto(link)
        click_button(guest, "Accept invitation")
        expect(guest.get_by_text("Ranches, last to finish first")).to_be_visible()
        expect(guest.get_by_role("button", name="Add a ranch")).to_be_hidden()
    click_button(page.locator(".card", has_text=name), "Role")
    page.get_by_label("Operator").check()
    confirm_dialog(page, "Save")
    expect(page.locator(".card", has_text=name)).to_contain_text(re.compile("Operator.*Last used"))
    check_screen(page, "staff")
    follow_link(page, "More", "Access log")
    expect(page.locator(".row").first).to_contain_text(re.compile(f"New role for {name}.*Marta"))
    check_screen(page, "access-log")


def test_observer_finds_an_animal_and_follows_its_escape(ranch, page):
    ear_tag = f"ES 77 {ranch.id}"
    ranch.add_collar(ear_tag, "heifers")
    ranch.move_herd("heifers", "Home")
    ranch.deliver_fences(ear_tag)
    sign_in_as_staff(ranch, page, "observer")
    follow_link(page, "Events")
    expect(page.locator(".row", has_text="A herd is ready").first).to_be_visible()
    ranch.send_uplink(ear_tag, offset_m=(900, 900))
    expect(page.locator(".row", has_text=ear_tag)).to_contain_text("An animal escapes")
    check_screen(page, "events")
    offered_types = page.get_by_role("option").evaluate_all(
        "options => options.map((option) => option.value)"
    )
    assert set(offered_types) == {"", *(each for each in get_args(EventType) if not each.startswith("edit_"))}
    page.get_by_label("Ear tag or DevEUI").fill(ear_tag.lower())
    page.get_by_label("Type").select_option("animal_outside")
    expect(page.locator(".row")).to_have_count(1)
    page.get_by_label("Until").fill("2020-01-01T06:00")
    expect(page.get_by_text("No event matches")).to_be_visible()

    follow_link(page, "Animals")
    page.get_by_placeholder("Ear tag or DevEUI").fill(f"77{ranch.id}")
    expect(page.locator(".row")).to_contain_text("La Loma · heifers")
    check_screen(page, "search")
    follow_link(page, ear_tag)
    expect(page.get_by_role("heading", name=ear_tag)).to_be_visible()


def test_search_leads_to_the_history_of_a_retired_collar(ranch, phone):
    ranch.move_herd("cows", "Home")
    ranch.deliver_fences("Bella")
    ranch.call_api("DELETE", "/collars/Bella")
    sign_in_as_staff(ranch, phone, "observer")
    follow_link(phone, "Animals")
    phone.get_by_role("searchbox").fill(ranch.dev_euis["Bella"])
    follow_link(phone, "Bella")
    expect(phone.locator(".panel")).to_contain_text("Home")


@pytest.mark.parametrize("device", [PHONE, DESKTOP], ids=["phone", "desktop"])
def test_the_pages_of_the_staff_are_in_spanish_for_a_spanish_browser(browser, ranch, device):
    ranch.call_api("POST", "/release", ranch.create_token()["token"])
    texts_by_route = {
        "animals": "Busque un animal",
        "events": "La Loma · Ana",
        "more": "Mis dispositivos",
        "staff": "Gerente",
        "devices": "Este dispositivo",
        "access-log": "para Marta",
    }
    with open_page(browser, device, locale="es-ES") as page:
        sign_in_as_staff(ranch, page, "manager")
        for route, expected in texts_by_route.items():
            page.goto(f"{ranch.console_url}#/{route}")
            expect(page.locator(".panel")).to_contain_text(expected)
            assert not re.search(
                r"(?i)\b(the|of|for|device|staff|administrator)\b", page.inner_text(".panel")
            )
            check_screen(page, f"es-staff-{route}")
