"""A routine report changes an open page."""

from playwright.sync_api import expect

from tests.support.browser import follow_link


def test_an_animals_page_follows_reports_that_change_no_status(ranch, phone):
    ranch.move_herd("cows", "Home")
    ranch.deliver_fences("Bella")
    ranch.sign_in(phone)
    follow_link(phone, "Animals", "Bella")
    for index in range(3):
        gateway_id = f"{ranch.id}-mast-{index}"
        ranch.send_uplink("Bella", (80 + index, 60), gateway_id)
        expect(phone.get_by_role("main")).to_contain_text(gateway_id)
