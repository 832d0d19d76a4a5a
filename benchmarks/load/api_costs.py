"""Attributes the CPU time of the API's frequent requests: `python -m benchmarks.load.api_costs`.

One client repeats each request for a herd of 110 collars, on one node with TLS and the replicated store.
Costs are in milliseconds per request, and include the periodic work of the same time.
"""

import itertools
import json
import tempfile
from pathlib import Path

import uvloop

from benchmarks.isolation_loads import make_circle
from benchmarks.load.store_costs import measure_cpu_times
from cuesta.bench.plan import HERD_SIZE
from cuesta.client.transport import Request, RetryPolicy, Transport
from cuesta.cluster.local import ClusterConfig, LocalCluster

PROCESS_KINDS = {
    "workers": ["backend python"],
    "node": ["backend main"],
    "sessions": ["primary cuesta"],
    "replication": ["primary walsender", "standby walreceiver", "standby startup"],
}


async def call_api(transport, method, path, body=None):
    request = Request(method, f"/v1/ranches/costs{path}", body=body and json.dumps(body).encode())
    return json.loads(await transport.send_request(request))


async def print_costs(cluster, name, request_count, send_request):
    primary = cluster.database.nodes[await cluster.database.find_primary()]
    await send_request()
    initial_cpu_times = measure_cpu_times(cluster, primary)
    for _ in range(request_count):
        await send_request()
    cpu_times = measure_cpu_times(cluster, primary) - initial_cpu_times
    print(f"{name}:", end=" ")
    for label, kinds in PROCESS_KINDS.items():
        print(f"{label} {1000 * sum(cpu_times[kind] for kind in kinds) / request_count:.2f};", end=" ")
    print()


async def measure_requests(cluster):
    admin = Transport([cluster.url], cluster.secrets.admin_token, RetryPolicy(), None)
    collars = [{"dev_eui": f"{index + 1:016X}", "herd_id": "a"} for index in range(HERD_SIZE)]
    await call_api(admin, "PUT", "", {"name": "costs"})
    await call_api(admin, "POST", "/collars", {"collars": collars})
    token = await call_api(admin, "POST", "/tokens", {"name": "farmer", "role": "farmer"})
    farmer = Transport([cluster.url], token["token"], RetryPolicy(), None)
    radii = itertools.count(0.002, 1e-5)

    def save_edit():
        body = {"herd_id": "a", "geometry": make_circle(-4.5, 40.2, next(radii))}
        return call_api(admin, "POST", "/edits", body)

    edit_path = f"/edits/{(await save_edit())['id']}"
    collar_path = f"/collars/{collars[0]['dev_eui']}"
    await print_costs(cluster, "no database", 500, lambda: admin.send_request(Request("GET", "/v1/identity")))
    await print_costs(cluster, "collar", 500, lambda: call_api(admin, "GET", collar_path))
    await print_costs(cluster, "collar, stored token", 500, lambda: call_api(farmer, "GET", collar_path))
    await print_costs(cluster, "progress", 500, lambda: call_api(admin, "GET", edit_path))
    await print_costs(cluster, "edit", 100, save_edit)
    await admin.close()
    await farmer.close()


async def main():
    with tempfile.TemporaryDirectory() as directory:
        async with LocalCluster(ClusterConfig(Path(directory), 1, is_encrypted=True)) as cluster:
            await measure_requests(cluster)


if __name__ == "__main__":
    uvloop.run(main())
