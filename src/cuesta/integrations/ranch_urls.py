"""Resolves the address of the server that serves a ranch. It comes from configuration alone."""

from collections.abc import Callable, Mapping
from urllib.parse import quote

_RANCH_PLACEHOLDER = "{ranch_id}"


class RanchUrls:
    """Routes a ranch to `ranch_urls[ranch_id]`, or else to `url`, in which `{ranch_id}` is substituted.

    A key that ends in `*` stands for all ids with that prefix, and the longest prefix applies. `validate_url`
    normalizes each URL, or raises ValueError.
    """

    def __init__(
        self, url: str | None, ranch_urls: Mapping[str, str], validate_url: Callable[[str], str]
    ) -> None:
        self._template = None if url is None else validate_url(url)
        self._urls: dict[str, str | None] = {key: validate_url(value) for key, value in ranch_urls.items()}
        patterns = sorted((key for key in ranch_urls if key.endswith("*")), key=len, reverse=True)
        self._prefix_urls = {pattern[:-1]: self._urls[pattern] for pattern in patterns}

    def get_url(self, ranch_id: str) -> str | None:
        if ranch_id not in self._urls:
            self._urls[ranch_id] = self._resolve_url(ranch_id)
        return self._urls[ranch_id]

    def _resolve_url(self, ranch_id: str) -> str | None:
        for prefix, url in self._prefix_urls.items():
            if ranch_id.startswith(prefix):
                return url
        return self._template and self._template.replace(_RANCH_PLACEHOLDER, quote(ranch_id, safe=""))
