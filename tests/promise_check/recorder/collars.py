"""Runs a reference collar, and sends its webhooks through the ingress."""

import base64
import copy
import time

from cuesta.protocol.report import decode_report
from cuesta.protocol.v3 import report_codec
from cuesta.protocol.v3.report import PARTIAL_POSITION_FORMATS, Format
from tests.reproductions.support.responses import send_request
from tests.reproductions.support.shapes import SOUTH, WEST
from tests.reproductions.support.times import parse_time

OUTSIDE_POSITION = (-900, -900)
MAX_WEBHOOK_RETRY_COUNT = 8


def read_legacy_report(payload):
    """Return the containment, the escape count, the active receipt and the stored ones, or None for each."""
    report = decode_report(payload)
    containment, receipt = (
        (report.active.containment, report.active.receipt) if report.active else (None, None)
    )
    return containment, None, receipt, (report.stored, *report.earlier_stored)


def read_protocol_3_report(payload):
    report = report_codec.decode_report(payload)
    stored_receipts = report.stored_receipt, *report.earlier_receipts
    return report.containment, report.escape_count, report.active_receipt, stored_receipts


def get_position_form(report):
    if report.position is not None:
        return "low_bits" if report.format in PARTIAL_POSITION_FORMATS else "whole"
    if report.offset is not None:
        return "brief" if report.format is Format.BRIEF else "offset"
    return None


def split_status(status):
    """Return the values that the status digest covers. Those that a report lacks are None."""
    condition = status.condition and status.condition.to_int()
    return status.escape_count, status.active_version, condition, status.stored_version


