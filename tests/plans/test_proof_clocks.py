"""A proof omits nothing that a clock which was ahead has dated in the future."""

import pytest

from cuesta.protocol.report import Containment
from tests.plans.test_history import fetch_statement
from tests.plans.test_proof_identities import fetch_page_text, list_spans
from tests.plans.test_proof_periods import MINUTE, report_containment


@pytest.mark.parametrize(("lead_minutes", "expected_start"), [(120, 10), (15, 0)])
async def test_an_escape_with_a_future_time_is_stated_as_uncertain(
    farmer, collars, lead_minutes, expected_start
):
    await report_containment(farmer, collars[0], 10, Containment.CONTAINED)
    await report_containment(farmer, collars[0], 11 + lead_minutes, Containment.ESCAPED)
    await report_containment(farmer, collars[0], 12 + lead_minutes, Containment.CONTAINED)
    farmer.set_day(15 * MINUTE)
    query = {"animal_id": "NZ-0", "at": farmer.get_time(11 * MINUTE)}
    incidents = (await fetch_statement(farmer, **query))["incidents"]
    assert sorted(list_spans(farmer, incidents, "kind", "is_uncertain", "ended_as")) == [
        ("escaped", True, None, expected_start, None),
        ("unknown", True, None, expected_start, None),
    ]
    assert "Escapes: 1" in await fetch_page_text(farmer, **query)


async def test_a_return_with_a_future_time_is_not_stated(farmer, collars):
    await report_containment(farmer, collars[0], 10, Containment.ESCAPED)
    await report_containment(farmer, collars[0], 130, Containment.CONTAINED)
    farmer.set_day(15 * MINUTE)
    incidents = (await fetch_statement(farmer, animal_id="NZ-0"))["incidents"]
    assert sorted(list_spans(farmer, incidents, "kind", "ended_as")) == [
        ("escaped", None, 10, None),
        ("unknown", None, 10, None),
    ]
    assert "No return was reported" in await fetch_page_text(farmer, animal_id="NZ-0")


@pytest.mark.xfail(strict=True, reason="Once the wrong times have passed, the records equal a true silence.")
async def test_an_escape_with_a_future_time_stays_uncertain_after_that_time(farmer, collars):
    await report_containment(farmer, collars[0], 10, Containment.CONTAINED)
    await report_containment(farmer, collars[0], 131, Containment.ESCAPED)
    query = {"animal_id": "NZ-0", "at": farmer.get_time(11 * MINUTE)}
    kinds = []
    for minute in (15, 140):
        farmer.set_day(minute * MINUTE)
        kinds.append({incident["kind"] for incident in (await fetch_statement(farmer, **query))["incidents"]})
    assert kinds == [{"escaped", "unknown"}] * 2
