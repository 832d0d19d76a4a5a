"""Finding animals, regrouping them, and changing their collars."""

import json
import re

from playwright.sync_api import expect

from tests.support.browser import check_screen, click_button, confirm_dialog, follow_link, select_paddock


def review_and_confirm(page, expected_result, button_name):
    click_button(page, "Review")
    expect(page.get_by_role("dialog")).to_contain_text(expected_result)
    check_screen(page, f"review-{button_name}")
    confirm_dialog(page, button_name)


def list_herd_sizes(ranch):
    return {herd["id"]: herd["collar_count"] for herd in ranch.list_items("herds")}


def test_search_ignores_spaces_case_and_accents(ranch, phone):
    ranch.sign_in(phone)
    follow_link(phone, "Animals")
    for query, expected in [("ES08100017", "ES 0810 0017"), ("cancion", "Canción"), ("TÓ-RO", "Toro")]:
        phone.get_by_role("searchbox").fill(query)
        expect(phone.locator(".row strong")).to_have_text([expected])


def test_all_animals_that_an_earlier_fence_holds_can_be_listed(ranch, phone):
    names = [f"Calf {index}" for index in range(102)]
    for name in names:
        ranch.add_collar(name, "calves")
    ranch.move_herd("calves", "Home")
    for name in names:
        ranch.deliver_fences(name)
    ranch.move_herd("calves", "River", handover=False)
    ranch.deliver_fences(names[0])
    ranch.sign_in(phone)
    follow_link(phone, "Animals")
    click_button(phone, "Old fence")
    expect(phone.locator(".row strong")).to_have_count(100)
    check_screen(phone, "old-fence")
    click_button(phone, "Show more")
    expect(phone.locator(".row strong")).to_have_count(101)


def test_selected_animals_form_a_herd_that_is_renamed_and_merged(ranch, page):
    ranch.move_herd("cows", "Home")
    ranch.move_herd("bulls", "River")
    ranch.deliver_fences()
    ranch.sign_in(page)
    follow_link(page, "Animals")
    click_button(page, "Select")
    for name in ("Bella", "Toro"):
        page.get_by_label(name).check()
    check_screen(page, "selection")
    click_button(page, "Change herd or split (2)")
    page.get_by_label("Name").fill("sale")
    page.get_by_label("With the fence and the plan of").select_option("cows")
    review_and_confirm(page, re.compile("River → Home.*Toro"), "Save")
    assert list_herd_sizes(ranch) == {"bulls": 1, "cows": 1, "sale": 2}

    follow_link(page, "Herds", "sale")
    click_button(page, "Rename")
    page.get_by_role("textbox").fill("market")
    review_and_confirm(page, "will be called market", "Rename")
    click_button(page, "Merge")
    page.get_by_label("Into the herd").select_option("bulls")
    review_and_confirm(page, "Home → River", "Merge")
    expect(page.get_by_role("heading", name="bulls")).to_be_visible()
    assert list_herd_sizes(ranch) == {"bulls": 3, "cows": 1}


def test_joining_an_unfenced_herd_warns_of_the_lost_fence(ranch, page):
    ranch.move_herd("cows", "Home")
    ranch.sign_in(page)
    follow_link(page, "Animals", "Bella")
    click_button(page, "Change herd")
    page.get_by_label("Into the herd").select_option("bulls")
    review_and_confirm(page, "No fence will hold these animals.bulls · Bella", "Save")
    assert ranch.get_collar("Bella")["herd_id"] == "bulls"


def test_animal_is_penned_and_returned_and_its_history_proves_it(ranch, page):
    ranch.move_herd("cows", "Home")
    ranch.deliver_fences()
    ranch.sign_in(page)
    follow_link(page, "Animals", "Bella", "Pen this animal")
    select_paddock(page, "Hill")
    click_button(page, "Review move")
    click_button(page, "Send to")
    expect(page.locator(".facts")).to_contain_text("Hill · 12 ha · In a pen")
    check_screen(page, "animal")
    ranch.deliver_fences("Bella")
    click_button(page, "Return to herd")
    expect(page.get_by_role("dialog")).to_contain_text("Hill → Home")
    confirm_dialog(page, "Return to herd")

    follow_link(page, "History and proof")
    expected_rows = ["^Home.*Not confirmed", "^Hill.*Confirmed", "^Home.*Confirmed", "^Unknown", "^In cows"]
    unfenced_title = "No fence was enforced"  # The collar reported that before it had its first fence.
    other_rows = page.locator(".row", has_not_text=unfenced_title)
    expect(other_rows).to_have_text([re.compile(pattern) for pattern in expected_rows])
    expect(page.locator(".row", has_text=unfenced_title)).to_have_count(1)
    page.get_by_text("Download a proof").click()
    check_screen(page, "animal-history")
    page.get_by_label("From").fill("2020-01-01T00:00")
    with page.expect_download() as download:
        click_button(page, "Signed proof")
    edits = json.loads(download.value.path().read_text())["statement"]["edits"]
    assert {(edit["paddock_name"], each["animal_id"]) for edit in edits for each in edit["assignments"]} == {
        ("Home", "Bella"),
        ("Hill", "Bella"),
    }


