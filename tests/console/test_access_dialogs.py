"""What the console says before access ends or alerts are discarded, on a phone in both languages."""

import pytest
from playwright.sync_api import expect

from tests.console.test_catalogs import TRANSLATIONS
from tests.console.test_text import list_english_words
from tests.support.browser import PHONE, check_screen, click_button, confirm_dialog, open_page
from tests.support.console_ranch import ConsoleRanch


class Screen:
    def __init__(self, page, language, ranch):
        self.page, self.dialog = page, page.get_by_role("dialog").last
        self._language, self._ranch = language, ranch

    def translate(self, message, **parameters):
        return (dict(TRANSLATIONS)[message] if self._language == "es" else message).format(**parameters)

    def open_route(self, token, route):
        self.page.goto(f"{self._ranch.console_url}#token={token}")
        self.page.get_by_role("banner").get_by_role("heading").wait_for()
        self.page.goto(f"{self._ranch.console_url}#/{route}")

    def click_button(self, message, row_text=None):
        container = self.page.locator(".card, .row", has_text=row_text).last if row_text else self.page
        click_button(container, self.translate(message))

    def expect_text(self, message, **parameters):
        expect(self.page.get_by_text(self.translate(message, **parameters)).last).to_be_visible()

    def check_layout(self, name):
        check_screen(self.page, f"{self._language}-{name}")
        assert self._language == "en" or list_english_words(self.page) == []

    def call_api(self, path, token, **headers):
        headers["Authorization"] = f"Bearer {token}"
        return self.page.request.post(f"{self._ranch.console_url}../v1/{path}", headers=headers).json()

    def accept_invitation(self, ranch, device_name, current_token="", **body):
        code = ranch.call_api("POST", "/invitations", **body)["code"]
        path = f"invitation/accept?device_name={device_name}"
        return self.call_api(path, code, **{"Current-Token": current_token})


@pytest.fixture(params=["en-GB", "es-ES"])
def screen(request, browser, empty_ranch):
    with open_page(browser, PHONE, request.param) as page:
        yield Screen(page, request.param[:2], empty_ranch)


@pytest.fixture
def second_ranch(backend, screen):
    ranch = ConsoleRanch(backend, screen.page.request)
    ranch.call_api("PUT", "", name="El Prado")
    return ranch


@pytest.fixture
def lost_phone(screen, empty_ranch, second_ranch):
    """Dora's phone, with which she is the owner of both ranches and has invited Luis to the first."""
    first = screen.accept_invitation(empty_ranch, "Nokia", name="Dora", role="owner")
    phone = screen.accept_invitation(second_ranch, "Nokia", first["token"], name="Dora", role="owner")
    empty_ranch.call_api("POST", "/invitations", phone["token"], name="Luis")
    return phone


def test_a_new_phone_revokes_the_lost_one_and_its_other_ranch_is_told(
    screen, empty_ranch, second_ranch, lost_phone
):
    phone = screen.accept_invitation(empty_ranch, "Pixel", person_id=lost_phone["person_id"])
    screen.open_route(phone["token"], f"ranches/{empty_ranch.id}/devices")
    screen.expect_text("This device")
    screen.check_layout("own-devices")
    screen.click_button("Revoke", "Nokia")
    screen.expect_text("These open invitations also stop working: {names}.", names="Luis")
    screen.expect_text("Its access ends at once in: {names}.", names="La Loma")
    screen.expect_text(
        "If it has another ranch or a staff role, it keeps that until an owner or manager there revokes it, "
        "or invites this device under your name. They are told at once."
    )
    screen.check_layout("revoke-own-device")
    confirm_dialog(screen.page, screen.translate("Revoke"))
    [dora] = second_ranch.list_items("people")
    assert [bool(device["revoked_elsewhere_at"]) for device in dora["devices"]] == [True]
    screen.expect_text(
        "Revoked in the ranches of this device. If it had others, ask an owner there whether it has ended."
    )
    screen.check_layout("revoked-own-device")

    screen.page.goto(f"{empty_ranch.console_url}#/ranches/{empty_ranch.id}/more")
    screen.click_button("Sign out")
    screen.expect_text(
        "No owner stays signed in to {names}. Only the cooperative can then give access to it.",
        names="La Loma",
    )
    screen.check_layout("sign-out")
    confirm_dialog(screen.page, screen.translate("Sign out"))
    screen.open_route(empty_ranch.admin_token, f"ranches/{empty_ranch.id}/people")
    screen.expect_text("Signed out on every device. Their notifications continue.")
    screen.check_layout("signed-out-person")


