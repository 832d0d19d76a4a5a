"""Accepting an invitation in a browser that is signed in."""

import pytest
from playwright.sync_api import expect

from tests.support.browser import click_button, follow_link
from tests.support.console_ranch import ConsoleRanch
from tests.support.resources import WEBHOOK_URL


def test_link_for_someone_else_replaces_a_sign_in_only_after_a_confirmation(ranch, phone):
    ranch.sign_in(phone, role="owner")
    link = f"{ranch.console_url}#invitation={ranch.call_api('POST', '/invitations', name='Luis')['code']}"
    phone.goto(link)
    expect(phone.locator(".facts")).to_have_text("NameLuisLa LomaFarmer")
    click_button(phone, "Accept invitation")
    click_button(phone, "Go back")
    expect(phone.get_by_role("banner")).to_contain_text("Ana (Owner)")
    phone.goto(link)
    phone.get_by_label("For another person, Luis").check()
    click_button(phone, "Accept invitation")
    expect(phone.get_by_role("banner")).to_contain_text("Luis (Farmer)")


@pytest.mark.parametrize(("answer", "ranch_count"), [("For another person", 1), ("For me", 2)])
def test_invitation_keeps_a_tabs_sign_in_only_for_the_same_person(backend, ranch, page, answer, ranch_count):
    ranch.sign_in(page, role="owner")
    accept_invitation(ConsoleRanch(backend, page.request), page, "Ana", answer)
    assert len(list_persistent_ranches(ranch, page)) == ranch_count


def test_invitation_keeps_the_devices_ranch_beneath_a_tabs_sign_in(backend, ranch, page):
    first, second = (ConsoleRanch(backend, page.request) for _ in range(2))
    accept_invitation(first, page, "Luis")
    ranch.sign_in(page, role="owner")
    expect(page.get_by_role("banner")).to_contain_text("Ana (Owner)")
    accept_invitation(second, page, "Luis", "For me, Luis")
    assert list_persistent_ranches(ranch, page) == {first.id, second.id}


def open_invitation(ranch, page, name, answer=None):
    page.goto(f"{ranch.console_url}#invitation={ranch.call_api('POST', '/invitations', name=name)['code']}")
    if answer:
        page.get_by_label(answer).check()
    click_button(page, "Accept invitation")


def accept_invitation(ranch, page, name, answer=None):
    open_invitation(ranch, page, name, answer)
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
    open_invitation(second, phone, "Luis", "For me")
    if next_step != "wait":
        click_button(phone, "Stop")
        expect(phone.get_by_role("alert")).to_contain_text("may or may not have been saved")
        phone.unroute_all(behavior="wait")
    if next_step == "go_back":
        click_button(phone, "Go back")
        expect(phone.get_by_text("Accept again to finish it")).to_be_visible()
        click_button(phone, "Accept invitation")
    elif next_step == "other_link":
        open_invitation(second, phone, "Luis")
        phone.get_by_label("For me").check()
        click_button(phone, "Accept invitation")
    expect(phone.get_by_role("banner")).to_contain_text("Luis (Farmer)")
    assert list_persistent_ranches(ranch, phone) == {ranch.id, second.id}
