"""Test cases for handovers. A collar without the capability must refuse each of these moves."""

from collections.abc import Iterable
from dataclasses import replace
from itertools import pairwise, product

from cuesta.conformance.script import CENTER, Script, create_rectangle
from cuesta.protocol.fence import HALF_TURN, MAX_PREDECESSOR_COUNT, NO_FENCE, Fence, Point, add_points
from cuesta.protocol.fragment import plan_transfer
from cuesta.protocol.handover import MAX_FIX_ERROR_M, MAX_OPEN_FENCE_COUNT


def _create_paddock(index: int, origin: Point = CENTER) -> Fence:
    """Return one of a row of squares that runs east from `origin`."""
    return Fence((create_rectangle(200 * index, -100, 200 * index + 200, 100, origin),))


_FIRST, _SECOND, _THIRD = map(_create_paddock, range(3))
_REDRAWN = Fence((create_rectangle(200, -100, 400, 0),))  # The southern half of `_SECOND`.


def _start_handover(script: Script, old: Fence = _FIRST, new: Fence = _SECOND) -> None:
    script.send_fence(NO_FENCE)
    script.send_fence(old)
    script.check_fixes([old.rings[0][0]])
    script.send_moves(script.create_move(new, previous=old))


def _check_walk(
    script: Script,
    eastings: Iterable[int | None],
    interval_s: int = 30,
    northing: int = 0,
    origin: Point = CENTER,
) -> None:
    for easting in eastings:
        script.advance_time(interval_s)
        script.check_state(None if easting is None else add_points(origin, (easting, northing)))


def check_handover_entry(script: Script) -> None:
    """The previous fence closes after 3 consecutive fixes beyond the margin that span 60 s."""
    for interruption in (None, 205, 100, 500):
        _start_handover(script)
        _check_walk(script, [100, -5, 300, 300, interruption, 300, 300, 300, 100, 300])
    for interval_s in (1, 29, 100):
        _start_handover(script)
        _check_walk(script, [300] * 5, interval_s)
    _start_handover(script)
    script.send_fence(_SECOND)
    _check_walk(script, [100, 300, 300])
    script.restart()
    _check_walk(script, [300, 300])
    [reissue] = script.list_payloads(plan_transfer(script.create_move(_SECOND)))
    script.run_command(f"downlink {reissue.hex()}")
    _check_walk(script, [300, 100])


def check_handover_margin(script: Script) -> None:
    """The margin scales with latitude, and is measured only from land that closes."""
    for origin, margin in (
        ((0, 0), 12),
        (CENTER, 15),
        ((HALF_TURN - 210, -6_090_000), 24),
        ((0, 8_500_000), 68),
    ):
        _start_handover(script, _create_paddock(0, origin), _create_paddock(1, origin))
        _check_walk(script, [199 + margin] * 4 + [200 + margin] * 4, northing=99, origin=origin)
    _start_handover(script, new=Fence((create_rectangle(0, 0, 200, 100),)))
    for northing in (11, 12):
        _check_walk(script, [100] * 4, northing=northing)
    _start_handover(script)
    script.send_moves(script.create_move(_create_paddock(-1), previous=_FIRST))
    _check_walk(script, [-5] * 4 + [-50] * 4)


def check_handover_seam(script: Script) -> None:
    """A narrow gap between the two fences is permitted. Land that is near only one of them is not."""
    for gap in (2, 5, 9):
        _start_handover(script, new=Fence((create_rectangle(200 + gap, -50, 400, 50),)))
        for offset in product(range(198, 211), (0, 52, 53, 80)):
            script.check_fixes([None, add_points(CENTER, offset)])  # An invalid fix suspends the tolerance.
        script.send_moves(script.create_move(_THIRD, previous=_FIRST))
        script.check_fixes([add_points(CENTER, (201, 0))])


def _check_exits(script: Script, offsets: Iterable[Point], origin: Point = CENTER) -> None:
    """Check a fix at each of `offsets`, each after one in the middle of the first paddock."""
    script.check_fixes(
        add_points(origin, displacement) for offset in offsets for displacement in ((100, 0), offset)
    )


def check_handover_tolerance(script: Script) -> None:
    """During a handover, a contained animal stays so within twice the fix's error of an outer boundary."""
    for origin, error_m in product((CENTER, (HALF_TURN - 405, -6_090_000)), (1, 2, 7, MAX_FIX_ERROR_M)):
        first, second, third = (_create_paddock(index, origin) for index in (-1, 0, 1))
        _start_handover(script, first, second)
        script.send_moves(script.create_move(third, previous=second))
        script.run_command(f"error {error_m}")
        for gap in range(4 * error_m + 4):
            offsets = (-200 - gap, 0), (100, -100 - gap), (400 + gap, 0), (400 + gap, 100 + gap)
            _check_exits(script, offsets, origin)
    _start_handover(script, new=Fence((create_rectangle(200, 0, 400, 1),)))
    _check_exits(script, [(300, northing) for northing in range(-22, 23)])


