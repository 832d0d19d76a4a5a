"""A ranch's group delivery. It reacts to records and uplinks, and says when it must run again.

The caller provides the time and the I/O. At `wakeup_at` it calls `take_maintenance`, `fill_windows` and
`take_lease_requests`. A maintenance pass saves the result of `plan_regrouping`, and updates the sessions.
"""

from collections.abc import Container, Iterator, Mapping
from math import inf
from random import Random
from typing import NamedTuple

from cuesta.lorawan.regions import REGIONS
from cuesta.protocol.group_records import RanchGroups, Regrouping, SenderLease
from cuesta.protocol.report import TransferState
from cuesta.protocol.v3.bursts import ROUNDS_PER_CYCLE
from cuesta.reconciler.airtime.gateways import GatewayTable
from cuesta.reconciler.collars.state import CollarState
from cuesta.reconciler.downlinks.group_frames import GroupFrames
from cuesta.reconciler.groups.burst_layout import MAX_WINDOW_COUNT
from cuesta.reconciler.groups.coverage import GroupLinks
from cuesta.reconciler.groups.demand import GroupDemand
from cuesta.reconciler.groups.enrollment import Enrollment
from cuesta.reconciler.groups.formation import Formation
from cuesta.reconciler.groups.late_setups import MAX_LATE_ATTEMPT_COUNT, awaits_late_setups, choose_late_setup
from cuesta.reconciler.groups.messages import can_share_body, estimate_fragment_count
from cuesta.reconciler.groups.roster import CYCLE_S, GroupState, Member, Roster
from cuesta.reconciler.groups.sender import GroupSender
from cuesta.reconciler.groups.trials import Trials
from cuesta.reconciler.links.survey import LinkSurvey
from cuesta.reconciler.settings import DeliverySettings
from cuesta.reconciler.transfers.backlog import Backlog
from cuesta.reconciler.transfers.delivery import Delivery

KEEP_ALIVE_PAYLOAD = bytes(1)  # A collar ignores it, because it is too short for a fragment.

# Groups are formed this long after a collar without one was heard. By then, the rest of its herd has been
# heard too.
_FORMATION_DELAY_S = 1.1 * CYCLE_S
_REVIEW_INTERVAL_S = 3600.0
_RETRY_INTERVAL_S = 120.0
# A member leaves after this time without coverage, because unicast is slower for collars in bursts.
_MAX_UNCOVERED_S = 1800.0
_MAX_RENEWAL_COUNT = 3
_MAX_CHANGED_GROUP_COUNT = 32  # An edit of more groups takes several calls, so that webhooks run in between.


class BurstForecast(NamedTuple):
    address: int  # The address of the group that will serve a delivery.
    uplink_at: float  # The time of the member's next uplink.
    missing_count: int


