"""The pages of welfare, of the collars' firmware and battery, and of stolen collars."""

import time

from playwright.sync_api import expect

from cuesta.protocol.v3.collar import MOTIONLESS_LIMIT_S, PULSE_LIMIT
from cuesta.protocol.v3.report import FirmwareVersion
from tests.support.browser import check_screen, click_button, confirm_dialog, follow_link
from tests.support.welfare import read_csv


def download_rows(page):
    with page.expect_download() as download:
        click_button(page, "Download as CSV")
    return read_csv(download.value.path())


def wait_until(is_done):
    deadline = time.monotonic() + 60
    while not is_done():
        assert time.monotonic() < deadline
        time.sleep(0.2)


def test_the_welfare_page_shows_counts_alerts_and_what_is_not_reported(ranch, phone):
    stubborn, downed = (ranch.add_collar(name, "cows", FirmwareVersion(3, 0, 1)) for name in ("7/22", "Luna"))
    ranch.move_herd("cows", "Home")
    ranch.deliver_fences()
    for is_pulse in [False] * 40 + [True] * PULSE_LIMIT:
        stubborn.give_stimulus(is_pulse)
    for name in "7/22", "Luna":
        ranch.send_uplink(name)
    wait_until(lambda: ranch.call_api("GET", "/stimuli")["total"]["pulse_count"] == PULSE_LIMIT)
    ranch.sign_in(phone, role="viewer")
    follow_link(phone, "cows", "Welfare")
    panel = phone.locator(".panel")
    expect(panel).to_contain_text("40 cues")
    downed.motionless_since = -MOTIONLESS_LIMIT_S  # The open page must learn of this.
    ranch.send_uplink("Luna")
    for text in (
        "cows · 40 cues · 30 pulses",
        "cows · Not reported",
        "Has not moved for",
        "At its pulse limit",
    ):
        expect(panel).to_contain_text(text)
    expect(phone.get_by_role("img", name="Cues and pulses per animal and day")).to_be_visible()
    check_screen(phone, "welfare")
    pulse_counts = {
        row["animal_id"]: row["pulse_count"] for row in download_rows(phone) if row["pulse_count"]
    }
    assert pulse_counts == {"7/22": "30", "Luna": "0"}
    phone.get_by_role("link", name="40 cues").click()
    expect(panel).to_contain_text("Welfare of 7/22")
    expect(panel).to_contain_text("40 cues · 30 pulses")
    check_screen(phone, "animal-welfare")
    follow_link(phone, "More", "Welfare")
    phone.get_by_label("Herd").select_option("bulls")
    expect(panel).to_contain_text("Collars with older firmware do not count")
    expect(phone.locator(".chart")).to_have_count(0)


def test_the_chart_has_a_bar_for_each_day_and_marks_those_without_counts(ranch, phone):
    counts = [(20, 12), (16, 6), None, (12, 2), (0, 0), (10, 1), (8, 0)]
    record = ranch.call_api("GET", "/stimuli")
    record["items"] = [
        record["items"][0]
        | {"date": f"2030-05-0{index + 1}", "is_reported": True, "counted_animal_count": 2 if each else 0}
        | dict(zip(("cue_count", "pulse_count"), each or (None, None), strict=True))
        for index, each in enumerate(counts)
    ]
    record["total"] |= {"cue_count": 66, "pulse_count": 21, "is_reported": True}
    record["learning"] = {"state": "learned", "first_pulse_ratio": 0.6, "latest_pulse_ratio": 0}
    phone.route("**/stimuli?*", lambda route: route.fulfill(json=record))
    ranch.sign_in(phone)
    follow_link(phone, "More", "Welfare")
    expect(phone.locator(".notice.good")).to_contain_text("60% of the cues at first, and 0% lately")
    bars = phone.locator(".chart rect.pulses")
    assert bars.evaluate_all("bars => bars.map((bar) => bar.getAttribute('height'))") == [
        "60",
        "30",
        "10",
        "0",
        "5",
        "0",
    ]
    expect(phone.locator(".chart rect.unknown")).to_have_count(1)
    check_screen(phone, "welfare-chart")


def test_a_farmer_and_the_staff_find_collars_by_firmware_and_battery(ranch, phone):
    ranch.add_collar("Luna", "cows", FirmwareVersion(3, 9, 7))
    ranch.send_uplink("Luna")
    ranch.send_uplink("Bella", battery_percent=12)
    wait_until(lambda: all(ranch.get_collar(name)["protocol"] for name in ("Luna", "Bella")))
    ranch.sign_in(phone)
    follow_link(phone, "More", "Collars")
    expect(phone.locator(".row")).to_contain_text(["BellaIts battery is weak"])
    check_screen(phone, "inventory")
    assert [row["battery_percent"] for row in download_rows(phone)] == ["12"]
    phone.goto(f"{ranch.console_url}#token={ranch.admin_token}")
    expect(phone.get_by_role("heading", name="Cooperative")).to_be_visible()
    follow_link(phone, "More", "Collars")
    phone.get_by_role("combobox").select_option(label="Firmware 3.9.7")
    expect(phone.locator(".row strong")).to_have_text(["Luna"])
    check_screen(phone, "fleet-inventory")
    follow_link(phone, "Luna")
    expect(phone.locator(".facts").first).to_contain_text("Firmware3.9.7")


def test_a_stolen_collar_is_shown_where_it_was_last_heard(ranch, phone):
    ranch.sign_in(phone)
    follow_link(phone, "Animals", "Bella")
    click_button(phone, "Mark as stolen")
    confirm_dialog(phone, "Mark as stolen")
    ranch.send_uplink("Bella", (900, 900))
    wait_until(lambda: ranch.get_collar("Bella")["position"])
    phone.reload()
    expect(phone.locator(".card")).to_contain_text(f"{ranch.get_collar('Bella')['position']['latitude']:.5f}")
    check_screen(phone, "stolen")
    assert [row["animal_id"] for row in download_rows(phone)] == ["Bella"]
    position, path = ranch.get_collar("Bella")["position"], f"/collars/{ranch.dev_euis['Bella']}/positions"
    wait_until(lambda: position in [item["position"] for item in ranch.call_api("GET", path)["items"]])
    follow_link(phone, "Track")
    expect(phone.locator(".panel")).to_contain_text("Position at")
    phone.go_back()
    click_button(phone, "Stop recording")
    confirm_dialog(phone, "Stop recording")
    expect(phone.locator(".panel")).to_contain_text("No collar is marked as stolen")
