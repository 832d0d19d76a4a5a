"""Clients that read a ranch's status and events during the faults."""

import contextlib
import http.client
import json
import time
import urllib.request

from tests.reproductions.support.responses import OPENER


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


def parse_messages(lines):
    """Yield the fields of each complete server-sent event that has an id."""
    fields = {}
    for line in lines:
        name, _, value = line.decode().rstrip("\n").partition(": ")
        fields[name] = value
        if line == b"\n":
            if "id" in fields:
                yield fields
            fields = {}