class GroupCoordinator:
    def __init__(
        self,
        settings: DeliverySettings,
        collars: Mapping[str, CollarState],
        backlog: Backlog,
        frames: GroupFrames,
        gateways: GatewayTable,
        survey: LinkSurvey,
    ) -> None:
        self.roster = Roster(REGIONS[settings.region], collars)
        self._links = GroupLinks(settings, gateways, survey)
        self.is_supported = True  # The caller clears this flag if the configuration rules out group frames.
        self.wakeup_at = inf
        self._is_configured = settings.group_delivery
        self._backlog = backlog
        self._frames = frames
        self._formation = Formation(settings, self.roster, self._links)
        self._enrollment = Enrollment(self._links)
        self._trials = Trials(gateways)
        self._senders: dict[GroupState, GroupSender] = {}
        self._changed_addresses: set[int] = set()
        self._maintenance_at = inf
        self._formation_at = inf
        self._has_ungrouped = False  # A collar that could join a group was heard since the last pass.
        self._session_retry_at = 0.0
        self._has_lossy_links = False  # The first set-ups precede this knowledge.

    def update_groups(self, ranch_groups: RanchGroups) -> None:
        """Call with every change of the ranch, because any can make a group unusable."""
        self.roster.update_groups(ranch_groups)
        for state in list(self._senders):
            if state.group.address not in self.roster.groups:
                self._senders.pop(state).release_reservations()
        if ranch_groups.records:
            self._request_maintenance(0.0)

    @property
    def queue_address(self) -> str:
        return self._formation.queue_address

    def restrict_members(self, dev_euis: Container[str]) -> None:
        """Only these collars are in the region of the groups' channels. The caller may change them."""
        self._formation.network_dev_euis = dev_euis

    def request_session_checks(self, now: float) -> None:
        """Call when another network starts to serve the ranch, because its server has no sessions yet."""
        for state in self.roster.groups.values():
            state.sessions.is_verified = False
            self._request_maintenance(now)

    def update_collar(self, dev_eui: str) -> None:
        delivery = self._backlog.by_collar.get(dev_eui)
        if delivery and (member := self.roster.find_joined_member(delivery.collar)):
            self._changed_addresses.add(member.membership.group.address)
            self.wakeup_at = 0.0

    def remove_collar(self, dev_eui: str) -> None:
        self._enrollment.remove_collar(dev_eui)

    def apply_report(self, collar: CollarState, queue_address: str, now: float) -> bytes | None:
        """Process a new report of a collar with the capability. Return the set-up that it needs, if any."""
        if collar.record.is_stolen or not self._formation.is_on_network(collar):
            return self._enrollment.build_setup(collar, None, now)
        self._formation.queue_address = queue_address
        if now >= self._formation_at and self._maintenance_at == inf:
            self._request_maintenance(now)
        if member := self.roster.find_joined_member(collar):
            self._trials.apply_report(member, collar, now)
            if not member.has_heard_group(collar):
                if member.remaining_renewal_count < _MAX_RENEWAL_COUNT:
                    member.remaining_renewal_count = 0  # A changed membership has cleared the flag.
                if self.roster.is_test_due(state := self.roster.get_state(member), now):
                    self._start_sender(state, now)
            elif collar.group_progress and not collar.group_progress.missing_count:
                self.roster.get_state(member).record_forgery(now)
        return self._select_setup(collar, now)

    def choose_late_setup(self, delivery: Delivery, now: float) -> bool:
        """Return whether the set-up that `apply_report` has returned should precede `delivery`."""
        status, member = delivery.collar.status, self.roster.members.get(delivery.collar.record.dev_eui)
        return bool(
            member
            and not (status and status.group_label)  # Otherwise the set-up can be one to leave.
            and self._trials.has_results
            and self._enrollment.count_attempts(member.dev_eui) < MAX_LATE_ATTEMPT_COUNT
            and choose_late_setup(self.roster, member, delivery, now)
        )

    def record_setup(self, dev_eui: str, now: float) -> None:
        self._enrollment.record_attempt(dev_eui, now)
        if not (member := self.roster.members.get(dev_eui)):
            return
        if member.remaining_renewal_count and member.has_joined(self.roster.collars[dev_eui]):
            member.remaining_renewal_count -= 1
            return
        state = self.roster.get_state(member)
        state.setup_at = now
        self._has_lossy_links = self._links.useful_window_count == MAX_WINDOW_COUNT
        lacks_windows = self._links.useful_window_count < state.group.schedule.window_count
        member.remaining_renewal_count = _MAX_RENEWAL_COUNT * lacks_windows

    def needs_keep_alive(self, collar: CollarState, now: float) -> bool:
        """Return whether a downlink to `collar` would keep its best gateway able to time group frames."""
        return bool(
            collar.receptions
            and collar.receptions[0].context
            and self._links.gateways[collar.receptions[0].gateway_id].group_frames.needs_keep_alive(now)
            and (member := self.roster.find_joined_member(collar))
            and member.has_heard_group(collar)
        )

    def take_delivery(self, delivery: Delivery, now: float) -> bool:
        """Return whether a group frame will answer the collar's latest uplink, so that unicast need not."""
        member = self.roster.find_joined_member(delivery.collar)
        if member and awaits_late_setups(self.roster.get_state(member), member, delivery, now):
            return True
        sender = self._start_sender(self.roster.get_state(member), now) if member else None
        if not (member and sender and (transfer := sender.demand.find_transfer(member, now))):
            return False
        is_taken = sender.take_transfer(transfer, now)
        self._backlog.update_gateway_totals(
            delivery, len(delivery.list_missing_fragments(delivery.plan.transfer))
        )
        return is_taken

    def find_next_burst(self, delivery: Delivery, now: float) -> BurstForecast | None:
        """Return None unless group frames will serve `delivery`."""
        collar = delivery.collar
        member = self.roster.find_joined_member(collar)
        if not (member and can_share_body(delivery) and self._is_enabled(now)):
            return None
        progress = collar.group_progress
        round_step = 1 if progress or collar.progress.state is TransferState.RECEIVING else ROUNDS_PER_CYCLE
        burst = member.membership.plan_burst(round(1000 * now), round_step)
        state = self.roster.get_state(member)
        missing_count = estimate_fragment_count(delivery.body_plan, len(state.members))
        if progress and self._backlog.by_collar.get(member.dev_eui) is delivery:
            missing_count = progress.missing_count or missing_count
        return BurstForecast(state.group.address, burst.uplink_at_ms / 1000, missing_count)

    def fill_windows(self, now: float) -> None:
        """Decide the frames that are due."""
        self._frames.record_results(now)
        for state in self._pop_changed_groups():
            if sender := self._start_sender(state, now):
                sender.reserve_rounds(now)
        for sender in list(self._senders.values()):
            if sender.decision_at <= now:
                self._fill_window(sender, now)
        self.wakeup_at = min(
            [self._maintenance_at, *(sender.decision_at for sender in self._senders.values())]
        )
        if self._changed_addresses:
            self.wakeup_at = 0.0

    def take_lease_requests(self, now: float) -> list[int]:
        """List the addresses of the groups that need a sender lease. Pass the result to `record_leases`."""
        states = [state for state in self._senders if state.sessions.needs_lease(now)]
        for state in states:
            state.sessions.record_lease_request(now)
        return [state.group.address for state in states]

    def record_leases(self, addresses: list[int], leases: Mapping[int, SenderLease]) -> None:
        for address in self.roster.groups.keys() & addresses:
            self.roster.groups[address].sessions.record_lease(leases.get(address))

    def take_maintenance(self, now: float) -> bool:
        """Return whether a maintenance pass is due. Call before `fill_windows`."""
        if now < self._maintenance_at:
            return False
        # The next pass repeats this one, unless `plan_regrouping` finds nothing left to do.
        self._maintenance_at = now + _RETRY_INTERVAL_S
        self._has_lossy_links = self._links.useful_window_count == MAX_WINDOW_COUNT
        return True

    def plan_regrouping(self, now: float, random: Random) -> Iterator[Regrouping | None]:
        """Yield None after each short step, and last the result, which the caller saves and then loads.

        Between steps the caller may handle events. It must stop iterating if the ranch's records change.
        """
        is_formation_due = now >= self._formation_at
        may_extend = self._is_enabled(now) and (is_formation_due or self._has_ungrouped)
        regrouping = yield from self._formation.plan_regrouping(now, random, may_extend, is_formation_due)
        if regrouping is None:
            self._has_ungrouped = False
            review_at = now + _REVIEW_INTERVAL_S if self.roster.groups else inf
            self._formation_at = review_at if is_formation_due else min(self._formation_at, review_at)
            self._maintenance_at = inf
        yield regrouping

    def record_session_failure(self, now: float) -> None:
        """Delay the next request for a session. Groups that have one are not affected."""
        self._session_retry_at = now + _RETRY_INTERVAL_S

    def _is_enabled(self, now: float) -> bool:
        return self._is_configured and self.is_supported and now >= self._trials.suspended_until

    def _request_maintenance(self, due_at: float) -> None:
        self._maintenance_at = min(self._maintenance_at, due_at)
        self.wakeup_at = min(self.wakeup_at, due_at)

    def _pop_changed_groups(self) -> list[GroupState]:
        addresses = sorted(self._changed_addresses)[:_MAX_CHANGED_GROUP_COUNT]
        self._changed_addresses.difference_update(addresses)
        return [self.roster.groups[address] for address in addresses if address in self.roster.groups]

    def _fill_window(self, sender: GroupSender, now: float) -> None:
        is_needed = False  # A sender that raises an exception is removed, because it may lack a next window.
        try:
            sender.fill_window(now)
            if not (sender.state.sessions.is_verified and sender.state.sessions.has_session(now)):
                self._request_maintenance(self._session_retry_at)
            is_needed = not sender.is_finished
        finally:
            if not is_needed:
                self._senders.pop(sender.state).release_reservations()

    def _start_sender(self, state: GroupState, now: float) -> GroupSender | None:
        if (
            state not in self._senders
            and self._is_enabled(now)
            and (window := self._links.find_window(state.group))
        ):
            demand = GroupDemand(state, self.roster, self._backlog.by_collar)
            sender = self._senders[state] = GroupSender(
                state, self.roster, demand, self._frames, self._links, window, now
            )
            self.wakeup_at = (
                0.0 if state.sessions.needs_lease(now) else min(self.wakeup_at, sender.decision_at)
            )
        return self._senders.get(state)

    def _is_renewal_due(self, member: Member, collar: CollarState, now: float) -> bool:
        return (
            member.remaining_renewal_count > 0
            and member.has_heard_group(collar)
            and member.dev_eui not in self._backlog.by_collar
            and now > self.roster.get_state(member).setup_at + _RETRY_INTERVAL_S  # First set-ups precede it.
        )

    def _select_setup(self, collar: CollarState, now: float) -> bytes | None:
        is_enabled = self._is_enabled(now) and collar.is_protocol_3
        member = self.roster.members.get(collar.record.dev_eui)
        if member is None:
            if is_enabled and self._formation.can_join(collar, now):
                self._formation_at = min(self._formation_at, now + _FORMATION_DELAY_S)
                if self.roster.groups:  # A free slot needs no wait for the rest of the herd.
                    self._has_ungrouped = True
                    self._request_maintenance(now + _RETRY_INTERVAL_S)
            # A retired group is left at once, because each change of owner postpones the next one.
            return self._enrollment.build_setup(collar, None, now)
        is_covered = self._links.is_covered(collar, now, member.membership.group)
        member.uncovered_since = inf if is_covered else min(member.uncovered_since, now)
        if not (is_enabled and member.suspended_until <= now < member.uncovered_since + _MAX_UNCOVERED_S):
            return self._enrollment.build_setup(collar, None, now)
        if self.roster.get_state(member).sessions.has_session(now):
            is_renewal = self._has_lossy_links and self._is_renewal_due(member, collar, now)
            return self._enrollment.build_setup(collar, member.membership, now, is_renewal)
        self._request_maintenance(self._session_retry_at)
        if now >= self._session_retry_at or self.roster.find_joined_member(collar):
            return None
        return self._enrollment.build_setup(collar, None, now)
