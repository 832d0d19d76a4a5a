"""Ranches whose collars form signed groups, with a retired member and a stolen one that forges frames.

A member reports in every round's burst, and not only in every tenth, so that a run has several rollouts.
"""

import hashlib
import threading
import time
from collections import defaultdict

from cuesta.lorawan.airtime import DataRate, compute_uplink_airtime_s
from cuesta.protocol.v3.bursts import MIN_REPORT_GAP_MS
from cuesta.protocol.v3.collar import Protocol3Collar
from cuesta.protocol.v3.erasure_code import join_fragments
from cuesta.protocol.v3.group_frames import TEST_FRAME_PAYLOAD, decode_group_frame
from cuesta.protocol.v3.group_messages import decode_message
from cuesta.simulator.world.forgery import Forger
from cuesta.simulator.world.group_member import open_group_frame
from tests.promise_check.recorder.collars import CollarRunner
from tests.promise_check.recorder.farmer import Farmer
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.responses import send_request
from tests.reproductions.support.shapes import SOUTH, WEST
from tests.reproductions.support.times import format_time, sleep_until

# A message for over 15 members has a signature, and one for fewer has tags.
COW_COUNT, HEIFER_COUNT = 24, 6
LATE_COW_COUNT = 3  # These are first heard during the faults, so they are appended to an existing group.
UPLINK_FREQUENCIES_HZ = (868_100_000, 868_300_000, 868_500_000)
QUEUE_READ_DELAY_S = 4
UNGROUPED_INTERVAL_S = 10


def get_group_id(group):
    return hashlib.sha256(group.key).hexdigest()[:12]


class GroupRanch(Ranch):
    def __init__(self, cluster):
        super().__init__(cluster, (3,) * COW_COUNT)
        self.register_animals((3,) * HEIFER_COUNT, "heifers")
        key = send_request(cluster.url, cluster.admin_token, "GET", "/v1/group-signing-key")[1]["public_key"]
        for index, animal in enumerate(self.animals):
            # The backend must send the public key to the first collar.
            animal.collar = Protocol3Collar(animal.dev_eui, animal.key, bytes.fromhex(key) if index else None)
        self.stolen_animal, self.forger, self.lock = None, None, threading.Lock()
        self.attack_payloads, self.forged_payloads = [], {}
        self.fragments = defaultdict(dict)

    def record_message(self, client, group, payload):
        """Record the message that `payload` completes, as a receiver of all frames decodes it."""
        if payload == TEST_FRAME_PAYLOAD or not (frame := decode_group_frame(payload)).data:
            return
        with self.lock:
            if self.forger and self.forger.membership.group == group:
                self.forger.record_payload(payload)
            fragments = self.fragments[group.key, frame.message_id, frame.fragment_count, len(frame.data)]
            if frame.fragment_index in fragments:
                return
            fragments[frame.fragment_index] = frame.data
            if len(fragments) == frame.fragment_count:
                message = decode_message(join_fragments(fragments))
                client.write_record(
                    "group_message",
                    group_id=get_group_id(group),
                    version=message.version,
                    has_tags=message.has_tags,
                    member_indices=[index for index in range(128) if message.member_bitmap >> index & 1],
                )

    def get_forged_payload(self, runner, group, burst):
        """Return what the thief sends in the windows of `burst`, which is the same for all members."""
        with self.lock:
            if not self.forger or self.forger.membership.group != group or runner.run.is_settling.is_set():
                return None
            if (round_id := burst.windows[0].start_ms) not in self.forged_payloads:
                if not self.attack_payloads and runner.draw_event(0.5):
                    flash, (x, y) = runner.animal.collar.flash, runner.animal.position
                    version = (flash.stored or flash.active).version
                    self.attack_payloads = self.forger.draw_attack(version, (WEST + x, SOUTH + y))
                self.forged_payloads[round_id] = self.attack_payloads.pop(0) if self.attack_payloads else None
            return self.forged_payloads[round_id]


