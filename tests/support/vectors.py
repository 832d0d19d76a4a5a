"""The protocol's published test vectors."""

import json
from pathlib import Path

_DOCS_DIRECTORY = Path(__file__).parents[2] / "docs"
CORRECTION_VECTORS = json.loads((_DOCS_DIRECTORY / "correction-vectors.json").read_text())
PROTOCOL_3_VECTORS = json.loads((_DOCS_DIRECTORY / "protocol-3-vectors.json").read_text())
VECTORS_BY_PROTOCOL = {
    protocol: json.loads((_DOCS_DIRECTORY / filename).read_text())
    for protocol, filename in ((1, "protocol-vectors.json"), (2, "protocol-2-vectors.json"))
}


def assert_collar_follows_protocol_3_vectors(execute_command):
    for step in PROTOCOL_3_VECTORS["steps"]:
        for command, expected_reply in step["exchanges"]:
            assert execute_command(command) == expected_reply, step["description"]


def assert_collar_follows_vectors(vectors, execute_command):
    """`execute_command` takes a command of the line protocol, and returns the reply."""
    assert execute_command(f"reset {vectors['dev_eui']} {vectors['key']}") == vectors.get("capabilities", "-")
    for step in vectors["steps"]:
        execute_command(f"time {step['time']} {step['time'] if step.get('has_valid_time', True) else '-'}")
        if "fix_error_m" in step:
            execute_command(f"error {step['fix_error_m']}")
        if step["downlink"]:
            execute_command(f"downlink {step['downlink']}")
        position = " ".join(map(str, step["position"] or ["-"]))
        assert (
            execute_command("fence").split()[1],
            execute_command("interval"),
            execute_command(f"report {step['max_uplink_bytes']} {step['battery_percent']} {position}"),
        ) == (
            step["expected_fence"] or "-",
            f"{step['expected_interval_s']} {'exact' if step.get('is_interval_exact') else 'jitter'}",
            step["expected_uplink"],
        ), step["description"]
        if "expected_power" in step:
            assert execute_command("power") == step["expected_power"], step["description"]
