import pytest

from tests.support.browser import CHROMIUM_PATH, DESKTOP, PHONE, launch_browser, open_page
from tests.support.console_ranch import ConsoleRanch, run_backend_in_thread


# Playwright occupies the thread's event loop, so the browser must close before another module's async tests.
@pytest.fixture(scope="module")
def browser():
    if CHROMIUM_PATH is None:
        pytest.skip("the console's tests need chromium on PATH")
    with launch_browser() as running_browser:
        yield running_browser


@pytest.fixture
def desktop(browser):
    with open_page(browser, DESKTOP) as desktop_page:
        yield desktop_page


@pytest.fixture
def phone(browser):
    with open_page(browser, PHONE) as phone_page:
        yield phone_page


@pytest.fixture(params=["phone", "desktop"])
def page(request):
    """Run the test at both screen sizes."""
    return request.getfixturevalue(request.param)


# Other modules patch `time.monotonic`, which would suspend the timers of an event loop in another thread.
@pytest.fixture(scope="module")
def backend(tmp_path_factory):
    with run_backend_in_thread(tmp_path_factory.mktemp("console")) as harness:
        yield harness


@pytest.fixture
def empty_ranch(browser, backend):
    with browser.new_context() as context:
        ranch = ConsoleRanch(backend, context.request)
        yield ranch
        ranch.forget_fences()


@pytest.fixture
def ranch(empty_ranch):
    """Provide a ranch with two unfenced herds of two collars, and three paddocks."""
    empty_ranch.add_examples()
    return empty_ranch
