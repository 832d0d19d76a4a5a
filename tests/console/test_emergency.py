"""PLAN14 in the console: no other request or content stands between a farmer and the release."""

import pytest
from playwright.sync_api import expect

from tests.support.browser import check_screen, click_button, follow_link


@pytest.mark.parametrize("is_hanging", [False, True])
def test_release_is_saved_although_the_ranch_cannot_be_loaded(ranch, phone, is_hanging):
    ranch.move_herd("cows", "Home")
    phone.route("**/view/stream?*", lambda route: None if is_hanging else route.fulfill(status=503))
    phone.goto(f"{ranch.console_url}#token={ranch.create_token()['token']}")
    follow_link(phone, "Emergency")
    expect(phone.get_by_text("No fence will hold any animal of this ranch.")).to_be_visible()
    click_button(phone, "Release all animals")
    expect(phone.locator(".gate")).to_contain_text("The release is saved")
    check_screen(phone, "release-without-data")
    assert ranch.call_api("GET", "/herds/cows")["is_released"]
    phone.unroute_all(behavior="ignoreErrors")
    expect(phone.locator(".gate")).to_contain_text("collars have confirmed")


def test_release_button_precedes_the_unconfirmed_collars(empty_ranch, phone):
    empty_ranch.put_feature("paddocks/Home", "Home", (0, 0, 400, 300))
    for index in range(12):
        empty_ranch.add_collar(f"ES {index}", f"herd-{index}")
        empty_ranch.move_herd(f"herd-{index}", "Home")
    empty_ranch.call_api("POST", "/release")
    empty_ranch.sign_in(phone)
    follow_link(phone, "Emergency")
    expect(phone.get_by_role("link", name="ES 0")).to_be_visible()
    expect(phone.get_by_role("button", name="Release all animals")).to_be_in_viewport(ratio=1)
    expect(phone.locator(".gate")).to_be_in_viewport()
