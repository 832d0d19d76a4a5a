"""P7 and P4 on a real cluster behind the ChirpStack mock, at SF12. Exit status 1 means a violation.

Each ranch's rollout needs more than its gateway's allowance. Meanwhile the server sends MAC commands, collars
rejoin, webhooks are lost, and nodes are killed. A node has no disk, so that wipes it. The database is then
lost, and restored from a backup that knows none of this airtime. Another rollout follows.

An allowance takes an hour to recover. So that the run need not wait, the herds finally walk to other
gateways, where every collar must confirm. The seed fixes the workload, but not the timing of the processes.
"""

import argparse
import os
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

from tests.reproductions.support import commands
from tests.reproductions.support.chirpstack_records import RecordingChirpStackMock
from tests.reproductions.support.chirpstack_site import Site
from tests.reproductions.support.clusters import EXECUTABLE, create_cluster
from tests.reproductions.support.releases import RELEASE_COMMITS, install_release
from tests.reproductions.support.shapes import build_paddock, build_polygon
from tests.reproductions.support.times import sleep_until, wait_until

COLLAR_COUNT, NODE_COUNT = 8, 3
UPLINK_SPACING_S = 4.0
ROUND_S = COLLAR_COUNT * UPLINK_SPACING_S
CONFIRMATION_TIMEOUT_S = 200


class Herd:
    """The traffic of one ranch. Its `index` selects its counters and whether a private gateway hears it."""

    def __init__(self, cluster, seed, index):
        self.stream = Random(f"{seed}-{index}")
        self.site = Site(cluster, COLLAR_COUNT, frame_counter=70_000 * (index % 2))
        self.gateway_ids = [self.site.gateway_id]
        self.mac_probability = self.join_probability = self.loss_probability = 0.0
        if index % 4 == 3:
            cluster.mock.private_downlink_gateway_ids.add(private_id := os.urandom(8).hex())
            for device in self.site.devices:
                device.receptions = [(private_id, -2.0), (self.site.gateway_id, -13.0)]

    def send_traffic(self, stop_event):
        time.sleep(self.stream.uniform(0, UPLINK_SPACING_S))
        while True:
            for device in self.site.devices:
                has_mac, is_join, is_lost = (
                    self.stream.random() < each
                    for each in (self.mac_probability, self.join_probability, self.loss_probability)
                )
                if is_join:
                    self.site.send_join_request(device, is_webhook_lost=is_lost)
                else:
                    device.pending_mac_bytes = self.stream.choice([5, 15]) * has_mac
                    self.site.send_uplink(device, is_webhook_lost=is_lost)
                if stop_event.wait(UPLINK_SPACING_S):
                    return

    def walk_to_other_gateways(self):
        gateway_ids = [os.urandom(8).hex() for _ in range(2)]
        self.gateway_ids += gateway_ids
        for index, device in enumerate(self.site.devices):
            device.receptions = [(gateway_ids[index % 2], -8.0)]

    def is_confirmed(self, geometry):
        ranch = self.site.ranch
        return (
            all(each.is_enforcing(geometry) for each in ranch.animals)
            and ranch.get_herd()["readiness"] == "ready"
        )

    def find_violations(self, geometry):
        violations = [] if self.is_confirmed(geometry) else [f"{self.site.ranch.ranch_id} has not confirmed"]
        for gateway_id in self.gateway_ids:
            if self.site.list_frames("fragment", gateway_id):
                violations += self.site.find_violations(gateway_id)
        return violations


def set_probabilities(herds, mac, join, loss):
    for herd in herds:
        herd.mac_probability, herd.join_probability, herd.loss_probability = mac, join, loss


def save_edits(herds, geometry):
    for herd in herds:
        herd.site.ranch.save_edit(geometry)


def kill_node_during(cluster, stream, duration_s):
    ends_at = time.time() + duration_s
    time.sleep(stream.uniform(0.3, 1) * duration_s)
    nodes = [each for each in cluster.read_descriptor()["nodes"] if each["pid"]]
    os.kill(stream.choice(nodes)["pid"], signal.SIGKILL)
    sleep_until(ends_at)


def run_phases(cluster, executable, herds, stream):
    time.sleep(ROUND_S)
    backup_path = commands.write_backup(cluster)
    set_probabilities(herds, mac=0.5, join=0.2, loss=0.5)
    kill_node_during(cluster, stream, 1.5 * ROUND_S)
    set_probabilities(herds, mac=0.1, join=0.03, loss=0.1)
    save_edits(herds, build_polygon())
    kill_node_during(cluster, stream, ROUND_S)
    time.sleep(ROUND_S)
    cluster.lose_database(executable)
    commands.restore_backup(cluster, backup_path)
    save_edits(herds, build_paddock(0))
    time.sleep(3 * ROUND_S)
    for herd in herds:
        herd.walk_to_other_gateways()
    set_probabilities(herds, mac=0, join=0, loss=0)
    wait_until(lambda: all(each.is_confirmed(build_paddock(0)) for each in herds), CONFIRMATION_TIMEOUT_S, 2)


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.duty_cycle", description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--ranch-count", type=int, default=8)
    parser.add_argument("--release", choices=RELEASE_COMMITS, help="Install and run this release.")
    parser.add_argument("--executable", type=Path, default=EXECUTABLE, help="Run this `cuesta` command.")
    options = parser.parse_args()
    executable = commands.EXECUTABLE = (
        install_release(options.release) if options.release else options.executable
    )
    stop_event = threading.Event()
    with create_cluster(RecordingChirpStackMock, node_count=NODE_COUNT) as cluster:
        cluster.start_cluster(executable)
        herds = [Herd(cluster, options.seed, index) for index in range(options.ranch_count)]
        with ThreadPoolExecutor(len(herds)) as executor:
            senders = [executor.submit(each.send_traffic, stop_event) for each in herds]
            try:
                run_phases(cluster, executable, herds, Random(options.seed))
            finally:
                stop_event.set()
        for sender in senders:
            sender.result()
        violations = [each for herd in herds for each in herd.find_violations(build_paddock(0))]
    print(f"seed={options.seed} violation_count={len(violations)}", *violations, sep="\n")
    return bool(violations)


if __name__ == "__main__":
    sys.exit(main())
