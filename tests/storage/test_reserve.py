"""Node processes that share the airtime reserve through the database."""

import asyncio
from collections import defaultdict
from random import Random
from unittest.mock import Mock
from uuid import uuid4

import pytest

from cuesta.lorawan.regions import EU868
from cuesta.node.gateways import reserve as node_reserve
from cuesta.node.gateways.leases import AirtimeLeases
from cuesta.node.gateways.reserve import AirtimeReserve
from cuesta.node.membership.ownership import Ownership
from cuesta.reconciler.airtime.gateways import GatewayTable
from cuesta.reconciler.airtime.ledger import RESERVE_FRACTION
from cuesta.reconciler.airtime.reservation import Reservation
from cuesta.reconciler.settings import DeliverySettings
from cuesta.service.membership.placement import CellPlacement, Placement
from cuesta.storage.errors import StoreUnavailableError
from cuesta.storage.gateways import reserve
from cuesta.storage.gateways.links import GatewayContact, write_gateway_contacts
from cuesta.storage.gateways.reserve import delete_expired_shares, release_shares, renew_shares
from cuesta.storage.ranches.ranch_records import put_ranch

NODE_COUNT, GATEWAY_COUNT = 18, 21_000


async def renew_share(database, process_id, *limits):
    """Return the process's share of all gateways."""
    return (await renew_shares(database, process_id, [None], *limits))[None]


async def link_gateways(database, gateway_ids_by_ranch):
    for ranch_id, gateway_ids in gateway_ids_by_ranch.items():
        await put_ranch(database, ranch_id, ranch_id)
        contacts = [GatewayContact(ranch_id, key, 1, 1, None, None, None) for key in gateway_ids]
        await write_gateway_contacts(database, contacts)


async def test_the_owner_and_the_standby_of_each_gateway_get_a_full_share_in_a_large_cluster(database):
    for index in range(12):
        held = [index, (index + 1) % 12]
        shares = await renew_shares(database, uuid4(), [f"gateway-{key}" for key in held], 0.01, 0.04, 60)
        assert shares == {f"gateway-{key}": 0.01 for key in held}


@pytest.mark.parametrize("seed", range(3))
async def test_no_gateway_is_overcommitted_by_shares_of_any_scope(database, seed):
    random_generator = Random(seed)
    granted = {uuid4(): defaultdict(float) for _ in range(10)}
    for _ in range(40):
        process_id = random_generator.choice(list(granted))
        scopes = random_generator.choice([[None], ["a", "ab"], ["ab", "bc"], ["bc"], ["a", "ab", "bc"], []])
        shares = await renew_shares(database, process_id, scopes, 0.01, 0.04, 60)
        for scope, fraction in shares.items():
            assert fraction >= granted[process_id][scope]
            granted[process_id][scope] = fraction
    for gateway_id in ("a", "ab", "bc"):
        assert 0.03 < sum(max(shares[gateway_id], shares[None]) for shares in granted.values()) <= 0.04


async def test_a_renewal_rewrites_a_share_only_before_its_charge_would_end_too_early(database):
    process_id = uuid4()
    expiry_times = []
    for charge_duration_s in (60, 60, 3600):
        await renew_share(database, process_id, 0.01, 0.04, charge_duration_s)
        [(expiry_time, remaining)] = await database.fetch(
            "SELECT charged_until, charged_until - now() FROM airtime_reserves"
        )
        assert remaining.total_seconds() > charge_duration_s
        expiry_times.append(expiry_time)
    assert expiry_times[0] == expiry_times[1] < expiry_times[2]


@pytest.mark.parametrize(("node_count", "expected"), [(3, [True, True, True]), (8, [True, False, False])])
async def test_a_node_of_a_large_cluster_pays_from_the_reserve_only_for_its_own_gateways(
    database, node_count, expected
):
    await link_gateways(database, {"held": ["own"], "other": ["foreign"]})
    ownership = Ownership("0")
    cells = {"held": CellPlacement("held", ("1", "0")), "other": CellPlacement("other", ("1", "2"))}
    ownership.set_placement(Placement(1, cells), map(str, range(node_count)))
    table = GatewayTable(DeliverySettings(network_server="chirpstack"), is_shared=True)
    ranches = Mock(gateway_table=table, is_store_available=False)
    node = AirtimeReserve(database, table, ownership)
    leases = AirtimeLeases(database, ranches, node, Mock(), Mock(get_time=lambda _: 0.0))
    await node.renew_due_shares()
    reservations = [
        Reservation((), {table[gateway_id].get_account(EU868.sub_bands[0]): 0.3}, 3600)
        for gateway_id in ("own", "foreign", "new")
    ]
    assert [await leases.pay_reservation("held", reservation) for reservation in reservations] == expected


async def test_reserve_is_never_overcommitted_by_restarts(database):
    process_ids = [uuid4() for _ in range(8)]
    fractions = [await renew_share(database, process_id, 0.01, 0.04, 60) for process_id in process_ids]
    assert fractions[:3] == pytest.approx([0.01] * 3)
    assert sum(fractions) <= 0.04
    await release_shares(database, process_ids[0])
    assert await renew_share(database, process_ids[-1], 0.01, 0.04, 60) > 0.005


