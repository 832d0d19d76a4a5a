"""A mock backend node for the tests of routing and supervision.

It answers with its address, its pid, the client's port and the head of the request.
The path /relay makes it send a byte to CUESTA_NETWORK_SERVER_URL first.
"""

import json
import os
import socket
import sys
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit

ECHO_COMMAND = (sys.executable, "-P", __file__)


class EchoHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_GET(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.path == "/relay":
            url = urlsplit(os.environ["CUESTA_NETWORK_SERVER_URL"])
            with socket.create_connection((url.hostname, url.port)) as connection:
                connection.sendall(b"x")
                connection.recv(1)
        head = "\r\n".join([self.requestline, *map(": ".join, self.headers.items()), "", ""])
        body = json.dumps(
            {
                "address": os.environ["CUESTA_NODE_ADDRESS"],
                "pid": os.getpid(),
                "head": head,
                "client_port": self.client_address[1],
            }
        ).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def do_HEAD(self):
        """A load balancer checks its nodes in this way."""
        self.send_response(404)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def do_POST(self):
        self.do_GET()


if __name__ == "__main__":
    ThreadingHTTPServer(
        (os.environ["CUESTA_HOST"], int(os.environ["CUESTA_PORT"])), EchoHandler
    ).serve_forever()
