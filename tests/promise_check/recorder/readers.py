"""Clients that read a ranch's status and events during the faults."""

import contextlib
import http.client
import json
import time
import urllib.request
from itertools import islice

from tests.reproductions.support.responses import OPENER
from tests.support.views import RanchCopy

FINAL_VIEW_DELAY_S = 20


def poll_status(client):
    while not client.run.are_collars_stopped.wait(1):
        kind, sent_at = client.generator.choice(("collars", "herds")), time.time()
        status, response, _ = client.send_request("GET", f"/{kind}")
        if status == 200:
            client.write_record(kind, sent_at=sent_at, items=response["items"])


def poll_events(client):
    sequence = 0
    while not client.run.is_finished.wait(1.5):
        limit = client.generator.choice((3, 100))
        status, response, _ = client.send_request("GET", f"/events?after={sequence}&limit={limit}")
        for event in response["items"] if status == 200 else ():
            client.write_record("polled_event", event=event)
            sequence = event["sequence"]


def stream_events(client):
    headers = {"Authorization": f"Bearer {client.ranch.cluster.admin_token}", "Last-Event-ID": "0"}
    while not client.run.is_finished.wait(0.5):
        url = f"{client.choose_url()}/v1/ranches/{client.ranch.ranch_id}/events/stream"
        with (
            contextlib.suppress(OSError, http.client.HTTPException),
            OPENER.open(urllib.request.Request(url, headers=headers), timeout=12) as response,
        ):
            for message in parse_messages(response):
                client.write_record("streamed_event", event=json.loads(message["data"]))
                headers["Last-Event-ID"] = message["id"]


def follow_view(client):
    """Record the whole copy after each message. Each stream is short, so that it often changes its node."""
    copy = RanchCopy()
    while not client.run.are_collars_stopped.wait(0.2):
        deadline = time.time() + client.generator.uniform(0, 20)
        url, token = client.choose_url(), client.ranch.cluster.admin_token
        copy.herds.clear()
        for read_at, update in receive_updates(url, token, client.ranch.ranch_id, copy.cursor):
            client.write_record(
                "view_update", has_cursor=bool(copy.cursor), is_reset=bool(update.get("is_reset"))
            )
            receipts = list_receipts(copy)
            copy.apply_update(update)
            client.write_record("view_collars", sent_at=read_at, items=list(copy.collars.values()))
            client.write_record("view_herds", sent_at=read_at, items=list(copy.herds.values()))
            if list_receipts(copy) != receipts:
                client.run.start_thread(read_receipts, client)
            if time.time() > deadline or client.run.are_collars_stopped.is_set():
                break
    record_final_view(client, copy)


def list_receipts(copy):
    return [(each["confirmed_version"], each["stored_version"]) for each in copy.collars.values()]


def read_receipts(client):
    """Read the collars at once, before one of them repeats a receipt that the view has shown."""
    sent_at = time.time()
    status, response, _ = client.send_request("GET", "/collars")
    if status == 200:
        client.write_record("receipt_read", sent_at=sent_at, items=response["items"])


def record_final_view(client, copy):
    """Resume once more after the last reports are stored, between two reads of the list."""
    if client.run.is_finished.wait(FINAL_VIEW_DELAY_S):
        return
    url, token = client.ranch.cluster.url, client.ranch.cluster.admin_token
    lists = [client.list_all_items("/collars")]
    for _, update in islice(receive_updates(url, token, client.ranch.ranch_id, copy.cursor), 2):
        copy.apply_update(update)
    lists.append(client.list_all_items("/collars"))
    client.write_record("final_view", items=list(copy.collars.values()), lists=lists)


def receive_updates(url, token, ranch_id, cursor=""):
    """Yield each message of one view stream, with the time after which it claims to have been read."""
    request = urllib.request.Request(
        f"{url}/v1/ranches/{ranch_id}/view/stream?duration_s=600&cursor={cursor}",
        headers={"Authorization": f"Bearer {token}"},
    )
    sent_at = time.time()
    with (
        contextlib.suppress(OSError, http.client.HTTPException),
        OPENER.open(request, timeout=12) as response,
    ):
        for message in parse_messages(response):
            update = json.loads(message["data"])
            yield sent_at + update["elapsed_s"], update


def parse_messages(lines):
    """Yield the fields of each complete server-sent event that has data."""
    fields = {}
    for line in lines:
        name, _, value = line.decode().rstrip("\n").partition(": ")
        fields[name] = value
        if line == b"\n":
            if "data" in fields:
                yield fields
            fields = {}
