"""API9 and API10: after a 503 the client repeats the request on the next URL, for up to 90 s or
--retry-timeout.

Steps: `cuesta release --url A,B --retry-timeout 5`. A is a proxy in maintenance, which answers 503 with
Retry-After: 3600. B is healthy.
Expected: the release is saved through B, or the command ends, within 40 s.
Bug: it prints "retrying for up to 5 s" and sleeps for the hour. B gets no request, and the ranch is not
released.
Control: the 503 has Retry-After: 1.
"""

import subprocess

from tests.reproductions.support.commands import run_command
from tests.reproductions.support.http_proxy import Proxy
from tests.reproductions.support.ranch_actions import create_fenced_ranch
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch = create_fenced_ranch(cluster)
    unavailable_proxy = Proxy(
        cluster.url, lambda *request: (503, {"Retry-After": "1" if IS_CONTROL else "3600"}, False)
    )
    healthy_proxy = Proxy(cluster.url)
    try:
        result = run_command(
            ranch,
            "release",
            "--retry-timeout",
            5,
            url=f"{unavailable_proxy.url},{healthy_proxy.url}",
            timeout_s=40,
        )
        assert result.returncode in (0, 1), result
    except subprocess.TimeoutExpired as error:
        assert unavailable_proxy.log, "the command sent no request"
        yield (
            f"still running after 40 s; stderr={error.stderr!r}; "
            f"the healthy URL got {len(healthy_proxy.log)} requests; "
            f"is_released={ranch.get_herd()['is_released']}"
        )


def test_retry_after_blocks_failover(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
