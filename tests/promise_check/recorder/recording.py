"""Runs the phases of a recording: set-up, load with faults, settling, and the final reads."""

import time

from tests.promise_check.recorder.animal_records import (
    CollarTrader,
    poll_animals,
    record_final_animals,
    record_grazing,
)
from tests.promise_check.recorder.area_releases import AreaReleaser
from tests.promise_check.recorder.client import RanchClient
from tests.promise_check.recorder.collars import CollarRunner
from tests.promise_check.recorder.deployment import start_deployment
from tests.promise_check.recorder.farmer import MAX_SCHEDULE_DELAY_S, Farmer
from tests.promise_check.recorder.faults import inject_faults
from tests.promise_check.recorder.groups import GroupFarmer, GroupRanch, MemberRunner, record_group_frames
from tests.promise_check.recorder.networks import ManagerClient, RoamingRunner, move_ranch
from tests.promise_check.recorder.probes import ProbeRanch
from tests.promise_check.recorder.readers import follow_view, poll_events, poll_status, stream_events
from tests.promise_check.recorder.revocation import revoke_tokens
from tests.promise_check.recorder.run import Run
from tests.promise_check.records import RecordWriter
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.times import format_time, sleep_until, wait_until

SETTLING_DURATION_S = MAX_SCHEDULE_DELAY_S + 50
NOTIFICATION_TIMEOUT_S = 25
FORMATION_TIMEOUT_S = 480
GROUP_SETTLING_TIMEOUT_S = 300  # A member takes one fragment in each round of 30 s.


class RecordedRanch(Ranch):
    def __init__(self, cluster, **fields):
        super().__init__(cluster, (2, 3, 3), **fields)
        self.register_animals((3, 2, 1), "heifers")


def record_history(options):
    log_directory = options.history_path.with_suffix(".logs")
    with (
        options.history_path.open("w") as file,
        start_deployment(log_directory, options.faketime_library) as deployment,
    ):
        run = Run(deployment, RecordWriter(file), options.seed)
        names = ("seed", "duration_s", "ranch_count", "group_ranch_count", "faults")
        run.write_record("start", None, **{name: getattr(options, name) for name in names})
        try:
            run_phases(run, options)
        finally:
            run.stop_threads()
        if run.errors:
            raise ExceptionGroup("threads of the recorder failed", run.errors)
        run.write_record("end", None)


def run_phases(run, options):
    started_at = time.time()
    group_clients = start_group_ranches(run, options.group_ranch_count)
    run.is_loaded.set()
    # A revocation withholds a ranch's notifications (NOT2), so tokens have a ranch of their own.
    threads = [run.start_thread(revoke_tokens, RanchClient(run, Ranch(run.deployment.cluster), "tokens"))]
    for index, client in enumerate(group_clients):
        threads.append(run.start_thread(GroupFarmer(client).run_operations, index % 2 == 1, delay_s=60))
    for index in range(options.ranch_count):
        threads.append(start_farmed_ranch(run, index))
    for index in range(4):
        threads += start_roaming_ranch(run, index)
    run.probes += [ProbeRanch(run, server) for server in run.deployment.servers]
    clients = run.clients
    releaser, trader = AreaReleaser(run), CollarTrader(run)
    threads += [run.start_thread(releaser.run_releases), run.start_thread(trader.run_operations)]
    threads.append(run.start_thread(inject_faults, run, options.faults, delay_s=10))
    time.sleep(options.duration_s)
    run.is_settling.set()
    for thread in threads:
        thread.join()
    time.sleep(SETTLING_DURATION_S)
    wait_until(lambda: all(map(is_ranch_settled, group_clients)), GROUP_SETTLING_TIMEOUT_S, interval_s=5)
    run.are_collars_stopped.set()
    record_group_frames(run)
    for client in clients:
        record_final_state(client)
    notified_at = time.time() + NOTIFICATION_TIMEOUT_S
    for client in clients:
        repeat_saved_requests(client)
        record_proofs(client, started_at)
    releaser.record_final_state()
    sleep_until(notified_at)  # By then the last positions are stored too.
    trader.record_final_state()
    for client in clients:
        record_final_animals(client, client.ranch.animals)
        record_grazing(client)
        for event in run.deployment.cluster.mock.notifications[client.ranch.ranch_id]:
            client.write_record("notification", sequence=event["sequence"])


