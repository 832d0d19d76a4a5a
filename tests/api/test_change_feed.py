"""A copy that follows the change feed equals the collar list, at the cost of the changes alone."""

from datetime import UTC, datetime, timedelta

from cuesta.domain.status import SILENCE_S
from tests.support.api import HERD_ID, allocate_dev_euis, collect_items


class CollarCopy:
    def __init__(self, ranch):
        self._ranch = ranch
        self._collars = {}
        self.cursor = None

    async def read_page(self):
        changes = await self._ranch.client.get_collar_changes(self.cursor, limit=2)
        self._collars = ({} if changes.is_reset else self._collars) | {
            each.dev_eui: each for each in changes.items
        }
        for dev_eui in changes.removed:
            self._collars.pop(dev_eui, None)
        self.cursor = changes.cursor
        return changes

    async def update_and_compare(self):
        """Return the DevEUIs that the feed sent."""
        pages = [await self.read_page()]
        while pages[-1].has_more:
            pages.append(await self.read_page())
        assert self._collars == {
            each.dev_eui: each for each in await collect_items(self._ranch.client.list_collars())
        }
        return [collar.dev_eui for page in pages for collar in page.items]


async def test_the_feed_sends_each_change_and_nothing_else(ranch, other_ranch):
    copy = CollarCopy(ranch)
    first, second, third = ranch.dev_euis
    assert await copy.update_and_compare() == ranch.dev_euis
    assert await copy.update_and_compare() == []
    await ranch.report_contact(first)
    assert await copy.update_and_compare() == [first]
    edit = await ranch.move_herd()
    assert await copy.update_and_compare() == ranch.dev_euis
    await ranch.acknowledge_edit(edit, [second])
    assert await copy.update_and_compare() == [second]
    ranch.set_time(datetime.now(UTC) + timedelta(seconds=SILENCE_S + 1))
    assert await copy.update_and_compare() == ranch.dev_euis
    assert (await ranch.send_request("DELETE", f"/collars/{second}")).status < 300
    transfer = {"ranch_id": other_ranch.id, "herd_id": HERD_ID, "confirm_fence_removal": True}
    reply = await ranch.server.send_request(
        "POST", f"/v1/ranches/{ranch.id}/collars/{third}/transfer", transfer
    )
    assert reply.status == 200, reply.text
    assert set(await copy.update_and_compare()) <= {first}


async def test_a_move_that_falls_due_is_a_change(ranch):
    copy = CollarCopy(ranch)
    edit = await ranch.move_herd(activate_at=datetime.now(UTC) + timedelta(minutes=10))
    await copy.update_and_compare()
    ranch.set_time(edit.activate_at + timedelta(seconds=1))
    assert await copy.update_and_compare() == ranch.dev_euis


async def test_a_write_that_commits_after_a_later_one_is_not_skipped(ranch):
    copy = CollarCopy(ranch)
    first, *_ = ranch.dev_euis
    async with ranch.database.write() as connection:
        await connection.execute("UPDATE collars SET animal_id = 'slow' WHERE dev_eui = $1", first)
        await ranch.send_request(
            "POST", "/collars", {"collars": [{"dev_eui": allocate_dev_euis(1)[0], "herd_id": "b"}]}
        )
        await copy.update_and_compare()
    assert first in await copy.update_and_compare()


async def test_a_change_behind_the_page_being_read_is_sent_next(ranch):
    copy = CollarCopy(ranch)
    assert (await copy.read_page()).has_more
    await ranch.report_contact(ranch.dev_euis[0])
    assert not (await copy.read_page()).has_more
    assert await copy.update_and_compare() == ranch.dev_euis[:1]


async def test_an_unusable_cursor_resets_the_copy(ranch, other_ranch):
    for cursor in ("not a cursor", "ñ", (await other_ranch.client.get_collar_changes()).cursor):
        changes = await ranch.client.get_collar_changes(cursor)
        assert (changes.is_reset, len(changes.items)) == (True, 3)
