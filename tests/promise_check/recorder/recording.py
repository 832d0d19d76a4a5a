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
from tests.promise_check.recorder.readers import follow_view, poll_events, poll_status, stream_events
from tests.promise_check.recorder.revocation import revoke_tokens
from tests.promise_check.recorder.run import Run
from tests.promise_check.records import RecordWriter
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.times import format_time, sleep_until

SETTLING_DURATION_S = MAX_SCHEDULE_DELAY_S + 50
NOTIFICATION_TIMEOUT_S = 25


class RecordedRanch(Ranch):
    def __init__(self, cluster, queue_limit):
        super().__init__(cluster, (2, 3, 3), queue_limit=queue_limit)
        self.register_animals((3, 2, 1), "heifers")


def record_history(options):
    log_directory = options.history_path.with_suffix(".logs")
    with (
        options.history_path.open("w") as file,
        start_deployment(log_directory, options.faketime_library) as deployment,
    ):
        run = Run(deployment, RecordWriter(file), options.seed)
        names = ("seed", "duration_s", "ranch_count", "faults")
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
    clients = [start_ranch(run, index) for index in range(options.ranch_count)]
    # A revocation withholds a ranch's notifications (NOT2), so tokens have a ranch of their own.
    threads = [run.start_thread(revoke_tokens, RanchClient(run, Ranch(run.deployment.cluster), "tokens"))]
    for index, client in enumerate(clients):
        threads.append(run.start_thread(Farmer(client).run_operations, index % 3 == 0))
    releaser, trader = AreaReleaser(run), CollarTrader(run)
    threads += [run.start_thread(releaser.run_releases), run.start_thread(trader.run_operations)]
    threads.append(run.start_thread(inject_faults, run, options.faults, delay_s=10))
    time.sleep(options.duration_s)
    run.is_settling.set()
    for thread in threads:
        thread.join()
    time.sleep(SETTLING_DURATION_S)
    run.are_collars_stopped.set()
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


def start_ranch(run, index):
    """Create a ranch, start its collars and readers, and return its farmer's client."""
    cluster = run.deployment.cluster
    ranch = RecordedRanch(cluster, queue_limit=2 if index % 5 == 4 else 10_000)
    ranch.animals[3].clock_error_s = None if index % 3 == 1 else 0
    is_lossy = index % 2 == 1
    webhook_path = "/v1/webhooks/tts" + (f"/{ranch.ranch_id}" if index % 4 < 2 else "")
    destination = ranch.call_api(
        "PUT", "/destinations/receiver", {"url": f"{cluster.mock.url}/notifications"}
    )
    client = RanchClient(run, ranch, f"{index} farmer")
    members = {item["dev_eui"]: item["herd_id"] for item in ranch.call_api("GET", "/collars")["items"]}
    client.write_record("ranch", members=members, event_types=destination["event_types"], is_lossy=is_lossy)
    for function in (poll_status, follow_view, poll_events, stream_events, poll_animals):
        run.start_thread(function, RanchClient(run, ranch, f"{index} {function.__name__}"))
    for collar_index, animal in enumerate(ranch.animals):
        collar_client = RanchClient(run, ranch, f"{index} collar {collar_index}")
        run.start_thread(CollarRunner(collar_client, animal, is_lossy, webhook_path).run_collar)
    return client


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
