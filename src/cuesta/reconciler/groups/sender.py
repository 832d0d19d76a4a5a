"""Fills the windows of one group that has members with fragments to receive.

A frame is decided as late as possible, after its burst has been heard. Its gateway is reserved earlier, and
the earlier the more members wait, so that scarce capacity goes to the frames that serve the most collars.
"""

from collections import Counter, defaultdict
from collections.abc import Sequence
from itertools import chain
from math import inf
from typing import NamedTuple

from cuesta.lorawan.multicast import MIN_LEAD_TIME_S, GatewayTiming, MulticastFrame
from cuesta.protocol.fragment import MAX_FRAGMENT_BYTES, PORT
from cuesta.protocol.v3.bursts import ROUND_MS, ROUNDS_PER_CYCLE, GroupWindow
from cuesta.protocol.v3.group_frames import TEST_FRAME_PAYLOAD
from cuesta.reconciler.collars.state import CollarState
from cuesta.reconciler.downlinks.group_frames import GroupFrames
from cuesta.reconciler.downlinks.machine import Downlink
from cuesta.reconciler.groups.burst_layout import MIN_WINDOW_COUNT
from cuesta.reconciler.groups.coverage import MIN_COVERED_SUCCESS, Coverage, GroupLinks
from cuesta.reconciler.groups.demand import GroupDemand, Need
from cuesta.reconciler.groups.frame_choice import choose_frame, predict_arrival, predict_gain_s
from cuesta.reconciler.groups.member_transfer import MemberTransfer
from cuesta.reconciler.groups.roster import CYCLE_S, GroupState, Member, Roster
from cuesta.reconciler.links.windows import Window

MIN_GAIN_S = 10.0  # A frame must be expected to save this much waiting.
# This weighs the waiting that a frame causes to unicast collars (journal/sharing-a-full-gateway.md).
COST_WEIGHT = 0.5
LAST_SLOT_COST_S = 200.0  # A repetition must save this much more for one of a gateway's last slots.
MEMBERS_PER_RESERVED_ROUND = 3
MIN_REPEATED_MEMBER_COUNT = 12  # For so many members, the repetition of a first fragment is reserved too.
MAX_RESERVED_ROUND_COUNT = 4
DECISION_LEAD_S = MIN_LEAD_TIME_S + 1.0  # The extra second lets a busy node be late.
_MAX_BURST_AGE_S = 20.0
_ANNOUNCED_ROUND_COUNT = 3
_MAX_SILENCE_S = 2.2 * CYCLE_S
_MIN_LARGE_BURST_COUNT = 4


class _SentFrame(NamedTuple):
    downlink: Downlink
    tested: list[tuple[Member, CollarState]]
    # The needs that the frame serves, each with its arrival and its sent rounds before the frame.
    needs: Sequence[tuple[Need, float, frozenset[int]]] = ()


