import pytest

from tests.support.api import create_sample_ranch, run_api_in_thread


@pytest.fixture(scope="session")
def server(create_database):
    with run_api_in_thread(create_database()) as running_server:
        yield running_server


@pytest.fixture
async def ranch(server):
    async with create_sample_ranch(server) as sample:
        yield sample


@pytest.fixture
async def other_ranch(server):
    async with create_sample_ranch(server) as sample:
        yield sample