def check_handover_tolerance_conditions(script: Script) -> None:
    """The tolerance needs a handover and a contained preceding fix, and reaches into no exclusion zone."""
    old, new = (
        Fence((*_create_paddock(index).rings, create_rectangle(x, 50, x + 20, 70)))
        for index, x in enumerate((20, 300))
    )
    _start_handover(script, old, new)
    script.run_command("error 5")
    _check_exits(script, [(21, 60), (301, 60)])
    _check_walk(script, [100, *[-5] * 30, -50, -5, 100, None, -5, 100], interval_s=60)
    _check_exits(script, [(21, 60), (301, 60), (-5, 0)])
    script.restart()
    _check_walk(script, [-1, 100, -1, -5, 100])
    script.send_moves(script.create_move(_THIRD, previous=new))
    _check_walk(script, [500, 600, 600, 600, 100, 500, 500, 500, 600])
    script.send_moves(script.create_move(_SECOND, 45, _THIRD), preceding=_THIRD)
    _check_walk(script, [500, 600])


def check_handover_zones(script: Script) -> None:
    """A new exclusion zone applies once the animal is clear of it, and through a later handover."""
    zones = create_rectangle(110, -20, 150, 20), create_rectangle(110, 50, 150, 70)
    _start_handover(script, new=(fence := Fence((create_rectangle(100, -100, 400, 100), *zones))))
    _check_walk(script, [130] * 4)
    _check_walk(script, [130], northing=60)
    _check_walk(script, [95, 95, 95, 130, 94, 94, 130, 94, 94, 94, 130])
    script.restart()
    _check_walk(script, [130, 50])
    script.send_moves(script.create_move(_THIRD, previous=fence))
    script.restart()
    _check_walk(script, [130, 50])
    script.send_moves(script.create_move(_FIRST, previous=fence))
    _check_walk(script, [130, 500])
    # The first zone of the next fence is unarmed, and so are the zones of a handover that has ended.
    for eastings, zone in (([50] * 3, create_rectangle(200, -20, 240, 20)), ([50] * 3 + [300] * 3, zones[0])):
        _start_handover(script, new=fence)
        _check_walk(script, eastings)
        script.send_moves(
            script.create_move(Fence((create_rectangle(90, -90, 390, 90), zone)), previous=fence)
        )
        _check_walk(script, [220, 111, 130])


def check_handover_conditions(script: Script) -> None:
    """Nothing stays open unless the collar was enforcing the named fence and the new one has rings."""
    for easting, new, previous in ((-50, _SECOND, _FIRST), (100, _THIRD, _SECOND), (100, NO_FENCE, _FIRST)):
        script.send_fence(_FIRST)
        _check_walk(script, [easting])
        script.send_moves(script.create_move(new, previous=previous))
        _check_walk(script, [100, -50, 300, 500, 100])
    for named in (None, _FIRST, _SECOND):
        _start_handover(script)
        script.send_moves(script.create_move(_THIRD, previous=named), preceding=named)
        _check_walk(script, [100, 300, -50])
    _start_handover(script)
    script.send_moves(script.create_move(_FIRST, previous=_SECOND))
    _check_walk(script, [300, 100, 100, 100, 300])


def check_stragglers(script: Script) -> None:
    """A straggler keeps every fence on its route open, up to 8, also when moves activate late."""
    paddocks = [_create_paddock(index) for index in range(1, MAX_OPEN_FENCE_COUNT + 3)]
    _start_handover(script)
    for index, (old, new) in enumerate(pairwise(paddocks), 2):
        script.send_moves(script.create_move(new, 90, old), preceding=old)
        _check_walk(script, [200 * index - 100] * 2 + [200 * index + 100, 100, -50, 300])
    _start_handover(script)
    for index, (old, new) in enumerate(pairwise(paddocks[:4]), 1):
        script.send_moves(script.create_move(new, 100 * index, old), preceding=old)
    _check_walk(script, [100, 500, 700, -50, 900, 900, 900, 700], interval_s=1000)