class MemberRunner(CollarRunner):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.max_payload_bytes, self.ranch = 51, self.client.ranch
        self.burst = self.recorded_membership = None

    def run_collar(self):
        if self.animal in self.ranch.animals[COW_COUNT - LATE_COW_COUNT : COW_COUNT]:
            self.run.is_loaded.wait()
        start = time.time() + self.generator.uniform(0, UNGROUPED_INTERVAL_S)
        while not self.run.are_collars_stopped.wait(max(0, start - time.time())):
            self.move_animal()
            self.give_stimuli()
            self.exchange_frames()
            if membership := self.animal.collar.membership:
                earliest_ms = int(max(start * 1000 + MIN_REPORT_GAP_MS, time.time() * 1000))
                self.burst = membership.plan_burst(earliest_ms, round_step=1)
                start = self.burst.uplink_at_ms / 1000
            else:
                self.burst, start = None, time.time() + UNGROUPED_INTERVAL_S * self.generator.uniform(0.5, 1)

    def record_state(self):
        super().record_state()
        if (membership := self.animal.collar.membership) != self.recorded_membership:
            self.client.write_record(
                "membership",
                dev_eui=self.animal.dev_eui,
                group_id=membership and get_group_id(membership.group),
                member_index=membership and membership.member_index,
            )
        self.recorded_membership = membership

    def build_uplink(self):
        """Two gateways with GPS hear the whole ranch."""
        uplink = super().build_uplink()
        message, burst = uplink["uplink_message"], self.burst
        start = burst.uplink_at_ms / 1000 if burst else time.time()
        self.ended_at = start + compute_uplink_airtime_s(len(message["frm_payload"]) * 3 // 4, DataRate(7))
        sleep_until(self.ended_at)
        channel_number = burst.channel_number if burst else self.generator.randrange(3)
        message["settings"]["frequency"] = str(UPLINK_FREQUENCIES_HZ[channel_number % 3])
        message["rx_metadata"] = [
            {"gateway_ids": {"gateway_id": f"{self.ranch.ranch_id}-{index}"}, "rssi": -90 - index, "snr": 8}
            | {"gps_time": format_time(self.ended_at)}
            for index in range(2)
        ]
        return uplink | {"received_at": format_time(self.ended_at)}

    def exchange_frames(self):
        self.has_downlink = False
        super().exchange_frames()
        if self.burst and not self.has_downlink and time.time() > self.offline_until:
            any(self.open_window(window) for window in self.burst.windows)

    def receive_downlink(self):
        sleep_until(self.ended_at + QUEUE_READ_DELAY_S)
        self.has_downlink = super().receive_downlink()

    def open_window(self, window):
        """Return whether the collar has taken a frame. The server refuses a frame that is pushed late."""
        sleep_until(window.start_ms / 1000)
        group, payload = self.animal.collar.membership.group, None
        for frame in list(self.server.mock.group_frames):
            is_in_window = abs(frame.transmit_at * 1000 - window.start_ms) <= group.tolerance_ms
            if is_in_window and (payload := open_group_frame(group, window, frame.phy_payload)):
                self.ranch.record_message(self.client, group, payload)
                break
        forged_payload = self.ranch.get_forged_payload(self, group, self.burst)
        is_forged = bool(forged_payload) and self.draw_event(0.5)
        if not (is_forged or payload) or self.draw_event(0.08):
            return False
        collar, version = self.animal.collar, self.animal.collar.flash.active.version
        is_taken = collar.receive_group_frame(
            forged_payload if is_forged else payload, self.animal.advance_timer()
        )
        self.client.write_record(
            "group_reception",
            dev_eui=self.animal.dev_eui,
            is_forged=is_forged,
            has_activated=collar.flash.active.version != version,
        )
        self.record_state()
        return is_taken


class GroupFarmer(Farmer):
    """Each of its fences is immediate and unique. It retires two members, and may mark one as stolen."""

    def run_operations(self, has_theft):
        run = self.client.run
        removals = [self.retire_collar, self.steal_collar if has_theft else self.retire_collar]
        while not run.is_settling.is_set():
            for herd_id in ("cows", "heifers"):
                self.move_collars("edit", herd_id=herd_id)
            if not run.is_settling.wait(self.generator.uniform(20, 60)) and removals:
                removals.pop()()
            if self.generator.random() < 0.5:
                self.move_collars("pen", dev_euis=[self.choose_collar()])
            if self.generator.random() < 0.3:  # The herd holds fragments of the previous fence.
                self.move_collars("edit", herd_id="cows")
            run.is_settling.wait(self.generator.uniform(60, 130))

    def move_collars(self, name, **target):
        geometry = self.draw_irregular_fence(self.generator.randrange(3), self.generator.randrange(2))
        self.send_operation(name, "POST", "/edits", target | {"geometry": geometry})

    def steal_collar(self):
        ranch, dev_euis = self.client.ranch, self.list_collars()
        cows = [each for each in ranch.animals[:COW_COUNT] if each.dev_eui in dev_euis]
        animal = ranch.stolen_animal = next((each for each in cows[1:] if each.collar.membership), cows[0])
        if membership := animal.collar.membership:
            generator = self.client.run.create_generator("thief")
            ranch.forger = Forger(animal.dev_eui, animal.key, membership, generator)
        self.send_operation("theft", "PUT", f"/collars/{animal.dev_eui}/theft", dev_eui=animal.dev_eui)


def record_group_frames(run):
    for frame in run.deployment.cluster.mock.group_frames:
        run.write_record(
            "group_frame",
            None,
            session_id=frame.device_id,
            frame_counter=frame.nonce.frame_counter,
            payload=frame.item.payload.hex(),
        )
