"""The console's languages, and users' text in it."""

import re

import pytest
from playwright.sync_api import expect

from tests.support.browser import (
    DESKTOP,
    PHONE,
    check_screen,
    click_button,
    follow_link,
    open_page,
    start_move,
)
from tests.support.console_ranch import get_dawn

MARKUP = "<img src=x onerror=alert(1)>"
FORMULA = "=SUM(A1:A9)"


@pytest.mark.parametrize("device", [PHONE, DESKTOP], ids=["phone", "desktop"])
def test_every_page_is_in_spanish_for_a_spanish_browser(browser, ranch, device):
    ranch.move_herd("cows", "Home")
    ranch.move_herd("cows", "Hill", activate_at=get_dawn(2).isoformat())
    ranch.deliver_fences()
    dev_eui = ranch.dev_euis["Bella"]
    texts_by_route = {
        "herds": "Rebaños listos",
        "herd/cows": "Puede abrir el paso a Home",
        "plan/cows": "Guardado en 2 de 2",
        "move/cows": "Revisar traslado",
        "history/cows": "Cerca cambiada",
        "release": "Liberar a todos los animales",
        "animals": "4 animales",
        f"animal/{dev_eui}": "Próximo traslado",
        f"pen/{dev_eui}": "Apartar a Bella",
        "animal-history/Bella": "Confirmada el",
        "paddocks": "Añadir parcela",
        "gateways": "Sin cola",
        "notifications": "Añadir destino",
        "people": "Ganadero",
    }
    with open_page(browser, device, locale="es-ES") as page:
        page.goto(f"{ranch.console_url}#token={ranch.admin_token}")
        expect(page.get_by_role("heading", name="Cooperativa")).to_be_visible()
        for route, expected in texts_by_route.items():
            page.goto(f"{ranch.console_url}#/ranches/{ranch.id}/{route}")
            expect(page.locator(".panel")).to_contain_text(expected)
            assert not re.search(r"(?i)\b(the|of|fence|herds?|collars|ago)\b", page.inner_text("body"))
            check_screen(page, f"es-{route.partition('/')[0]}")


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
