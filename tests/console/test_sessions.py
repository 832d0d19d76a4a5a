"""Signing in and out, roles and invitations."""

from playwright.sync_api import expect

from tests.support.browser import PHONE, check_screen, click_button, confirm_dialog, follow_link, open_page
from tests.support.cluster import execute_statement
from tests.support.console_ranch import ConsoleRanch


def test_wrong_token_is_explained_and_a_valid_one_signs_in(ranch, phone):
    phone.goto(ranch.console_url)
    phone.get_by_label("Access token").fill("contraseña €")
    click_button(phone, "Sign in")
    expect(phone.get_by_role("alert")).to_contain_text("not valid")
    check_screen(phone, "sign-in")
    phone.get_by_label("Access token").fill(ranch.create_token()["token"])
    click_button(phone, "Sign in")
    expect(phone.get_by_role("banner")).to_contain_text("La LomaAna (Farmer)")


def test_signing_out_ends_the_session_of_open_and_of_unloaded_tabs(ranch, desktop):
    open_tab, unloaded_tab = desktop.context.new_page(), desktop.context.new_page()
    for tab in (open_tab, unloaded_tab, desktop):
        ranch.sign_in(tab)
    unloaded_tab.goto("about:blank")
    follow_link(desktop, "More")
    click_button(desktop, "Sign out")
    confirm_dialog(desktop, "Sign out")
    unloaded_tab.go_back()
    for tab in (desktop, open_tab, unloaded_tab):
        expect(tab.get_by_label("Access token")).to_be_visible()
        while tab.evaluate("sessionStorage.getItem('cuesta.ending-token')"):
            tab.wait_for_timeout(50)
    assert [person["devices"] for person in ranch.list_items("people")] == [[]] * 3


def test_signing_out_without_a_connection_says_that_the_token_stays_valid(ranch, phone):
    ranch.sign_in(phone)
    follow_link(phone, "More")
    phone.route("**/identity/sign-out*", lambda route: route.abort())
    click_button(phone, "Sign out")
    click_button(phone.get_by_role("dialog"), "Sign out")
    phone.get_by_label("It stays valid until it is revoked").check()
    check_screen(phone, "sign-out-offline")
    click_button(phone.get_by_role("dialog"), "Sign out")
    expect(phone.get_by_label("Access token")).to_be_visible()


def test_revoked_link_is_explained_and_keeps_the_valid_session(ranch, phone):
    revoked = ranch.create_token("Old")
    ranch.call_api("DELETE", f"/tokens/{revoked['id']}")
    ranch.sign_in(phone)
    phone.goto(f"{ranch.console_url}#token={revoked['token']}")
    expect(phone.get_by_role("alert")).to_contain_text("revoked")
    click_button(phone, "Keep my current sign-in")
    expect(phone.get_by_role("banner")).to_contain_text("Ana")


def test_token_that_a_restore_has_suspended_works_again_once_it_is_reinstated(backend, ranch, phone):
    ranch.sign_in(phone)
    update = f"UPDATE tokens SET {{}} WHERE ranch_id = '{ranch.id}'"
    execute_statement(backend.cluster.database.url, update.format("revoked_at = now(), is_suspended = true"))
    phone.reload()
    expect(phone.get_by_role("main")).to_contain_text("suspended after a restore")
    execute_statement(backend.cluster.database.url, update.format("revoked_at = NULL, is_suspended = false"))
    click_button(phone, "Try again")
    expect(phone.get_by_role("banner")).to_contain_text("Ana")


def test_token_that_an_empty_database_does_not_know_works_again_after_the_restore(backend, ranch, phone):
    ranch.sign_in(phone)
    update = f"UPDATE tokens SET token_hash = {{}} WHERE ranch_id = '{ranch.id}'"
    execute_statement(backend.cluster.database.url, update.format("'x'::bytea || token_hash"))
    phone.reload()
    expect(phone.get_by_role("main")).to_contain_text("Sign in to Cuesta")
    execute_statement(backend.cluster.database.url, update.format("substr(token_hash, 2)"))
    phone.reload()
    expect(phone.get_by_role("banner")).to_contain_text("Ana")


