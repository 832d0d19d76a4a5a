"""Accepting an invitation in a browser that is signed in."""

import pytest
from playwright.sync_api import expect

from tests.support.browser import check_screen, click_button, follow_link
from tests.support.console_ranch import ConsoleRanch
from tests.support.resources import WEBHOOK_URL


def test_link_for_someone_else_replaces_a_sign_in_only_after_a_confirmation(ranch, phone):
    ranch.sign_in(phone, role="owner")
    link = f"{ranch.console_url}#invitation={ranch.call_api('POST', '/invitations', name='Luis')['code']}"

    def attempt_acceptance():
        phone.goto(link)
        click_button(phone, "Accept invitation")
        expect(phone.get_by_role("alert")).to_contain_text("This link is for Luis")

    attempt_acceptance()
    check_screen(phone, "other-person")
    click_button(phone, "Go back")
    expect(phone.get_by_role("banner")).to_contain_text("Ana (Owner)")
    attempt_acceptance()
    phone.get_by_label("Sign in as Luis instead").check()
    click_button(phone, "Accept invitation")
    expect(phone.get_by_role("banner")).to_contain_text("Luis (Farmer)")


def test_revocation_of_an_own_device_says_what_ends_its_other_ranches(ranch, phone):
    ranch.create_token()
    ranch.sign_in(phone)
    follow_link(phone, "More", "My devices")
    phone.get_by_role("button", name="Revoke").first.click()
    expect(phone.get_by_role("dialog")).to_contain_text("In any other ranch it stays signed in until")


@pytest.mark.parametrize(("name", "ranch_count"), [("Luis", 1), ("Ana", 2)])
def test_invitation_keeps_a_tabs_sign_in_only_for_the_same_name(backend, ranch, page, name, ranch_count):
    ranch.sign_in(page, role="owner")
    accept_invitation(ConsoleRanch(backend, page.request), page, name)
    assert len(list_persistent_ranches(ranch, page)) == ranch_count


def test_invitation_keeps_the_devices_ranch_beneath_a_tabs_sign_in(backend, ranch, page):
    first, second = (ConsoleRanch(backend, page.request) for _ in range(2))
    accept_invitation(first, page, "Luis")
    ranch.sign_in(page, role="owner")
    expect(page.get_by_role("banner")).to_contain_text("Ana (Owner)")
    accept_invitation(second, page, "Luis")
    assert list_persistent_ranches(ranch, page) == {first.id, second.id}


def accept_invitation(ranch, page, name):
    page.goto(f"{ranch.console_url}#invitation={ranch.call_api('POST', '/invitations', name=name)['code']}")
    click_button(page, "Accept invitation")
    expect(page.get_by_role("banner")).to_contain_text(f"{name} (Farmer)")


def list_persistent_ranches(ranch, page):
    token = page.evaluate("localStorage.getItem('cuesta.token')")
    response = page.request.get(
        f"{ranch.console_url}../v1/identity", headers={"Authorization": f"Bearer {token}"}
    )
    return {access["ranch_id"] for access in response.json()["ranches"]}


def test_revocation_of_a_device_that_added_the_others_says_that_notifications_end(ranch, phone):
    first = ranch.call_api("POST", "/tokens", name="Eva", device_name="Lost phone")
    headers = {"Authorization": f"Bearer {first['token']}"}
    code = phone.request.post(f"{ranch.console_url}../v1/identity/invitations", headers=headers).json()[
        "code"
    ]
    accept_url = f"{ranch.console_url}../v1/invitation/accept?device_name=Laptop"
    assert phone.request.post(accept_url, headers={"Authorization": f"Bearer {code}"}).ok
    ranch.call_api(
        "PUT", "/destinations/eva", ranch.admin_token, url=WEBHOOK_URL, person_id=first["person_id"]
    )
    ranch.sign_in(phone, role="owner")
    follow_link(phone, "More", "Notifications")
    expect(phone.get_by_text("eva", exact=True)).to_be_visible()
    follow_link(phone, "More", "People")
    click_button(phone.locator(".row", has_text="Laptop"), "Revoke")
    expect(phone.get_by_role("dialog")).to_contain_text("Its access here ends")
    expect(phone.get_by_role("dialog")).not_to_contain_text("notifications")
    phone.keyboard.press("Escape")
    click_button(phone.locator(".row", has_text="Lost phone"), "Revoke")
    expect(phone.get_by_role("dialog")).to_contain_text("Their notifications end: eva")


@pytest.mark.parametrize("next_step", ["wait", "go_back", "other_link"])
def test_a_lost_acceptance_keeps_the_devices_first_ranch(backend, ranch, phone, next_step):
    def drop_response(route):
        route.fetch()
        route.abort()

    second = ConsoleRanch(backend, phone.request)
    accept_invitation(ranch, phone, "Luis")
    phone.route("**/invitation/accept*", drop_response, times=1 if next_step == "wait" else None)
    phone.goto(
        f"{ranch.console_url}#invitation={second.call_api('POST', '/invitations', name='Luis')['code']}"
    )
    click_button(phone, "Accept invitation")
    if next_step != "wait":
        click_button(phone, "Stop")
        expect(phone.get_by_role("alert")).to_contain_text("may or may not have been saved")
        phone.unroute_all(behavior="wait")
    if next_step == "go_back":
        click_button(phone, "Go back")
        expect(phone.get_by_text("Accept again to finish it")).to_be_visible()
        click_button(phone, "Accept invitation")
    elif next_step == "other_link":
        accept_invitation(second, phone, "Luis")
    expect(phone.get_by_role("banner")).to_contain_text("Luis (Farmer)")
    assert list_persistent_ranches(ranch, phone) == {ranch.id, second.id}
