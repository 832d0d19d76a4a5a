import pytest

from tests.support.browser import CHROMIUM_PATH, DESKTOP, PHONE, launch_browser, open_page


# Playwright occupies the thread's event loop, so the browser must close before another module's async tests.
@pytest.fixture(scope="module")
def browser():
    if CHROMIUM_PATH is None:
        pytest.skip("the console's tests need chromium on PATH")
    with launch_browser() as running_browser:
        yield running_browser


@pytest.fixture
def page(browser):
    with open_page(browser, DESKTOP) as desktop_page:
        yield desktop_page


@pytest.fixture
def phone(browser):
    with open_page(browser, PHONE) as phone_page:
        yield phone_page
