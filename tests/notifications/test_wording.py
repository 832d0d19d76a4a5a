from datetime import UTC, datetime
from typing import get_args

import pytest

from cuesta.event_types import EventType
from cuesta.notifications.model import Notification, NotifiedEvent
from cuesta.notifications.wording import compose_message
from cuesta.schema.notifications import Language


def compose(event_types, language="en", animal_id="ES 17", size_limit=32_768, **details):
    time = datetime(2030, 5, 1, 4, 30, tzinfo=UTC)
    events = [
        NotifiedEvent(sequence, event_type, time, "02AB", animal_id, "heifers", "edit", details)
        for sequence, event_type in enumerate(event_types)
    ]
    return compose_message(Notification("la-loma", "La Loma", "Europe/Madrid", events), language, size_limit)


@pytest.mark.parametrize("language", get_args(Language))
def test_every_event_type_has_a_section(language):
    message = compose(
        get_args(EventType), language, gateway_id="hill", hazard_name="N-5", battery_percent=9, pulse_count=12
    )
    assert len(message.body.split("\n\n")) == len(get_args(EventType))
    assert "None" not in message.body and "_" not in message.body


def test_an_escape_comes_first_with_its_local_time_and_position():
    message = compose(["herd_ready", "animal_outside"], animal_id="{herd}", position=[-4.5, 40.2])
    assert message.title == "La Loma: Animal escaped"
    assert message.body.splitlines()[1].startswith(
        "- 2030-05-01 06:30: {herd} of herd heifers has left its fence. Last position: 40.20000, -4.50000 "
    )


def test_a_late_herd_is_one_line_and_a_long_section_names_the_remaining_animals():
    late, silent = compose(["collar_overdue", "collar_silent"] * 110).body.split("\n\n")
    assert late.count("\n") == 1 and late.endswith("Collars without the new fence: 110.")
    assert silent.endswith("- And 90 more: " + ", ".join(["ES 17"] * 90))


@pytest.mark.parametrize(("language", "advice"), [("en", "gate closed"), ("es", "puerta cerrada")])
@pytest.mark.parametrize("event_type", ["collar_overdue", "move_delayed"])
def test_a_late_removal_does_not_advise_a_closed_gate(language, advice, event_type):
    move, removal = (compose([event_type], language, is_removal=value) for value in (False, True))
    assert advice in move.body and advice not in removal.body
    assert "heifers" in removal.body and removal.title != move.title


def test_a_text_message_keeps_the_animal_and_its_position():
    message = compose(["animal_outside"], size_limit=160, position=[-4.5, 40.2])
    assert message.body == "Animal escaped (1): ES 17 (40.20000,-4.50000)"


@pytest.mark.parametrize("language", get_args(Language))
@pytest.mark.parametrize("size_limit", [140, 160, 512, 2000, 4096, 32_768])
def test_a_message_of_any_size_counts_all_escapes(language, size_limit):
    event_types = ["animal_outside"] * 700 + [*get_args(EventType)] * 20
    message = compose(event_types, language, "Ñ" * 200, size_limit, position=[-4.5, 40.2])
    assert message.size <= size_limit and "(720)" in message.body


def test_an_animal_that_has_returned_is_told_last_and_not_as_an_escape():
    message = compose(["animal_outside", "battery_low"], has_returned=True, battery_percent=9)
    assert message.title == "La Loma: Low battery"
    assert message.body.endswith("ES 17 of herd heifers left its fence, and has returned.")
