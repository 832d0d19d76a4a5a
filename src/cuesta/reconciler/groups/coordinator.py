"""A ranch's group delivery. It reacts to records and uplinks, and says when it must run again.

The caller provides the time and the I/O. At `wakeup_at` it calls `fill_windows` and `take_maintenance`. A
maintenance pass saves the result of `plan_regrouping`, and creates and deletes multicast sessions.
"""

from collections.abc import Iterator, Mapping
from math import inf
from random import Random

from cuesta.lorawan.regions import REGIONS
from cuesta.protocol.bursts import ROUNDS_PER_CYCLE
from cuesta.protocol.capabilities import MAX_DOWNLINK_BYTES
from cuesta.protocol.group import Group
from cuesta.protocol.group_fragment import get_max_unicast_bytes
from cuesta.protocol.group_records import RanchGroups, Regrouping
from cuesta.protocol.report import TransferState
from cuesta.reconciler.airtime.gateways import GatewayTable
from cuesta.reconciler.collars.state import CollarState
from cuesta.reconciler.downlinks.group_frames import GroupFrames
from cuesta.reconciler.groups.coverage import GroupLinks
from cuesta.reconciler.groups.demand import GroupDemand
from cuesta.reconciler.groups.enrollment import Enrollment
from cuesta.reconciler.groups.formation import Formation
from cuesta.reconciler.groups.roster import CYCLE_S, GroupState, Roster
from cuesta.reconciler.groups.sender import GroupSender
from cuesta.reconciler.groups.trials import Trials
from cuesta.reconciler.settings import DeliverySettings
from cuesta.reconciler.transfers.backlog import Backlog
from cuesta.reconciler.transfers.delivery import Delivery

# Groups are formed this long after a collar without one was heard. By then, the rest of its herd has been
# heard too.
_FORMATION_DELAY_S = 2.1 * CYCLE_S
_REVIEW_INTERVAL_S = 3600.0
_RETRY_INTERVAL_S = 120.0
# A member leaves after this time without coverage, because unicast is slower for collars in bursts.
_MAX_UNCOVERED_S = 1800.0
_MAX_CHANGED_GROUP_COUNT = 32  # An edit of more groups takes several calls, so that webhooks run in between.


