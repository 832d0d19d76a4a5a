"""The load generator's final verification accounts for an edit whose response was lost."""

from random import Random
from unittest.mock import patch

import pytest

from cuesta.bench.farmers import Farmers
from cuesta.bench.fleet import Fleet
from cuesta.bench.plan import HERD_SIZE, Traffic, plan_ranches
from cuesta.client.transport import Attempt, RetryPolicy, Transport, UnavailableError
from tests.support.api import ADMIN_TOKEN


async def test_a_saved_edit_without_a_response_makes_no_collar_wrong(server):
    transport = Transport([server.url], ADMIN_TOKEN, RetryPolicy(), None)
    send_request = transport.send_request

    async def lose_response(request):
        await send_request(request)
        raise UnavailableError(Attempt(request, server.url, 0, 0, error="timed out"))

    farmers = Farmers(transport, Fleet(plan_ranches(HERD_SIZE, seed=1), Traffic(), Random(1)), Random(1))
    await farmers.register_fleet()
    with patch.object(transport, "send_request", lose_response), pytest.raises(UnavailableError):
        await farmers.edit_random_herd()
    assert await farmers.verify_fleet() == []
    await transport.close()
