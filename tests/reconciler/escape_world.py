"""Sends one collar's reports through a faulty network to a reconciler, and keeps their log in memory."""

from copy import deepcopy
from itertools import groupby
from math import inf
from random import Random
from typing import NamedTuple

from msgspec import structs

from cuesta.protocol.fence import Assignment
from cuesta.protocol.report import decode_report
from cuesta.reports.legacy.escape_log import ContainmentLog
from cuesta.reports.legacy.placement import get_earliest_time
from tests.reconciler.harness import Ranch
from tests.support.fences import CENTER, create_paddock

FAULTS = (
    "loss",
    "delay",
    "duplicate",
    "restamp",
    "rejoin",
    "reset",
    "clock_step",
    "takeover",
    "crash",
    "restore",
)
FENCE = Assignment(1, create_paddock(1))
_FRAME_FAULT_PROBABILITY = 0.15
_STATE_FAULT_PROBABILITY = 0.04


class SentReport(NamedTuple):
    index: int
    sent_at: float
    is_escaped: bool
    run_number: int  # Consecutive reports with equal `is_escaped` have one number.


class Store:
    """The equivalent of `write_contacts`. Each report has a position of its own, which identifies it."""

    def __init__(self):
        self.contact = None
        self.reports = {}
        self.escapes = {}
        self.accepted_positions = set()

    @property
    def is_escaped(self):
        return any(each.ended_at is None for each in self.escapes.values())

    def record_lost_returns(self, lost_since):
        for escape in self.escapes.values():
            start, end = escape.first.reported_at, escape.ended_at or inf
            reports = (each for each in self.reports.values() if start <= each.reported_at <= end)
            escape.record_lost_period(lost_since, {each.frame_counter for each in reports})

    def write_contact(self, contact):
        if not self.contact or contact.seen_at > self.contact.seen_at:
            self.contact = contact
        if not (contact.containment_reports or self.is_escaped):
            return
        reports = {
            each.digest: each for each in reversed(contact.inside_reports + contact.containment_reports)
        }
        new_reports = [each for digest, each in reports.items() if digest not in self.reports]
        if not new_reports:
            return
        stored_escapes, stored_reports = self._load_history(new_reports)
        log = ContainmentLog(stored_escapes, stored_reports)
        self.reports |= {each.digest: each for each in log.add_reports(new_reports)}
        escapes = log.list_escapes()
        assert {each.incident_id for each in stored_escapes} <= {each.incident_id for each in escapes}
        for escape in escapes:
            escape.incident_id = escape.incident_id or str(len(self.escapes))
            self.escapes[escape.incident_id] = escape

    def _load_history(self, new_reports):
        """Return only the end of the log, as `record_escapes` loads it."""
        unproven_times = (each.unproven_since for each in self.escapes.values())
        start_time = min([*map(get_earliest_time, new_reports), *filter(None, unproven_times)])
        times = (each.reported_at for each in self.reports.values())
        since = max((each for each in times if each < start_time), default=start_time)
        return (
            [each for each in self.escapes.values() if each.ended_at is None or each.ended_at >= since],
            [each for each in self.reports.values() if each.reported_at >= since],
        )


