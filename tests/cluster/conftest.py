import functools

import pytest

from cuesta.cluster.local import ClusterConfig
from tests.support.cluster_echo import ECHO_COMMAND


@pytest.fixture(scope="module")
def create_config(tmp_path_factory):
    """Builds configurations with mock backend nodes. A module's tests share the initialized database."""
    data_directory = tmp_path_factory.mktemp("cluster")
    return functools.partial(
        ClusterConfig, data_directory, database_node_count=1, backend_command=ECHO_COMMAND
    )