def test_owner_invites_a_viewer_by_link_and_revokes_the_access(browser, ranch, page):
    ranch.sign_in(page, role="owner")
    follow_link(page, "More")
    check_screen(page, "more")
    follow_link(page, "People")
    click_button(page, "Invite someone")
    page.get_by_label("Name").fill("Vet")
    page.get_by_label("Viewer").check()
    page.get_by_label("Access lasts").select_option(label="7 days")
    check_screen(page, "invite")
    click_button(page, "Create link")
    link = page.get_by_label("Invitation link").input_value()
    confirm_dialog(page, "Close")
    expect(page.locator(".card", has_text="Vet")).to_contain_text("Access until")
    check_screen(page, "people")

    with open_page(browser, PHONE) as guest:
        guest.goto(link)
        click_button(guest, "Accept invitation")
        expect(guest.get_by_role("banner")).to_contain_text("Vet (Viewer)")
        follow_link(guest, "cows")
        expect(guest.locator(".gate")).to_be_visible()
        expect(guest.locator("header button, .panel button, .panel .primary")).to_have_count(0)
        click_button(page, "End access")
        confirm_dialog(page, "Revoke")
        expect(guest.get_by_role("alert")).to_contain_text("revoked")
        guest.goto(link)
        expect(guest.get_by_role("heading")).to_contain_text("You are invited")
        expect(guest.get_by_role("alert")).to_contain_text("not valid")


def test_revocation_names_the_access_that_ends_and_the_access_that_stays(ranch, phone):
    token = ranch.call_api("POST", "/tokens", name="Eva", role="owner")["token"]
    ranch.call_api("POST", "/tokens", token, name="Feeder")
    code = ranch.call_api("POST", "/invitations", token, name="Luis")["code"]
    accept_url = f"{ranch.console_url}../v1/invitation/accept"
    assert phone.request.post(accept_url, headers={"Authorization": f"Bearer {code}"}).ok
    ranch.sign_in(phone, role="owner")
    follow_link(phone, "More", "People")
    click_button(phone.locator(".card", has_text="Eva"), "End access")
    expect(phone.get_by_role("dialog")).to_contain_text("also stop working: Feeder.")
    expect(phone.get_by_role("dialog")).to_contain_text("keep their access: Luis.")
    check_screen(phone, "revoke")
    confirm_dialog(phone, "Revoke")
    expect(phone.locator(".card")).to_contain_text(["Ana", "Luis"])
    expect(phone.locator(".card")).to_have_count(2)


def test_person_switches_between_two_ranches_and_keeps_one_when_the_other_ends(backend, ranch, page):
    second = ConsoleRanch(backend, page.request)
    second.call_api("PUT", "", name="El Prado")
    for each, role, expected in [
        (ranch, "farmer", "La LomaEva (Farmer)"),
        (second, "viewer", "El PradoEva (Viewer)"),
    ]:
        invitation = each.call_api("POST", "/invitations", name="Eva", role=role)
        page.goto(f"{ranch.console_url}#invitation={invitation['code']}")
        expect(page.get_by_label("Name of this device")).to_be_visible()
        if role == "viewer":
            page.get_by_label("For me, Eva").check()
        check_screen(page, "accept")
        click_button(page, "Accept invitation")
        expect(page.get_by_role("banner")).to_contain_text(expected)
    for name in ("La Loma", "El Prado"):
        click_button(page, "Switch ranch")
        check_screen(page, "switch")
        follow_link(page, name)
        expect(page.get_by_role("heading", level=1)).to_have_text(name)
    second.call_api("DELETE", f"/people/{invitation['person_id']}")
    expect(page.get_by_role("banner")).to_contain_text("La LomaEva (Farmer)")
    expect(page.get_by_role("button", name="Switch ranch")).to_be_hidden()


def test_person_adds_a_device_and_revokes_it(browser, ranch, page):
    ranch.sign_in(page, role="viewer")
    follow_link(page, "More", "My devices")
    click_button(page, "Add a device")
    click_button(page, "Create link")
    link = page.get_by_role("textbox", name="Invitation link").input_value()
    confirm_dialog(page, "Close")
    with open_page(browser, PHONE) as second_device:
        second_device.goto(link)
        second_device.get_by_label("Name of this device").fill("Blue phone")
        click_button(second_device, "Accept invitation")
        expect(page.locator(".row", has_text="Blue phone")).to_contain_text("Last used")
        check_screen(page, "devices")
        click_button(page, "Revoke")
        confirm_dialog(page, "Revoke")
        expect(second_device.get_by_role("alert")).to_contain_text("revoked")
