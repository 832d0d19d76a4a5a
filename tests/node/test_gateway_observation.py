from unittest.mock import AsyncMock, Mock

from cuesta.node.gateways.links import GatewayLinks


async def test_no_gateway_is_judged_until_collars_have_reported_after_an_outage_of_the_node(monkeypatch):
    storage = AsyncMock()
    clock = Mock()
    monkeypatch.setattr("cuesta.node.gateways.links.links", storage)
    ranches = Mock(gateways={}, list_owned=lambda: [Mock(ranch_id="north")])
    gateway_links = GatewayLinks(Mock(), ranches, AsyncMock(), clock)
    monkeypatch.setattr("cuesta.node.gateways.links.time", Mock(monotonic=clock.get_time))
    for now in [*range(0, 361, 30), *range(3600, 3961, 30)]:
        clock.get_time.return_value = now
        await gateway_links.poll_store()
    assert [call.args[1]["north"] for call in storage.announce_silence.call_args_list] == [360, 3960]
