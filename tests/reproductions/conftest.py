import pytest

from tests.reproductions.support.clusters import start_cluster


@pytest.fixture(scope="session")
def shared_cluster():
    """Provide one node and one database to the reproductions that cause no fault."""
    with start_cluster() as cluster:
        yield cluster
