"""Applies a `table.key=value` override to a scenario document, before validation.

`edits.key` addresses every table of the array, and `edits.1.key` or `edits[1].key` addresses one.
"""

import re
import tomllib
from typing import Any


def apply_override(document: dict[str, Any], override: str) -> None:
    """Modify `document` in place. Raise ValueError if `override` is malformed or addresses no table."""
    path, separator, text = override.partition("=")
    *table_names, key = re.sub(r"\[(\d+)]", r".\1", path.strip()).split(".")
    if not separator or not key:
        raise ValueError(f"override {override!r} must have the form table.key=value")
    node: Any = document
    for name in table_names:
        node = _select_child(node, name, override)
    tables = node if isinstance(node, list) else [node]
    if not tables or not all(isinstance(table, dict) for table in tables):
        raise ValueError(f"override {override!r}: the scenario has no table {'.'.join(table_names)}")
    for table in tables:
        table[key] = _parse_value(text.strip())


def _select_child(node: Any, name: str, override: str) -> Any:
    """Return the table or array `name` of `node`. A missing table, or the next array index, is created."""
    if isinstance(node, dict):
        return node.setdefault(name, [] if name in ("edits", "faults", "networks") else {})
    if not isinstance(node, list):
        raise ValueError(f"override {override!r}: the parent of {name!r} is not a table")
    if not name.isdecimal() or int(name) > len(node):
        raise ValueError(f"override {override!r}: index {name!r} must be between 0 and {len(node)}")
    if int(name) == len(node):
        node.append({})
    return node[int(name)]


def _parse_value(text: str) -> Any:
    """Parse a TOML value. Other text is a string, so that `radio.region=US915` needs no quotes."""
    try:
        return tomllib.loads(f"value = {text}")["value"]
    except (ValueError, RecursionError):
        return text
