"""Carries uplinks, unicast downlinks and group frames between the collars and the node, in whole seconds."""

import time
from math import ceil
from random import Random

from cuesta.checker.model.comparison import MismatchError
from cuesta.protocol.v3.bursts import MIN_REPORT_GAP_MS, ROUND_MS
from cuesta.simulator.world.group_member import open_group_frame
from cuesta.simulator.world.messages import QueueResponse
from tests.model.escapes import check_accepted_uplink
from tests.model.groups import GroupLog

_ROUND_S = ROUND_MS // 1000


class Radio:
    def __init__(self, world):
        self.groups = GroupLog()
        self._world = world
        self._multicast_requests = []
        # This maps each collar to the burst after which it may still take a group fragment.
        self._open_bursts = {}

    def push_multicast(self, request):
        if request.transmit_at < self._world.epoch + self._world.now_s:
            return QueueResponse(400)  # The node's clock is behind.
        if any(request.application_id == ranch.id for ranch in self._world.ranches):
            self._multicast_requests.append(request)
        return QueueResponse(200)

    async def exchange_frames(self, names, interval_s, loss_probability=0.0):
        """Let each collar report at least once. A member of a group does so in each of its bursts."""
        world = self._world
        names = list(filter(world.find_ranch, names))
        await self._advance_time(world.now_s + interval_s - _ROUND_S, loss_probability)
        end_s = world.now_s + _ROUND_S
        bursts = {name: self._plan_burst(name, world.now_s + 1) for name in names}
        times_s = {name: self._get_uplink_time(name, burst) or end_s for name, burst in bursts.items()}
        end_s = max([end_s, *times_s.values()])
        while times_s:
            name = min(times_s, key=times_s.get)
            await self._advance_time(times_s.pop(name), loss_probability)
            await self._exchange_unicast(name, bursts[name], loss_probability)
            bursts[name] = burst = self._plan_burst(name, world.now_s + MIN_REPORT_GAP_MS // 1000)
            if burst and (time_s := self._get_uplink_time(name, burst)) <= end_s:
                times_s[name] = time_s
        window_times_s = [
            ceil(self._to_true_time(name, burst.windows[-1].start_ms))
            for name, burst in self._open_bursts.items()
        ]
        await self._advance_time(max([end_s, *window_times_s]), loss_probability)
        self._open_bursts.clear()
        self.groups.revoke_groups(world.now_s)

    def build_uplink(self, name):
        world = self._world
        return world.devices[name].build_uplink(world.now_s, world.network_offset_s)

    async def send_uplink(self, name, uplink):
        self._world.devices[name].delivered_uplinks.append(uplink)
        await self.post_uplink(name, uplink, uplink.sent_s + uplink.clock_error_s)
        self._world.devices[name].write_deadlines.append(self._world.contacts_written_at)

    async def post_uplink(self, name, uplink, timestamp_s, is_duplicate=False):
        world = self._world
        ranch = world.find_ranch(name)
        headers = {"authorization": f"Bearer {world.node.webhook_token}"}
        device = world.devices[name]
        device.max_timestamp_s = max(device.max_timestamp_s, timestamp_s, uplink.sent_s)
        device.last_webhook_s = world.now_s
        if uplink.report.containment or not uplink.report.confirmed_version:  # Version 0 shows no fence.
            device.webhook_times_s.append((uplink.sent_s, world.now_s))
        body = device.encode_uplink(ranch.id, uplink.frame, world.epoch + timestamp_s)
        status, text = await world.node.send_request(
            "POST", f"/v1/webhooks/tts/{ranch.id}", {}, headers, body
        )
        world.counts["uplinks"] += 1
        world.contacts_written_at = time.monotonic() + world.node.contact_write_timeout_s
        world.traces.add_line(name, world.now_s, "uplink", str(tuple(uplink.report)))
        if status >= 300:
            raise MismatchError(f"webhook status {status}", f"{name}: {text}")
        await check_accepted_uplink(world, ranch, name, uplink, is_duplicate)

    def deliver_payload(self, name, payload, group=None):
        """Return whether the collar took `payload`. `group` is set for that of a group frame."""
        world = self._world
        device = world.devices[name]
        firmware = device.firmware
        now = world.epoch + world.now_s
        if group is None:
            firmware.receive_downlink(payload, now)
            self.groups.record_membership(name, device.membership)
        elif not (
            device.membership
            and device.membership.group == group
            and firmware.receive_group_frame(payload, now)
        ):
            return False
        world.counts["group fragments" if group else "unicast downlinks"] += 1
        stored_versions = [move.version for move in firmware.flash.stored_moves]
        world.traces.add_line(name, world.now_s, "stored", str(stored_versions))
        world.animals[name].advance_time(world.epoch, world.now_s, world.now_s)
        return True

    def _plan_burst(self, name, earliest_s):
        if self._world.devices[name].membership is None:
            return None
        firmware = self._world.devices[name].firmware
        return firmware.plan_burst(
            round(1000 * (self._world.epoch + earliest_s + (firmware.clock_offset_s or 0)))
        )

    def _to_true_time(self, name, time_ms):
        return time_ms / 1000 - self._world.epoch - self._world.devices[name].firmware.clock_offset_s

    def _get_uplink_time(self, name, burst):
        return int(self._to_true_time(name, burst.uplink_at_ms)) if burst else None

    async def _exchange_unicast(self, name, burst, loss_probability):
        device = self._world.devices[name]
        uplink = self.build_uplink(name)
        losses = Random(f"{name} {uplink.frame.frame_counter}")
        if not device.is_in_coverage:
            return
        if burst:
            self._open_bursts[name] = burst
        if losses.random() < loss_probability:
            return
        await self.send_uplink(name, uplink)
        if payload := device.pop_downlink():
            self._world.find_ranch(name).judge.record_contact(name)  # It is saved before the first downlink.
            device.transmitted_payloads.append((payload, None))
            if losses.random() >= loss_probability:
                self._open_bursts.pop(name, None)
                self.deliver_payload(name, payload)

    async def _advance_time(self, end_s, loss_probability):
        """Stop at each timer of the node and at each group frame."""
        world = self._world
        while True:
            await world.node.timers.expire_timers(world.now_s)
            self._multicast_requests.sort(key=lambda request: request.transmit_at)
            while (
                self._multicast_requests
                and self._multicast_requests[0].transmit_at <= world.epoch + world.now_s
            ):
                self._transmit_group_frame(self._multicast_requests.pop(0), loss_probability)
            if world.now_s >= end_s:
                return
            frame_times_s = [ceil(request.transmit_at - world.epoch) for request in self._multicast_requests]
            world.advance_time(
                min([end_s, world.node.timers.get_next_expiry_s(), *frame_times_s]) - world.now_s
            )

    def _transmit_group_frame(self, request, loss_probability):
        world = self._world
        time_s = request.transmit_at - world.epoch
        self.groups.check_frame(request, time_s)
        for name, burst in list(self._open_bursts.items()):
            device = world.devices[name]
            group = device.membership.group
            for window in burst.windows:
                if abs(self._to_true_time(name, window.start_ms) - time_s) <= group.tolerance_ms / 1000 and (
                    payload := open_group_frame(group, window, request.phy_payload)
                ):
                    device.transmitted_payloads.append((payload, group))
                    is_lost = Random(f"{name} {len(device.transmitted_payloads)}").random() < loss_probability
                    if not is_lost and self.deliver_payload(name, payload, group):
                        del self._open_bursts[name]
