import time
from datetime import UTC, datetime, timedelta

import pytest

from cuesta.schema.edits import EditRequest
from cuesta.storage.notifications.moves_at_risk import announce_moves_at_risk
from tests.support.api import WEST_PADDOCK, collect_items, open_database
from tests.support.node_harness import start_harness


async def test_a_dry_run_has_the_estimate_of_its_edit_and_a_risk_is_announced_once(tmp_path):
    async with start_harness(tmp_path, 2) as harness, open_database(harness.cluster.database.url) as database:
        collar = await harness.create_collar()
        await collar.send_uplink()
        activate_at = datetime.now(UTC) + timedelta(hours=1)
        request = EditRequest(
            herd_id="herd", geometry=WEST_PADDOCK, activate_at=activate_at, confirm_far_fence=True
        )
        proposed = (await collar.ranch.select_dry_run().save_edit(request)).estimate
        assert 0 < proposed.p90_s < proposed.last_max_s <= 3 * proposed.last_min_s
        edit = await collar.ranch.save_edit(request)
        assert dict((await collar.ranch.get_edit(edit.id)).estimate) == pytest.approx(dict(proposed))
        for _ in range(2):
            await announce_moves_at_risk(database, collar.ranch_id, [edit.version], time.time())
        (event,) = await collect_items(collar.ranch.list_events())
        assert (event.type, event.edit_id, event.details["herd_id"]) == ("move_at_risk", edit.id, "herd")