def test_the_other_ranch_is_told_of_an_owners_revocation(screen, empty_ranch, second_ranch, lost_phone):
    screen.open_route(empty_ranch.create_token(role="owner")["token"], f"ranches/{empty_ranch.id}/people")
    screen.click_button("Revoke", "Nokia")
    expect(screen.dialog).to_contain_text(screen.translate("My devices"))
    screen.check_layout("revoke-device")
    confirm_dialog(screen.page, screen.translate("Revoke"))
    screen.open_route(second_ranch.create_token(role="owner")["token"], f"ranches/{second_ranch.id}")
    banner = screen.translate("A device of {subject} was revoked in another ranch", subject="Dora")
    screen.page.get_by_role("link", name=banner).click()
    expect(screen.page.locator(".card .notice")).to_be_visible()
    screen.check_layout("revoked-elsewhere")


def test_a_manager_is_warned_of_the_last_owner_and_ends_all_ranches(
    screen, empty_ranch, second_ranch, lost_phone
):
    screen.open_route(empty_ranch.admin_token, f"ranches/{empty_ranch.id}/people")
    screen.click_button("Role", "Dora")
    screen.page.get_by_label(screen.translate("Viewer")).check()
    screen.click_button("Save")
    expect(screen.dialog.locator(".notice.bad")).to_contain_text("La Loma")
    screen.check_layout("demote-last-owner")
    screen.click_button("Go back")
    screen.click_button("End access", "Dora")
    screen.expect_text("The access to these ranches continues: {names}.", names="El Prado")
    screen.check_layout("remove-last-owner")
    screen.click_button("Include all ranches")
    expect(screen.dialog.locator(".notice.bad")).to_contain_text("El Prado")
    confirm_dialog(screen.page, screen.translate("Revoke"))
    assert empty_ranch.list_items("people") == second_ranch.list_items("people") == []


def test_an_invitation_names_its_person_ranch_and_role(screen, empty_ranch, second_ranch):
    screen.open_route(empty_ranch.create_token("Marc")["token"], "")
    code = second_ranch.call_api("POST", "/invitations", name="Luis", role="owner")["code"]
    screen.page.goto(f"{empty_ranch.console_url}#invitation={code}")
    expect(screen.page.locator(".facts")).to_contain_text(f"LuisEl Prado{screen.translate('Owner')}")
    expect(screen.page.get_by_role("radio", checked=False)).to_have_count(2)
    screen.check_layout("invitation")


def test_a_wrong_address_is_corrected_or_its_alerts_are_discarded_knowingly(screen, empty_ranch):
    ranch = empty_ranch
    ranch.add_examples()
    url = f"{ranch.console_url}absent"  # The test's own cluster refuses each message.
    ranch.call_api("PUT", "/destinations/Nave", url=url, person_id=None, event_types=["ranch_released"])
    ranch.move_herd("cows", "Home")
    ranch.call_api("POST", "/release")
    screen.open_route(ranch.admin_token, f"ranches/{ranch.id}/notifications")
    screen.expect_text("They are kept and sent again, also to a corrected address.")
    screen.check_layout("failing-destination")
    screen.click_button("Change address")
    screen.page.get_by_label(screen.translate("Apprise URL or webhook address")).fill(f"{url}-too")
    screen.check_layout("change-address")
    screen.click_button("Save")
    screen.click_button("Close")
    assert [entry["action"] for entry in ranch.list_items("access-log")].count("destination_saved") == 2
    assert ranch.list_items("destinations")[0]["undelivered_count"] == 1
    screen.click_button("Delete")
    screen.page.get_by_label(screen.translate("Discard the waiting alerts")).check()
    screen.check_layout("discard-alerts")
    confirm_dialog(screen.page, screen.translate("Delete"))
    assert ranch.list_items("destinations") == []
