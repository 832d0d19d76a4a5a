"""Runs the `cuesta` command as a farmer or as an operator."""

import json
import os
import subprocess
import time
import uuid

from tests.reproductions.support.clusters import EXECUTABLE


def build_environment(ranch, url=None, token=None):
    environment = {name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")}
    return environment | {
        "CUESTA_URL": url or ranch.cluster.url,
        "CUESTA_TOKEN": token or ranch.cluster.admin_token,
        "CUESTA_RANCH": ranch.ranch_id,
        "XDG_CONFIG_HOME": str(ranch.cluster.directory / "config"),
    }


def run_command(ranch, *arguments, url=None, token=None, timeout_s=150):
    return subprocess.run(
        [EXECUTABLE, *map(str, arguments)],
        env=build_environment(ranch, url, token),
        text=True,
        capture_output=True,
        stdin=subprocess.DEVNULL,
        timeout=timeout_s,
    )


def write_file(ranch, name, content):
    path = ranch.cluster.directory / f"{ranch.ranch_id}-{name}"
    path.write_text(content if isinstance(content, str) else json.dumps(content))
    return path


def get_database_variables(cluster):
    fleet_key = json.loads((cluster.directory / "data" / "secrets.json").read_text())["fleet_key"]
    return {
        "CUESTA_DATABASE_URL": cluster.descriptor["database_url"],
        "CUESTA_FLEET_KEY": fleet_key,
        "COLUMNS": "200",
    }


def run_operator_command(cluster, *arguments, input_text="", variables=None):
    """Return the exit status and the output of an operator's command."""
    result = subprocess.run(
        [EXECUTABLE, *arguments],
        cwd=cluster.directory,
        input=input_text,
        text=True,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        env=os.environ | get_database_variables(cluster) | (variables or {}),
    )
    return result.returncode, result.stdout


def write_backup(cluster):
    path = cluster.directory / f"{uuid.uuid4().hex}.zip.age"
    exit_status, output = run_operator_command(cluster, "backup", path)
    assert exit_status == 0, output
    return path


def restore_backup(cluster, path):
    exit_status, output = run_operator_command(cluster, "restore", path, "--replace")
    assert exit_status == 0, output
    time.sleep(2)
    return output
