"""Sends several writes as one statement, which saves their round trips."""

import re
from functools import lru_cache
from typing import Any

from cuesta.storage.connection.database import Connection

_PARAMETER = re.compile(r"\$(\d+)")


class WriteBatch:
    """No write of a batch sees the rows of another, and no two may change the same row."""

    def __init__(self, connection: Connection) -> None:
        self._connection = connection
        self._parts: list[tuple[str, int]] = []  # Each is a WITH list, and the offset of its parameters.
        self._arguments: list[object] = []

    def add(self, with_queries: str, *arguments: object) -> None:
        """`with_queries` is the list of a WITH clause, whose parameters start at $1."""
        self._parts.append((with_queries, len(self._arguments)))
        self._arguments += arguments

    async def flush(self, query: str = "SELECT NULL") -> Any:
        """Run the writes, and return the value of `query`, which can read their WITH queries."""
        parts, arguments = tuple(self._parts), self._arguments
        self._parts, self._arguments = [], []
        return await self._connection.fetchval(_build_statement(parts, query), *arguments)


def encode_bytea(value: bytes) -> str:
    """Return the form in which a JSON parameter carries a value of type bytea."""
    return f"\\x{value.hex()}"


@lru_cache(maxsize=256)
def _build_statement(parts: tuple[tuple[str, int], ...], query: str) -> str:
    return f"WITH {', '.join(_shift_parameters(*part) for part in parts)} {query}" if parts else query


def _shift_parameters(text: str, offset: int) -> str:
    return _PARAMETER.sub(lambda match: f"${int(match[1]) + offset}", text)
