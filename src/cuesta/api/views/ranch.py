"""What the consoles of one ranch have been sent, and the messages that bring them up to a later snapshot.

Every method is synchronous, and takes the result of a read that has passed the replication barrier.
"""

import time
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence, Set
from datetime import UTC, datetime
from functools import lru_cache
from math import inf
from typing import Any, NamedTuple

import msgspec
from msgspec import Raw
from pydantic_core import to_json

from cuesta.api.change_feed import encode_cursor
from cuesta.api.herd_views import HerdRecord
from cuesta.api.live_view import RanchView
from cuesta.api.local_times import list_utc_offsets
from cuesta.api.views.contacts import ViewContacts
from cuesta.api.views.herds import HerdPlan, HerdView
from cuesta.api.views.history import ViewHistory
from cuesta.api.views.subscribers import HEARTBEAT_INTERVAL_S, Subscriber
from cuesta.schema.views import RanchHeader
from cuesta.storage.collars.change_feed import Changes, Checkpoint, Position
from cuesta.storage.collars.collar_states import Collar
from cuesta.storage.people.grants import Grant
from cuesta.storage.progress.edit_progress import EditStatus
from cuesta.storage.progress.herd_states import Member
from cuesta.storage.ranches.ranch_marks import RanchMark

Update = dict[str, Any]  # Fields of `ViewUpdate`, as values for `msgspec.json`.

# Most collars of a cohort are equal members, so a view holds one reference for each.
_build_member = lru_cache(maxsize=2**16)(Member)


class OwnerReport(NamedTuple):
    """What is too costly to follow each report, and is no status."""

    gateways: Raw
    estimates: RanchView | None


class Reading(NamedTuple):
    """The circumstances of one snapshot."""

    started_at: float  # A time of the monotonic clock, before the snapshot was taken.
    now: float
    ended_grants: Set[Grant]


