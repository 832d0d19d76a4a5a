"""Responses that clients save as files."""

from fastapi import Response


def build_download(content: bytes | str, media_type: str, filename: str | None = None) -> Response:
    """A proxy rewrites or removes Content-Length, so File-Size is what reveals a truncated body."""
    response = Response(content, media_type=media_type)
    response.headers["File-Size"] = str(len(response.body))
    if filename:
        response.headers["Content-Disposition"] = f'attachment; filename="{filename}"'
    return response
