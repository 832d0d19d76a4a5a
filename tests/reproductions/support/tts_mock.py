"""A mock of The Things Stack, which also receives notifications."""

import contextlib
import json
import queue
import threading
import time
import uuid
from collections import defaultdict
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


class MockHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle(self):
        with contextlib.suppress(OSError):
            super().handle()

    def do_GET(self):
        device_id = self.get_device_id()
        with self.server.lock:
            items = list(self.server.queues[device_id])
        self.server.run_hook(device_id, "list")
        self.send_json({"downlinks": items})

    def do_POST(self):
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        if self.path == "/notifications":
            self.server.notifications[body["ranch_id"]] += [
                event | {"delivered_at": time.time()} for event in body["events"]
            ]
        elif self.path == "/api/v3/events":
            return self.stream_events(body["identifiers"][0]["device_ids"]["device_id"])
        else:
            action = self.path.rpartition("/")[2]
            self.server.write_items(self.get_device_id(), body.get("downlinks", []), action == "replace")
            self.server.run_hook(self.get_device_id(), action)
        self.send_json({})
        return None

    def stream_events(self, device_id):
        events = queue.Queue()
        events.put({"name": "events.stream.start"})
        self.server.subscribers[device_id].append(events)
        self.close_connection = True
        self.send_response(200)
        self.send_header("Transfer-Encoding", "chunked")
        self.end_headers()
        with contextlib.suppress(OSError, queue.Empty):
            while True:
                line = json.dumps({"result": events.get(timeout=10)}).encode() + b"\n\n"
                self.wfile.write(b"%x\r\n%s\r\n" % (len(line), line))
        self.server.subscribers[device_id].remove(events)

    def get_device_id(self):
        return self.path.partition("/devices/")[2].split("/")[0]

    def send_json(self, value):
        body = json.dumps(value).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *arguments):
        pass


class MockServer(ThreadingHTTPServer):
    request_queue_size = 256

    def __init__(self):
        super().__init__(("127.0.0.1", 0), MockHandler)
        self.url, self.lock, self.hooks = f"http://127.0.0.1:{self.server_port}", threading.Lock(), {}
        self.queues, self.subscribers, self.notifications = (
            defaultdict(list),
            defaultdict(list),
            defaultdict(list),
        )
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def build_variables(self):
        return {
            "CUESTA_NETWORK_SERVER": "tts",
            "CUESTA_NETWORK_SERVER_KEY": "NNSXS.mock",
            "CUESTA_NETWORK_SERVER_URL": self.url,
        }

    def run_hook(self, device_id, action):
        if hook := self.hooks.get(device_id):
            hook(action)

    def write_items(self, device_id, items, is_replacement=False):
        items = [
            item | {"correlation_ids": [*item.get("correlation_ids", []), f"as:downlink:{uuid.uuid4().hex}"]}
            for item in items
        ]
        with self.lock:
            self.queues[device_id] = ([] if is_replacement else self.queues[device_id]) + items
        for events in list(self.subscribers[device_id]):
            for item in items:
                events.put({"name": "as.down.data.receive", "data": item})
                events.put({"name": "as.down.data.forward", "data": item})

    def pop_item(self, device_id):
        with self.lock:
            return self.queues[device_id].pop(0) if self.queues[device_id] else None
