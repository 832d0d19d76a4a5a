"""API1: a write that is repeated with one Idempotency-Key is applied once, and a delayed attempt cannot undo
a later write.

Steps: a proxy holds the first attempt of `cuesta cooperative set-gateway north --name Old` and closes the
client's connection. The client's repetition succeeds. Then `--name New` succeeds, and then the proxy
forwards the held attempt.
Expected: the name stays New.
Bug: the name is Old again.
Control: the proxy never forwards the held attempt.
"""

from tests.reproductions.support.commands import run_command
from tests.reproductions.support.http_proxy import Proxy
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.responses import send_request
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch, held_headers = Ranch(cluster), []

    def select_action(method, path, headers):
        if held_headers:
            return "forward"
        held_headers.append({name: headers[name] for name in ("Idempotency-Key", "Attempt-Time")})
        return "drop_request"

    proxy = Proxy(cluster.url, select_action)
    for name in ("Old", "New"):
        assert (
            run_command(
                ranch, "cooperative", "set-gateway", "north", "--name", name, url=proxy.url
            ).returncode
            == 0
        )
    if not IS_CONTROL:
        send_request(
            cluster.url, cluster.admin_token, "PUT", "/v1/gateways/north", {"name": "Old"}, held_headers[0]
        )
    # An empty body changes no field.
    name = send_request(cluster.url, cluster.admin_token, "PUT", "/v1/gateways/north", {})[1]["name"]
    if name != "New":
        yield f"expected name='New', got {name=}"


def test_gateway_write_ignores_key(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
