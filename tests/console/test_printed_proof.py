import re

import pytest
from playwright.sync_api import expect

from tests.support.browser import check_screen, click_button, confirm_dialog, follow_link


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


def test_a_history_does_not_end_an_escape_or_a_fence_without_a_report(ranch, page):
    ranch.move_herd("cows", "Home")
    ranch.deliver_fences()
    ranch.send_uplink("Bella", offset_m=(-200, 100))
    ranch.move_herd("cows", "Hill")
    ranch.call_api("PATCH", "/herds/cows", id="heifers")
    ranch.call_api("POST", "/collars/Bella/replace", dev_eui=f"F{ranch.dev_euis['Bella'][1:]}")
    ranch.sign_in(page)
    follow_link(page, "Animals", "Bella", "History and proof")
    expect(page.locator(".row", has_text="Outside its fence")).to_contain_text("Its end is unknown")
    expect(page.locator(".row", has_text="no report covers this time").first).to_contain_text("Now")
    expect(page.locator(".row", has_text="Home")).not_to_contain_text("Now")
    check_screen(page, "replaced-collar-history")
    follow_link(page, "Animals", "Canción", "History and proof")
    expect(page.locator(".row", has_text="Home")).to_contain_text(re.compile("Now.*Due until"))
    expect(page.locator(".row", has_text="Hill")).to_contain_text("Not confirmed")
    check_screen(page, "kept-fence-history")


def test_a_corrected_ear_tag_keeps_the_history(ranch, page):
    ranch.move_herd("cows", "Home")
    ranch.deliver_fences()
    ranch.send_uplink("Bella", offset_m=(-200, 100))
    ranch.sign_in(page)
    follow_link(page, "Animals", "Bella")
    click_button(page, "Correct ear tag")
    page.get_by_label("New ear tag").fill("Bela")
    click_button(page.get_by_role("dialog"), "Review")
    expect(page.get_by_role("dialog")).to_contain_text("keeps its collar and its history")
    confirm_dialog(page, "Save")
    expect(page.get_by_role("heading", name="Bela")).to_be_visible()
    follow_link(page, "History and proof")
    expect(page.locator(".row", has_text="Outside its fence")).to_contain_text("Now")


def test_a_printed_proof_opens_with_the_held_fences_after_a_change_of_herd_in_a_handover(ranch, desktop):
    ranch.move_herd("bulls", "River")
    ranch.move_herd("cows", "Home")
    ranch.deliver_fences()
    ranch.move_herd("cows", "Hill")
    ranch.deliver_fences()
    ranch.call_api("POST", "/herds/bulls/collars", dev_euis=["Bella"])
    headers = {"Authorization": f"Bearer {ranch.admin_token}"}
    url = ranch.console_url.replace("/console/", f"/v1/ranches/{ranch.id}/proof.html?animal_id=Bella")
    desktop.set_content(desktop.request.get(url, headers=headers).text())
    check_screen(desktop, "proof-of-a-regrouping")

    expected_names = ["1: Home (not due in", "2: Hill (not due in", "3: River (no collar confirmed it)"]
    expect(desktop.locator("figcaption .key-fence")).to_contain_text(expected_names)
    strokes = desktop.locator("figure path.fence").evaluate_all(
        "paths => paths.map((path) => getComputedStyle(path).stroke)"
    )
    assert len(set(strokes)) == 3
    row_versions = desktop.locator(".assignments td:nth-child(3)").all_inner_texts()
    expect(desktop.locator("h2:has(.key-fence)")).to_contain_text(
        [f"Version {version}:" for version in row_versions]
    )


def test_a_herds_history_names_the_animals_that_left(ranch, page):
    ranch.move_herd("cows", "Home")
    ranch.call_api("DELETE", "/collars/Bella")
    ranch.call_api("POST", "/collars/Canción/replace", dev_eui=f"F{ranch.dev_euis['Canción'][1:]}")
    ranch.sign_in(page)
    follow_link(page, "cows", "History and proof")
    expect(page.locator(".row")).to_contain_text(["New collar for Canción", "Left the herd: Bella"])
