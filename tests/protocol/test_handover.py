"""A handover never harms an animal."""

from random import Random

import pytest
from hypothesis import given
from hypothesis import strategies as st

from cuesta.conformance.script import create_rectangle
from cuesta.protocol.capabilities import REFERENCE_CAPABILITIES
from cuesta.protocol.collar import Collar
from cuesta.protocol.fence import Assignment, Fence, add_points
from cuesta.protocol.fragment import plan_move_list
from cuesta.protocol.move_list import MoveList
from cuesta.protocol.report import Containment, HandoverState, decode_report
from tests.protocol.strategies import SEEDED
from tests.support.fences import CENTER, DEV_EUI, KEY

PADDOCKS = [Fence((create_rectangle(200 * index, -100, 200 * index + 200, 100),)) for index in range(12)]


class Walker:
    """An animal that starts in the first paddock, and walks along the row."""

    def __init__(self):
        self.collar = Collar(DEV_EUI, KEY, REFERENCE_CAPABILITIES)
        self.now = self.version = 0
        self.send_move(PADDOCKS[0])
        self.take_fix(100)

    def send_move(self, fence, previous=None):
        self.version += 1
        move = Assignment(self.version, fence, previous_fingerprint=previous and previous.fingerprint)
        self.collar.receive_downlink(
            plan_move_list(MoveList((move,))).build_payload(KEY, DEV_EUI, 0), self.now
        )
        assert self.collar.flash.active == move

    def take_fix(self, easting, interval_s=60):
        self.now += interval_s
        self.collar.advance_time(self.now)
        return self.collar.observe_position(add_points(CENTER, (round(easting), 0)))


@pytest.mark.parametrize(
    ("eastings", "interval_s", "expected"),
    [
        ([300, 300, 300], 30, Containment.ESCAPED),
        ([300, 300, 205, 300, 300], 30, Containment.CONTAINED),
        ([300] * 50, 1, Containment.CONTAINED),
        ([210] * 50, 60, Containment.CONTAINED),
    ],
)
def test_back_fence_closes_only_after_a_minute_of_fixes_beyond_the_margin(eastings, interval_s, expected):
    walker = Walker()
    walker.send_move(PADDOCKS[1], PADDOCKS[0])
    assert walker.take_fix(-10) is Containment.ESCAPED
    assert {walker.take_fix(easting, interval_s) for easting in eastings} == {Containment.CONTAINED}
    assert walker.take_fix(100) is expected


def test_gps_error_closes_no_fence_in_front_of_an_animal_that_rests_in_the_opening():
    walker = Walker()
    random = Random(1)
    walker.send_move(PADDOCKS[1], PADDOCKS[0])
    assert {walker.take_fix(random.gauss(199, 6)) for _ in range(10_000)} == {Containment.CONTAINED}


@pytest.mark.parametrize(("fix_error_m", "last_easting"), [(1, -2), (8, -20)])
def test_outer_boundary_tolerates_twice_the_fix_error_until_the_handover_ends(fix_error_m, last_easting):
    walker = Walker()
    walker.collar.enforcer.fix_error_m = fix_error_m
    walker.send_move(PADDOCKS[1], PADDOCKS[0])
    assert walker.take_fix(last_easting) is Containment.CONTAINED
    assert {walker.take_fix(easting) for easting in (last_easting - 1, -1)} == {Containment.ESCAPED}
    assert {walker.take_fix(easting) for easting in (300, 401, 300, 300, 300)} == {Containment.CONTAINED}
    assert walker.take_fix(401) is Containment.ESCAPED


def test_gps_error_stimulates_no_animal_that_walks_along_the_outer_boundary():
    walker = Walker()
    random = Random(1)
    walker.collar.enforcer.fix_error_m = 8
    walker.send_move(PADDOCKS[1], PADDOCKS[0])
    assert {walker.take_fix(random.gauss(3, 6)) for _ in range(1000)} == {Containment.CONTAINED}


def test_fix_error_opens_no_exclusion_zone():
    walker = Walker()
    walker.collar.enforcer.fix_error_m = 8
    walker.send_move(Fence((*PADDOCKS[1].rings, create_rectangle(300, -20, 340, 20))), PADDOCKS[0])
    assert walker.take_fix(301) is Containment.ESCAPED


def test_new_exclusion_zone_applies_once_the_animal_is_outside_it():
    walker = Walker()
    walker.send_move(
        Fence((create_rectangle(80, -100, 400, 100), create_rectangle(90, -20, 130, 20))), PADDOCKS[0]
    )
    assert {walker.take_fix(easting) for easting in (100, 100, 100, 100, 50, 50, 50)} == {
        Containment.CONTAINED
    }
    assert walker.take_fix(100) is Containment.ESCAPED


def test_straggler_reports_itself_and_is_released_rather_than_cut_off():
    walker = Walker()
    states = []
    for index in range(1, 10):
        walker.send_move(PADDOCKS[index], PADDOCKS[index - 1])
        states.append(
            (walker.take_fix(100), decode_report(walker.collar.build_report(None, 50)).status.handover)
        )
    assert states == [
        (Containment.CONTAINED, HandoverState.OPEN),
        *[(Containment.CONTAINED, HandoverState.STRAGGLING)] * 7,
        (Containment.NOT_ENTERED, HandoverState.NONE),
    ]


@SEEDED
@given(st.randoms(use_true_random=True), st.booleans())
def test_walk_to_the_active_fence_gets_no_stimulus_through_superseded_handovers(random, skips_versions):
    walker = Walker()
    easting = 100
    herd_index = 0
    active_index = 0
    for _ in range(300):
        if random.random() < 0.1:
            previous_index = herd_index
            herd_index = min(max(herd_index + random.choice([-1, 1, 1]), 0), 7)
            if not skips_versions or random.random() < 0.7:
                walker.send_move(PADDOCKS[active_index := herd_index], PADDOCKS[previous_index])
        if random.random() < 0.05:
            walker.collar.reboot()
        distance = 200 * active_index + 100 - easting
        easting += max(-30, min(distance, 30)) * random.random()
        containment = walker.take_fix(easting)
        assert containment is Containment.CONTAINED or (
            skips_versions and containment is Containment.NOT_ENTERED
        )