def start_ranch(run, ranch, name, runner_class, is_lossy, server, has_ranch_url=False):
    """Start a ranch's collars and readers, and return its farmer's client and the collars' runners."""
    body = {"url": f"{ranch.cluster.mock.url}/notifications"}
    event_types = ranch.call_api("PUT", "/destinations/receiver", body)["event_types"]
    client, runners = RanchClient(run, ranch, f"{name} farmer"), []
    members = {item["dev_eui"]: item["herd_id"] for item in ranch.call_api("GET", "/collars")["items"]}
    fields = {
        "is_lossy": is_lossy,
        "network_id": server.network_id,
        "has_groups": runner_class is MemberRunner,
    }
    client.write_record("ranch", members=members, event_types=event_types, **fields)
    run.clients.append(client)
    for function in (poll_status, follow_view, poll_events, stream_events, poll_animals):
        run.start_thread(read_during_load, function, RanchClient(run, ranch, f"{name} {function.__name__}"))
    for index, animal in enumerate(ranch.animals):
        collar_client = RanchClient(run, ranch, f"{name} collar {index}")
        runners.append(runner_class(collar_client, animal, is_lossy, server, has_ranch_url))
        run.start_thread(runners[-1].run_collar)
    return client, runners


def read_during_load(function, client):
    client.run.is_loaded.wait()
    function(client)


def start_farmed_ranch(run, index):
    """Return the thread of the ranch's farmer."""
    ranch = RecordedRanch(run.deployment.cluster, queue_limit=2 if index % 5 == 4 else 10_000)
    ranch.animals[3].clock_error_s = None if index % 3 == 1 else 0
    server = run.deployment.servers[0]
    client, _ = start_ranch(run, ranch, index, CollarRunner, index % 2 == 1, server, index % 4 < 2)
    return run.start_thread(Farmer(client).run_operations, index % 3 == 0)


def start_roaming_ranch(run, index):
    """The first two ranches stay on the second network, and the others move. Return the clients' threads."""
    name, server = f"roaming {index}", run.deployment.servers[index < 2]
    ranch = RecordedRanch(run.deployment.cluster, network_id=server.network_id)
    client, runners = start_ranch(run, ranch, name, RoamingRunner, index % 2 == 1, server, index in (1, 2))
    threads = [run.start_thread(Farmer(client).run_operations, index % 3 == 0)]
    if index >= 2:
        threads.append(run.start_thread(move_ranch, ManagerClient(run, ranch, f"{name} manager"), runners))
    return threads


def start_group_ranches(run, ranch_count):
    """Return the farmers' clients once each ranch has a member. The other set-ups meet the faults."""
    clients, server = [], run.deployment.servers[0]
    for index in range(ranch_count):
        ranch = GroupRanch(run.deployment.cluster)
        clients.append(start_ranch(run, ranch, f"group {index}", MemberRunner, index % 2 == 1, server)[0])
    assert wait_until(
        lambda: all(any(each.collar.membership for each in client.ranch.animals) for client in clients),
        FORMATION_TIMEOUT_S,
    ), f"a ranch has no group after {FORMATION_TIMEOUT_S} s"
    return clients


def is_ranch_settled(client):
    """A stolen member is told to leave only when its gateway has had no fence to send for a minute."""
    stolen_animal = client.ranch.stolen_animal
    if stolen_animal and stolen_animal.collar.membership:
        return False
    return all(item["status"] == "synced" for item in client.list_all_items("/collars"))


def record_final_state(client):
    changes = client.list_all_items("/changes")[:-2]  # The two oldest are the registrations of the set-up.
    client.write_record(
        "final",
        collars=client.list_all_items("/collars"),
        events=client.call_api("GET", "/events?limit=10000")["items"],
        change_ids=[change["id"] for change in reversed(changes)],
    )


def repeat_saved_requests(client):
    for request, response in client.saved_requests:
        client.send_attempt(request, time.time())
        if request["path"] == "/edits":
            status, edit, _ = client.send_request("GET", f"/edits/{response['id']}", timeout_s=60)
            client.write_record("stored_edit", key=request["key"], edit=edit if status == 200 else None)


def record_proofs(client, started_at):
    for animal in client.ranch.animals:
        path = f"/proof?dev_eui={animal.dev_eui}&start={format_time(started_at)}"
        client.write_record(
            "proof", dev_eui=animal.dev_eui, statement=client.call_api("GET", path)["statement"]
        )
