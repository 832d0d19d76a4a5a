"""Webhook and SMTP receivers of notifications."""

import contextlib
import socketserver
import threading
import uuid
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


class ReceiverHandler(BaseHTTPRequestHandler):
    """`server.respond(handler)` returns (status, headers), or None if it wrote the response itself."""

    def handle(self):
        with contextlib.suppress(OSError):
            super().handle()

    def record_request(self):
        self.body = self.rfile.read(int(self.headers.get("Content-Length") or 0))
        self.server.requests.append((self.command, self.path, self.body))
        if result := self.server.respond(self):
            self.send_response(result[0])
            for name, value in (result[1] | {"Content-Length": "2"}).items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(b"{}")

    do_GET = do_POST = record_request

    def log_message(self, *arguments):
        pass


class Receiver(ThreadingHTTPServer):
    request_queue_size = 128

    def __init__(self, respond=lambda handler: (200, {})):
        super().__init__(("127.0.0.1", 0), ReceiverHandler)
        self.respond, self.requests, self.address = respond, [], f"127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def list_bodies(self):
        return [body.decode() for method, _, body in self.requests if method == "POST"]


def add_destination(ranch, url, event_types=("animal_outside",)):
    """Return the status of the request."""
    body = {"url": url, "person_id": None, "event_types": list(event_types)}
    return ranch.send_request("PUT", "/destinations/office", body, {"Idempotency-Key": uuid.uuid4().hex})[0]


def get_destination(ranch):
    return ranch.call_api("GET", "/destinations")["items"][0]


class MailHandler(socketserver.StreamRequestHandler):
    def handle(self):
        recipients = []
        self.wfile.write(b"220 mock\r\n")
        for line in self.rfile:
            command, reply = line[:4].upper(), b"250 ok"
            if command == b"MAIL" and not self.server.is_available:
                self.server.refusal_count += 1
                reply = b"451 temporary failure"
            elif command == b"RCPT":
                recipients.append(line.decode().partition("<")[2].rpartition(">")[0])
            elif command == b"DATA":
                self.wfile.write(b"354 continue\r\n")
                for data_line in self.rfile:
                    if data_line == b".\r\n":
                        break
                self.server.delivered_addresses += recipients
                recipients = []
            elif command == b"QUIT":
                return self.wfile.write(b"221 closing\r\n")
            self.wfile.write(reply + b"\r\n")
        return None


class MailServer(socketserver.ThreadingTCPServer):
    daemon_threads = True

    def __init__(self):
        super().__init__(("127.0.0.1", 0), MailHandler)
        self.is_available, self.refusal_count, self.delivered_addresses = True, 0, []
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def add_destination(self, ranch, query):
        """Subscribe this server to animal_outside with the URL parameters in `query`.

        Return (status, body).
        """
        url = f"mailto://127.0.0.1:{self.server_address[1]}?smtp=127.0.0.1&from=cuesta@farm.test&{query}"
        return ranch.send_request(
            "PUT",
            "/destinations/office",
            {"url": url, "person_id": None, "event_types": ["animal_outside"]},
            {"Idempotency-Key": uuid.uuid4().hex},
        )[:2]
