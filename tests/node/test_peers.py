"""When an ingress or a node counts another node as live."""

from unittest.mock import Mock

import pytest

from cuesta.service.connections.messages import NodeStatus
from cuesta.service.membership.peers import Peers


def record_status(peers, address, is_database_unreachable):
    status = NodeStatus(address, True, 0, 0, False, 0, is_database_unreachable=is_database_unreachable)
    connection = peers.connections[address] = Mock(address=address, status=status, is_live=True)
    connection.withdraw_webhooks.return_value = []
    peers.handle_status(connection)
    return peers.get_live_addresses()


@pytest.mark.parametrize("is_node", [False, True])
def test_a_node_returns_from_a_partition_only_with_its_database_connections(is_node):
    peers = Peers(None, Mock(), None, None, lambda: is_node)
    if not is_node:
        record_status(peers, "other:1", is_database_unreachable=False)
    assert "returning:1" not in record_status(peers, "returning:1", is_database_unreachable=True)
    assert peers.get_statuses()["returning:1"] is None
    assert "returning:1" in record_status(peers, "returning:1", is_database_unreachable=False)


def test_a_node_returns_in_a_database_outage_and_no_node_leaves():
    peers = Peers(None, Mock(), None, None)
    for address in ("first:1", "second:1"):
        record_status(peers, address, is_database_unreachable=False)
    for address in ("first:1", "second:1", "returning:1"):
        assert address in record_status(peers, address, is_database_unreachable=True)
