"""Checks P1 and P3 against a running cluster while an operator injects faults into its machines.

Usage: python -m benchmarks.promise_probe DURATION_S NODE_URL...
CUESTA_ADMIN_TOKEN and CUESTA_WEBHOOK_TOKEN must be set. It creates ranches, so use a test deployment.

Each probe alternately saves an edit and acknowledges it for one collar, while every node is polled for the
collar's status. A read must reflect all that any client had observed when the read started.
"""

import asyncio
import contextlib
import itertools
import os
import random
import secrets
import sys
import time
from datetime import timedelta

from pyreqwest.client import ClientBuilder
from pyreqwest.exceptions import PyreqwestError

from cuesta.client.api import CuestaClient
from cuesta.client.transport import RetryPolicy, UnavailableError
from cuesta.protocol.fence import Assignment, Fence, snap_point
from cuesta.protocol.report import NO_TRANSFER, ActiveSection, Containment, Receipt, Report, encode_report
from cuesta.protocol.tags import KEY_BYTES, ReceiptKind, compute_receipt_tag
from cuesta.schema.collars import CollarRegistration
from cuesta.schema.edits import EditRequest
from cuesta.schema.ranches import RanchRequest
from tests.support.uplinks import encode_uplink_copies

PROBE_COUNT = 4
REQUEST_INTERVAL_S = 0.2
REQUEST_TIMEOUT_S = 3
REPORTED_GAP_S = 2


class Probe:
    def __init__(self, api):
        self.ranch_id = f"probe-{secrets.token_hex(4)}"
        self.ranch = api.select_ranch(self.ranch_id)
        self.dev_eui = secrets.token_hex(8).upper()
        self.key = secrets.token_bytes(KEY_BYTES)
        self.edits = []
        self.save_times = []
        self.violations = []
        self.desired_version = self.confirmed_version = self.sent_version = self.read_count = 0

    async def register_collar(self):
        await self.ranch.put_ranch(RanchRequest(name=self.ranch_id))
        registration = CollarRegistration(dev_eui=self.dev_eui, herd_id="probe", key=self.key.hex())
        await self.ranch.register_collars([registration])

    async def save_and_acknowledge(self, http_client, urls, deadline):
        while time.time() < deadline:
            east = random.uniform(1.01, 1.02)
            geometry = {"type": "Polygon", "coordinates": [[[1, 1], [east, 1], [east, 1.01], [1, 1]]]}
            edit = await self.ranch.save_edit(EditRequest(herd_id="probe", geometry=geometry))
            if edit.version <= self.sent_version:
                self.violations.append(f"P1: version {edit.version} was issued after {self.sent_version}")
            self.edits.append(edit)
            self.save_times.append(time.time())
            self.sent_version = edit.version
            self.desired_version = max(self.desired_version, edit.version)
            request = http_client.post(f"{random.choice(urls)}/v1/webhooks/tts/{self.ranch_id}")
            with contextlib.suppress(PyreqwestError):
                await request.body_bytes(self.encode_acknowledgement(edit)).build().send()
                self.confirmed_version = max(self.confirmed_version, edit.version)
            await asyncio.sleep(REQUEST_INTERVAL_S)

    def encode_acknowledgement(self, edit):
        ring = tuple(snap_point(*corner) for corner in edit.geometry["coordinates"][0][:-1])
        assignment = Assignment(edit.version, Fence((ring,)))
        tag = compute_receipt_tag(ReceiptKind.CONFIRMED, self.key, self.dev_eui, assignment)
        active = ActiveSection(Receipt(edit.version, tag), Containment.NOT_ENTERED)
        payload = encode_report(Report(active, NO_TRANSFER))
        return encode_uplink_copies(
            self.ranch_id, self.dev_eui, time.time(), len(self.edits), payload, 7, [("probe", -90)]
        )[0]

    async def poll_status(self, node, deadline):
        while time.time() < deadline:
            await asyncio.sleep(REQUEST_INTERVAL_S)
            min_desired, min_confirmed = self.desired_version, self.confirmed_version
            try:
                status = await node.select_ranch(self.ranch_id).get_collar(self.dev_eui)
            except UnavailableError:
                continue
            desired, confirmed = status.desired_version, status.confirmed_version
            if (
                desired < min_desired
                or not min_confirmed <= confirmed <= self.sent_version
                or (status.status == "synced") != (desired == confirmed > 0)
            ):
                self.violations.append(
                    f"P3 at {time.time():.1f}: {status.status}, desired {desired} (at least {min_desired}), "
                    f"confirmed {confirmed} (from {min_confirmed} to {self.sent_version})"
                )
            self.desired_version = max(self.desired_version, desired)
            self.confirmed_version = max(self.confirmed_version, confirmed)
            self.read_count += 1

    async def verify_edits(self):
        stored = {edit.id: (edit.version, edit.geometry) async for edit in self.ranch.list_edits()}
        for edit in self.edits:
            if stored.get(edit.id) != (edit.version, edit.geometry):
                self.violations.append(f"P1: edit {edit.id} is missing or changed")


async def run_probes(duration_s, urls):
    def create_api_client(base_urls, timeout_s):
        retry = RetryPolicy(timeout_s=timeout_s, attempt_timeout_s=REQUEST_TIMEOUT_S)
        return CuestaClient(base_urls, os.environ["CUESTA_ADMIN_TOKEN"], retry=retry)

    headers = {
        "Authorization": f"Bearer {os.environ['CUESTA_WEBHOOK_TOKEN']}",
        "Content-Type": "application/json",
    }
    builder = ClientBuilder().default_headers(headers).timeout(timedelta(seconds=REQUEST_TIMEOUT_S))
    http_client = builder.error_for_status(True).build()
    probes = [Probe(create_api_client(random.sample(urls, len(urls)), 180)) for _ in range(PROBE_COUNT)]
    deadline = time.time() + duration_s
    async with asyncio.TaskGroup() as tasks:
        for probe in probes:
            await probe.register_collar()
            tasks.create_task(probe.save_and_acknowledge(http_client, urls, deadline))
            for url in urls:
                tasks.create_task(probe.poll_status(create_api_client(url, 0), deadline))
    await asyncio.gather(*(probe.verify_edits() for probe in probes))
    return probes


def main():
    probes = asyncio.run(run_probes(float(sys.argv[1]), sys.argv[2:]))
    for probe in probes:
        for earlier, later in itertools.pairwise(probe.save_times):
            if later - earlier > REPORTED_GAP_S:
                print(f"{probe.ranch_id}: no edit for {later - earlier:.1f} s after Unix time {earlier:.1f}")
    violations = [violation for probe in probes for violation in probe.violations]
    edit_count = sum(len(probe.edits) for probe in probes)
    read_count = sum(probe.read_count for probe in probes)
    print(*violations, f"{edit_count} edits, {read_count} reads, {len(violations)} violations", sep="\n")
    sys.exit(bool(violations))


if __name__ == "__main__":
    main()
