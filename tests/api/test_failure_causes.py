"""A failure is shown under its own cause."""

import re
from importlib.resources import files

import pytest

from cuesta.cli.ranch.delivery_trace import REASON_TEXTS
from cuesta.delivery_states import WaitingReason
from cuesta.storage.ranches.transactions import write_ranch
from tests.support.api import assert_problem


async def test_a_write_behind_a_long_transaction_does_not_blame_the_database(ranch):
    async with write_ranch(ranch.database, ranch.id, ranch.now, timeout_s=60) as locked:
        await locked.connection.execute("SET LOCAL idle_in_transaction_session_timeout = 0")
        reply = await ranch.send_request("POST", "/herds", {"id": "calves", "dev_euis": ranch.dev_euis[:1]})
    assert_problem(reply, 503, "write_timeout", "database is available")


@pytest.mark.parametrize(
    ("condition", "expected_code"),
    [
        ("disk_full", "store_disk_full"),
        ("deadlock_detected", "write_timeout"),
        ("query_canceled", "write_timeout"),
        ("lock_not_available", "write_timeout"),
        ("read_only_sql_transaction", "store_unavailable"),
        ("admin_shutdown", "store_unavailable"),
        ("io_error", "store_unavailable"),
    ],
)
async def test_each_error_of_postgresql_has_its_code(ranch, monkeypatch, condition, expected_code):
    async def raise_condition(locked, *_):
        await locked.connection.execute(f"DO $$ BEGIN RAISE {condition}; END $$")

    monkeypatch.setattr("cuesta.api.operations.claim_submission", raise_condition)
    assert_problem(await ranch.send_request("POST", "/release"), 503, expected_code)


def test_the_command_line_and_the_console_explain_every_waiting_reason():
    source = (files("cuesta.console") / "static/js/views/animals/delivery-trace.js").read_text()
    assert set(WaitingReason) == set(REASON_TEXTS)
    assert set(WaitingReason) <= set(re.findall(r"^  (\w+): translate", source, re.MULTILINE))
