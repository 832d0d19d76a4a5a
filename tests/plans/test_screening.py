"""A check of the collars that the owner selects finds all that a check of the whole ranch finds."""

import random
from collections import Counter
from datetime import UTC, datetime
from functools import partial

import pytest

from cuesta.node.checks import screening
from cuesta.protocol.capabilities import REFERENCE_CAPABILITIES
from cuesta.storage.cooperative.health import poll_health
from cuesta.storage.gateways.links import SILENCE_S
from cuesta.storage.notifications.conditions import announce_conditions
from cuesta.storage.notifications.off_plan_collars import poll_lagging_collars
from cuesta.storage.progress.herd_states import fetch_herds
from cuesta.storage.ranches.transactions import read_ranch
from tests.support.live_herd import create_live_herd

PADDOCKS = ["A", "B", "Far", None]


def select_collars(herd, must_read):
    collars = herd.reconciler.list_collars()
    return {herd.ranch.id: [collar.record.dev_eui for collar in collars if must_read(collar)]}


async def list_conditions(ranch, selections):
    await announce_conditions(ranch.database, {ranch.id: ranch.now}, selections)
    query = "SELECT dev_eui, type, due_at FROM collar_conditions WHERE ranch_id = $1 ORDER BY 1, 2"
    return await ranch.database.fetch(query, ranch.id)


async def take_random_step(herd, generator):
    some_collars = generator.sample(herd.collars, generator.randint(1, 3))
    match generator.choice(["edit", "walk", "wait", "takeover", "report_size"]):
        case "edit":
            await herd.farmer.move(generator.choice(PADDOCKS), confirm_far_fence=True)
        case "walk":
            herd.move_animals(generator.choice(PADDOCKS), some_collars)
        case "wait":
            herd.ranch.set_time(datetime.fromtimestamp(herd.ranch.now + 2000, UTC))
        case "takeover":
            herd.replace_owner()
        case "report_size":
            herd.max_report_bytes = generator.choice([11, 51])
    await herd.deliver(some_collars, round_count=generator.randint(1, 3))


@pytest.mark.parametrize("capabilities", [None, REFERENCE_CAPABILITIES])
async def test_screening_omits_no_collar_that_counts(server, capabilities):
    generator = random.Random(1)
    findings = Counter()
    async with create_live_herd(server, capabilities) as herd:
        ranch = herd.ranch
        assert not any(select_collars(herd, screening.may_be_uncontained).values())
        for _ in range(40):
            await take_random_step(herd, generator)
            times, whole = {ranch.id: ranch.now}, {ranch.id: None}

            selections = select_collars(herd, partial(screening.may_have_condition, ranch.now - SILENCE_S))
            conditions = await list_conditions(ranch, selections)
            assert conditions == await list_conditions(ranch, whole)

            lagging = await poll_lagging_collars(
                ranch.database, times, select_collars(herd, screening.may_lag)
            )
            assert lagging == await poll_lagging_collars(ranch.database, times, whole)

            selections = select_collars(herd, screening.may_be_uncontained)
            counts = (await poll_health(ranch.database, times, selections))[ranch.id].animal_counts
            async with read_ranch(ranch.database, ranch.id, lambda: ranch.now) as snapshot:
                [status] = await fetch_herds(snapshot, None)
            for state in ("escaped", "unfenced"):
                assert counts[state] == status.animal_counts[state]
                findings[state] += counts[state]
            findings.update([row["type"] for row in conditions] + ["lagging"] * len(lagging))
    assert (+findings).keys() >= {"escaped", "unfenced", "lagging", "collar_silent", "animal_not_entered"}
