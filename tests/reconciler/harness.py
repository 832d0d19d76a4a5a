"""Connects real collar state machines to a reconciler, in memory."""

from types import SimpleNamespace

from msgspec import structs

from cuesta.lorawan.events import DownlinkSent, Reception, Uplink
from cuesta.protocol.collar import Collar
from cuesta.protocol.fragment import PORT
from cuesta.protocol.records import ClaimResult, CollarRecord
from cuesta.reconciler.airtime.gateways import GatewayTable, RanchGateways
from cuesta.reconciler.downlinks.machine import Signal
from cuesta.reconciler.ranch import Commands, RanchReconciler
from cuesta.reconciler.settings import DeliverySettings
from tests.support.fences import CENTER, KEY

START = 1_800_000_000.0
STRONG = Reception("near", -90.0, 9.0)
NO_COMMANDS = SimpleNamespace(**structs.asdict(Commands([], None)), queue_update=None, enqueue_at=None)


def accept_writes(tracker, now):
    """Write at once to a server that accepts everything. Return the last request and its due time."""
    request = due_at = None
    for wakeup in tracker.drain_wakeups():
        tracker.record_due(wakeup)
        while write := tracker.get_next_write(wakeup.queue_key, now):
            tracker.record_write(write, Signal.WRITE_STARTED, now)
            tracker.record_write(write, Signal.WRITE_ACCEPTED, now)
            request = write.request
            due_at = wakeup.due_at
    return request, due_at


class Ranch:
    def __init__(self, gateways=None, **options):
        settings = DeliverySettings(**{"max_downlinks_per_minute": 6} | options)
        self.gateways = GatewayTable(settings) if gateways is None else gateways
        self.ranch_gateways = RanchGateways(self.gateways)
        self.reconciler = RanchReconciler(settings, self.ranch_gateways)
        self.now = START
        self.is_overloaded = False
        self.max_report_bytes = 51
        self.storage_loss = None  # The storage loss of the latest `request_payload`.
        self.claims = []  # The claims of every `request_payload`.
        self.positions = {}  # The keys are the DevEUIs of the collars that are not at CENTER.
        self.records = {}
        self.frame_counters = {}

    def add_collar(self, *assignments, key=KEY, capabilities=None):
        collar = Collar(f"{len(self.records):016X}", key, capabilities)
        self.records[collar.dev_eui] = CollarRecord(collar.dev_eui, KEY)
        self.frame_counters[collar.dev_eui] = 0
        self.update_record(collar, assignments=assignments)
        return collar

    def update_record(self, collar, **changes):
        self.records[collar.dev_eui] = structs.replace(self.records[collar.dev_eui], **changes)
        self.reconciler.update_collar(self.records[collar.dev_eui])
        return accept_writes(self.reconciler.downlinks, self.now)[0]

    def build_uplink(self, collar, after_s=30, receptions=(STRONG,), frame_gap=1, spreading_factor=7):
        self.now += after_s
        self.frame_counters[collar.dev_eui] += frame_gap
        collar.advance_time(self.now)
        return Uplink(
            dev_eui=collar.dev_eui,
            queue_address=collar.dev_eui,
            received_at=self.now,
            frame_counter=self.frame_counters[collar.dev_eui],
            port=PORT,
            payload=collar.build_report(
                self.positions.get(collar.dev_eui, CENTER), 90, self.max_report_bytes
            ),
            frequency_hz=868_100_000,
            spreading_factor=spreading_factor,
            bandwidth_hz=125_000,
            receptions=list(receptions),
        )

    def handle_event(self, event):
        """Return the commands, with the last `queue_update` and the time `enqueue_at` of a delayed one."""
        commands = self.reconciler.handle_event(event, self.now, self.is_overloaded) or Commands([], None)
        if commands.possible_return:  # No other node has an escape.
            self.reconciler.resolve_possible_return(*commands.possible_return, is_escaped=False)
            commands = structs.replace(commands, possible_return=None)
        update, enqueue_at = accept_writes(self.reconciler.downlinks, self.now)
        return SimpleNamespace(**structs.asdict(commands), queue_update=update, enqueue_at=enqueue_at)

    def request_payload(self, collar, uplink=None, **options):
        """Send an uplink, and return the payload that it enqueues."""
        commands = self.handle_event(uplink or self.build_uplink(collar, **options))
        self.storage_loss = commands.storage_loss
        self.claims += commands.claims
        for claim in commands.claims:
            self.reconciler.resolve_claim(claim, ClaimResult.RECORDED)
        return commands.queue_update and commands.queue_update.payload

    def exchange_frames(self, collar, is_lost=False, **options):
        """Send an uplink and its downlink, and return the downlink's payload."""
        if payload := self.request_payload(collar, **options):
            self.handle_event(DownlinkSent(collar.dev_eui, self.now + 1))
            if not is_lost:
                collar.receive_downlink(payload, self.now)
        return payload

    def run_transfer(self, collar, **options):
        """Exchange frames until an uplink gets no answer, and return the downlink count."""
        return next(count for count in range(200) if not self.exchange_frames(collar, **options))
