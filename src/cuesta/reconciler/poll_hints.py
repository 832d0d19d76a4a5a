"""Chooses each collar's poll hint from its own uplink loss, its cell's loss and its gateway's backlog."""

from cuesta.protocol.fragment import HINT_ACKNOWLEDGEMENT_COUNTS, HINT_INTERVALS_S

CONGESTED_FRAMES_PER_UPLINK = 1.5
_SLOW_POLL_MARGIN = 12.0
_WEAKNESS_EXPONENT = 3
_REPEAT_BACKLOG_S = 360.0  # Per frame per uplink. With more backlog, a regular report acknowledges in time.
_ACCEPTED_LOSS_FACTOR = 0.4  # Relative to the frames that the cell loses per uplink.
_MIN_ACCEPTED_LOSS = 0.004


def choose_interval_s(
    frames_per_uplink: float, cell_frames_per_uplink: float, backlog_s: float
) -> int | None:
    """Strong collars win collisions. Slowing them while there is time lets the weak ones be heard."""
    if cell_frames_per_uplink < CONGESTED_FRAMES_PER_UPLINK:
        return None
    # Weakness is relative to the cell. An absolute measure would speed up all collars as congestion grows.
    weakness = frames_per_uplink / cell_frames_per_uplink
    max_interval_s = backlog_s / (_SLOW_POLL_MARGIN * weakness**_WEAKNESS_EXPONENT)
    return max((item for item in HINT_INTERVALS_S if item and item < max_interval_s), default=None)


def choose_acknowledgement_count(
    frames_per_uplink: float, cell_frames_per_uplink: float, backlog_s: float
) -> int:
    """A lost acknowledgement costs a whole idle interval, but each repeat adds to the congestion."""
    if backlog_s > _REPEAT_BACKLOG_S * frames_per_uplink:
        return 1
    loss = 1 - 1 / frames_per_uplink
    accepted_loss = max(_ACCEPTED_LOSS_FACTOR * (cell_frames_per_uplink - 1), _MIN_ACCEPTED_LOSS)
    counts = [count for count in HINT_ACKNOWLEDGEMENT_COUNTS if loss**count <= accepted_loss]
    return min(counts, default=HINT_ACKNOWLEDGEMENT_COUNTS[-1])
