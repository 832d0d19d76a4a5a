"""The rotation of the webhook token restarts no ingress."""

import asyncio
import os
import signal

from cuesta.cluster.tasks import wait_until
from cuesta.deploy.hosts import installation
from cuesta.deploy.hosts.rendering import write_deployment
from cuesta.deploy.hosts.rotation import advance_rotation
from tests.support.node_harness import start_harness


async def test_ingress_reloads_its_tokens_without_closing_a_connection(tmp_path, monkeypatch):
    token_path, alternate = tmp_path / "tokens.env", "alternate-webhook-token"
    async with start_harness(tmp_path / "cluster", 1) as harness:
        ingress, token = harness.cluster.ingresses[0], harness.cluster.secrets.webhook_token
        monkeypatch.setitem(
            (await ingress.prepare_command()).environment, "CUESTA_INGRESS_TOKEN_FILE", str(token_path)
        )
        await ingress.stop()
        await ingress.start()
        collar = await harness.create_collar()
        reader, writer = await asyncio.open_connection(*ingress.endpoint.address.split(":"))

        async def wait_for_status(sent_token, expected_status):
            async def has_expected_status():
                body = collar.build_uplink()
                head = f"POST {collar.path} HTTP/1.1\r\nAuthorization: Bearer {sent_token}\r\n"
                writer.write(f"{head}Content-Length: {len(body)}\r\n\r\n".encode() + body)
                await reader.readuntil(b"HTTP/1.1 ")
                return int(await reader.readexactly(3)) == expected_status

            await wait_until(f"a webhook gets {expected_status}", has_expected_status)

        for line, expected_status in [(f"CUESTA_WEBHOOK_TOKEN_ALTERNATE={alternate}", 204), ("", 401)]:
            token_path.write_text(f"CUESTA_WEBHOOK_TOKEN={token}\n{line}")
            os.kill(ingress.pid, signal.SIGHUP)
            await wait_for_status(alternate, expected_status)
            await wait_for_status(token, 204)
        writer.close()


def test_each_round_of_a_rotation_reloads_the_ingress(tmp_path, monkeypatch):
    root = tmp_path / "network-server/etc"
    monkeypatch.setattr(installation, "CONFIG_ROOT", root / "cuesta")
    monkeypatch.setattr(installation, "DIGEST_DIRECTORY", tmp_path / "applied")
    monkeypatch.setattr(installation, "run_program", lambda *_: "")
    reports = []
    for _ in range(4):
        write_deployment(["127.0.1.1", "127.0.1.2", "127.0.1.3"], tmp_path, 443)
        with monkeypatch.context() as patch:
            patch.setattr(installation.layout, "UNIT_DIRECTORY", root / "systemd/system")
            installation._restart_if_changed("ingress", "ingress", reports.append)
        advance_rotation(tmp_path, "webhook-token")
    assert reports == ["Restarting cuesta-ingress"] + ["Reloading cuesta-ingress"] * 3
