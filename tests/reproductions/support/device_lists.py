"""A mock of the device list of The Things Stack."""

import json

from tests.reproductions.support.receivers import Receiver


def serve_device_list(*dev_euis):
    """Return the arguments of the command that imports these devices."""
    devices = [{"ids": {"device_id": each.lower(), "dev_eui": each}} for each in dev_euis]

    def list_devices(handler):
        body = json.dumps({"end_devices": devices}).encode()
        handler.wfile.write(
            b"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body)
        )

    return [
        "network-server",
        "import",
        "collars",
        "--network-server",
        "tts",
        "--network-server-key",
        "NNSXS.mock",
        "--network-server-url",
        f"http://{Receiver(list_devices).address}",
    ]