def test_collar_is_replaced_and_retired(ranch, page):
    new_dev_eui = "AB" + ranch.dev_euis["Bella"][2:]
    ranch.sign_in(page)
    follow_link(page, "Animals", "Bella")
    click_button(page, "Replace collar")
    for dev_eui, reason in [("12", "has 16 characters"), (ranch.dev_euis["Toro"], "Another animal wears")]:
        page.get_by_label("DevEUI").fill(dev_eui)
        click_button(page, "Review")
        expect(page.get_by_role("alert")).to_contain_text(reason)
    page.get_by_label("DevEUI").fill(bytes.fromhex(new_dev_eui).hex(":"))
    review_and_confirm(page, f"Bella gets collar {new_dev_eui}", "Replace collar")
    expect(page.locator(".facts")).to_contain_text(new_dev_eui)
    click_button(page, "Retire collar")
    confirm_dialog(page, "Retire collar")
    expect(page.get_by_role("heading", name="3 animals")).to_be_visible()


def test_animal_page_says_why_its_collar_is_waiting(ranch, phone):
    time, error = "2027-01-08T06:00:00Z", "<b>unknown session</b>"
    uplink = {
        "received_at": time,
        "gateway_id": "hill",
        "rssi_dbm": -97,
        "snr_db": 4.5,
        "spreading_factor": 9,
    }
    downlink = {
        "decided_at": time,
        "gateway_id": "hill",
        "fragment_index": 1,
        "state": "rejected",
        "error": error,
    }
    trace = {
        "waiting_reason": "server_rejects",
        "held_fragment_indices": [0],
        "fragment_count": 2,
        "uplinks": [uplink],
        "downlinks": [downlink],
    }
    phone.route("**/trace*", lambda route: route.fulfill(json=trace))
    ranch.sign_in(phone)
    follow_link(phone, "Animals", "Bella")
    for text in ("rejects messages to this collar", "1 of 2", "97 dBm", "Fence part 2", error):
        expect(phone.get_by_text(text)).to_be_visible()
    check_screen(phone, "delivery-trace")


def test_part_of_an_ear_tag_finds_an_animal_whose_collar_was_reused(ranch, page):
    dev_eui = ranch.dev_euis["ES 0810 0017"]
    ranch.call_api("DELETE", f"/collars/{dev_eui}")
    ranch.call_api(
        "POST", "/collars", collars=[{"dev_eui": dev_eui, "animal_id": "0018", "herd_id": "bulls"}]
    )
    ranch.call_api("PATCH", f"/collars/{dev_eui}", herd_id="cows")
    ranch.sign_in(page)
    follow_link(page, "Animals")
    page.get_by_role("searchbox").fill("001")
    former_animals = page.locator(".section", has_text="No longer collared").locator("strong")
    expect(former_animals).to_have_text(["ES 0810 0017"])
    check_screen(page, "former-animal")
    former_animals.click()
    expect(page.get_by_text(f"In bulls, with collar {dev_eui}")).to_be_visible()


def test_back_restores_the_filter_and_the_search(ranch, phone):
    ranch.move_herd("cows", "Home")
    ranch.sign_in(phone)
    follow_link(phone, "Animals")
    click_button(phone, "Waiting")
    phone.get_by_role("searchbox").fill("bel")
    follow_link(phone, "Bella")
    expect(phone.get_by_role("searchbox")).to_be_hidden()
    phone.go_back()
    expect(phone.get_by_role("searchbox")).to_have_value("bel")
    expect(phone.get_by_role("button", name="Waiting")).to_have_attribute("aria-pressed", "true")
    expect(phone.locator(".row strong")).to_have_text(["Bella"])
