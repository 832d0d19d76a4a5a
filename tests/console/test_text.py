"""The console's languages, and users' text in it."""

import re

import pytest
from playwright.sync_api import expect

from tests.console.test_catalogs import TRANSLATIONS
from tests.support.browser import (
    DESKTOP,
    PHONE,
    check_screen,
    click_button,
    follow_link,
    open_page,
    start_move,
)
from tests.support.console_ranch import get_dawn, run_backend_in_thread

MARKUP = "<img src=x onerror=alert(1)>"
FORMULA = "=SUM(A1:A9)"
ENGLISH_WORDS, SPANISH_WORDS = (
    set(re.findall(r"[^\W\d]+", re.sub(r"\{\w+\}", "", " ".join(texts)).lower()))
    for texts in zip(*TRANSLATIONS, strict=True)
)
# This matches the names in the tests' ranches.
UNTRANSLATED_TEXT = re.compile(r"ranch-\d+(-gateway)?|gateway-\d+|\b(Home|Hill|River|cows|bulls)\b")


@pytest.fixture(scope="module")
def backend(tmp_path_factory):
    """The cooperative's pages would show the English names in other modules' ranches."""
    with run_backend_in_thread(tmp_path_factory.mktemp("console-text")) as harness:
        yield harness


def list_english_words(page):
    """Return the English words of the page, also in closed sections, in tooltips and for screen readers."""
    texts = page.evaluate("""() => [...document.querySelectorAll("title, body *")].flatMap((element) => [
        ...["aria-label", "title", "placeholder"].map((name) => element.getAttribute(name) ?? ""),
        ...[...element.childNodes].map((node) => node.data ?? ""),
    ])""")
    words = re.findall(r"\b[^\W\d]{2,}\b", UNTRANSLATED_TEXT.sub("", " ".join(texts)).lower())
    return sorted(ENGLISH_WORDS.intersection(words) - SPANISH_WORDS)


def list_routes(page, table_name):
    script = """name => import(new URL("pages/routes.js", [...document.scripts].at(-1).src))
        .then((module) => Object.keys(module[name]))"""
    return page.evaluate(script, table_name)


def check_spanish_page(page, name):
    expect(page.locator(".panel *").first).to_be_attached()
    expect(page.locator(".loading")).to_have_count(0)
    assert list_english_words(page) == [], name
    check_screen(page, f"es-{name}")


@pytest.mark.parametrize("device", [PHONE, DESKTOP], ids=["phone", "desktop"])
def test_every_page_is_in_spanish_for_a_spanish_browser(browser, ranch, device):
    ranch.move_herd("cows", "Home")
    ranch.move_herd("cows", "Hill", activate_at=get_dawn(2).isoformat())
    ranch.call_api("POST", "/edits", herd_id="bulls", paddock_id="River")
    ranch.deliver_fences()
    ranch.send_uplink("Bella")
    ranch.put_feature("hazards/road", "Carretera", (0, 500, 400, 510))
    dev_eui = ranch.dev_euis["Bella"]
    texts_by_route = {
        "herds": "Rebaños listos",
        "herd/cows": "Puede abrir el paso a Home",
        "herd/bulls": "Administrador",
        "history/bulls": "Administrador",
        "animal-history/Toro": "Administrador",
        "plan/cows": "Guardado en 2 de 2",
        "move/cows": "Revisar traslado",
        "history/cows": "Cerca cambiada",
        "release": "Liberar a todos los animales",
        "animals": "4 animales",
        f"animal/{dev_eui}": "Próximo traslado",
        f"pen/{dev_eui}": "Apartar a Bella",
        "animal-history/Bella": "Confirmada el",
        "paddocks": "Añadir parcela",
        "grazing": "En uso: 2 animales",
        "grazing/Home": "días-animal/ha",
        f"track/{dev_eui}": "Se conservan las posiciones",
        "track-retention": "no caduca",
        "gateways": "Sin cola",
        "notifications": "Añadir destino",
        "people": "Ganadero",
        "collar-import": "Vista previa",
        "feature/hazard": "Una línea",
        "paddock-import": "GeoPackage",
        f"gateway/{ranch.gateway_id}": "Sin cola",
        f"gateway-editor/{ranch.gateway_id}": "Nombre",
        "more": "Avisos",
        "welfare": "No comunicado",
        "animal-welfare/Bella": "firmware antiguo",
        "inventory": "Protocolo 2",
        "stolen": "Ningún collar",
        "devices": "ispositivo",
        "access-log": "Administrador",
    }
    with open_page(browser, device, locale="es-ES") as page:
        page.goto(f"{ranch.console_url}#token={ranch.admin_token}")
        expect(page.get_by_role("heading", name="Cooperativa")).to_be_visible()
        for route, expected in texts_by_route.items():
            page.goto(f"{ranch.console_url}#/ranches/{ranch.id}/{route}")
            expect(page.locator(".panel")).to_contain_text(expected)
            check_spanish_page(page, route.partition("/")[0])
        assert {route.partition("/")[0] for route in texts_by_route} == set(list_routes(page, "RANCH_ROUTES"))
        for route in set(list_routes(page, "COOPERATIVE_ROUTES")) - {"gateway", "gateway-editor"}:
            page.goto(f"{ranch.console_url}#/{route}")
            page.reload()
            check_spanish_page(page, f"cooperative-{route}")