def check_predecessor_sets(script: Script) -> None:
    """A handover starts if the reference of the active fence or of an open one is in the move's set."""
    others = [_create_paddock(index) for index in range(3, MAX_PREDECESSOR_COUNT + 2)]
    for predecessors in ([_FIRST], [_SECOND], [_SECOND, _FIRST, _SECOND], [*others, _FIRST], others):
        for eastings in ([100], [300] * 3):
            _start_handover(script)
            _check_walk(script, eastings)
            script.send_moves(script.create_set_move(_THIRD, predecessors, is_correction=False))
            _check_walk(script, [100, 300, -50, 100])
    # A single handover compares all 32 bits of the fingerprint.
    _start_handover(script)
    script.send_moves(script.create_move(_THIRD).name_predecessor(_SECOND.fingerprint ^ 1 << 16))
    _check_walk(script, [100])
    _start_handover(script)
    script.send_moves(replace(script.create_move(_THIRD), predecessor_set=(_SECOND.fingerprint ^ 1 << 15,)))
    _check_walk(script, [100])
    # Stored moves keep their sets and flags through a reboot.
    _start_handover(script)
    script.send_moves(
        script.create_set_move(_REDRAWN, [_SECOND, _FIRST], is_correction=True, delay_s=100),
        script.create_set_move(_THIRD, [_REDRAWN], is_correction=False, delay_s=200),
    )
    script.restart()
    _check_walk(script, [100, 300] * 5, northing=60)


def _send_correction(script: Script, fence: Fence, *predecessors: Fence) -> None:
    script.send_moves(script.create_set_move(fence, predecessors, is_correction=True))


def check_corrections(script: Script) -> None:
    """A correction closes all open fences except a predecessor that contains the animal."""
    for eastings in ([100, 300], [300, None, 300, 100, 300], [185, 300, 184, 300], [-50, 300]):
        _start_handover(script)
        _send_correction(script, _REDRAWN, _FIRST, _SECOND)
        script.restart()
        _check_walk(script, eastings, northing=60)
    # Land that the correction keeps needs no margin.
    _start_handover(script)
    _send_correction(script, _REDRAWN, _FIRST)
    _check_walk(script, [199], northing=-60)
    # A move with the active fence brings its own flag.
    for is_first_correction in (False, True):
        _start_handover(script)
        for is_correction in (is_first_correction, not is_first_correction):
            script.send_moves(script.create_set_move(_REDRAWN, [_FIRST], is_correction))
        _check_walk(script, [100, 300], northing=60)


def check_correction_routes(script: Script) -> None:
    """A correction closes nothing on a straggler's only route, and keeps the oldest predecessor."""
    redrawn_third = Fence((create_rectangle(400, -100, 600, 0),))
    _start_handover(script)
    script.send_moves(script.create_move(_THIRD, previous=_SECOND))
    _send_correction(script, redrawn_third, _SECOND, _THIRD)
    _check_walk(script, [100, 500, 300, 500, 100], northing=60)
    wide = Fence((create_rectangle(100, -100, 400, 100),))
    for easting in (150, 190):
        _start_handover(script, new=wide)
        script.send_moves(script.create_move(_THIRD, previous=wide))
        _send_correction(script, _REDRAWN, _FIRST, wide)
        _check_walk(script, [easting, 500, 300], northing=60)


def check_correction_zones(script: Script) -> None:
    """When a correction closes a fence, its own zones are armed at once if the animal is clear of them."""
    zones = create_rectangle(110, -80, 130, -60), create_rectangle(110, -40, 130, -20)
    for northing, waiting_fix_count in product((-70, -30, -9, -8), (0, 3)):
        _start_handover(script)
        _send_correction(script, Fence((create_rectangle(100, -100, 400, 0), *zones)), _FIRST)
        # Fixes within the margin of the second paddock close no fence, but their runs arm the zones.
        _check_walk(script, [190] * waiting_fix_count, northing=60)
        script.check_fixes(add_points(CENTER, (120, y)) for y in (northing, -70, -30))


def check_correction_margin(script: Script) -> None:
    """A correction's margin is measured only from land that closes, and closing a fence ends no run."""
    for easting, northing in ((184, 60), (185, 60), (5, 60), (300, -60)):
        _start_handover(script)
        _send_correction(script, _REDRAWN, _FIRST, _SECOND)
        _check_walk(script, [easting] * 4, northing=northing)


def check_correction_with_armed_zones(script: Script) -> None:
    """An armed zone of an open fence does not delay a correction, and stays armed if that fence is kept."""
    replaced = Fence((create_rectangle(100, -100, 400, 100), create_rectangle(110, -20, 150, 20)))
    for predecessor, eastings in ((_FIRST, [145]), (replaced, [300, 111])):
        _start_handover(script, new=replaced)
        _check_walk(script, [50] * 3)
        _send_correction(script, Fence((create_rectangle(112, -10, 140, 10),)), predecessor)
        _check_walk(script, eastings)


CASES = [
    check_handover_entry,
    check_handover_margin,
    check_handover_seam,
    check_handover_tolerance,
    check_handover_tolerance_conditions,
    check_handover_zones,
    check_handover_conditions,
    check_stragglers,
    check_predecessor_sets,
    check_corrections,
    check_correction_routes,
    check_correction_zones,
    check_correction_margin,
    check_correction_with_armed_zones,
]
