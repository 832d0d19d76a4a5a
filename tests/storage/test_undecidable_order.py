"""Pairs of histories that the backend cannot tell apart. Its answer must be safe for both.

A report is written as its containment (E for escaped, I for inside), its session and its frame counter.
"""

from itertools import groupby

import pytest

from cuesta.storage.escapes.escapes import record_lost_returns
from tests.storage.test_report_order import collar, start_restored_node  # noqa: F401

# Each case has the webhooks that the database has seen, and two orders in which the collar can have sent its
# accepted reports. Every webhook has a current timestamp, so one that is out of order is a restamped replay.
CASES = {
    "return after a rejoin": ("Ea1002 Ib1", "Ea1002 Ib1", "Ib1 Ea1002"),
    "return after a counter reset": ("Ea1002 Ia1 Ia2 Ia3", "Ea1002 Ia1 Ia2 Ia3", "Ia1 Ia2 Ia3 Ea1002"),
    "return after a restore": ("restore Ea1002 Ia1003", "Ea1002 Ia1003", "Ia1003 Ea1002"),
    "escape after a counter reset": ("restore Ia1002 Ea1", "Ia1002 Ea1", "Ea1 Ia1002"),
    "return that a restore has lost": ("Ea1002 restore Ea1004", "Ea1002 Ea1004", "Ea1002 Ia1003 Ea1004"),
    "return between two escapes": ("Ea1002 Ia1 Ea2", "Ia1 Ea1002 Ea2", "Ea1002 Ia1 Ea2"),
    "escape that a restore has lost": ("restore Ea1002 Ea1004", "Ea1002 Ea1004", "Ea1002 Ia1003 Ea1004"),
    "lost uplink after a restore": (
        "restore Ea1002 Ea1003 Ea1005",
        "Ea1002 Ea1003 Ea1005",
        "Ea1002 Ea1003 Ia1004 Ea1005",
    ),
    "return after a crash and a rejoin": ("crash Eb1 Ib2", "Eb1 Ib2", "Ib2 Eb1"),
    "rejoin after a restore": ("restore Ea1002 Eb1", "Ea1002 Eb1", "Ea1002 Ia1003 Eb1"),
}


async def send_webhooks(driver, webhooks):
    for name in webhooks.split():
        if name == "restore":
            driver.ranch.now += 60
            async with driver.ranch.database.write() as connection:
                await record_lost_returns(connection, driver.ranch.now - 60)
            await start_restored_node(driver)
        elif name == "crash":
            await driver.start_node()
        else:
            driver.session_id = {"a": "first", "b": "other"}[name[1]]
            driver.frame_counter = int(name[2:]) - 1
            await driver.send_reports("escaped" if name[0] == "E" else "contained")


def compute_truth(history):
    """Return whether the animal is escaped, and the number of its escapes."""
    runs = [kind for kind, _ in groupby(name[0] for name in history.split())]
    return runs[-1] == "E", runs.count("E")


@pytest.mark.parametrize(("webhooks", "first", "second"), CASES.values(), ids=CASES)
async def test_the_answer_hides_no_escape_of_either_history(collar, webhooks, first, second):  # noqa: F811
    truths = {compute_truth(first), compute_truth(second)}
    assert len(truths) == 2
    await send_webhooks(collar, webhooks)
    containment, event_count = await collar.get_escape_state()
    assert (containment == "escaped", event_count) == tuple(map(max, *truths))
    assert all(each.is_uncertain for each in (await collar.list_incidents())[:-1])


async def test_a_possible_replay_during_an_escape_makes_it_uncertain(collar):  # noqa: F811
    """Ea1 is from a counter reset, or from an earlier escape that had its event before the restore."""
    await send_webhooks(collar, "restore Ia1002")
    collar.ranch.now += 600
    await send_webhooks(collar, "Ea1004 Ea1")
    [escape] = await collar.list_incidents()
    assert (await collar.get_escape_state(), escape.is_uncertain) == (("escaped", 1), True)


async def test_an_escape_with_two_possible_ends_has_the_later_one_as_uncertain(collar):  # noqa: F811
    """The animal returned at Ia1, or the first three are replays and it returned at the answer."""
    await send_webhooks(collar, "Ea1002 Ia1 Ia2")
    await collar.prove_return()
    [escape] = await collar.list_incidents()
    assert (escape.ended_at, escape.is_uncertain) == (collar.ranch.now, True)


@pytest.mark.parametrize("has_returned", [False, True])
async def test_a_gap_before_a_crash_raises_a_further_event(collar, has_returned):  # noqa: F811
    """The crash has lost an accepted return, or the radio has lost an escaped report."""
    late_uplink, middle_uplink = collar.build_uplink("escaped"), collar.build_uplink()
    if has_returned:
        collar.reconciler.handle_event(middle_uplink, collar.ranch.now)
    await collar.start_node()
    await collar.send_reports("escaped")
    await collar.deliver_uplink(late_uplink)
    assert await collar.get_escape_state() == ("escaped", 2)
    assert all(each.is_uncertain for each in await collar.list_incidents())


async def test_a_return_after_a_crash_and_a_rejoin_counts_once_a_challenge_is_answered(collar):  # noqa: F811
    await send_webhooks(collar, "crash Eb1")
    await collar.prove_return()
    assert await collar.get_escape_state() == ("contained", 1)


@pytest.mark.parametrize("is_replay", [False, True])
async def test_an_invisible_counter_reset_hides_an_escape_only_until_its_next_report(collar, is_replay):  # noqa: F811
    """The inside report is a return after a lost uplink, or a restamped replay of one that a crash erased.

    In the second history the counter was reset, and no uplink arrived until it had passed the stored one.
    """
    await send_webhooks(collar, "Ib1")
    collar.frame_counter = 3
    inside_uplink = collar.build_uplink()
    if is_replay:
        collar.reconciler.handle_event(inside_uplink, collar.ranch.now)
    await send_webhooks(collar, "crash Eb2")
    await collar.replay_uplinks([inside_uplink], interval_s=60)
    assert await collar.get_escape_state() == ("contained", 1)
    await send_webhooks(collar, "Eb3" if is_replay else "Ib5")
    assert (await collar.get_status()).containment == ("escaped" if is_replay else "contained")
