"""P2 and P4 for the reconciler and a collar together, under every combination of capabilities."""

from dataclasses import replace

from hypothesis import given
from hypothesis import strategies as st

from cuesta.protocol.capabilities import Capabilities
from cuesta.protocol.fence import NO_FENCE, Assignment
from cuesta.protocol.records import ClaimResult
from cuesta.protocol.tags import ReceiptKind, verify_receipt_tag
from tests.protocol.strategies import SEEDED
from tests.reconciler.harness import Ranch
from tests.support.fences import KEY, advance_strip, create_paddock

FENCES = [fence for seed in range(6) for fence in (create_paddock(seed), advance_strip(create_paddock(seed)))]
CAPABILITIES = st.builds(
    Capabilities,
    st.sampled_from([8, 80]),
    st.sampled_from([1, 3, 24]),
    st.sampled_from([51, 242]),
    *[st.booleans()] * 4,
)


class Rollout:
    def __init__(self, capabilities, encoding, random):
        self.ranch = Ranch(encoding=encoding)
        self.collar = self.ranch.add_collar(capabilities=capabilities)
        self.random = random
        self.timeline = []
        self.assigned = {}
        self.sent = []
        # The versions whose previous fence the collar lacked at some uplink.
        self.missed_handovers = set()
        self.confirmed_version = self.highest_version = 0

    def edit_plan(self):
        """Replace the plan from some time on, and give the backend a random belief about the library."""
        random = self.random
        now = int(self.ranch.now)
        activate_at = random.choice([None, now + random.randint(1, 3000)])
        self.timeline = [move for move in self.timeline if (move.activate_at or 0) < (activate_at or 0)]
        for _ in range(random.randint(1, 6)):
            previous = random.choice(
                [None, random.choice(FENCES), *[move.fence for move in self.timeline[-1:]] * 3]
            )
            version = max(self.assigned, default=0) + random.choice([1, 1, 9000])
            move = Assignment(version, random.choice([*FENCES, NO_FENCE]), activate_at)
            self.assigned[version] = move = replace(
                move, previous_fingerprint=previous and previous.fingerprint
            )
            self.timeline.append(move)
            activate_at = (activate_at or now) + random.choice([400, 900])
        self.ranch.update_record(
            self.collar,
            assignments=tuple(move for move in self.timeline if move.version > self.confirmed_version),
            held_fences=tuple(random.sample(FENCES, random.randint(0, len(FENCES)))),
        )

    def exchange_frames(self, loss_probability):
        flash = self.collar.flash
        self.missed_handovers.update(
            move.version
            for move in self.timeline
            if not flash.stored
            and move.version > flash.active.version
            and move.previous_fingerprint != flash.active.fence.fingerprint
        )
        commands = self.ranch.handle_event(self.ranch.build_uplink(self.collar, after_s=60))
        for claim in commands.claims:
            moves = self.list_valid_forms(claim.version)
            assert any(verify_receipt_tag(claim.kind, KEY, claim.dev_eui, move, claim.tag) for move in moves)
            self.ranch.reconciler.resolve_claim(claim, ClaimResult.RECORDED)
            if claim.kind is ReceiptKind.CONFIRMED:
                self.confirmed_version = claim.version
        if payload := commands.queue_update and commands.queue_update.payload:
            assert len(payload) <= self.collar.capabilities.max_downlink_bytes
            self.sent.append(payload)
            if self.random.random() >= loss_probability:
                self.collar.receive_downlink(payload, self.ranch.now)
        self.check_safety()

    def replay_downlink(self):
        payload = bytearray(self.random.choice(self.sent or [bytes(5)]))
        if self.random.random() < 0.5:
            payload[self.random.randrange(4, len(payload))] ^= 1 << self.random.randrange(8)
        self.collar.receive_downlink(bytes(payload), self.ranch.now)

    def toggle_clock(self):
        if self.collar.is_protocol_2:
            self.collar.clock_offset_s = 0 if self.collar.clock_offset_s is None else None

    def list_valid_forms(self, version):
        move = self.assigned[version]
        if not self.collar.capabilities.handover:
            return [move.remove_handover()]
        return [move, move.remove_handover()] if version in self.missed_handovers else [move]

    def check_safety(self):
        flash = self.collar.flash
        for move in (flash.active, *flash.stored_moves):
            assert not move.version or move in self.list_valid_forms(move.version)
        assert (flash.active.activate_at or 0) <= self.ranch.now
        assert flash.active.version >= self.highest_version
        self.highest_version = flash.active.version
        assigned_fences = {
            move.fence for move in self.assigned.values() if move.version < flash.active.version
        }
        assert {item.fence for item in flash.open_fences} <= assigned_fences
        # A collar whose newest move is current holds exactly the plan up to it: no gap, no withdrawn move.
        stored_versions, planned_versions = (
            [move.version for move in moves if (move.activate_at or 0) > self.ranch.now]
            for moves in (flash.stored_moves, self.timeline)
        )
        if stored_versions and stored_versions[-1] in planned_versions:
            assert stored_versions == planned_versions[: len(stored_versions)]


@SEEDED
@given(
    st.none() | CAPABILITIES | CAPABILITIES,
    st.sampled_from(["delta", "delta", "raw"]),
    st.randoms(use_true_random=True),
)
def test_edits_wrong_beliefs_replays_and_power_cuts_keep_p2_and_p4(capabilities, encoding, random):
    rollout = Rollout(capabilities, encoding, random)
    rollout.edit_plan()
    disturbances = [rollout.edit_plan, rollout.replay_downlink, rollout.collar.reboot, rollout.toggle_clock]
    for _ in range(120):
        if random.random() < 0.25:
            random.choices(disturbances, [3, 4, 2, 1])[0]()
        rollout.exchange_frames(loss_probability=0.2)
    for _ in range(150):
        rollout.exchange_frames(loss_probability=0)
    assert rollout.confirmed_version == rollout.timeline[-1].version
    assert rollout.ranch.reconciler.pending_count == 0
