"""A loopback HTTP proxy with fault rules."""

import contextlib
import http.client
import json
import socket
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit

FORWARDED_HEADERS = ("content-type", "content-encoding", "retry-after", "file-size")
THROTTLED_DURATION_S = 17


class ProxyHandler(BaseHTTPRequestHandler):
    """Follows `server.select_action(method, path, headers)`.

    An action is "forward", "drop_request", "drop_response", "truncate_response", "throttle_response" or the
    replacement (status, headers, is_forwarded), with which the upstream gets the request only if
    `is_forwarded` is true. A replacement's body is a web page, or else its optional fourth item as JSON.
    """

    protocol_version = "HTTP/1.1"

    def handle(self):
        with contextlib.suppress(OSError):
            super().handle()

    def relay_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length") or 0))
        action = self.server.select_action(self.command, self.path, self.headers)
        status = None
        if action != "drop_request" and (isinstance(action, str) or action[2]):
            connection = http.client.HTTPConnection(self.server.upstream, timeout=60)
            connection.request(self.command, self.path, body or None, dict(self.headers))
            response = connection.getresponse()
            status, content = response.status, response.read()
            connection.close()
        self.server.log.append((self.command, self.path, action, status))
        if action in ("drop_request", "drop_response"):
            self.close_connection = True
            return self.connection.shutdown(socket.SHUT_RDWR)
        if action == "truncate_response":
            content = content[: len(content) // 2]
        if isinstance(action, str):
            headers = [
                (name, value) for name, value in response.getheaders() if name.lower() in FORWARDED_HEADERS
            ]
        elif action[3:]:
            status, content, headers = action[0], json.dumps(action[3]).encode(), action[1].items()
        else:
            status, content, headers = (
                action[0],
                b"<html>proxy</html>",
                [("Content-Type", "text/html"), *action[1].items()],
            )
        self.send_response(status)
        for name, value in [*headers, ("Content-Length", str(len(content)))]:
            self.send_header(name, value)
        self.end_headers()
        if action == "throttle_response":
            for _ in range(THROTTLED_DURATION_S):
                self.wfile.write(content[:1])
                content = content[1:]
                time.sleep(1)
        self.wfile.write(content)
        return None

    do_GET = do_POST = do_PUT = do_PATCH = do_DELETE = relay_request

    def log_message(self, *arguments):
        pass


class Proxy(ThreadingHTTPServer):
    def __init__(self, upstream_url, select_action=lambda *request: "forward"):
        super().__init__(("127.0.0.1", 0), ProxyHandler)
        self.upstream, self.select_action, self.log = urlsplit(upstream_url).netloc, select_action, []
        self.url = f"http://127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, daemon=True).start()


def drop_first_write_response():
    """Return a rule that drops the response to the first attempt of each write other than a dry run."""
    seen_keys = set()

    def select_action(method, path, headers):
        key = headers.get("Idempotency-Key")
        if method == "GET" or "dry" in path or key in seen_keys:
            return "forward"
        seen_keys.add(key)
        return "drop_response"

    return select_action
