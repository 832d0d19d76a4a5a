"""Node processes that share one gateway through the database."""

import asyncio
from random import Random
from uuid import uuid4

import pytest

from cuesta.lorawan.regions import EU868
from cuesta.reconciler.airtime_ledger import LEASE_DURATION_S, AirtimeAccount, AirtimeClaim
from cuesta.storage.gateways.airtime import exchange_airtime, release_reserve, renew_reserve

FRAME_S = 0.37


class Process:
    def __init__(self, database):
        self.database, self.process_id = database, uuid4()
        self.account = AirtimeAccount("hill", EU868.sub_bands[0], is_enforced=False, is_leased=True)

    async def renew_lease(self, now, is_in_use=True, is_answered=True):
        report = self.account.build_report(now, is_in_use)
        [grant] = await exchange_airtime(self.database, self.process_id, [report])
        if is_answered:
            self.account.apply_grant(report, grant)

    def send_frames(self, now, count, reserve_fraction=0.0):
        claims = [AirtimeClaim({self.account: FRAME_S}, now + 3601) for _ in range(count)]
        return sum(claim.pay_airtime(now, reserve_fraction) for claim in claims)


async def test_concurrent_owners_that_crash_and_lose_answers_stay_within_the_allowance(database):
    stream, sent_times = Random(1), []
    processes = [Process(database) for _ in range(3)]
    for now in range(0, 5 * 3600, 240):
        renewals = [process.renew_lease(now, is_answered=stream.random() < 0.8) for process in processes]
        in_flight = asyncio.gather(*renewals)
        await asyncio.sleep(0)
        for process in processes:
            sent_times += [now] * process.send_frames(now, stream.randint(0, 20))
        await in_flight
        if stream.random() < 0.1:
            processes[stream.randrange(3)] = Process(database)
    hourly_counts = [sum(start <= time <= start + 3600 for time in sent_times) for start in sent_times]
    assert 30 < max(hourly_counts) * FRAME_S <= 36
    assert sent_times[-1] > 3 * 3600


@pytest.mark.parametrize(("is_released", "expected_count"), [(True, 92), (False, 82)])
async def test_successor_gets_all_but_the_lease_of_a_crashed_owner(database, is_released, expected_count):
    owner, successor = Process(database), Process(database)
    await owner.renew_lease(0)
    sent_count = owner.send_frames(0, 4)
    if is_released:
        await owner.renew_lease(1, is_in_use=False)
    for now in range(2, 12):
        await successor.renew_lease(now)
        sent_count += successor.send_frames(now, 20)
    assert sent_count == expected_count


async def test_without_the_database_a_node_spends_its_lease_until_it_expires_and_then_its_reserve(database):
    process = Process(database)
    await process.renew_lease(0)
    assert process.send_frames(LEASE_DURATION_S - 1, 5) == 5
    assert process.send_frames(LEASE_DURATION_S, 5) == 0
    assert process.send_frames(LEASE_DURATION_S, 5, reserve_fraction=0.025) == 2


async def test_reserve_is_never_overcommitted_by_restarts(database):
    process_ids = [uuid4() for _ in range(8)]
    fractions = [await renew_reserve(database, process_id, 0.01, 0.04, 60) for process_id in process_ids]
    assert fractions[:3] == pytest.approx([0.01] * 3)
    assert sum(fractions) <= 0.04
    await release_reserve(database, process_ids[0])
    assert await renew_reserve(database, process_ids[-1], 0.01, 0.04, 60) > 0.005
