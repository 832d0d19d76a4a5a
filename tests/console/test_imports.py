"""File imports in the console."""

import os
import random
import re

from playwright.sync_api import expect

from tests.support.api import allocate_dev_euis
from tests.support.browser import PHONE, check_screen, click_button, follow_link, open_page
from tests.support.console_ranch import ORIGIN, PADDOCKS
from tests.support.paddock_files import make_geojson
from tests.support.shapes import make_polygon, make_rectangle, make_star


def upload_file(page, name, content):
    page.locator("[type=file]").set_input_files({"name": name, "mimeType": "text/plain", "buffer": content})


def test_map_is_saved_with_the_chosen_kinds_and_only_on_approval(ranch, page):
    ranch.sign_in(page)
    follow_link(page, "Paddocks", "Import file")
    geometries = {
        "Pivot": make_polygon(make_star(random.Random(1), 90, 400, variation=0), origin=ORIGIN),
        "<b>Pond": make_polygon(make_rectangle(50, 50, 90, 90), origin=ORIGIN),
        "Trough": {"type": "Point", "coordinates": list(ORIGIN)},
    }
    upload_file(page, "farm.geojson", make_geojson(geometries))
    click_button(page, "Preview")
    expect(page.get_by_text("Simplified from 90 corners")).to_be_visible()
    expect(page.get_by_text("It lies inside Pivot")).to_be_visible()
    page.get_by_label("Import <b>Pond").select_option(label="As an exclusion zone")
    page.get_by_label("Import Trough").select_option(label="As a water point")
    click_button(page, "Update preview")
    expect(page.get_by_text("An exclusion zone of Pivot")).to_be_visible()
    check_screen(page, "map-import")
    click_button(page, "Save 2 shapes")
    assert len(ranch.list_items("paddocks")) == len(PADDOCKS)
    page.get_by_label("Use the repaired boundaries").check()
    click_button(page, "Save 2 shapes")
    expect(page.get_by_role("link", name="Trough")).to_be_visible()
    [pivot] = [paddock for paddock in ranch.list_items("paddocks") if paddock["name"] == "Pivot"]
    assert len(pivot["geometry"]["coordinates"]) == 2


def test_collar_list_with_a_chosen_column_and_a_bad_row_in_spanish(ranch, browser):
    first, second = allocate_dev_euis(2)
    content = f"Aparato;Lote;Peso\n{first};terneros;90\n7,0E+15;terneros;95\n{second};terneros;80".encode()
    with open_page(browser, PHONE, "es-ES") as page:
        page.goto(f"{ranch.console_url}#token={ranch.create_token()['token']}")
        follow_link(page, "Animales")
        page.locator("[href$=collar-import]").click()
        upload_file(page, "collares.csv", content)
        click_button(page, "Vista previa")
        page.get_by_label("Columna de los DevEUI").select_option("Aparato")
        click_button(page, "Vista previa")
        expect(page.get_by_text("«7,0E+15» no es un DevEUI")).to_be_visible()
        expect(page.get_by_text("Columnas ignoradas: Peso")).to_be_visible()
        check_screen(page, "collar-import")
        page.get_by_label("Línea 4").uncheck()
        click_button(page, "Actualizar vista previa")
        click_button(page, "Guardar 1 collar")
        page.wait_for_url("**/animals")
    assert [each["dev_eui"] for each in ranch.list_items("collars") if each["herd_id"] == "terneros"] == [
        first
    ]


def test_regrouping_asks_for_a_plan_and_for_the_removal_of_a_fence(ranch, desktop):
    collars = sorted(ranch.list_items("collars"), key=lambda collar: collar["herd_id"])
    fenced_id = collars[0]["herd_id"]
    unfenced_id = collars[-1]["herd_id"]
    ranch.move_herd(fenced_id, ranch.list_items("paddocks")[0]["id"])
    rows = (
        f"{each['animal_id']},{herd_id}"
        for each, herd_id in zip(collars, [unfenced_id, "mixed", "mixed"], strict=False)
    )
    ranch.sign_in(desktop)
    follow_link(desktop, "Animals", "Import collars")
    upload_file(desktop, "herds.csv", "\n".join(["Ear tag,Herd", *rows]).encode())
    click_button(desktop, "Preview")
    desktop.get_by_label("New herds follow the plan of").select_option(fenced_id)
    click_button(desktop, "Preview")
    desktop.get_by_label("Change the registered collars").check()
    click_button(desktop, "Save 3 collars")
    check_screen(desktop, "regrouping-import")
    assert ranch.get_collar(collars[0]["animal_id"])["herd_id"] == fenced_id
    desktop.get_by_label("Remove the fence of 1 animal").check()
    click_button(desktop, "Save 3 collars")
    desktop.wait_for_url("**/animals")
    assert ranch.get_collar(collars[0]["animal_id"])["herd_id"] == unfenced_id


def test_import_is_repeated_after_a_lost_response(ranch, desktop):
    def drop_response(route):
        route.fetch(post_data=content)  # Playwright does not forward the content of a file.
        route.abort()

    content = make_geojson({"Flat": make_polygon(make_rectangle(0, 700, 400, 900), origin=ORIGIN)})
    ranch.sign_in(desktop)
    follow_link(desktop, "Paddocks", "Import file")
    upload_file(desktop, "farm.geojson", content)
    click_button(desktop, "Preview")
    desktop.route(re.compile("expected_changes"), drop_response, times=1)
    click_button(desktop, "Save 1 shape")
    expect(desktop.get_by_role("link", name="Flat")).to_have_count(1)


def write_map_file(path, paddock_name, modified_at):
    geometry = make_polygon(make_rectangle(0, 700, 400, 900), origin=ORIGIN)
    path.write_bytes(make_geojson({paddock_name: geometry}))
    os.utime(path, (modified_at, modified_at))


def test_import_saves_the_previewed_content_of_a_file_that_changes_on_disk(ranch, desktop, tmp_path):
    path = tmp_path / "farm.geojson"
    ranch.sign_in(desktop)
    follow_link(desktop, "Paddocks", "Import file")
    write_map_file(path, "Selected", 1_000)
    desktop.locator("[type=file]").set_input_files(path)
    click_button(desktop, "Preview")
    click_button(desktop, "Other file")
    write_map_file(path, "Previewed", 2_000)
    click_button(desktop, "Preview")
    expect(desktop.get_by_text("Choose it again")).to_be_visible()

    desktop.locator("[type=file]").set_input_files(path)
    click_button(desktop, "Preview")
    expect(desktop.get_by_label("Import Previewed")).to_be_visible()
    write_map_file(path, "Unreviewed", 3_000)
    click_button(desktop, "Save 1 shape")
    expect(desktop.get_by_role("link", name="Previewed")).to_be_visible()
