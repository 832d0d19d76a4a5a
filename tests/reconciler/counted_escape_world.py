"""`EscapeWorld` with a protocol 3 collar, further faults, and an exact expectation: one event per escape."""

from collections import Counter
from copy import deepcopy

from msgspec import structs

from cuesta.domain.collar_keys import Keyring
from cuesta.protocol.fragment import plan_transfer
from cuesta.protocol.report import Containment
from cuesta.protocol.v3.collar import Protocol3Collar
from cuesta.protocol.v3.report import SEQUENCE_COUNT
from cuesta.protocol.v3.report_codec import decode_report
from cuesta.reports.authenticated.escape_log import CountedLog, get_lowest_number
from tests.reconciler.escape_world import FAULTS, FENCE, EscapeWorld, Store
from tests.support.fences import CENTER, KEY

COUNTED_FAULTS = (
    *FAULTS,
    "reboot",
    "flash_loss",
    "no_fix",
    "small_reports",
    "unreported_change",
    "backend_clock_step",
    "former_owner",
    "invention",
)
_COUNTER_RANGE = 2**15  # The protocol completes no counter that is further below the highest.
_OUTSIDE = CENTER[0] + 5000, CENTER[1]


class CountedStore(Store):
    """The equivalent of `write_contacts` for protocol 3."""

    def __init__(self):
        super().__init__()
        self.accepted_counters = set()  # Those of the reports with an escape count whose webhook succeeded

    def record_lost_returns(self, lost_since):
        pass

    def write_contact(self, contact):
        if not self.contact or contact.report_number > self.contact.report_number:
            self.contact = contact
        new_reports = [report for report in contact.containment_reports if report.digest not in self.reports]
        if not new_reports:
            return
        lowest_number = min(map(get_lowest_number, new_reports))
        earlier_reports = (report for report in self.reports.values() if report.report_number < lowest_number)
        first = max(earlier_reports, key=lambda report: report.report_number, default=None)
        first_number, since = (first.report_number, first.reported_at) if first else (0, 0)
        log = CountedLog(
            [
                escape
                for escape in self.escapes.values()
                if escape.ended_at is None or escape.ended_at >= since
            ],
            [report for report in self.reports.values() if report.report_number >= first_number],
        )
        self.reports |= {report.digest: report for report in log.add_reports(new_reports)}
        for escape in log.list_escapes():
            escape.incident_id = escape.incident_id or str(len(self.escapes))
            self.escapes[escape.incident_id] = escape


