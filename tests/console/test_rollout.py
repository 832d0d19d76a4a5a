"""The console against `cuesta demo --interactive`: a real cluster with a simulated fleet."""

import re
import signal
import subprocess
import sys

import pytest
from playwright.sync_api import expect

from tests.support.browser import CORNERS, click_button, drag_first_corner, draw_ring, follow_link, send_move

ROLLOUT_TIMEOUT_MS = 240_000


@pytest.fixture
def sign_in_link(browser):
    command = [sys.executable, "-u", "-m", "cuesta", "demo", "--interactive"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield next(word for line in process.stdout for word in line.split() if "#token=" in word)
        finally:
            process.send_signal(signal.SIGINT)
            process.communicate()


def test_every_collar_confirms_a_fence_redrawn_in_mid_rollout(sign_in_link, desktop):
    page = desktop
    page.goto(sign_in_link)
    page.locator("a.row").first.click()
    page.locator("a.card").first.click()
    assert "token" not in page.url

    follow_link(page, "Move herd")
    draw_ring(page, CORNERS)
    send_move(page)
    expect(page.locator(".gate")).to_contain_text("Keep the gate closed")
    expect(page.locator(".gate .detail").first).not_to_have_text(
        re.compile(": 0 of"), timeout=ROLLOUT_TIMEOUT_MS
    )

    follow_link(page, "Move herd")
    page.get_by_role("combobox").select_option(label="Adjust the current fence")
    drag_first_corner(page, 30, 25)
    with page.expect_response(lambda response: "/edits?expected_changes" in response.url) as saved:
        send_move(page)
    expect(page.locator(".gate")).to_contain_text("Keep the gate closed")
    expect(page.locator(".gate")).to_contain_text("You may open the gate", timeout=ROLLOUT_TIMEOUT_MS)

    edits_url = saved.value.url.partition("?")[0]
    options = {
        "headers": {"Authorization": saved.value.request.headers["authorization"]},
        "params": {"herd_id": saved.value.request.post_data_json["herd_id"], "limit": 10_000},
    }
    redrawn, drawn, *_ = page.request.get(edits_url, **options).json()["items"]
    collars = page.request.get(edits_url.replace("/edits", "/collars"), **options).json()["items"]
    assert 0 < drawn["progress"]["confirmed"] < len(collars)
    assert {(each["status"], each["confirmed_version"]) for each in collars} == {
        ("synced", redrawn["version"])
    }
    corners, original_corners = (
        set(map(tuple, edit["geometry"]["coordinates"][0])) for edit in (redrawn, drawn)
    )
    assert (len(corners), len(corners - original_corners)) == (len(CORNERS), 1)

    follow_link(page, "History and proof")
    page.get_by_text("Download a proof").click()
    with page.expect_download() as download:
        click_button(page, "Signed proof")
    assert redrawn["id"] in download.value.path().read_text()
