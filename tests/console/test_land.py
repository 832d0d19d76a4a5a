"""The pages of tracks, grazing and the boundary, at the size of a phone."""

import csv
import random
import time
from pathlib import Path

from playwright.sync_api import expect

from cuesta.protocol.fence import snap_point
from cuesta.storage.tracks.blocks import encode_entries
from cuesta.storage.tracks.writing import append_positions
from tests.support.browser import (
    CORNERS,
    check_screen,
    click_button,
    confirm_dialog,
    follow_link,
    press_map,
    start_move,
)
from tests.support.console_ranch import ORIGIN, get_dawn
from tests.support.shapes import convert_offset


def add_walk(ranch, animal_id, times, seed=1):
    """Add positions of a walk in the paddock Home."""
    generator, east_m, north_m, fixes = random.Random(seed), 150, 150, []
    for each in times:
        east_m = min(max(east_m + generator.gauss(0, 25), 10), 390)
        north_m = min(max(north_m + generator.gauss(0, 25), 10), 290)
        point = snap_point(*convert_offset(east_m, north_m, origin=ORIGIN))
        fixes.append((ranch.dev_euis[animal_id], each, point))
    entries = {ranch.id: (time.time(), encode_entries(fixes))}
    ranch.run_with_database(lambda database: append_positions(database, entries))


def backdate_history(ranch, age_s):
    """Make the collars' periods and all versions so far `age_s` older."""
    query = """
        WITH p AS (UPDATE periods SET started_at = started_at - $2 WHERE ranch_id = $1),
            r AS (UPDATE receipts SET received_at = received_at - $2 WHERE ranch_id = $1)
        UPDATE versions SET assigned_at = assigned_at - $2 WHERE ranch_id = $1
    """
    ranch.run_with_database(lambda database: database.commit(query, ranch.id, age_s))


def download_text(page, button_name):
    with page.expect_download() as download:
        click_button(page, button_name)
    return Path(download.value.path()).read_text("utf-8-sig")


def test_a_track_shows_its_gaps_and_the_fence_at_each_position(phone, ranch):
    dawn = get_dawn(-2)
    ranch.move_herd("cows", "Home")
    ranch.deliver_fences("Bella")
    start = dawn.timestamp()
    backdate_history(ranch, time.time() - start + 3600)
    add_walk(ranch, "Bella", [start + 300 * index for index in (*range(30), *range(54, 90))])
    ranch.move_herd("cows", "Hill")
    ranch.deliver_fences("Bella")
    ranch.sign_in(phone, role="viewer")
    follow_link(phone, "Animals", "Bella", "Track")
    phone.get_by_label("Last day").fill(dawn.date().isoformat())
    expect(phone.get_by_label("First day")).to_have_value(dawn.date().isoformat())
    expect(phone.get_by_text("No position for 2.1 h")).to_be_visible()
    expect(phone.locator(".track-line")).to_have_count(2)
    expect(phone.locator(".track-fence")).to_have_count(1)
    phone.get_by_label("Time").fill("1")
    expect(phone.locator(".facts")).to_contain_text("06:05FenceHome")
    check_screen(phone, "track")
    assert download_text(phone, "GPX").count("<trkseg>") == 2
    follow_link(phone, "Herds")
    expect(phone.locator(".track-line")).to_have_count(0)
    expect(phone.locator(".legend")).to_be_visible()


def test_grazing_shows_rest_records_and_where_the_animals_were(phone, ranch):
    ranch.move_herd("cows", "Home")
    backdate_history(ranch, 6 * 86_400)
    ranch.move_herd("cows", "Hill")
    backdate_history(ranch, 4 * 86_400)
    for seed, animal_id in enumerate(["Bella", "Canción"]):
        add_walk(ranch, animal_id, [time.time() - 9 * 86_400 + 300 * index for index in range(1000)], seed)
    ranch.sign_in(phone, role="viewer")
    follow_link(phone, "Paddocks", "Grazing")
    expect(phone.locator("a.row")).to_contain_text(
        ["HomeRested for 4 days1 animal-days/ha", "HillIn use: 2 animals", "RiverNo grazing on record"]
    )
    expect(phone.locator(".density-cell").first).to_be_visible()
    check_screen(phone, "grazing")
    follow_link(phone, "Home")
    expect(phone.get_by_text("cows · 2 animals")).to_be_visible()
    expect(phone.get_by_text("Each square is 20 m wide.")).to_be_visible()
    check_screen(phone, "grazing-paddock")
    [row] = csv.DictReader(download_text(phone, "Periods").splitlines())
    assert (row["paddock_id"], row["herd_id"], round(float(row["animal_days"]))) == ("Home", "cows", 12)


def test_an_owner_confirms_a_shorter_retention(phone, ranch):
    ranch.sign_in(phone, role="owner")
    follow_link(phone, "More", "Keeping tracks")
    phone.get_by_label("Days for which positions are kept").fill("7")
    check_screen(phone, "track-retention")
    click_button(phone, "Save")
    expect(phone.get_by_role("dialog")).to_contain_text("older than 7 days are deleted")
    assert ranch.call_api("GET", "/track-settings") == {"retention_days": 30}
    confirm_dialog(phone, "Delete")
    assert ranch.call_api("GET", "/track-settings") == {"retention_days": 7}


def test_a_drawn_boundary_warns_of_a_fence_beyond_it(phone, ranch):
    ranch.sign_in(phone)
    follow_link(phone, "Paddocks", "Add boundary")
    phone.get_by_label("Name").fill("North parcel")
    for corner in CORNERS[:3]:
        press_map(phone, *corner)
    click_button(phone, "Save boundary")
    expect(phone.locator(".ranch-boundary")).to_have_count(1)
    assert [each["name"] for each in ranch.list_items("boundaries")] == ["North parcel"]
    ranch.move_herd("bulls", "Home")
    start_move(phone, "cows", "Home")
    click_button(phone, "Review move")
    expect(phone.get_by_text("The fence reaches beyond the ranch's boundary.")).to_be_visible()
    expect(phone.get_by_text("The fence overlaps the fence of bulls.")).to_be_visible()
    check_screen(phone, "boundary-warning")
