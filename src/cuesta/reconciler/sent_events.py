"""What the absence of a network server's sent event says about a downlink."""

from dataclasses import dataclass


@dataclass(slots=True)
class SentEvents:
    # A webhook can be registered for uplinks alone. Every downlink is then assumed to have been sent.
    are_enabled: bool = False
    # Under overload, webhooks are refused. Taking a missing event for free airtime would then multiply the
    # enqueues, and so prolong the overload (journal/overload.md).
    may_be_refused: bool = False
