"""NET8: `network-server check` exits 1 if a setting should change, such as a wrong webhook token.

Steps: the webhook on The Things Stack has the right token without "Bearer ", as after pasting a rotated
one; or under another header name; or its base URL lacks the path. Run `check`, and post an uplink as that
webhook would.
Expected: exit status 1.
Bug: "Webhook ok" and exit status 0, while the cluster refuses every uplink. ChirpStack's check shares the
token comparison.
Control: the webhook is as `setup` registers it.
"""

import http.client
import json
from urllib.parse import urlsplit

from tests.reproductions.support.commands import run_command
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.receivers import Receiver
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch, token = Ranch(cluster), cluster.descriptor["webhook_token"]
    original = {
        "base_url": f"{cluster.url}/v1/webhooks/tts",
        "headers": {"Authorization": f"Bearer {token}"},
        "format": "json",
        **{name: {} for name in ["uplink_message", "join_accept", "downlink_sent", "downlink_failed"]},
    }
    rights = {"rights": ["RIGHT_APPLICATION_TRAFFIC_READ", "RIGHT_APPLICATION_TRAFFIC_DOWN_WRITE"]}

    def send_settings(handler):
        body = json.dumps(webhook if "/as/webhooks/" in handler.path else rights).encode()
        handler.wfile.write(
            b"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body)
        )

    server = Receiver(send_settings)
    changes = [
        {"headers": {"Authorization": token}},
        {"headers": {"Authorisation": f"Bearer {token}"}},
        {"base_url": cluster.url},
    ]
    for change in [{}] if IS_CONTROL else changes:
        webhook = original | change
        result = run_command(
            ranch,
            "network-server",
            "check",
            "collars",
            "--no-group-delivery",
            "--network-server",
            "tts",
            f"--webhook-token={token}",
            "--network-server-url",
            f"http://{server.address}",
            "--network-server-key",
            "NNSXS.mock",
        )
        url = urlsplit(webhook["base_url"])
        connection = http.client.HTTPConnection(url.netloc)
        connection.request(
            "POST", url.path or "/", json.dumps(ranch.animals[0].build_uplink()), webhook["headers"]
        )
        if (status := connection.getresponse().status) != 204 and result.returncode == 0:
            yield f"check exits 0 for {str(change).replace(token, 'TOKEN')}, but an uplink gets {status}"


def test_check_accepts_refused_authorization(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
