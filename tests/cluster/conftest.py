import functools

import pytest
import pytest_asyncio

from cuesta.cluster.local import ClusterConfig, LocalCluster
from tests.support.cluster_echo import ECHO_COMMAND


@pytest.fixture(scope="module")
def create_config(tmp_path_factory):
    """Build configurations with mock backend nodes. A module's tests share the initialized database."""
    data_directory = tmp_path_factory.mktemp("cluster")
    return functools.partial(
        ClusterConfig, data_directory, database_node_count=1, backend_command=ECHO_COMMAND
    )


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def shared_store(tmp_path_factory):
    config = ClusterConfig(tmp_path_factory.mktemp("store"), node_count=0, partitionable=True)
    async with LocalCluster(config) as cluster:
        yield cluster


@pytest_asyncio.fixture(loop_scope="module")
async def store(shared_store):
    await shared_store.database.wait_until_healthy()
    return shared_store
