"""Finds the real network servers that the environment names. A test that needs a missing one is skipped.

The variables are CUESTA_TEST_{TTS,CHIRPSTACK}_URL, _KEY, _OWNER and _GATEWAY_ADDRESS, as for `cuesta
simulate-udp`, and CUESTA_TEST_CHIRPSTACK_BROKER_URL.
"""

import os

import pytest

_OPTION_SUFFIXES = {
    "--network-server-url": "URL",
    "--network-server-key": "KEY",
    "--owner": "OWNER",
    "--gateway-address": "GATEWAY_ADDRESS",
}


def read_server_options(dialect):
    """Return the values of the options of `cuesta simulate-udp`, by name."""
    suffixes = _OPTION_SUFFIXES | ({"--gateway-broker-url": "BROKER_URL"} if dialect == "chirpstack" else {})
    variables = {option: f"CUESTA_TEST_{dialect.upper()}_{suffix}" for option, suffix in suffixes.items()}
    if missing := [name for name in variables.values() if name not in os.environ]:
        pytest.skip(f"needs a running {dialect} server: set {', '.join(missing)}")
    return {option: os.environ[name] for option, name in variables.items()}