class GroupSender:
    def __init__(
        self,
        state: GroupState,
        roster: Roster,
        demand: GroupDemand,
        frames: GroupFrames,
        links: GroupLinks,
        window: Window,
        now: float,
    ) -> None:
        self.state = state
        self.demand = demand
        self.is_finished = False
        self._roster = roster
        self._frames = frames
        self._links = links
        self._window = window
        self._schedule = state.group.schedule
        self._queue_key = f"group-{state.group.address:08X}"
        self._reservations: dict[tuple[int, int], Downlink] = {}  # The key is the round and the window index.
        self._needs: list[Need] = []  # The earlier windows of this round have left these needs.
        self._untested: list[tuple[Member, CollarState]] = []
        self._held_slot: tuple[str | None, GroupWindow] | None = None  # The latest reservation that was due.
        self._last_frame: _SentFrame | None = None
        self._start_round(now)
        links.record_neighbours([collar for _, collar in roster.iterate_collars(state)], now)
        # The start of the latest burst in which enough members reported to show which gateways are online.
        idle_round = (self._round_index - 1) // ROUNDS_PER_CYCLE * ROUNDS_PER_CYCLE
        self._large_burst_at = self._schedule.get_start_ms(idle_round) / 1000

    @property
    def decision_at(self) -> float:
        return self._windows[0].start_ms / 1000 - DECISION_LEAD_S

    def take_transfer(self, transfer: MemberTransfer, now: float) -> bool:
        """Apply the member's new report. Return whether a group frame will answer it instead of unicast."""
        self.demand.apply_report(transfer, self._round_index)
        if not transfer.may_reserve or self.demand.prefers_unicast(transfer):
            return False
        transfer.has_reservation = self._reserve_next_window(transfer.collar, now)
        return transfer.has_reservation and not transfer.needs_unicast

    def _reserve_next_window(self, collar: CollarState, now: float) -> bool:
        """Return whether a gateway is reserved for the first window after the uplink of `collar`."""
        return (
            self.decision_at - now < _MAX_BURST_AGE_S
            and self.state.sessions.expects_frame_counter(self._windows[0])
            and self._reserve_window((self._round_index, 0), [collar], now)
        )

    def reserve_rounds(self, now: float) -> bool:
        """Reserve the rounds in which members will await a fragment. Return whether any member does."""
        transfers = self.demand.list_transfers(now)
        waiting = self._list_waiting_collars(transfers)
        for key in self._reservations.keys() - waiting.keys():
            self._frames.cancel_frame(self._reservations.pop(key))
        for key, collars in waiting.items():
            round_count = min(len(collars) // MEMBERS_PER_RESERVED_ROUND, MAX_RESERVED_ROUND_COUNT)
            if key[0] < self._round_index + round_count:
                self._reserve_window(key, collars, now)
        self._announce_demand(transfers, now)
        return bool(transfers)

    def _list_waiting_collars(
        self, transfers: list[MemberTransfer]
    ) -> dict[tuple[int, int], list[CollarState]]:
        """Return them by round and window index."""
        waiting = defaultdict(list)
        idle_collars = []
        for transfer in transfers:
            if not transfer.may_reserve or self.demand.prefers_unicast(transfer):
                continue
            first_round = self._round_index if self._is_polling(transfer) else self._next_idle_round
            # An idle member that was sent every fragment needs a prompt.
            round_count = max(self.demand.count_missing_fragments(transfer), not self._is_polling(transfer))
            for offset in range(round_count):
                waiting[first_round + offset, 0].append(transfer.collar)
            if not (transfer.is_polling or transfer.sent_rounds):
                idle_collars.append(transfer.collar)
        if len(idle_collars) >= MIN_REPEATED_MEMBER_COUNT:
            waiting[self._next_idle_round, 1] = idle_collars
        return waiting

    @property
    def _next_idle_round(self) -> int:
        return self._round_index + -self._round_index % ROUNDS_PER_CYCLE

    @property
    def _window_index(self) -> int:
        """Return the index of the window that is being filled."""
        return self._window_count - 1 - len(self._windows)

    def _is_polling(self, transfer: MemberTransfer) -> bool:
        return transfer.is_polling or self._round_index - 1 in transfer.sent_rounds

    def _announce_demand(self, transfers: list[MemberTransfer], now: float) -> None:
        """Keep set-ups off the members' gateways in the minute before a burst that needs a downlink."""
        is_near = self._next_idle_round < self._round_index + _ANNOUNCED_ROUND_COUNT
        for transfer in transfers:
            gateway = transfer.delivery.gateway
            is_responsive = (
                now - transfer.collar.uplink_at < _MAX_SILENCE_S and not transfer.delivery.condition
            )
            if gateway and is_responsive and (is_near or self._is_polling(transfer)):
                gateway.fragment_needed_at = now

    def fill_window(self, now: float) -> None:
        """Decide the next window, and submit its frame."""
        window = self._windows.pop(0)
        if self._last_frame and self._last_frame.downlink.error:
            self._revert_frame(self._last_frame)
        self._last_frame = None
        if reservation := self._reservations.pop((self._round_index, self._window_index), None):
            self._held_slot = reservation.gateway_id, window
            self._frames.cancel_frame(reservation)  # Its capacity is now free for the best gateway's frame.
        if self._window_index == 0:
            self._evaluate_burst(now)
        if window.start_ms / 1000 - now >= MIN_LEAD_TIME_S:
            self._last_frame = self._send_fragment(window, now) or self._send_test_frame(window, now)
        if not self._windows:
            self._start_round(max(now, window.start_ms / 1000))
            self.is_finished = not (self.reserve_rounds(now) or self._last_frame)

    def release_reservations(self) -> None:
        while self._reservations:
            self._frames.cancel_frame(self._reservations.popitem()[1])

    def _start_round(self, now: float) -> None:
        earliest_window_ms = round(1000 * (now + MIN_LEAD_TIME_S))
        self._round_index = self._schedule.find_next_round(
            earliest_window_ms - self._schedule.window_offset_ms
        )
        self._window_count = self._links.count_windows(self.state.group)
        self._windows = list(self.state.group.list_windows(self._round_index)[: self._window_count])

    def _revert_frame(self, frame: _SentFrame) -> None:
        """Forget a refused frame, so that the next window repeats it, preferably through another gateway."""
        self.state.sessions.is_verified = False
        self._untested = frame.tested
        for need, arrival, sent_rounds in frame.needs:
            need.arrival = arrival
            need.transfer.sent_rounds = sent_rounds
            need.transfer.prompted_rounds &= sent_rounds
            need.transfer.has_reservation = False
        for transfer in {need.transfer.member.dev_eui: need.transfer for need, _, _ in frame.needs}.values():
            transfer.refused_rounds += (self._round_index,)

    def _evaluate_burst(self, now: float) -> None:
        joined = [pair for pair in self._roster.iterate_collars(self.state) if pair[0].has_joined(pair[1])]
        self._links.calibrate_clocks(
            self.state.group,
            self._round_index,
            ((member.membership.member_index, collar) for member, collar in joined),
        )
        self._needs = self.demand.list_needs(self._round_index, now)
        is_idle_round = self._round_index % ROUNDS_PER_CYCLE == 0
        if is_idle_round or sum(need.probability for need in self._needs) >= _MIN_LARGE_BURST_COUNT:
            self._large_burst_at = self._schedule.get_start_ms(self._round_index) / 1000
        self._untested = [
            (member, collar)
            for member, collar in joined
            if is_idle_round  # In other rounds, an idle member does not listen.
            and now - collar.uplink_at < _MAX_BURST_AGE_S
            and not member.has_heard_group(collar)
        ]

    def _build_coverage(self, now: float) -> Coverage:
        collars = [collar for _, collar in self._roster.iterate_collars(self.state)]
        return self._links.build_frame_coverage(collars, now, self.state.group, self._large_burst_at)

    def _estimate_cost_s(self, gateway_id: str, window: GroupWindow, now: float) -> float:
        return COST_WEIGHT * self._frames.estimate_cost_s(gateway_id, window.start_ms / 1000, now)

    def _estimate_repetition_cost_s(self, gateway_id: str, window: GroupWindow) -> float:
        """The first repetition of an idle round is free, because a member that misses it loses a cycle."""
        free_window_count = 2 if self._round_index % ROUNDS_PER_CYCLE == 0 else 1
        is_free = self._window_index < free_window_count
        return (
            0.0
            if is_free
            else LAST_SLOT_COST_S * self._frames.has_few_slots(gateway_id, window.start_ms / 1000)
        )

    def _rank_gateways(self, collars: Sequence[CollarState], window: GroupWindow, now: float) -> list[str]:
        """List the gateways that cover most of `collars`, the best first. Unicast may need a nearer one."""
        coverage = self._build_coverage(now)
        counts = {
            gateway_id: accuracy * sum(coverage.predict_success(collar, gateway_id) for collar in collars)
            for gateway_id, accuracy in coverage.accuracies.items()
        }
        gains_s = {
            gateway_id: count * ROUND_MS / 1000 - self._estimate_cost_s(gateway_id, window, now)
            for gateway_id, count in counts.items()
            if count >= MIN_COVERED_SUCCESS * len(collars)
        }
        return _rank_keys(gains_s, -inf)

    def _reserve_window(self, key: tuple[int, int], collars: Sequence[CollarState], now: float) -> bool:
        if reservation := self._reservations.get(key):
            if self._links.predict_accuracy(reservation.gateway_id or "", self.state.group, now):
                return True
            self._frames.cancel_frame(self._reservations.pop(key))
        round_index, window_index = key
        window = self.state.group.list_windows(round_index)[window_index]
        if downlink := self._reserve_frame(
            self._rank_gateways(collars, window, now), window, MAX_FRAGMENT_BYTES, now
        ):
            self._reservations[key] = downlink
        return downlink is not None

    def _reserve_frame(
        self, gateway_ids: Sequence[str], window: GroupWindow, payload_bytes: int, now: float
    ) -> Downlink | None:
        """Reserve the first of `gateway_ids` that has capacity, and whose frame would not collide."""
        for gateway_id in gateway_ids:
            if self._frames.has_interference(gateway_id, self._window, window.start_ms / 1000, payload_bytes):
                continue
            if downlink := self._frames.reserve_frame(
                self._queue_key,
                [gateway_id],
                self._window,
                window.start_ms / 1000,
                payload_bytes,
                now,
                has_slot=self._held_slot == (gateway_id, window),
            ):
                return downlink
        return None

    def _find_timings(self, gateway_ids: Sequence[str], window: GroupWindow) -> dict[str, GatewayTiming]:
        transmit_at, tolerance_ms = window.start_ms / 1000, self.state.group.tolerance_ms
        return {
            gateway_id: timing
            for gateway_id in gateway_ids
            if (timing := self._links.get_clock(gateway_id).find_timing(transmit_at, tolerance_ms))
        }

    def _send_payload(
        self, gateway_ids: Sequence[str], window: GroupWindow, payload: bytes, now: float
    ) -> _SentFrame | None:
        frame_counter = self.state.sessions.find_frame_counter(window)
        if frame_counter is None:
            return None
        timings = self._find_timings(gateway_ids, window)
        downlink = self._reserve_frame(list(timings), window, len(payload), now)
        if not (downlink and downlink.gateway_id):
            return None
        frame = MulticastFrame(
            session=self.state.sessions.build_session(window.session_period),
            frame_counter=frame_counter,
            port=PORT,
            payload=payload,
            transmit_at=window.start_ms / 1000,
            gateway_ids=(downlink.gateway_id,),
            downlink_id=downlink.downlink_id,
            dev_eui=next((member.dev_eui for member, _ in self._roster.iterate_collars(self.state)), ""),
            timing=timings[downlink.gateway_id],
        )
        self._frames.submit_frame(downlink, frame)
        for member, _ in self._untested:
            member.test_frame = downlink
        tested, self._untested = self._untested, []
        return _SentFrame(downlink, tested)

    def _send_test_frame(self, window: GroupWindow, now: float) -> _SentFrame | None:
        # A member that does not open a further window would count against the gateway's clock.
        if not self._untested or self._window_index >= MIN_WINDOW_COUNT:
            return None
        gateway_ids = self._rank_gateways([collar for _, collar in self._untested], window, now)
        # The members may have missed a frame because the gateway's time is inexact.
        failure_counts = Counter(
            chain.from_iterable(member.failed_gateway_ids for member, _ in self._untested)
        )
        gateway_ids.sort(key=failure_counts.__getitem__)
        return self._send_payload(gateway_ids, window, TEST_FRAME_PAYLOAD, now)

    def _send_fragment(self, window: GroupWindow, now: float) -> _SentFrame | None:
        self._needs = self.demand.filter_needs(self._needs, now)
        choice = choose_frame(self._needs, self._round_index)
        if choice is None:
            return None
        coverage = self._build_coverage(now)
        gains_s = {
            gateway_id: predict_gain_s(coverage, choice.needs, gateway_id)
            - self._estimate_cost_s(gateway_id, window, now)
            - self._estimate_repetition_cost_s(gateway_id, window)
            for gateway_id in coverage.gateway_ids
        }
        frame = self._send_payload(_rank_keys(gains_s, MIN_GAIN_S), window, choice.payload, now)
        if not (frame and (gateway_id := frame.downlink.gateway_id)):
            return None
        needs = [(need, need.arrival, need.transfer.sent_rounds) for need in choice.needs]
        for need in choice.needs:
            need.arrival += (1 - need.arrival) * predict_arrival(coverage, need, gateway_id)
        for need in choice.needs:
            need.transfer.sent_rounds |= {self._round_index}
            if not need.needs_data:
                need.transfer.prompted_rounds |= {self._round_index}
            need.transfer.tried_gateway_ids |= {gateway_id}
        return frame._replace(needs=needs)


def _rank_keys(scores: dict[str, float], min_score: float) -> list[str]:
    return sorted((key for key, score in scores.items() if score >= min_score), key=lambda key: -scores[key])
