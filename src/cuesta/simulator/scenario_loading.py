"""Loads a packaged scenario or a TOML file, with `table.key=value` overrides."""

import re
import tomllib
from collections.abc import Sequence
from contextlib import suppress
from importlib.resources import files
from pathlib import Path
from typing import Any

import msgspec

from cuesta.simulator.scenario import Scenario, ScenarioError
from cuesta.simulator.scenario_overrides import apply_override

MAX_FILE_BYTES = 1 << 20  # Several hundred times the size of the largest packaged scenario.
PACKAGED_SCENARIOS = files("cuesta.simulator") / "scenarios"


def list_packaged_scenarios() -> list[str]:
    return sorted(file.name.removesuffix(".toml") for file in PACKAGED_SCENARIOS.iterdir())


def load_scenario(source: str | Path, overrides: Sequence[str] = (), seed: int | None = None) -> Scenario:
    """Load a packaged scenario by name, or a TOML file, and apply `overrides` and `seed`."""
    document = _read_document(source)
    document.setdefault("name", Path(source).stem)
    for override in overrides:
        try:
            apply_override(document, override)
        except ValueError as error:
            raise ScenarioError(str(error)) from error
    if seed is not None:
        document["seed"] = seed
    _inherit_network_tables(document)
    try:
        return msgspec.convert(document, Scenario)
    except msgspec.ValidationError as error:
        message = re.sub(r"(.*) - at `\$\.(.*)`", r"\2: \1", str(error))
        message = message.replace("Object contains unknown field", "unknown key")
        raise ScenarioError(f"invalid scenario {source}: {message}") from error


def _inherit_network_tables(document: dict[str, Any]) -> None:
    """A value of the wrong type is left for the validation."""
    networks = document.get("networks")
    for network in networks if isinstance(networks, list) else ():
        for name in ("radio", "network_server") if isinstance(network, dict) else ():
            with suppress(TypeError):
                network[name] = document.get(name, {}) | network.get(name, {})


def _read_document(source: str | Path) -> dict[str, Any]:
    names = list_packaged_scenarios()
    file = PACKAGED_SCENARIOS / f"{source}.toml" if source in names else Path(source)
    try:
        with file.open("rb") as stream:
            content = stream.read(MAX_FILE_BYTES + 1)
    except OSError as error:
        raise ScenarioError(
            f"cannot read scenario {source}: {error.strerror}. Packaged scenarios: {', '.join(names)}"
        ) from error
    if len(content) > MAX_FILE_BYTES:
        raise ScenarioError(f"scenario {source} is larger than {MAX_FILE_BYTES} bytes")
    try:
        return tomllib.loads(content.decode("utf-8-sig"))
    except (ValueError, RecursionError) as error:
        raise ScenarioError(f"scenario {source} is not valid TOML: {error}") from error
