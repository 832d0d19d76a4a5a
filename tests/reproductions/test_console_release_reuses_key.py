"""PLAN14: nothing refuses a release, and it removes every fence. API13.

Steps: on the console's Emergency page, a farmer presses "Release all animals". The release is saved, but
its responses are lost, and she presses Stop (or waits 45 s). The page then shows the release's progress,
and stays open. A colleague undoes the release. Later she presses "Release all animals" again, on a
healthy connection.
Expected: the ranch is released.
Bug: the form sends the first release's Idempotency-Key, the server replays that release, and nothing is
saved. The page shows no error, and the collars keep their fence.
Control: no response is lost.
"""

from playwright.sync_api import expect

from tests.reproductions.support.console import click_button, drop_write_responses, open_console
from tests.reproductions.support.ranch_actions import create_fenced_ranch
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch = create_fenced_ranch(cluster)
    with open_console(ranch, "release") as page:
        if IS_CONTROL:
            click_button(page, "Release all animals")
        else:
            with drop_write_responses(page):
                click_button(page, "Release all animals")
                click_button(page, "Stop")
                expect(page.get_by_text("Still trying")).to_have_count(0)
        expect(page.get_by_role("button", name="Undo the release")).to_be_visible()
        ranch.call_api("POST", "/release/undo")
        ranch.wait_until_ready()
        with page.expect_response(lambda response: response.request.method == "POST") as response:
            click_button(page, "Release all animals")
        ranch.exchange_frames(5)
        if not ranch.get_herd()["is_released"]:
            yield (
                f"the second release got {response.value.status}, but is_released=False and "
                f"is_enforcing={ranch.animals[0].is_enforcing(build_paddock(0))}; "
                f"errors on the page: {page.locator('[role=alert]').all_inner_texts()}"
            )


def test_console_release_reuses_key(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
