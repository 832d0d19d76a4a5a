from datetime import UTC, datetime, timedelta

from cuesta.protocol.records import Condition
from tests.support.api import HERD_ID


async def test_a_herd_is_not_ready_while_a_collar_without_its_fence_cannot_prove_the_loss(ranch):
    await ranch.acknowledge_edit(await ranch.move_herd())
    await ranch.report_contact(ranch.dev_euis[0], age_s=-9, reported_version=0)  # It can be an old report.
    assert (await ranch.client.get_herd(HERD_ID)).readiness == "ready"
    await ranch.report_contact(
        ranch.dev_euis[0], age_s=-20, reported_version=0, condition=Condition.NOT_RECEIVING
    )
    assert (await ranch.client.get_herd(HERD_ID)).readiness == "needs_attention"


async def test_a_collar_that_was_never_heard_needs_attention_once_its_herd_does(ranch):
    async def count_animals_to_find():
        herd = await ranch.client.get_herd(HERD_ID)
        return herd.attention_count, sum(
            [collar.needs_attention async for collar in ranch.client.list_collars()]
        )

    await ranch.move_herd()
    assert await count_animals_to_find() == (0, 0)
    ranch.set_time(datetime.now(UTC) + timedelta(hours=1))
    assert await count_animals_to_find() == (len(ranch.dev_euis), len(ranch.dev_euis))