async def test_concurrent_grants_of_both_scopes_overcommit_no_gateway(database):
    scope_lists = [[None], ["a"], ["a", "b"], ["b", "a"]] * 4
    grants = await asyncio.gather(
        *(renew_shares(database, uuid4(), scopes, 0.02, 0.04, 60) for scopes in scope_lists)
    )
    for gateway_id in "ab":
        assert 0.039 < sum(grant.get(gateway_id, grant.get(None, 0)) for grant in grants) <= 0.04


async def test_only_expired_shares_are_deleted(database):
    await renew_shares(database, uuid4(), ["expired"], 0.01, 0.04, -301)
    await renew_shares(database, uuid4(), ["charged"], 0.01, 0.04, -290)
    await delete_expired_shares(database)
    assert [row[0] for row in await database.fetch("SELECT gateway_id FROM airtime_reserves")] == ["charged"]


async def test_a_grant_does_not_wait_for_the_grant_of_another_gateway(database):
    async with database.write() as connection:
        await reserve._lock_shares(connection, uuid4(), ["locked"])
        assert await renew_shares(database, uuid4(), ["other"], 0.01, 0.04, 60) == {"other": 0.01}


async def link_large_fleet(database):
    gateway_ids_by_ranch = {
        str(index): [f"gateway-{key}" for key in range(index, GATEWAY_COUNT, NODE_COUNT)]
        for index in range(NODE_COUNT)
    }
    await link_gateways(database, gateway_ids_by_ranch)
    return gateway_ids_by_ranch


def create_reserve(database, node_index):
    """The node owns the ranch of its index, and is the standby of the previous one."""
    addresses = list(map(str, range(NODE_COUNT)))
    cells = {key: CellPlacement(key, (key, str((int(key) + 1) % NODE_COUNT))) for key in addresses}
    ownership = Ownership(str(node_index))
    ownership.set_placement(Placement(1, cells), addresses)
    return AirtimeReserve(database, Mock(is_leased=True), ownership)


async def test_all_nodes_of_three_million_collars_get_their_shares_after_a_crash_of_all(database):
    gateway_ids_by_ranch = await link_large_fleet(database)
    fractions = defaultdict(list)
    for _generation in range(2):
        for index in range(NODE_COUNT):
            node = create_reserve(database, index)
            await node.renew_due_shares()
            for ranch_index in index, (index - 1) % NODE_COUNT:
                for gateway_id in gateway_ids_by_ranch[str(ranch_index)]:
                    fractions[gateway_id].append(node.get_fraction(gateway_id) / RESERVE_FRACTION)
    assert len(fractions) == GATEWAY_COUNT
    assert {tuple(round(share, 6) for share in shares) for shares in fractions.values()} == {
        (0.25, 0.25, 0.25, 0.125)
    }


@pytest.mark.parametrize(
    "scopes", [[None], [f"gateway-{index}" for index in range(100)]], ids=["all", "some"]
)
async def test_the_rows_that_a_grant_reads_under_its_lock_do_not_grow_with_the_fleet(database, scopes):
    async with database.write(timeout_s=None) as connection:
        await renew_shares(database, uuid4(), scopes, 0.01, 0.04, 60)  # This caches plans for an empty table.
        await connection.execute(
            f"""INSERT INTO airtime_reserves (process_id, gateway_id, fraction, charged_until)
            SELECT md5(((gateway + holder) % {NODE_COUNT})::text)::uuid, 'gateway-' || gateway, 0.01, now()
            FROM generate_series(0, {GATEWAY_COUNT}) gateway, generate_series(0, 1) holder"""
        )
    query = """SELECT sum(pg_stat_get_xact_tuples_returned(oid)) FROM pg_class
        WHERE relname LIKE 'airtime_reserves%'"""
    async with database.write(reuses_plans=True) as connection:
        earlier_count = await connection.fetchval(query)
        rows = await reserve._lock_shares(connection, uuid4(), scopes)
        assert NODE_COUNT < len(rows) <= await connection.fetchval(query) - earlier_count <= 2 * len(rows)


async def test_a_renewal_keeps_its_finished_batches_and_resumes_after_a_failure(database, monkeypatch):
    gateway_ids = [f"gateway-{index}" for index in range(250)]
    await link_gateways(database, {"0": gateway_ids})
    node = create_reserve(database, 0)
    call_count = 0

    async def fail_every_second_call(*arguments):
        nonlocal call_count
        call_count += 1
        if call_count % 2 == 0:
            raise StoreUnavailableError("timeout")
        return await renew_shares(*arguments)

    monkeypatch.setattr(node_reserve, "renew_shares", fail_every_second_call)
    for expected_count in 100, 200, 250:
        with pytest.raises(StoreUnavailableError):
            await node.renew_due_shares()
        assert sum(node.get_fraction(gateway_id) > 0 for gateway_id in gateway_ids) == expected_count
