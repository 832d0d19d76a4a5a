"""Remembers what the HTTP parser made of a request's head, because a network server repeats few heads.

The parser's callbacks cost as much as decoding the body (journal/ingress.md). This module interprets nothing:
it recognizes only bytes that the parser has accepted before.
"""

from msgspec import Struct

_HEAD_END = b"\r\n\r\n"
_MAX_HEAD_BYTES = 1024
_MAX_ENTRY_COUNT = 16_384


class HttpRequest(Struct, gc=False):
    method: bytes = b""
    target: bytes = b""
    headers: dict[bytes, bytes] = {}  # The key is the lowercase header name.
    body: bytes = b""
    keeps_alive: bool = True


class HeadCache:
    """The request line varies with the ranch, and the headers with the length, so each has its own table."""

    def __init__(self) -> None:
        self._targets_by_line: dict[bytes, bytes] = {}
        self._headers_and_lengths: dict[bytes, tuple[dict[bytes, bytes], int]] = {}

    def find_request(self, data: bytes) -> HttpRequest | None:
        """Return the request if `data` is exactly one, with a known head."""
        head, _, body = data.partition(_HEAD_END)
        line, _, header_lines = head.partition(b"\r\n")
        try:
            target = self._targets_by_line[line]
            headers, body_length = self._headers_and_lengths[header_lines]
        except KeyError:
            return None
        return HttpRequest(b"POST", target, headers, body) if len(body) == body_length else None

    def add_request(self, data: bytes, request: HttpRequest) -> None:
        """`request` is the first that the parser has found in `data`, which begins with it."""
        head, _, body = data.partition(_HEAD_END)
        line, _, header_lines = head.partition(b"\r\n")
        if (
            line == b"POST %s HTTP/1.1" % request.target
            and request.keeps_alive
            and body
            and request.headers.get(b"content-length") == b"%d" % len(body)
            and body == request.body
            and len(head) <= _MAX_HEAD_BYTES
        ):
            if len(self._targets_by_line) + len(self._headers_and_lengths) >= _MAX_ENTRY_COUNT:
                self._targets_by_line.clear()
                self._headers_and_lengths.clear()
            self._targets_by_line[line] = request.target
            self._headers_and_lengths[header_lines] = request.headers, len(body)
