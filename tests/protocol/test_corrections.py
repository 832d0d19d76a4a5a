"""One move gives every collar its handover, and a correction closes land without harming an animal."""

from itertools import product
from random import Random

import pytest
from hypothesis import given
from hypothesis import strategies as st

from cuesta.conformance.script import Script, create_rectangle
from cuesta.protocol.capabilities import GROUP_CAPABILITIES, REFERENCE_CAPABILITIES
from cuesta.protocol.collar import Collar
from cuesta.protocol.fence import MAX_PREDECESSOR_COUNT, Assignment, Fence, add_points
from cuesta.protocol.fragment import plan_move_list
from cuesta.protocol.handover import MAX_OPEN_FENCE_COUNT
from cuesta.protocol.move_list import MoveList, decode_move_list, encode_move_list
from cuesta.protocol.report import Containment
from cuesta.protocol.tags import compute_checksum
from tests.protocol.strategies import SEEDED, draw_fence
from tests.support.fences import CENTER, DEV_EUI, KEY

FIRST, SECOND, THIRD = (Fence((create_rectangle(west, -100, west + 200, 100),)) for west in (0, 200, 400))
REDRAWN = Fence((create_rectangle(200, -100, 400, 0),))
IN_FIRST, ON_ROAD, IN_REDRAWN, OUTSIDE = (100, 60), (300, 60), (300, -60), (-100, 0)


class Animal:
    def __init__(self, capabilities=GROUP_CAPABILITIES, fence=FIRST, offset=IN_FIRST):
        self.collar = Collar(DEV_EUI, KEY, capabilities)
        self.now = self.version = 0
        self.send_move(fence)
        self.take_fix(offset)

    def send_move(self, fence, predecessors=(), is_correction=False):
        self.version += 1
        fingerprints = tuple(each.fingerprint for each in predecessors)
        move = Assignment(self.version, fence, predecessor_set=fingerprints, is_correction=is_correction)
        plan = plan_move_list(MoveList((move,)))
        for index in range(plan.transfer.fragment_count):
            self.collar.receive_downlink(plan.build_payload(KEY, DEV_EUI, index), self.now)

    def take_fix(self, offset):
        self.now += 60
        self.collar.advance_time(self.now)
        return self.collar.observe_position(add_points(CENTER, offset))


@pytest.mark.parametrize(("has_second", "offset"), [(False, IN_FIRST), (True, IN_FIRST), (True, ON_ROAD)])
def test_one_move_holds_the_animal_whichever_versions_its_collar_missed(has_second, offset):
    animal = Animal()
    if has_second:
        animal.send_move(SECOND, [FIRST])
    for _ in range(3):
        animal.take_fix(offset)
    animal.send_move(REDRAWN, [SECOND, FIRST], is_correction=True)
    assert animal.take_fix(offset) is Containment.CONTAINED
    assert animal.take_fix(OUTSIDE) is Containment.ESCAPED


@pytest.mark.parametrize(
    ("is_correction", "expected"), [(True, Containment.ESCAPED), (False, Containment.CONTAINED)]
)
def test_only_a_correction_closes_the_land_of_a_fence_that_was_not_entered(is_correction, expected):
    animal = Animal()
    animal.send_move(SECOND, [FIRST])
    animal.send_move(REDRAWN, [SECOND, FIRST], is_correction)
    assert {animal.take_fix(IN_FIRST), animal.take_fix(IN_REDRAWN)} == {Containment.CONTAINED}
    assert animal.take_fix(ON_ROAD) is expected


def test_correction_leaves_no_gap_in_an_armed_exclusion_zone():
    zone = create_rectangle(160, -60, 180, -40)
    first_drawing, second_drawing = (Fence((create_rectangle(150, -100, 400, y), zone)) for y in (100, 0))
    animal = Animal()
    animal.send_move(first_drawing, [FIRST])
    for _ in range(3):
        animal.take_fix(IN_FIRST)
    animal.send_move(second_drawing, [first_drawing, FIRST], is_correction=True)
    animal.take_fix(IN_FIRST)
    assert animal.take_fix((170, -50)) is Containment.ESCAPED


def test_gps_error_closes_no_land_under_an_animal_that_stands_just_inside_it():
    animal = Animal()
    random = Random(1)
    animal.collar.enforcer.fix_error_m = 8
    animal.send_move(SECOND, [FIRST])
    animal.send_move(REDRAWN, [SECOND, FIRST], is_correction=True)
    assert {animal.take_fix((round(random.gauss(210, 6)), 60)) for _ in range(1000)} == {
        Containment.CONTAINED
    }


def test_released_firmware_refuses_a_set_and_keeps_its_fence():
    animal = Animal(REFERENCE_CAPABILITIES)
    animal.send_move(SECOND, [FIRST])
    assert animal.collar.flash.active.fence == FIRST


@SEEDED
@given(st.randoms(use_true_random=True))
def test_corrections_never_take_the_position_or_the_only_route_of_an_animal(random):
    cells = {
        Fence((create_rectangle(200 * x, 200 * y, 200 * x + 200, 200 * y + 200),)): (x, y)
        for x, y in product(range(3), repeat=2)
    }
    assert len(cells) <= MAX_OPEN_FENCE_COUNT + 1

    def list_neighbours(fence, fences):
        x, y = cells[fence]
        return [other for other in fences if abs(cells[other][0] - x) + abs(cells[other][1] - y) == 1]

    current = next(iter(cells))
    animal = Animal(fence=current, offset=(100, 100))
    for _ in range(60):
        enforced = [item.fence for item in animal.collar.flash.enforced_fences]
        reachable = {current}
        for _ in enforced:
            reachable.update(*(list_neighbours(fence, enforced) for fence in list(reachable)))
        assert current in enforced
        assert enforced[0] in reachable
        if random.random() < 0.5:
            fence = random.choice(list_neighbours(random.choice(enforced), cells))
            animal.send_move(fence, list_neighbours(fence, cells), is_correction=random.random() < 0.5)
        else:
            current = random.choice([current, *list_neighbours(current, enforced)])
        offset = tuple(200 * index + random.randrange(200) for index in cells[current])
        assert animal.take_fix(offset) is Containment.CONTAINED


@SEEDED
@given(
    draw_fence(), st.lists(st.integers(0, 0xFFFF), min_size=1, max_size=MAX_PREDECESSOR_COUNT), st.booleans()
)
def test_set_survives_encoding_and_each_form_has_its_own_checksum(fence, references, is_correction):
    move = Assignment(7, fence, predecessor_set=tuple(references), is_correction=is_correction)
    encoded = encode_move_list(MoveList((move,)), False, (), None)
    assert decode_move_list(encoded, 7, False, (), [Assignment(1, FIRST)]).moves == (move,)
    opposite = Assignment(7, fence, predecessor_set=tuple(references), is_correction=not is_correction)
    forms = [*move.list_forms(), opposite]
    assert len({compute_checksum(KEY, DEV_EUI, form) for form in forms}) == len(forms)


def test_set_of_two_adds_at_most_five_bytes_to_a_body():
    fence = Script(None, Random(1)).draw_fence()
    correction = Assignment(7, fence, predecessor_set=(1, 2), is_correction=True)
    with_set, without = (
        len(encode_move_list(MoveList((move,)), False, (), None))
        for move in (correction, correction.remove_handover())
    )
    assert with_set - without <= 5
