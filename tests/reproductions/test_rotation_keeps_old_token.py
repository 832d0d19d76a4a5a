"""SEC11: `cuesta deploy rotate` reports that it revokes a token, but the token stays valid if settings.env
sets it.

Promise: "After the third [round], the old token is revoked"
(docs/operator/deployment.md#replace-a-secret). settings.env "has your settings", which
docs/reference/operations.md#settings lists with ADMIN_TOKEN and WEBHOOK_TOKEN.

Steps: put CUESTA_ADMIN_TOKEN and CUESTA_WEBHOOK_TOKEN into settings.env, and render. Run three rounds of
`deploy rotate` and `deploy render` for each token. Start `cuesta serve` with the rendered unit's
EnvironmentFile entries, in their order. Only the address, the database URL and TLS are replaced.
Expected: the old tokens get 401 and those of secrets.json work, or `render` or `rotate` refuses or names
settings.env.
Bug: every command exits 0, and prints "Step 3 of 3 revokes the previous token". The old tokens work, the
new ones get 401.
CONTROL=1 leaves the tokens out of settings.env.
"""

import json
import os
import re
import socket
import subprocess

from tests.reproductions.support.clusters import EXECUTABLE, create_cluster
from tests.reproductions.support.responses import send_request
from tests.reproductions.support.times import wait_until
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations

HOSTS = ["127.0.0.11", "127.0.0.12", "127.0.0.13"]  # They are only written to files.


def find_violations(cluster):
    output_directory = cluster.directory / "deployment"
    output_directory.mkdir(mode=0o700)
    own_tokens = (
        {} if IS_CONTROL else {name: os.urandom(32).hex() for name in ("admin_token", "webhook_token")}
    )
    settings = cluster.variables | {f"CUESTA_{name.upper()}": token for name, token in own_tokens.items()}
    (output_directory / "settings.env").write_text(
        "".join(f"{name}={value}\n" for name, value in settings.items())
    )

    def run_deploy(*arguments):
        """Return whether the command refused the tokens of settings.env, or warned of them."""
        result = subprocess.run(
            [EXECUTABLE, "deploy", *arguments, "--output", output_directory], capture_output=True, text=True
        )
        is_reported = bool(
            re.search("settings.env|CUESTA_(ADMIN|WEBHOOK)_TOKEN", result.stdout + result.stderr)
        )
        assert result.returncode == 0 or is_reported, result
        if arguments[0] == "rotate":
            print(result.stdout.strip())
        return is_reported

    if run_deploy("render", *HOSTS):
        return
    old_tokens = json.loads((output_directory / "secrets.json").read_text()) | own_tokens
    for secret in ["admin-token"] * 3 + ["webhook-token"] * 3:
        if run_deploy("rotate", secret) or run_deploy("render", *HOSTS):
            return
    new_tokens = json.loads((output_directory / "secrets.json").read_text())
    root = output_directory / HOSTS[0]
    variables = {}
    unit = (root / "etc/systemd/system/cuesta-backend.service").read_text()
    for path in re.findall(
        r"^EnvironmentFile=-?/(.*)$", unit, re.MULTILINE
    ):  # In systemd, a later file overrides.
        for line in (root / path).read_text().splitlines():
            name, _, value = line.partition("=")
            variables[name] = value.strip("'\"")
    cluster.variables["CUESTA_FLEET_KEY"] = variables["CUESTA_FLEET_KEY"]
    cluster.start_cluster()
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    variables = {name: value for name, value in variables.items() if "_TLS_" not in name} | {
        "CUESTA_HOST": "127.0.0.1",
        "CUESTA_PORT": str(port),
        "CUESTA_NODE_ADDRESS": f"127.0.0.1:{port}",
        "CUESTA_DATABASE_URL": cluster.descriptor["database_url"],
    }
    node = subprocess.Popen([EXECUTABLE, "serve"], env=os.environ | variables, stderr=subprocess.DEVNULL)
    try:
        url = f"http://127.0.0.1:{port}"
        assert wait_until(lambda: send_request(url, "", "GET", "/readyz")[0] == 200, 60)
        for name, request in [
            ("admin_token", ("GET", "/v1/ranches")),
            ("webhook_token", ("POST", "/v1/webhooks/tts/a", {})),
        ]:
            old_status, new_status = (
                send_request(url, tokens[name], *request)[0] for tokens in (old_tokens, new_tokens)
            )
            if old_status != 401 or new_status == 401:
                yield (
                    f"after three rounds, the old {name} gets {old_status}, and the new one gets {new_status}"
                )
    finally:
        node.terminate()
        node.wait(30)


def test_rotation_keeps_old_token():
    with create_cluster() as cluster:
        assert_no_violations(find_violations(cluster))
