"""Synchronous HTTP requests, and queries on their JSON bodies."""

import json
import urllib.error
import urllib.request

OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def send_request(base_url, token, method, path, body=None, headers=None, timeout_s=20):
    """Return (status, JSON body, headers). The status is 0 without a response."""
    request = urllib.request.Request(
        base_url + path,
        None if body is None else json.dumps(body).encode(),
        {"Authorization": f"Bearer {token}", "Content-Type": "application/json", **(headers or {})},
        method=method,
    )
    try:
        try:
            response = OPENER.open(request, timeout=timeout_s)
        except urllib.error.HTTPError as error:
            response = error
        with response:
            content = response.read()
    except Exception as error:
        return 0, repr(error), {}
    try:
        return response.status, json.loads(content or "null"), response.headers
    except ValueError:
        return response.status, content.decode(errors="replace"), response.headers


def list_warning_codes(value):
    """Return the codes in every `warnings` list of a response, at any depth."""
    if isinstance(value, list):
        return [code for item in value for code in list_warning_codes(item)]
    if not isinstance(value, dict):
        return []
    return [warning["code"] for warning in value.get("warnings") or []] + list_warning_codes(
        list(value.values())
    )


def select_fields(document, names):
    return {name: document.get(name) for name in names.split()}