class GroupCoordinator:
    def __init__(
        self,
        settings: DeliverySettings,
        collars: Mapping[str, CollarState],
        backlog: Backlog,
        frames: GroupFrames,
        gateways: GatewayTable,
    ) -> None:
        self.roster = Roster(REGIONS[settings.region], collars)
        self._links = GroupLinks(settings, gateways)
        self.is_supported = True  # The caller clears this flag if the configuration rules out group frames.
        self.wakeup_at = inf
        self._is_configured = settings.group_delivery
        self._backlog = backlog
        self._frames = frames
        self._formation = Formation(settings, self.roster, self._links)
        self._enrollment = Enrollment()
        self._trials = Trials(gateways)
        self._senders: dict[GroupState, GroupSender] = {}
        self._changed_addresses: set[int] = set()
        self._maintenance_at = inf
        self._formation_at = inf
        self._session_retry_at = 0.0

    def update_groups(self, ranch_groups: RanchGroups) -> None:
        """Call with every change of the ranch, because any can make a group unusable."""
        self.roster.update_groups(ranch_groups)
        for state in list(self._senders):
            if state.group.address not in self.roster.groups:
                self._senders.pop(state).release_reservations()
        if ranch_groups.records:
            self._request_maintenance(0.0)

    def update_collar(self, dev_eui: str) -> None:
        delivery = self._backlog.by_collar.get(dev_eui)
        if delivery and (member := self.roster.find_joined_member(delivery.collar)):
            self._changed_addresses.add(member.membership.group.address)
            self.wakeup_at = 0.0

    def remove_collar(self, dev_eui: str) -> None:
        self._enrollment.remove_collar(dev_eui)

    def apply_report(self, collar: CollarState, queue_address: str, now: float) -> bytes | None:
        """Process a new report of a collar with the capability. Return the set-up that it needs, if any."""
        self._formation.queue_address = queue_address
        if now >= self._formation_at and self._maintenance_at == inf:
            self._request_maintenance(now)
        collar.max_fragment_bytes = MAX_DOWNLINK_BYTES
        if member := self.roster.find_joined_member(collar):
            self._trials.apply_report(member, collar, now)
            if member.has_heard_group(collar):
                collar.max_fragment_bytes = get_max_unicast_bytes(member.membership.group)
            else:
                self._start_sender(self.roster.get_state(member), now)
        return self._select_setup(collar, now)

    def record_setup(self, dev_eui: str, now: float) -> None:
        self._enrollment.record_attempt(dev_eui, now)

    def take_delivery(self, delivery: Delivery, now: float) -> bool:
        """Return whether a group frame will answer the collar's latest uplink, so that unicast need not."""
        member = self.roster.find_joined_member(delivery.collar)
        sender = self._start_sender(self.roster.get_state(member), now) if member else None
        if not (member and sender and (transfer := sender.demand.find_transfer(member, now))):
            return False
        transfer.apply_report()
        self._backlog.update_gateway_totals(
            delivery, len(delivery.list_missing_fragments(delivery.plan.transfer))
        )
        return not transfer.needs_unicast and sender.reserve_next_window(delivery.collar, now)

    def find_next_burst(self, delivery: Delivery, now: float) -> tuple[Group, float] | None:
        """Return the group that will serve `delivery`, and the time of the member's next uplink."""
        collar = delivery.collar
        member = self.roster.find_joined_member(collar)
        if not (
            member and member.has_heard_group(collar) and delivery.carries_moves and self._is_enabled(now)
        ):
            return None
        round_step = 1 if collar.progress.state is TransferState.RECEIVING else ROUNDS_PER_CYCLE
        burst = member.membership.plan_burst(round(1000 * now), round_step)
        return member.membership.group, burst.uplink_at_ms / 1000

    def fill_windows(self, sender_index: int, now: float) -> None:
        """Decide the frames that are due. `sender_index` selects this node's frame counters."""
        self._frames.record_results(now)
        for state in self._pop_changed_groups():
            if sender := self._start_sender(state, now):
                sender.reserve_rounds(now)
        for sender in list(self._senders.values()):
            if sender.decision_at <= now:
                self._fill_window(sender, sender_index, now)
        self.wakeup_at = min([self._maintenance_at, *(each.decision_at for each in self._senders.values())])
        if self._changed_addresses:
            self.wakeup_at = 0.0

    def take_maintenance(self, now: float) -> bool:
        """Return whether a maintenance pass is due. Call before `fill_windows`."""
        if now < self._maintenance_at:
            return False
        # The next pass repeats this one, unless `plan_regrouping` finds nothing left to do.
        self._maintenance_at = now + _RETRY_INTERVAL_S
        return True

    def plan_regrouping(self, now: float, random: Random) -> Iterator[Regrouping | None]:
        """Yield None after each short step, and last the result, which the caller saves and then loads.

        Between steps the caller may handle events. It must stop iterating if the ranch's records change.
        """
        is_formation_due = now >= self._formation_at
        may_form = is_formation_due and self._is_enabled(now)
        regrouping = yield from self._formation.plan_regrouping(now, random, may_form)
        if regrouping is None:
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

    def _fill_window(self, sender: GroupSender, sender_index: int, now: float) -> None:
        is_needed = False  # A sender that raises an exception is removed, because it may lack a next window.
        try:
            if self.roster.is_key_trusted(sender.state):
                sender.fill_window(sender_index, now)
                if sender.state.needs_session:
                    self._request_maintenance(self._session_retry_at)
                is_needed = not sender.is_finished
        finally:
            if not is_needed:
                self._senders.pop(sender.state).release_reservations()

    def _start_sender(self, state: GroupState, now: float) -> GroupSender | None:
        if state not in self._senders and self._is_enabled(now) and self.roster.is_key_trusted(state):
            demand = GroupDemand(state, self._backlog.by_collar)
            self._senders[state] = GroupSender(state, self.roster, demand, self._frames, self._links, now)
            self.wakeup_at = min(self.wakeup_at, self._senders[state].decision_at)
        return self._senders.get(state)

    def _select_setup(self, collar: CollarState, now: float) -> bytes | None:
        member = self.roster.members.get(collar.record.dev_eui)
        if member:
            is_covered = self._links.is_covered(collar, now)
            member.uncovered_since = inf if is_covered else min(member.uncovered_since, now)
        if (
            self._is_enabled(now)
            and member
            and member.suspended_until <= now < member.uncovered_since + _MAX_UNCOVERED_S
        ):
            state = self.roster.get_state(member)
            if state.has_session or member.has_joined(collar):
                setup = self._enrollment.build_setup(collar, member.membership, now)
                return setup if setup and self.roster.is_key_trusted(state) else None
            state.needs_session = True
            self._request_maintenance(self._session_retry_at)
            if now >= self._session_retry_at or self.roster.find_joined_member(collar):
                return None
            # The network refuses the new session, and the collar must not keep a retired key meanwhile.
            return self._enrollment.build_setup(collar, None, now)
        if self._is_enabled(now) and not member and self._formation.can_join(collar, now):
            self._formation_at = min(self._formation_at, now + _FORMATION_DELAY_S)
        # A retired key is deleted at once, because each change of owner postpones the next group.
        return self._enrollment.build_setup(collar, None, now)