class WatchedRanch:
    def __init__(self, ranch_id: str) -> None:
        self.ranch_id = ranch_id
        self.subscribers: list[Subscriber] = []
        self.newcomers: list[Subscriber] = []  # They await their first message.
        self.watched_at = time.monotonic()
        self.mark: RanchMark | None = None
        self.checkpoint: Checkpoint | None = None  # Every change of a collar before it has been sent.
        self.logged_dev_euis: set[str] = set()  # Their changes of status have not been sent.
        self.contacts = ViewContacts()
        self.history = ViewHistory()
        self.herds: dict[str, HerdView] = {}
        self.report = OwnerReport(Raw(b"[]"), None)
        self.next_report: OwnerReport | None = None
        self.is_stale = True  # Only a reload can continue the view.
        self.has_log_gap = True  # Entries of the logs are missing, so that reload must scan the ranch.
        self.is_reloading = False
        self.reload_count = 0
        # These three are times of the monotonic clock.
        self.sweep_at = self.report_at = self.assessed_at = inf
        self._sent_at = -inf
        self._members: dict[str, Member] = {}  # The key is the DevEUI.
        self._member_counts: defaultdict[str | None, Counter[Member]] = defaultdict(Counter)  # By cohort id.
        self._herd_ids: dict[str | None, str] = {}  # The key is the cohort id.

    @property
    def collar_count(self) -> int:
        return len(self._members)

    def has_collar(self, dev_eui: str) -> bool:
        return dev_eui in self._members

    def list_resumable_newcomers(self) -> list[Subscriber]:
        return [newcomer for newcomer in self.newcomers if newcomer.position.since in self.history]

    def list_edits(self) -> list[EditStatus]:
        return [edit for herd in self.herds.values() for edit in herd.edits if edit]

    def has_plans_of(self, collars: Iterable[Collar]) -> bool:
        return all(collar.cohort_id in self._herd_ids or collar.retired_at is not None for collar in collars)

    def find_regrouped_herds(self, changes: Changes) -> set[str | None]:
        """Return the ids of the herds that gain or lose a collar, or in which one changes its plan."""
        herd_ids: set[str | None] = set()
        former_members = [self._members.get(dev_eui) for dev_eui in changes.removed_dev_euis]
        for collar in changes.collars:
            if (member := self._members.get(collar.dev_eui)) is None or member.cohort_id != collar.cohort_id:
                herd_ids.add(collar.herd_id)
                former_members.append(member)
        return herd_ids | {self._herd_ids.get(member.cohort_id) for member in former_members if member}

    def apply_plans(
        self, mark: RanchMark, now: float, plans: Mapping[str, HerdPlan], records: Sequence[HerdRecord]
    ) -> Update:
        """`records` has each herd whose plan is new."""
        update: Update = {"removed_herds": sorted(self.herds.keys() - plans.keys()), "herds": []}
        if self.mark is None or mark[2:] != self.mark[2:]:
            update["ranch"] = _encode_header(self.ranch_id, mark, now)
        self.mark = mark
        for herd_id in update["removed_herds"]:
            del self.herds[herd_id]
        for record in records:
            former = self.herds.get(herd_id := record.status.herd.herd_id)
            herd = self.herds[herd_id] = HerdView(plans[herd_id], record, self.report.estimates)
            if former is None or (herd.encoded, herd.encoded_progress) != (
                former.encoded,
                former.encoded_progress,
            ):
                update["herds"].append(herd.encoded)
        self._herd_ids = {cohort_id: herd_id for herd_id, plan in plans.items() for cohort_id in plan.cohorts}
        self.assessed_at = min((herd.assessed_at for herd in self.herds.values()), default=inf)
        return update

    def apply_report(self, report: OwnerReport) -> Update:
        """Call `apply_collars` afterwards, which encodes the estimates."""
        former, self.report = self.report, report
        if self.next_report is report:
            self.next_report = None
        return {} if report.gateways == former.gateways else {"gateways": report.gateways}

    def apply_collars(
        self, collars: Sequence[Collar], removed: Sequence[str], is_reset: bool, has_new_estimates: bool
    ) -> Update:
        self.contacts.apply_collars(collars, removed, is_reset)
        if is_reset:
            self.history = ViewHistory()
            self._members.clear()
            self._member_counts.clear()
        cohort_ids: set[str | None] = set()
        for dev_eui in removed:
            self._replace_member(dev_eui, None, cohort_ids)
        for each in collars:
            member = _build_member(each.cohort_id, each.facts, each.animal_state)
            self._replace_member(each.dev_eui, member, cohort_ids)
        changed = {self.herds[self._herd_ids[cohort_id]] for cohort_id in cohort_ids & self._herd_ids.keys()}
        for herd in changed:
            self._count_herd(herd)
        herds = self.herds.values() if has_new_estimates else changed
        estimates = self.report.estimates
        return {"herd_progress": [herd.encoded_progress for herd in herds if herd.update_progress(estimates)]}

    def set_checkpoint(self, checkpoint: Checkpoint) -> Update:
        self.checkpoint = checkpoint
        self.history.add_checkpoint(checkpoint)
        return {"cursor": encode_cursor(Position(checkpoint))}

    def publish_update(self, update: Update, reading: Reading) -> None:
        """Send nothing if nothing has changed, unless the subscribers need to hear that."""
        if reading.ended_grants:
            for subscriber in self.subscribers:
                if not reading.ended_grants.isdisjoint(subscriber.grants):
                    subscriber.close()
        update = {name: value for name, value in update.items() if value}
        if update or reading.started_at - self._sent_at > HEARTBEAT_INTERVAL_S:
            self._sent_at = reading.started_at
            body = _encode_update(update, reading.now)
            for subscriber in self.subscribers:
                subscriber.send_update(body, reading.started_at)

    def admit_newcomer(self, subscriber: Subscriber, missed: Update, reading: Reading) -> None:
        """Call this right after applying the snapshot in which `missed` was read."""
        assert self.mark and self.checkpoint
        self.newcomers.remove(subscriber)
        if not reading.ended_grants.isdisjoint(subscriber.grants):
            subscriber.close()
        update = {
            **missed,
            "cursor": encode_cursor(Position(self.checkpoint)),
            "ranch": _encode_header(self.ranch_id, self.mark, reading.now),
            "herds": [herd.encoded for herd in self.herds.values()],
            "herd_progress": [herd.encoded_progress for herd in self.herds.values()],
            "gateways": self.report.gateways,
        }
        subscriber.send_update(_encode_update(update, reading.now), reading.started_at)
        self.subscribers.append(subscriber)

    def _replace_member(self, dev_eui: str, member: Member | None, cohort_ids: set[str | None]) -> None:
        """Add the cohorts whose counts change to `cohort_ids`."""
        if (former := self._members.get(dev_eui)) == member:
            return
        if former:
            del self._members[dev_eui]
            cohort_ids.add(former.cohort_id)
            counts = self._member_counts[former.cohort_id]
            counts[former] -= 1
            if not counts[former]:
                del counts[former]
            if not counts:
                del self._member_counts[former.cohort_id]
        if member:
            self._members[dev_eui] = member
            cohort_ids.add(member.cohort_id)
            self._member_counts[member.cohort_id][member] += 1

    def _count_herd(self, herd: HerdView) -> None:
        readiness = herd.status.readiness
        counters = (
            self._member_counts[cohort] for cohort in herd.plan.cohorts if cohort in self._member_counts
        )
        herd.count_members({member: count for counts in counters for member, count in counts.items()})
        if herd.status.readiness != readiness:  # Most warnings begin or end with it.
            self.assessed_at = herd.assessed_at = -inf


def collect_grants(subscribers: Iterable[Subscriber]) -> Collection[Grant]:
    return {grant for subscriber in subscribers for grant in subscriber.grants}


def _encode_header(ranch_id: str, mark: RanchMark, now: float) -> Raw:
    header = RanchHeader(
        id=ranch_id,
        name=mark.name,
        time_zone=mark.time_zone,
        utc_offsets=list_utc_offsets(mark.time_zone, datetime.fromtimestamp(now, UTC).year),
        map_revision=mark.map_revision,
    )
    return Raw(to_json(header))


def _encode_update(update: Update, now: float) -> bytes:
    return msgspec.json.encode({"time": datetime.fromtimestamp(now, UTC), **update})
