"""Times parsing and reconciliation alone, on a recorded run of the enqueue-heavy mix.

The digest covers every command, so it shows whether an optimization has changed behaviour.
"""

import gc
import hashlib
import time
from random import Random

from cuesta.bench.fleet import PROJECTION, Fleet
from cuesta.bench.network_server import NetworkServer
from cuesta.bench.plan import Mix, Traffic, plan_ranches
from cuesta.integrations.chirpstack.queue_items import get_item_id
from cuesta.integrations.dialect import Dialect, load_adapter
from cuesta.protocol.fence import Assignment, Fence
from cuesta.protocol.records import ClaimResult, CollarRecord
from cuesta.reconciler.ranch import RanchReconciler
from cuesta.reconciler.settings import DeliverySettings
from cuesta.simulator.scenario import EditWave
from cuesta.simulator.world.fence_shapes import draw_new_ring
from cuesta.simulator.world.messages import QueueItem
from tests.reconciler.harness import accept_writes

COLLAR_COUNT = 3000
UPLINK_COUNT = 4500
EPOCH = 1_800_000_000


def create_reconcilers(fleet, dialect):
    settings = DeliverySettings(network_server=dialect.value)
    reconcilers = {ranch: RanchReconciler(settings) for ranch in fleet.ranches}
    for dev_eui, device in fleet.devices.items():
        fence = device.herd.fences.get(1)
        assignments = (Assignment(1, fence, assigned_at=EPOCH),) if fence else ()
        reconcilers[device.herd.ranch].update_collar(
            CollarRecord(dev_eui, device.key, assignments=assignments)
        )
    return reconcilers


def handle_event(reconciler, event, now):
    commands = reconciler.handle_event(event, now)
    for claim in commands.claims if commands else ():
        reconciler.resolve_claim(claim, ClaimResult.RECORDED)
    return accept_writes(reconciler.downlinks, now)[0]


def record_webhooks(dialect):
    """Return the fleet, and each webhook's ranch, time and parser arguments."""
    traffic = Traffic(Mix.ENQUEUE_HEAVY, dialect, max_downlinks_per_minute=0)
    random_generator = Random(1)
    fleet = Fleet(plan_ranches(COLLAR_COUNT, 1), traffic, random_generator)
    server = NetworkServer(traffic, random_generator)
    for herd in fleet.herds[::2]:
        herd.fences[1] = Fence((draw_new_ring(EditWave(), herd.center, PROJECTION, random_generator),))
    fleet.start_reports()
    reconcilers = create_reconcilers(fleet, dialect)
    parse_webhook = load_adapter(dialect).parse_webhook
    trace = []

    def send_webhook(ranch, now, webhooks):
        target, (body,) = webhooks
        trace.append((ranch, now, (body, b"application/json", target.partition(b"?")[2])))
        return handle_event(reconcilers[ranch], parse_webhook(*trace[-1][2]), now)

    for _ in range(UPLINK_COUNT):
        device = fleet.pop_transmitter()
        ranch = device.herd.ranch
        now = EPOCH + fleet.time_s
        payload, _, _ = device.build_report(now, random_generator)
        update = send_webhook(ranch, now, server.receive_uplink(device, payload, now))
        if update and update.payload:
            device.queue = (
                QueueItem(update.port, update.payload, item_id=get_item_id(device.collar.dev_eui)),
            )
            send_webhook(ranch, now, server.transmit_downlink(device, now))
        fleet.schedule_report(device)
    return fleet, trace


def replay_webhooks(dialect, fleet, trace):
    """Return the CPU seconds of parsing and of reconciling, and the queue updates."""
    reconcilers = create_reconcilers(fleet, dialect)
    parse_webhook = load_adapter(dialect).parse_webhook
    times = [time.process_time()]
    events = [(reconcilers[ranch], parse_webhook(*arguments), now) for ranch, now, arguments in trace]
    times.append(time.process_time())
    updates = [handle_event(*each) for each in events]
    times.append(time.process_time())
    return times[1] - times[0], times[2] - times[1], updates


if __name__ == "__main__":
    gc.disable()  # Collections would traverse the recording.
    for dialect in Dialect:
        recording = record_webhooks(dialect)
        parsing_s, reconciling_s, [updates, *_] = zip(
            *(replay_webhooks(dialect, *recording) for _ in range(5)), strict=True
        )
        print(
            f"{dialect}: parsing {min(parsing_s) / UPLINK_COUNT * 1e6:.1f} us,",
            f"reconciling {min(reconciling_s) / UPLINK_COUNT * 1e6:.1f} us,",
            f"{sum(map(bool, updates)) / UPLINK_COUNT:.2f} queue updates per uplink,",
            f"digest {hashlib.sha256(repr(updates).encode()).hexdigest()[:12]}",
        )
