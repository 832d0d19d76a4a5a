"""Fixtures that provide real PostgreSQL servers and clusters."""

import itertools

import pytest

from cuesta.cluster.local import ClusterConfig, LocalCluster
from tests.support.cluster import execute_statement, run_cluster_in_thread

# These take minutes, much of it waiting, so a parallel run starts them first.
SLOW_FILES = (
    "test_schemathesis.py",
    "test_chaos.py",
    "test_planted_defects.py",
    "test_scenarios.py",
    "test_replication.py",
)


def pytest_collection_modifyitems(items):
    items.sort(key=lambda item: (item.path.name not in SLOW_FILES, item.path.parent.name != "system"))


@pytest.fixture(scope="session")
def postgres(tmp_path_factory):
    """Provide a LocalDatabase with one server, shared by the tests of a worker process."""
    config = ClusterConfig(tmp_path_factory.mktemp("postgres"), node_count=0, database_node_count=1)
    with run_cluster_in_thread(config) as cluster:
        # No test cuts this server's power, and its checkpoints would sync every test database.
        for statement in ("ALTER SYSTEM SET fsync = off", "SELECT pg_reload_conf()"):
            execute_statement(cluster.database.nodes[0].superuser_url, statement)
        yield cluster.database


@pytest.fixture(scope="session")
def create_database(postgres):
    """Provide a function that creates an empty database and returns its URL."""
    names = (f"test_{index}" for index in itertools.count())

    def create_empty_database():
        name = next(names)
        execute_statement(postgres.nodes[0].superuser_url, f"CREATE DATABASE {name} OWNER cuesta")
        return f"{postgres.url.rpartition('/')[0]}/{name}"

    return create_empty_database


@pytest.fixture
def database_url(create_database):
    """Provide the URL of an empty database."""
    return create_database()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Provide two backend nodes behind nginx, shared by a module.

    Tests of faults start their own LocalCluster.
    """
    config = ClusterConfig(tmp_path_factory.mktemp("cluster"), node_count=2, database_node_count=1)
    with run_cluster_in_thread(config) as running_cluster:
        yield running_cluster


@pytest.fixture
async def replicated_store(tmp_path):
    """Provide a partitionable LocalCluster with three database nodes and no backend node."""
    async with LocalCluster(ClusterConfig(tmp_path / "store", node_count=0, partitionable=True)) as store:
        yield store
