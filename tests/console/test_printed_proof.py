import re

import pytest
from playwright.sync_api import expect

from tests.support.browser import check_screen, click_button, follow_link


def test_printed_proof_has_a_true_scale_a_north_arrow_and_verification_steps(ranch, desktop):
    ranch.move_herd("cows", "Home")  # This paddock is 400 m wide.
    ranch.deliver_fences()
    ranch.sign_in(desktop)
    follow_link(desktop, "cows", "History and proof")
    desktop.get_by_text("Download a proof").click()
    with desktop.expect_download() as download:
        click_button(desktop, "Printable proof")
    proof = desktop.context.new_page()
    proof.set_content(download.value.path().read_text())
    check_screen(proof, "proof")
    expect(proof.locator("svg .label", has_text="Home")).to_be_visible()
    expect(proof.locator(".scale text")).to_have_text([re.compile(r"^\d+ m$"), "N"])
    bar_m = int(proof.locator(".scale text").first.text_content().split()[0])
    fence_width, bar_width = proof.locator(".fence, .scale-bar").evaluate_all(
        "paths => paths.map((path) => path.getBBox().width * path.getCTM().a)"
    )
    assert bar_m * fence_width / bar_width == pytest.approx(400, rel=0.01)
    expect(proof.locator("footer")).to_contain_text(re.compile("cuesta proof key.*--public-key", re.DOTALL))


def test_an_animals_history_shows_its_escape_and_return(ranch, page):
    ranch.move_herd("cows", "Home")
    ranch.deliver_fences()
    ranch.send_uplink("Bella", offset_m=(-200, 100))
    ranch.send_uplink("Bella")
    ranch.sign_in(page)
    follow_link(page, "Animals", "Bella", "History and proof")
    row = page.locator(".row", has_text="Outside its fence")
    expect(row).to_contain_text(re.compile(r"At -?\d+\.\d{5}, .*Back inside at -?\d+\.\d{5}, "))
    check_screen(page, "animal-escape-history")
