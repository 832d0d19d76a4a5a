"""A real Prometheus that scrapes a local cluster, and evaluates the packaged alert rules."""

import asyncio
import contextlib
import json
import re
import socket
from importlib.resources import files

from pyreqwest.exceptions import ConnectError

from cuesta.cluster.tasks import wait_until

RULES_PATH = files("cuesta.node") / "alerts.yml"


class Prometheus:
    def __init__(self, http_client, address):
        self._http = http_client
        self._url = f"http://{address}/api/v1"

    async def list_rules(self):
        """Return no rules while the server starts."""
        with contextlib.suppress(ConnectError):
            response = await self._http.get(f"{self._url}/rules").build().send()
            if response.status == 200:
                return [
                    rule for group in (await response.json())["data"]["groups"] for rule in group["rules"]
                ]
        return []

    async def list_firing_alerts(self):
        """Return each alert's name with its ranch or gateway."""
        samples = [sample["metric"] for sample in await self.run_query('ALERTS{alertstate="firing"}')]
        return {(labels["alertname"], labels.get("ranch") or labels.get("gateway")) for labels in samples}

    async def wait_for_result(self, expression):
        await wait_until(f"{expression} has a result", lambda: self.run_query(expression))

    async def run_query(self, expression):
        response = await self._http.get(f"{self._url}/query").query({"query": expression}).build().send()
        body = await response.json()
        assert body["status"] == "success", (expression, body)
        return body["data"]["result"]


@contextlib.asynccontextmanager
async def run_prometheus(harness, directory):
    """Prometheus cannot follow simulated time, so each rule's `for` is shortened to two seconds."""
    directory.mkdir()
    (directory / "alerts.yml").write_text(re.sub(r"for: \w+", "for: 2s", RULES_PATH.read_text()))
    targets = [node.direct_url.removeprefix("http://") for node in harness.cluster.nodes]
    config = {
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": ["alerts.yml"],
        "scrape_configs": [{"job_name": "cuesta", "static_configs": [{"targets": targets}]}],
    }
    (directory / "prometheus.yml").write_text(json.dumps(config))
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    process = await asyncio.create_subprocess_exec(
        "prometheus",
        "--config.file=prometheus.yml",
        "--storage.tsdb.path=data",
        f"--web.listen-address={address}",
        cwd=directory,
    )
    try:
        prometheus = Prometheus(harness.http, address)
        await wait_until("Prometheus has loaded the rules", prometheus.list_rules)
        yield prometheus
    finally:
        process.kill()
        await process.wait()
