import pytest

from tests.support.api import create_sample_ranch, run_api_in_thread
from tests.support.plans import Farmer
from tests.support.risks import BETWEEN_A_AND_B, deliver_plan


@pytest.fixture(scope="module")
def server(create_database):
    with run_api_in_thread(create_database()) as running_server:
        yield running_server


@pytest.fixture
async def farmer(server):
    """The herd's three collars have confirmed paddock A."""
    async with create_sample_ranch(server) as ranch:
        farmer = await Farmer(ranch).save_paddocks()
        farmer.first_edit = await farmer.move("A")
        await farmer.deliver(round_count=1)
        yield farmer


@pytest.fixture
async def prepare_ranch(farmer):
    """Paddock AB joins A and B, and the collars speak protocol 2."""
    await farmer.send("PUT", "/paddocks/AB", {"name": "AB", "geometry": BETWEEN_A_AND_B})
    await deliver_plan(farmer)


@pytest.fixture
async def neighbour(server):
    async with create_sample_ranch(server) as ranch:
        yield await Farmer(ranch).save_paddocks()


@pytest.fixture
def collars(farmer):
    return farmer.ranch.dev_euis
