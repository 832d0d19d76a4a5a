"""What the console says about mistaken input."""

from playwright.sync_api import expect

from tests.support.browser import check_screen, click_button, confirm_dialog, follow_link
from tests.support.console_ranch import ConsoleRanch


def check_error(page, expected, screen_name):
    expect(page.get_by_role("dialog").locator(".notice.bad")).to_contain_text(expected)
    check_screen(page, screen_name)


def submit_dialog(page):
    page.get_by_role("dialog").locator("[type=submit]").click()


def test_mistakes_about_an_animal_are_named(ranch, backend, page):
    neighbour = ConsoleRanch(backend, page.context.request)
    neighbour.add_collar("Luna", "cows")
    ranch.sign_in(page)
    follow_link(page, "Animals", "Bella")
    click_button(page, "Replace collar")
    for dev_eui, expected in [
        (ranch.dev_euis["Bella"], "already wears that collar"),
        (neighbour.dev_euis["Luna"], "belongs to another ranch"),
    ]:
        page.get_by_label("DevEUI of the new collar").fill(dev_eui)
        submit_dialog(page)
        check_error(page, expected, "replacement-error")
    confirm_dialog(page, "Go back")

    click_button(page, "Change herd")
    for name, expected in [("dry/late", "has no /"), ("Bulls", "A herd called bulls already exists")]:
        page.get_by_label("Name").fill(name)
        submit_dialog(page)
        check_error(page, expected, "herd-name-error")
    confirm_dialog(page, "Go back")

    page.get_by_role("link", name="History and proof").click()
    page.get_by_text("Download a proof").click()
    page.get_by_label("Until").fill("2020-01-01T00:00")
    click_button(page, "Signed proof")
    check_error(page, "It would end before it starts", "proof-error")


def test_mistakes_in_a_destination_are_named(ranch, page):
    page.goto(f"{ranch.console_url}#token={ranch.admin_token}")
    expect(page.get_by_role("heading", name="Cooperative")).to_be_visible()
    page.goto(f"{ranch.console_url}#/ranches/{ranch.id}/notifications")
    click_button(page, "Add destination")
    page.get_by_label("Belongs to").select_option(label="The whole ranch")
    for name, url, expected in [
        ("Ana/phone", ranch.console_url, "has no /"),
        ("Ana", "ana@example.org", "mailtos://USER:PASSWORD@SERVER?to=ana@example.org"),
    ]:
        page.get_by_label("Name").fill(name)
        page.get_by_label("Apprise URL").fill(url)
        submit_dialog(page)
        check_error(page, expected, "destination-error")
    assert ranch.list_items("destinations") == []


def test_invitation_can_be_pasted_at_sign_in(ranch, page):
    for prefix in ("", f"Join us: {ranch.console_url}#invitation="):
        code = ranch.call_api("POST", "/invitations", name="Ana")["code"]
        page.goto(ranch.console_url)
        page.get_by_label("Access token").fill(prefix + code)
        click_button(page, "Sign in")
        click_button(page, "Accept invitation")
        expect(page.get_by_role("heading", name="La Loma")).to_be_visible()
        page.evaluate("localStorage.clear()")
