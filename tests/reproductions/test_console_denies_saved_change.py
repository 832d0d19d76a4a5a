"""API13 and B1: the console reports a change's outcome truthfully.

Steps: a farmer presses "Remove fence". The request is saved, and the phone goes offline before the
response. She presses Stop (or waits 45 s), reads "may or may not have been saved", and presses the button
again while still offline.
Expected: the outcome is still unknown.
Bug: "Not sent: there was no connection. Nothing has changed.", although the herd has lost its fence.
Control: the phone goes offline before the first request.
"""

import contextlib

from playwright.sync_api import expect

from tests.reproductions.support.console import click_button, drop_write_responses, open_console
from tests.reproductions.support.ranch_actions import create_fenced_ranch
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch = create_fenced_ranch(cluster)
    with open_console(ranch, "herd/cows") as page:
        click_button(page, "Remove fence")
        dialog = page.get_by_role("dialog")
        expect(dialog.get_by_role("button", name="Remove fence")).to_be_visible()
        page.context.set_offline(IS_CONTROL)
        for attempt_index in range(2):
            with contextlib.nullcontext() if IS_CONTROL or attempt_index else drop_write_responses(page):
                click_button(dialog, "Remove fence")
                click_button(dialog, "Stop")
                expect(dialog.get_by_role("alert")).not_to_be_empty()
                page.context.set_offline(True)
        message = dialog.get_by_role("alert").inner_text()
    if "Nothing has changed" in message and ranch.get_herd()["current_edit"]["geometry"] is None:
        yield f"the fence is removed, but the console says {message!r}"


def test_console_denies_saved_change(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
