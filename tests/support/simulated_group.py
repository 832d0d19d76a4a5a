"""Makes one group of all collars of a simulated cell, without the backend."""

from cuesta.lorawan.events import Uplink
from cuesta.lorawan.multicast import MulticastFrame, MulticastSession
from cuesta.lorawan.regions import REGIONS
from cuesta.protocol.fence import Assignment, Fence
from cuesta.protocol.fragment import PORT, plan_transfer
from cuesta.protocol.tags import derive_collar_key
from cuesta.protocol.v3.bursts import ROUNDS_PER_CYCLE, BurstSchedule
from cuesta.protocol.v3.commands import SetMembership, build_command_payload
from cuesta.protocol.v3.group_frames import divide_message
from cuesta.protocol.v3.group_messages import build_tagged_message
from cuesta.protocol.v3.membership import Group, Membership
from cuesta.simulator.world.messages import FenceEnforced, QueueItem, QueueRequest
from tests.support.world import EPOCH, FLEET_KEY, create_driver

SCHEDULE = BurstSchedule(
    seed=77,
    phase_ms=123_400,
    slot_spreading_factor=8,
    members_per_slot=2,
    window_offset_ms=8_000,
    window_spacing_ms=1_200,
    window_count=2,
)
MEMBER_COUNT = 6  # A fence with a tag for each of them fits in one frame.
TRIANGLE = Fence((((0, 0), (400, 0), (0, 400)),))


class SimulatedGroup:
    """The cell is at time 0, and every collar has received its set-up during the warm-up."""

    def __init__(self, *overrides, schedule=SCHEDULE):
        self.driver = create_driver(
            f"fleet.collar_count={MEMBER_COUNT}",
            "collar.group_fraction=1",
            "collar.clock_error_s=0.015",
            "warmup_s=1500",
            *overrides,
        )
        self.cell = self.driver.cell
        channel = REGIONS[self.driver.scenario.radio.region].get_rx2_channel(9)
        self.group = Group(5, 0x01AB_CDEF, bytes(range(16)), schedule, channel.frequency_hz, 9, 20)
        self.dev_euis = [collar.dev_eui for collar in self.driver.layout.ranches[0].herds[0].collars]
        for index, dev_eui in enumerate(self.dev_euis):
            key = derive_collar_key(FLEET_KEY, dev_eui)
            self.enqueue_unicast(
                dev_eui, build_command_payload(key, dev_eui, 1, SetMembership(Membership(self.group, index)))
            )
        self.driver.advance_by(1500)
        uplinks = self.driver.select_events(Uplink)
        self.gateway_ids = sorted({each.gateway_id for uplink in uplinks for each in uplink.receptions})
        self._queue_address, self._channel = uplinks[0].queue_address, channel
        self.session = self.build_session(
            self.group.get_session_period(schedule.find_next_round(1000 * EPOCH))
        )

    def build_session(self, session_period):
        keys = self.group.derive_session_keys(session_period)
        return MulticastSession(self._queue_address, self.group.address, *keys, self._channel)

    def enqueue_unicast(self, dev_eui, payload):
        self.cell.update_queue(QueueRequest(dev_eui, [QueueItem(PORT, payload)], replace=False))

    def advance_to_windows(self, lead_time_s=3.0):
        """Return the windows of the next idle burst, the first of which is then `lead_time_s` away."""
        round_index = self.group.schedule.find_next_round(round(1000 * (EPOCH + self.cell.time_s)))
        windows = self.group.list_windows(round_index + -round_index % ROUNDS_PER_CYCLE)
        self.driver.advance_by(windows[0].start_ms / 1000 - EPOCH - lead_time_s - self.cell.time_s)
        return windows

    def build_frame(self, window, version=1, member_bitmap=(1 << MEMBER_COUNT) - 1):
        """The frame holds a whole fence, and leaves through the first gateway."""
        plan = plan_transfer(Assignment(version, TRIANGLE))
        members = {
            index: (derive_collar_key(FLEET_KEY, dev_eui), dev_eui)
            for index, dev_eui in enumerate(self.dev_euis)
            if member_bitmap >> index & 1
        }
        message = divide_message(build_tagged_message(members, plan), max_addressed_index=MEMBER_COUNT)
        assert message.fragment_count == 1
        return self.wrap_payload(window, message.build_payload(0, addressed_bitmap=member_bitmap))

    def wrap_payload(self, window, payload):
        return MulticastFrame(
            self.build_session(window.session_period),
            window.frame_counters[3],
            PORT,
            payload,
            window.start_ms / 1000,
            (self.gateway_ids[0],),
        )

    def list_enforced_versions(self):
        self.driver.advance_by(20)
        return sorted(output.version for output in self.driver.select_outputs(FenceEnforced))