class CollarRunner:
    """With `is_lossy`, uplinks are lost, delayed and replayed, and the collar reboots and rejoins."""

    def __init__(self, client, animal, is_lossy, server, has_ranch_url=False):
        self.client, self.run, self.generator = client, client.run, client.generator
        self.animal, self.is_lossy, self.server = animal, is_lossy, server
        self.url_suffix = f"/{client.ranch.ranch_id}" if has_ranch_url else ""
        self.cluster = client.ranch.cluster
        self.max_payload_bytes = 11 if self.generator.random() < 0.1 else 51
        self.stimulus_generator = self.run.create_generator(f"{client.name} stimuli")
        self.pulse_probability = self.stimulus_generator.choice((0, 0.05, 0.2, 1))
        self.recorded_state, self.sent_uplinks = None, []
        self.offline_until = self.outside_until = 0

    def run_collar(self):
        next_uplink_at = time.time() + self.generator.uniform(0, 4)
        while not self.run.are_collars_stopped.wait(0.25):
            self.record_state()
            if time.time() >= next_uplink_at:
                next_uplink_at = time.time() + self.generator.uniform(3.5, 5)
                self.move_animal()
                self.give_stimuli()
                self.exchange_frames()

    def draw_event(self, probability):
        return self.generator.random() < probability and not self.run.is_settling.is_set()

    def draw_network_fault(self, probability):
        return self.is_lossy and self.draw_event(probability)

    def record_state(self):
        self.animal.advance_timer()
        active = self.animal.collar.flash.active
        state = {"version": active.version, "rings": active.fence.rings}
        if state != self.recorded_state:
            self.client.write_record("enforcement", dev_eui=self.animal.dev_eui, **state)
        self.recorded_state = state

    def move_animal(self):
        if self.draw_event(0.05):
            self.outside_until = time.time() + self.generator.uniform(3, 25)
        x, y = OUTSIDE_POSITION
        if (rings := self.animal.collar.flash.active.fence.rings) and time.time() > self.outside_until:
            longitudes, latitudes = zip(*rings[0], strict=True)
            x, y = min(longitudes) - WEST + 130, max(latitudes) - SOUTH - 170
        self.animal.position = x + self.generator.randrange(40), y + self.generator.randrange(40)

    def give_stimuli(self):
        """Give random stimuli. A pulse while the run settles makes the collar send its counts again."""
        if self.animal.protocol == 3:
            generator, is_settling = self.stimulus_generator, self.run.is_settling.is_set()
            for _ in range(0 if is_settling else generator.randrange(3)):
                self.animal.collar.give_stimulus(is_pulse=False)
            if generator.random() < (0.1 if is_settling else self.pulse_probability):
                self.animal.collar.give_stimulus(is_pulse=True)

    def describe_telemetry(self, payload):
        """Return the collar's true position and counts, and in which form `payload` has them."""
        (x, y), collar = self.animal.position, self.animal.collar
        telemetry = {"position": (WEST + x, SOUTH + y), "active_version": collar.flash.active.version}
        if self.animal.protocol != 3:
            section = decode_report(payload).telemetry
            form = section and ("whole" if section.position else section.offset and "offset")
            return telemetry | {"position_form": form, "stimuli": None, "has_stimuli": False}
        report, counts = report_codec.decode_report(payload), collar.secure_state.stimuli
        return telemetry | {
            "position_form": get_position_form(report),
            "has_area": report.area is not None,
            "status": split_status(collar.get_status()),
            "reported_status": split_status(report),
            "stimuli": (counts.cue_count, counts.pulse_count),
            "has_stimuli": report.stimuli is not None,
        }

    def build_uplink(self):
        return self.animal.build_uplink(self.max_payload_bytes)

    def exchange_frames(self):
        if self.draw_network_fault(0.01):
            self.offline_until = time.time() + self.generator.uniform(20, 90)
        if self.draw_network_fault(0.01):
            self.animal.collar.reboot()
            self.animal.start_session()
        uplink = self.build_uplink()
        self.record_state()
        if not self.draw_network_fault(1 if time.time() < self.offline_until else 0.08):
            self.server.register_uplink(self.animal, uplink)
            self.send_uplink(self.server, uplink, self.record_report(self.server, uplink))
            self.receive_downlink()

    def record_report(self, server, uplink):
        payload = base64.b64decode(uplink["uplink_message"]["frm_payload"])
        read_payload = read_protocol_3_report if self.animal.protocol == 3 else read_legacy_report
        containment, escape_count, active, stored = read_payload(payload)
        receipts = [("confirmed", active), *(("stored", receipt) for receipt in stored)]
        report_id = f"{self.animal.dev_eui}/{len(self.sent_uplinks)}"
        self.sent_uplinks.append((server, uplink, report_id))
        self.client.write_record(
            "report",
            time=parse_time(uplink["received_at"]),
            report_id=report_id,
            dev_eui=self.animal.dev_eui,
            protocol=self.animal.protocol,
            session_id=self.animal.session_id,
            frame_counter=self.animal.frame_counter,
            containment=None if containment is None else containment.name.lower(),
            escape_count=escape_count,
            **self.describe_telemetry(payload),
            receipts=[
                (kind, receipt.version)
                for kind, receipt in receipts
                if receipt and receipt.version and receipt.tag
            ],
        )
        return report_id

    def send_uplink(self, server, uplink, report_id):
        start_thread, generator = self.run.start_thread, self.generator
        if self.draw_network_fault(0.05):
            start_thread(self.post_uplink, server, uplink, report_id, delay_s=generator.uniform(3, 40))
            return
        for index in range(generator.choice((0, 0, 2))):
            duplicate = copy.deepcopy(uplink)
            duplicate["uplink_message"]["rx_metadata"][0]["gateway_ids"]["gateway_id"] += f"-{index}"
            start_thread(self.post_uplink, server, duplicate, report_id, delay_s=generator.uniform(0, 0.05))
        # The collar's clock runs while the webhook is in progress.
        retry_count = MAX_WEBHOOK_RETRY_COUNT * self.is_lossy
        thread = start_thread(self.post_uplink, server, uplink, report_id, retry_count)
        while thread.is_alive():
            thread.join(0.25)
            self.record_state()
        if self.draw_network_fault(0.15):
            start_thread(self.post_uplink, *generator.choice(self.sent_uplinks))

    def post_uplink(self, server, uplink, report_id, retry_count=0):
        sent_at = time.time()
        status = self.post_webhook(server, *server.encode_uplink(uplink))
        fields = {"report_id": report_id, "network_id": server.network_id, "sent_at": sent_at}
        self.client.write_record("webhook", status=status, **fields)
        if status not in (204, 403) and retry_count:
            self.run.start_thread(self.post_uplink, server, uplink, report_id, retry_count - 1, delay_s=6)

    def post_webhook(self, server, query, body):
        path = f"/v1/webhooks/{server.dialect}{self.url_suffix}{query}"
        url = self.cluster.descriptor["webhook_url"]
        return send_request(url, server.token, "POST", path, body, timeout_s=4)[0]

    def receive_downlink(self):
        """Return whether the collar has received one."""
        animal, server = self.animal, self.server
        time.sleep(server.queue_read_delay_s)
        if not (downlink := server.pop_downlink(animal)):
            return False
        self.client.write_record("downlink", dev_eui=animal.dev_eui, queue_length=downlink.queue_length)
        if is_received := not self.draw_event(0.08):
            animal.collar.receive_downlink(downlink.payload, animal.advance_timer())
            self.record_state()
        self.run.start_thread(self.post_webhook, server, *downlink.sent_event)
        return is_received
