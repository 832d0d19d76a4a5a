"""The cache of request heads must recognize only what the HTTP parser would read in the same way."""

import pytest

from cuesta.ingress.request_heads import HeadCache, HttpRequest

DATA = b"POST /north HTTP/1.1\r\nAuthorization: Bearer a\r\nContent-Length: 2\r\n\r\n{}"
HEADERS = {b"authorization": b"Bearer a", b"content-length": b"2"}


@pytest.fixture
def cache():
    new_cache = HeadCache()
    new_cache.add_request(DATA, HttpRequest(b"POST", b"/north", HEADERS, b"{}"))
    return new_cache


def test_a_known_head_is_recognized_with_another_body(cache):
    assert cache.find_request(DATA.replace(b"{}", b"[]")) == HttpRequest(b"POST", b"/north", HEADERS, b"[]")


@pytest.mark.parametrize(
    "data",
    [DATA[:-1], DATA[:-6], DATA + DATA, DATA.replace(b"Bearer a", b"Bearer b"), DATA.replace(b"1.1", b"1.0")],
)
def test_any_other_data_is_left_to_the_parser(cache, data):
    assert cache.find_request(data) is None


def test_a_head_that_closes_the_connection_is_not_remembered():
    cache = HeadCache()
    data = DATA.replace(b"\r\n", b"\r\nConnection: close\r\n", 1)
    cache.add_request(data, HttpRequest(b"POST", b"/north", HEADERS, b"{}", keeps_alive=False))
    assert cache.find_request(data) is None
