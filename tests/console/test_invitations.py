"""Accepting an invitation in a browser that is signed in."""

from playwright.sync_api import expect

from tests.support.browser import check_screen, click_button, follow_link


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
