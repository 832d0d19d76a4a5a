"""Resolves the address of the server that serves a ranch. It comes from configuration alone."""

from collections.abc import Callable, Mapping
from urllib.parse import quote

_RANCH_PLACEHOLDER = "{ranch_id}"


class RanchUrls:
    """Routes a ranch to `ranch_urls[ranch_id]`, or else to `url`, in which `{ranch_id}` is substituted.

    `validate_url` normalizes each of them, or raises ValueError.
    """

    def __init__(
        self, url: str | None, ranch_urls: Mapping[str, str], validate_url: Callable[[str], str]
    ) -> None:
        self._template = None if url is None else validate_url(url)
        self._urls = {ranch_id: validate_url(value) for ranch_id, value in ranch_urls.items()}

    def get_url(self, ranch_id: str) -> str | None:
        if ranch_id not in self._urls and self._template is not None:
            self._urls[ranch_id] = self._template.replace(_RANCH_PLACEHOLDER, quote(ranch_id, safe=""))
        return self._urls.get(ranch_id)
