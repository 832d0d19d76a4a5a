"""NET8: `network-server check` exits 0 for a webhook of The Things Stack from which the nodes can read no
report.

Steps: `setup` registers the webhook. Someone then changes it on the server: the format becomes Protocol
Buffers, or the filter becomes `up.uplink_message.decoded_payload`. The operator runs `check`. The mock
applies the GET's field mask.
Expected: exit status 1. docs/reference/network-servers.md says that the format must be JSON.
Bug: "Webhook ok" and exit status 0. The command does not request `format` or `field_mask`.
CONTROL=1: the change is a wrong token, for which the command exits 1.
"""

import json
import os
import subprocess
import threading
from http.server import ThreadingHTTPServer
from urllib.parse import parse_qs, urlsplit

from tests.reproductions.support.clusters import EXECUTABLE
from tests.reproductions.support.tts_mock import MockHandler
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations

RIGHTS = ["RIGHT_APPLICATION_TRAFFIC_READ", "RIGHT_APPLICATION_TRAFFIC_DOWN_WRITE"]
webhook = {}


class Handler(MockHandler):
    def do_PUT(self):
        webhook.update(json.loads(self.rfile.read(int(self.headers["Content-Length"])))["webhook"])
        self.send_json(webhook)

    def do_GET(self):
        url = urlsplit(self.path)
        if "/as/webhooks/" in url.path:
            names = parse_qs(url.query)["field_mask"][0].split(",")
            self.send_json({name: value for name, value in webhook.items() if name in names})
        else:
            self.send_json({"rights": RIGHTS} if url.path.endswith("/rights") else {})


def run_command(url, *arguments):
    variables = {
        "CUESTA_GROUP_DELIVERY": "false",
        "CUESTA_NETWORK_SERVER": "tts",
        "CUESTA_NETWORK_SERVER_URL": url,
        "CUESTA_NETWORK_SERVER_KEY": "NNSXS.mock",
        "CUESTA_WEBHOOK_TOKEN": "0123456789abcdef0123",
    }
    return subprocess.run(
        [EXECUTABLE, "network-server", *arguments], env=os.environ | variables, capture_output=True, text=True
    )


def find_violations():
    server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    url = f"http://127.0.0.1:{server.server_port}"
    changes = [{"format": "protobuf"}, {"field_mask": {"paths": ["up.uplink_message.decoded_payload"]}}]
    for change in [{"headers": {"Authorization": "Bearer other"}}] if IS_CONTROL else changes:
        result = run_command(url, "setup", "collars", "--cuesta-url", url)
        assert result.returncode == 0, result
        webhook.update(change)
        result = run_command(url, "check", "collars")
        if result.returncode == 0:
            yield f"`check` exits 0 after the change {change}: {result.stdout}"


def test_tts_check_accepts_unusable_webhook():
    assert_no_violations(find_violations())