@pytest.mark.parametrize(("failure_count", "expected"), [(1, "Rebaños"), (None, "Herds")])
def test_console_opens_although_its_catalog_request_fails(browser, ranch, failure_count, expected):
    with open_page(browser, PHONE, locale="es-ES") as page:
        page.route("**/es/console.json", lambda route: route.fulfill(status=503), times=failure_count)
        page.goto(f"{ranch.console_url}#token={ranch.create_token()['token']}")
        expect(page.get_by_role("link", name=expected, exact=True)).to_be_visible()


@pytest.mark.parametrize("device", [PHONE, DESKTOP], ids=["phone", "desktop"])
def test_damaged_files_are_explained_in_spanish(browser, ranch, device):
    with open_page(browser, device, locale="es-ES") as page:
        page.goto(f"{ranch.console_url}#token={ranch.create_token()['token']}")
        follow_link(page, "Parcelas")
        page.locator(".panel [href$=paddock-import]").click()
        for name, content, expected in [
            ("a.csv", b'lat,lon\n"1,2', "Línea 2 · Faltan unas comillas"),
            ("b.csv", b"lat,lon\n1,2\n1,2,3", "Línea 3 · Hay más valores"),
            ("c.kml", b"<kml>\n<a></kml>", "Línea 2 · El archivo está dañado"),
            ("d.zip", b"PK", re.compile("^El archivo está dañado")),
        ]:
            page.locator("[type=file]").set_input_files(
                {"name": name, "mimeType": "text/plain", "buffer": content}
            )
            click_button(page, "Vista previa")
            expect(page.locator("form [role=alert]")).to_contain_text(expected)
            check_spanish_page(page, "damaged-file")


def test_markup_and_formulas_stay_text(ranch, desktop):
    ranch.call_api("PUT", "", name=MARKUP)
    for animal_id in (MARKUP, FORMULA):
        ranch.add_collar(animal_id, herd_id=MARKUP)
    for path in ("paddocks/markup", "hazards/markup"):
        ranch.put_feature(path, MARKUP, (0, 400, 400, 700))
    ranch.sign_in(desktop, name=MARKUP)

    def assert_shown_as_text(selector):
        expect(desktop.locator(selector).filter(has_text=MARKUP).first).to_be_visible()
        assert desktop.locator("img[src=x]").count() == 0

    start_move(desktop, MARKUP, MARKUP)
    click_button(desktop, "Review move")
    assert_shown_as_text(".notice")
    click_button(desktop, "Send to")
    for selector in ("h1", "h2", ".facts", ".row", ".fence-label", ".feature-label"):
        assert_shown_as_text(selector)

    follow_link(desktop, "Animals")
    desktop.get_by_role("searchbox").fill("=sum")
    expect(desktop.locator(".row")).to_have_text([re.compile(re.escape(FORMULA) + "Never heard")])
    with desktop.expect_download() as download:
        click_button(desktop, "Export CSV")
    assert f'"\'{FORMULA}"' in download.value.path().read_text(encoding="utf-8")


def test_the_chosen_language_outlasts_a_reload(ranch, phone):
    ranch.sign_in(phone)
    follow_link(phone, "More")
    phone.get_by_label("Language").select_option(label="Español")
    expect(phone.get_by_label("Idioma")).to_have_value("es")
    phone.reload()
    phone.get_by_label("Idioma").select_option(label="English")
    expect(phone.get_by_label("Language")).to_have_value("en")
