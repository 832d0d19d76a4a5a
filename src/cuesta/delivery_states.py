"""The states and reasons that a delivery trace shows."""

from enum import StrEnum, auto


class DownlinkState(StrEnum):
    NEW = auto()
    RESERVED = auto()  # The downlink waits for the time of its write, or for its payload.
    READY = auto()  # The downlink waits for its queue's writer.
    WRITING = auto()
    QUEUED = auto()
    # The downlink's windows have passed without an event, so the next uplink probably takes it.
    OVERDUE = auto()
    UNCERTAIN = auto()  # The downlink may have been sent, and it may be queued.
    UNREPORTED = auto()  # The downlink may have been sent, and it is no longer queued.
    SENT = auto()
    FAILED = auto()  # The gateway did not transmit the downlink.
    REFUSED = auto()  # The server was unavailable, or limited the rate of requests.
    REJECTED = auto()  # The server does not accept this item, this device or this API key.
    CANCELLED = auto()  # The downlink was never written.


class WaitingReason(StrEnum):
    AWAITING_REPORT = auto()  # A collar can receive, and can confirm, only when it transmits.
    DOWNLINK_QUEUED = auto()
    AWAITING_GROUP_FRAME = auto()
    NO_GATEWAY = auto()  # No gateway that heard the collar can transmit.
    NO_AIRTIME = auto()
    YIELDED = (
        auto()
    )  # The gateway's free slots were kept for collars of higher priority, or with better links.
    LATE_WEBHOOK = auto()
    WRONG_REGION = auto()  # The uplink's frequency is outside the region of its network.
    SERVER_UNAVAILABLE = auto()
    SERVER_REJECTS = auto()
    GATEWAY_FAILED = auto()  # The gateway did not transmit the latest downlink.
    BACKING_OFF = auto()  # Many downlinks have had no effect.
