"""Requests generated from the OpenAPI document cause no 5xx response, and responses match the document.

For a thorough run, set SCHEMATHESIS_OPTIONS, for example to "--phases coverage,fuzzing --max-examples 200".
"""

import asyncio
import os
import subprocess
import sys
from pathlib import Path
from urllib.request import urlopen

from tests.support.api import ADMIN_TOKEN, HERD_ID

QUICK_OPTIONS = "--phases examples,fuzzing --max-examples 10 --seed 1"
CHECKS = "not_a_server_error,status_code_conformance,content_type_conformance,response_schema_conformance"


async def test_generated_requests_cause_no_server_error(server, ranch, tmp_path, monkeypatch):
    # Otherwise each of about 20 generated streams would be read for 30 s.
    monkeypatch.setattr("cuesta.api.event_streams._STREAM_DURATION_S", 2)
    monkeypatch.setattr("cuesta.api.views.routes._MAX_DURATION_S", 2)
    edit = await ranch.move_herd()
    # With existing ids, requests get past the lookups that would answer 404.
    parameters = {"ranch_id": ranch.id, "dev_eui": ranch.dev_euis[0], "edit_id": edit.id, "feature_id": "f"}
    parameters |= {"herd_id": HERD_ID, "change_id": edit.changes.id}
    parameters["network_id"] = "default"  # It cannot be changed, so no generated URL is contacted.
    lines = [f'"path.{name}" = "{value}"' for name, value in parameters.items()]
    (tmp_path / "schemathesis.toml").write_text("\n".join(["[parameters]", *lines]))
    # The first request builds the document, which on a busy machine exceeds the timeout of Schemathesis.
    (await asyncio.to_thread(urlopen, f"{server.url}/openapi.json")).close()
    command = [
        Path(sys.executable).with_name("schemathesis"),
        "run",
        f"{server.url}/openapi.json",
        "--header",
        f"Authorization: Bearer {ADMIN_TOKEN}",
        "--checks",
        CHECKS,
        "--request-timeout=30",  # The server allows itself 20 s for an imported file.
        "--suppress-health-check",
        "all",
        *os.environ.get("SCHEMATHESIS_OPTIONS", QUICK_OPTIONS).split(),
    ]
    result = await asyncio.to_thread(subprocess.run, command, cwd=tmp_path)
    assert result.returncode == 0
