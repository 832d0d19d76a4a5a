"""Finds the network that has sent a webhook, by its token.

A webhook carries its token's digest to the owner of the ranch, which decides whether that network may report.
An ingress is told only a digest of each digest, so its own credentials cannot stand in for another network's.
"""

import asyncio
from collections.abc import Iterable
from hashlib import sha256
from typing import NamedTuple

from msgspec import Struct

from cuesta.integrations.dialect import Dialect, UplinkPreviewer, WebhookParser, load_adapter
from cuesta.service.settings import AcceptedTokens

WEBHOOK_PREFIX = "/v1/webhooks/"
SOURCES_PROCEDURE = "list_webhook_sources"
_BEARER_PREFIX = b"Bearer "


def compute_digest(token: bytes) -> str:
    return sha256(token).hexdigest()[:32]


async def import_adapters(dialects: Iterable[Dialect]) -> None:
    """Importing an adapter on its first use would delay the webhooks of other networks."""
    for dialect in set(dialects):
        await asyncio.to_thread(load_adapter, dialect)


class SourceList(Struct, frozen=True):
    revision: int = 0
    dialects: dict[str, Dialect] = {}  # The key is the digest of a token's digest.

    @classmethod
    def from_digests(cls, revision: int, dialects: Iterable[tuple[str, Dialect]]) -> "SourceList":
        return cls(revision, {compute_digest(digest.encode()): dialect for digest, dialect in dialects})


class WebhookSource(NamedTuple):
    token_digest: str  # Empty for the default network.
    dialect: Dialect
    ranch_prefix: str
    parse_webhook: WebhookParser
    preview_uplink: UplinkPreviewer


class WebhookSources:
    def __init__(
        self, default_dialect: Dialect, default_tokens: AcceptedTokens, is_loaded: bool = True
    ) -> None:
        self._default_tokens = default_tokens
        self.source_list = SourceList()
        self.is_loaded = is_loaded  # Until then, an unknown token can be that of a stored network.
        self._default_source = _build_source("", default_dialect)
        self._verified_sources: dict[bytes, WebhookSource] = {}  # The key is the Authorization header.

    def set_source_list(self, source_list: SourceList) -> None:
        self.source_list, self.is_loaded = source_list, True
        self._verified_sources = {}

    def set_default_tokens(self, tokens: AcceptedTokens) -> None:
        self._default_tokens = tokens
        self._verified_sources = {}

    def find_source(self, credentials: bytes) -> WebhookSource | None:
        if source := self._verified_sources.get(credentials):
            return source
        digest = compute_digest(credentials.removeprefix(_BEARER_PREFIX))
        dialect = self.source_list.dialects.get(compute_digest(digest.encode()))
        if dialect and credentials.startswith(_BEARER_PREFIX):
            source = _build_source(digest, dialect)
        elif credentials in self._default_tokens:
            source = self._default_source
        else:
            return None
        self._verified_sources[credentials] = source
        return source


def _build_source(token_digest: str, dialect: Dialect) -> WebhookSource:
    prefix = f"{WEBHOOK_PREFIX}{dialect}/"
    adapter = load_adapter(dialect)
    return WebhookSource(token_digest, dialect, prefix, adapter.parse_webhook, adapter.preview_uplink)
