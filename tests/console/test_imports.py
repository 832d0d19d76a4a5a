"""File imports in the console."""

import random

from playwright.sync_api import expect

from tests.support.browser import click_button, follow_link
from tests.support.console_ranch import ORIGIN, PADDOCKS
from tests.support.paddock_files import make_geojson
from tests.support.shapes import make_polygon, make_star


def upload_file(page, name, content):
    page.get_by_label("File").set_input_files({"name": name, "mimeType": "text/plain", "buffer": content})


def test_simplified_import_is_saved_only_on_approval(ranch, page):
    ranch.sign_in(page)
    follow_link(page, "Paddocks")
    follow_link(page, "Import file")
    circle = make_polygon(make_star(random.Random(1), 90, 400, variation=0), origin=ORIGIN)
    upload_file(page, "farm.geojson", make_geojson({"Pivot": circle}))
    click_button(page, "Preview")
    expect(page.get_by_text("Simplified from 90 corners, losing")).to_be_visible()
    click_button(page, "Save 1 paddock")
    assert len(ranch.list_items("paddocks")) == len(PADDOCKS)
    page.get_by_label("Use the simplified boundaries").check()
    click_button(page, "Save 1 paddock")
    expect(page.get_by_role("link", name="Pivot")).to_be_visible()


def test_collar_import_reports_the_bad_line(ranch, page):
    ranch.sign_in(page)
    follow_link(page, "Animals")
    follow_link(page, "Import collars")
    for dev_eui, expected in [("7.0E+15", "Line 2: dev_eui"), ("70B3D57ED0000001", "Imported 1 collar")]:
        upload_file(page, "collars.csv", f"DevEUI,Herd\n{dev_eui},calves".encode())
        click_button(page, "Import collars")
        expect(page.get_by_text(expected)).to_be_visible()