class EscapeWorld:
    store_type = Store

    def __init__(self, seed, faults):
        self.store = self.store_type()
        self.sent_reports = {}  # The key is the position.
        self.hidden_escapes = []  # Each was the newest accepted report while no escape was shown.
        self.is_escaped = False
        self._random = Random(seed)
        self._faults = faults
        self._ranch = Ranch()
        self._collar = self._create_collar()
        self._frame_counter = self._random.choice([10, 1000])
        self._session_number = self._clock_error_s = self._run_number = 0
        self._pending_webhooks = []
        self._delivered_uplinks = []
        self._lost_positions = set()  # A restore has lost these reports.
        self._order_lost_at = 0.0
        self._start_node()
        self._send_report()
        self._write_backup()

    def _create_collar(self):
        collar = self._ranch.add_collar(FENCE)
        self._ranch.run_transfer(collar)
        return collar

    def run_reports(self, report_count):
        for _ in range(report_count):
            self._inject_state_faults()
            if self._random.random() < 0.3:
                self.is_escaped = not self.is_escaped
                self._run_number += 1
            self._send_report()

    def end_faults(self):
        """Deliver all delayed webhooks, and then enough reports for a restart and a challenge."""
        self._faults = ()
        while self._pending_webhooks:
            self._send_report()
        for _ in range(6):
            self._send_report(interval_s=300)

    def _has_fault(self, name, probability=_STATE_FAULT_PROBABILITY):
        return name in self._faults and self._random.random() < probability

    def _inject_state_faults(self):
        if self._has_fault("rejoin"):
            self._session_number += 1
            self._frame_counter = 0
        if self._has_fault("reset"):
            self._frame_counter = 0
        if self._has_fault("clock_step"):
            self._clock_error_s = self._random.choice([0, 0, 600, -600, 86_400, -86_400])
        if self._has_fault("takeover"):
            self._start_node()
        if self._has_fault("restore"):
            self._write_backup()
        if self._has_fault("restore"):
            self._restore_backup()

    def _restore_backup(self):
        replaced, self.store = self.store, deepcopy(self._backup)
        self._lost_positions |= replaced.accepted_positions - self.store.accepted_positions
        self.store.record_lost_returns(self._backed_up_at)
        if self._random.random() < 0.5:  # This restore keeps the uplink order.
            self.store.contact = replaced.contact
        else:
            self._order_lost_at = self._ranch.now
        self._start_node()

    def _write_backup(self):
        self._backup, self._backed_up_at = deepcopy(self.store), self._ranch.now

    def _start_node(self):
        now = self._ranch.now
        self._ranch = Ranch()
        self._ranch.now = self._ranch.reconciler.owned_since = now
        self._ranch.add_collar()
        contact = self.store.contact
        self._ranch.update_record(
            self._collar,
            confirmed_version=FENCE.version,
            is_escaped=self.store.is_escaped,
            last_seen_at=contact.seen_at if contact else 0.0,
            uplink_order=contact.uplink_order if contact else b"",
            order_lost_at=self._order_lost_at,
        )

    def _send_report(self, interval_s=None):
        sent_at = self._ranch.now + (interval_s or self._random.choice([30, 300]))
        self._pending_webhooks.sort(key=lambda each: each[0])
        while self._pending_webhooks and self._pending_webhooks[0][0] < sent_at:
            self._ranch.now, uplink = self._pending_webhooks.pop(0)
            self._deliver_uplink(uplink)
        uplink = self._build_uplink(sent_at)
        later_time = sent_at + self._random.uniform(1, 900)
        if self._has_fault("delay", _FRAME_FAULT_PROBABILITY):
            self._pending_webhooks.append((later_time, uplink))
        elif not self._has_fault("loss", _FRAME_FAULT_PROBABILITY) and (
            payload := self._deliver_uplink(uplink)
        ):
            self._collar.receive_downlink(payload, sent_at)
        for name in ("duplicate", "restamp"):
            if self._delivered_uplinks and self._has_fault(name, _FRAME_FAULT_PROBABILITY):
                self._schedule_replay(later_time, is_restamped=name == "restamp")

    def _schedule_replay(self, start_time, is_restamped):
        start_index = self._random.randrange(len(self._delivered_uplinks))
        for delay_s, uplink in enumerate(
            self._delivered_uplinks[start_index:][: self._random.choice([1, 4])]
        ):
            time = start_time + delay_s
            timestamp = time + self._clock_error_s if is_restamped else uplink.received_at
            self._pending_webhooks.append((time, structs.replace(uplink, received_at=timestamp)))

    def _build_uplink(self, sent_at):
        index = len(self.sent_reports)
        position = CENTER[0] + 5000 * self.is_escaped + index % 16, CENTER[1] + index // 16
        self.sent_reports[position] = SentReport(index, sent_at, self.is_escaped, self._run_number)
        self._ranch.positions[self._collar.dev_eui] = position
        return self._build_frame(sent_at)

    def _build_frame(self, sent_at):
        self._ranch.now = sent_at
        self._frame_counter += 1
        return structs.replace(
            self._ranch.build_uplink(self._collar, after_s=0),
            session_id=str(self._session_number),
            frame_counter=self._frame_counter,
            received_at=sent_at + self._clock_error_s,
        )

    def _deliver_uplink(self, uplink):
        """Return the payload that answers `uplink`."""
        store, reconciler = self.store, self._ranch.reconciler
        commands = self._ranch.handle_event(uplink)
        if contact := commands.escape_contact:
            store.write_contact(contact)
            reconciler.resolve_escape(contact, store.is_escaped)
        self._delivered_uplinks.append(uplink)
        store.accepted_positions.add(decode_report(uplink.payload).telemetry.position)
        if self._has_fault("crash"):
            self._start_node()
        for contact in self._ranch.reconciler.drain_contacts():
            store.write_contact(contact)
        newest = max(store.accepted_positions | self._lost_positions, key=self.sent_reports.get)
        if (
            self.sent_reports[newest].is_escaped
            and not store.is_escaped
            and newest in self._list_known_positions()
        ):
            self.hidden_escapes.append(self.sent_reports[newest])
        return commands.queue_update and commands.queue_update.payload

    def _list_known_positions(self):
        """A report that a restore has lost is known again once it is in the log."""
        logged_positions = {each.position for each in self.store.reports.values()}
        return (self.store.accepted_positions - self._lost_positions) | logged_positions

    def list_accepted_reports(self):
        return sorted(map(self.sent_reports.get, self._list_known_positions()))

    def list_unannounced_escapes(self):
        """Return the reports of each escape that starts no stored one, and had no event before a restore."""
        first_reports = {self.sent_reports[each.first.position] for each in self.store.escapes.values()}
        lost_run_numbers = {self.sent_reports[each].run_number for each in self._lost_positions}
        runs = groupby(self.list_accepted_reports(), key=lambda each: each.is_escaped)
        return [
            reports
            for reports in (list(run) for is_escaped, run in runs if is_escaped)
            if not any(each in first_reports or each.run_number in lost_run_numbers for each in reports)
        ]

    def find_escape(self, sent_report):
        """Return the stored escape that holds the escaped `sent_report`."""
        [report] = [
            each for each in self.store.reports.values() if self.sent_reports[each.position] == sent_report
        ]
        [escape] = [
            each
            for each in self.store.escapes.values()
            if _get_sort_key(each.first) <= _get_sort_key(report) <= _get_sort_key(each.last)
        ]
        return escape


def _get_sort_key(report):
    return report.reported_at, report.frame_counter, report.digest