class CountedEscapeWorld(EscapeWorld):
    store_type = CountedStore

    def __init__(self, seed, faults):
        self.errors = set()
        self._true_counts = {}  # The escape count without its wrap, by report counter
        self._counters = {}  # The report counter of each genuine payload that has an escape count
        self._escaped_counters = set()  # Those of the reports with that containment
        self._announced_counts = set()  # These escapes have had an event, which a restore can have lost.
        self._highest_counter = -1  # That of any report with an escape count whose webhook has succeeded
        self._former_ranch = None
        self._max_report_bytes = 51
        self._backend_offset_s = 0
        super().__init__(seed, faults)

    def _create_collar(self):
        collar = Protocol3Collar(f"{0:016X}", KEY, Keyring(b"").signing_key.public_key)
        self._true_count = self._random.choice([0, 240])
        collar.secure_state = structs.replace(collar.secure_state, escape_count=self._true_count)
        self._install_fence(collar)
        return collar

    def _install_fence(self, collar):
        plan = plan_transfer(FENCE)
        for index in range(plan.transfer.fragment_count):
            collar.receive_downlink(plan.build_payload(KEY, collar.dev_eui, index), self._ranch.now)

    def _send_report(self, interval_s=None):
        if self._true_counts:
            super()._send_report(interval_s)
        else:  # A count shows earlier escapes only from the first report on.
            self._deliver_uplink(self._build_uplink(self._ranch.now))

    def _inject_state_faults(self):
        super()._inject_state_faults()
        if self._has_fault("reboot"):
            self._collar.reboot()
        if self._has_fault("flash_loss"):
            self._collar.erase_storage()
        elif not self._collar.flash.active.version and self._random.random() < 0.5:
            self._install_fence(self._collar)
        if self._has_fault("small_reports"):
            self._max_report_bytes = self._random.choice([11, 51])
        if self._has_fault("backend_clock_step"):
            self._backend_offset_s = self._random.choice([0, 0, 600, -600, 86_400])
        while self._has_fault("unreported_change", 0.2):
            self._take_fix(self._random.choice([CENTER, _OUTSIDE]))

    def _start_node(self):
        self._former_ranch = self._ranch if self._true_counts else None
        super()._start_node()
        self._ranch.update_record(self._collar, confirmed_fence=FENCE.fence)

    def _restore_backup(self):
        super()._restore_backup()
        self._former_ranch = None  # Every node reloads after a restore.

    def _take_fix(self, position):
        self._collar.observe_position(position)
        self._true_count += (self._collar.secure_state.escape_count - self._true_count) % 256

    def _build_uplink(self, sent_at):
        collar, ranch = self._collar, self._ranch
        position = None if self._has_fault("no_fix", 0.1) else _OUTSIDE if self.is_escaped else CENTER
        self._take_fix(position)
        counter = collar.secure_state.epoch * SEQUENCE_COUNT + collar._sequence
        ranch.positions[collar.dev_eui], ranch.max_report_bytes = position, self._max_report_bytes
        uplink = structs.replace(self._build_frame(sent_at), port=collar.report_port)
        self._true_counts[counter] = self._true_count
        report = decode_report(uplink.payload)
        if report.escape_count is not None:
            self._counters[uplink.payload] = counter
        if report.containment is Containment.ESCAPED:
            self._escaped_counters.add(counter)
        return uplink

    def _deliver_uplink(self, uplink):
        if self.store.contact and self._has_fault("invention", 0.15):
            self._deliver_invention(uplink)
        is_misrouted = self._former_ranch and self._has_fault("former_owner", 0.15)
        payload = self._handle_uplink(self._former_ranch if is_misrouted else self._ranch, uplink)
        self._delivered_uplinks.append(uplink)
        counter = self._counters.get(uplink.payload)
        if counter is not None and counter >= self._highest_counter - _COUNTER_RANGE:
            self.store.accepted_counters.add(counter)
            self._highest_counter = max(self._highest_counter, counter)
        if self._has_fault("crash") and len(self._true_counts) > 1:
            self._start_node()
            self._former_ranch = None
        for ranch in filter(None, (self._ranch, self._former_ranch)):
            for contact in ranch.reconciler.drain_contacts():
                self.store.write_contact(contact)
        if self.store.is_escaped:  # The owner's poll.
            self._ranch.reconciler.record_stored_escapes([uplink.dev_eui], self._ranch.now)
        self._announced_counts.update(self._list_stored_counts())
        self._check_shown_state()
        return payload

    def _handle_uplink(self, ranch, uplink):
        true_time, ranch.now = self._ranch.now, self._ranch.now + self._backend_offset_s
        commands = ranch.handle_event(uplink)
        self._ranch.now = true_time
        if contact := commands.escape_contact:
            self.store.write_contact(contact)
            ranch.reconciler.resolve_escape(contact, self.store.is_escaped)
        return commands.queue_update and commands.queue_update.payload

    def _deliver_invention(self, uplink):
        """Send a report with one wrong bit, or random bytes, on either port."""
        bit_count = 8 * len(uplink.payload)
        altered = (int.from_bytes(uplink.payload) ^ 1 << self._random.randrange(bit_count)).to_bytes(
            bit_count // 8
        )
        payload = self._random.choice([altered, self._random.randbytes(11)])
        for contact in self._ranch.reconciler.drain_contacts():
            self.store.write_contact(contact)
        store = deepcopy(self.store)
        self._handle_uplink(
            self._ranch, structs.replace(uplink, payload=payload, port=self._random.choice([10, 11]))
        )
        for contact in self._ranch.reconciler.drain_contacts():
            self.store.write_contact(contact)
        if vars(store) != vars(self.store):
            self.errors.add("invented status")

    def _list_stored_counts(self):
        return [self._get_true_count(escape.last) for escape in self.store.escapes.values()]

    def _get_true_count(self, report):
        return self._true_counts[report.report_number] - report.change_lag

    def _check_shown_state(self):
        """A later idle report can show a return, so only an escape that still lasts must be shown."""
        if self._highest_counter in self.store.accepted_counters:
            count = self._true_counts[self._highest_counter]
            if count % 2 and count == self._true_count and not self.store.is_escaped:
                self.errors.add("hidden escape")
            if self.store.is_escaped and not count % 2:
                self.errors.add("escape after its return")

    def list_shown_counts(self):
        """Return the odd counts up to the highest that an accepted report has."""
        return range(min(self._true_counts.values()) + 1, self._true_counts[self._highest_counter] + 1, 2)

    def list_errors(self):
        stored_counts = Counter(self._list_stored_counts())
        reported_counts = {
            self._true_counts[counter] for counter in self.store.accepted_counters & self._escaped_counters
        }
        shown_counts = set(self.list_shown_counts())
        checks = {
            "two events for one escape": any(event_count > 1 for event_count in stored_counts.values()),
            "event without an escape": not self._announced_counts <= shown_counts,
            "escape without an event": not shown_counts <= self._announced_counts,
            "reported escape that is not stored": not reported_counts <= stored_counts.keys(),
            "wrong final state": self.store.is_escaped != bool(self._true_count % 2),
            "wrong times": not all(map(self._has_right_bounds, self.store.escapes.values())),
        }
        return self.errors | {name for name, has_failed in checks.items() if has_failed}

    def _has_right_bounds(self, escape):
        """An escape that is stated as certain ends at the first accepted report of its return."""
        count = self._get_true_count(escape.last)
        if (
            self._get_true_count(escape.first) != count
            or (escape.ended_at or escape.started_at) < escape.started_at
        ):
            return False
        if escape.end is None or escape.is_uncertain:
            return True
        later_counters = [
            counter for counter in self.store.accepted_counters if self._true_counts[counter] > count
        ]
        return escape.end.report_number <= min(later_counters, default=escape.end.report_number)
