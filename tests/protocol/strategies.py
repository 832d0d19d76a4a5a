from hypothesis import settings
from hypothesis import strategies as st

from cuesta.protocol.fence import HALF_TURN, MAX_CORNERS, MAX_LATITUDE, Fence, wrap_longitude

SEEDED = settings(derandomize=True, deadline=None, database=None, max_examples=150)


@st.composite
def draw_fence(draw):
    """Draw a fence anywhere on earth, from 10 m to 2,000 km across. Its rings may intersect."""
    random = draw(st.randoms(use_true_random=True))
    radius = draw(st.sampled_from([5, 100, 1_000, 50_000, 1_000_000]))
    longitude = draw(st.sampled_from([-HALF_TURN, 0]) | st.integers(-HALF_TURN, HALF_TURN - 1))
    latitude = draw(st.integers(radius - MAX_LATITUDE, MAX_LATITUDE - radius))
    ring_sizes = [draw(st.integers(3, MAX_CORNERS))]
    while sum(ring_sizes) <= MAX_CORNERS - 3 and draw(st.booleans()):
        ring_sizes.append(draw(st.integers(3, MAX_CORNERS - sum(ring_sizes))))

    def create_corner():
        return (
            wrap_longitude(longitude + random.randint(-radius, radius)),
            latitude + random.randint(-radius, radius),
        )

    return Fence(tuple(tuple(create_corner() for _ in range(size)) for size in ring_sizes))
