"""Fences and payloads for tests of the protocol and the reconciler."""

import math
import random

from cuesta.protocol.fence import Fence, wrap_longitude
from cuesta.protocol.fragment import NO_HINT, plan_transfer

DEV_EUI = "00C0FFEE00000011"
KEY = bytes(range(16))
CENTER = (-450_000, 4_020_000)


def create_paddock(seed, radius=400):
    """Return an irregular 32-corner fence around CENTER, with a mean `radius` in grid units."""
    generator = random.Random(seed)
    corners = []
    for angle in sorted(generator.uniform(0, math.tau) for _ in range(32)):
        distance = radius * generator.uniform(0.7, 1.3)
        corners.append(
            (CENTER[0] + round(distance * math.cos(angle)), CENTER[1] + round(distance * math.sin(angle)))
        )
    return Fence((tuple(corners),))


def advance_strip(fence):
    """Move two adjacent corners of the outer ring."""
    first, *moved = fence.rings[0][:3]
    moved = [(wrap_longitude(longitude + 30), latitude) for longitude, latitude in moved]
    return Fence(((first, *moved, *fence.rings[0][3:]), *fence.rings[1:]))


def build_payloads(assignment, key=KEY, dev_eui=DEV_EUI, hint=NO_HINT, **options):
    plan = plan_transfer(assignment, **options)
    return [plan.build_payload(key, dev_eui, index, hint) for index in range(plan.transfer.fragment_count)]
