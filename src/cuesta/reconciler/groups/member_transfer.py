"""What group frames have achieved for one member's delivery."""

from msgspec import Struct

from cuesta.protocol.report import TransferSection
from cuesta.reconciler.transfers.delivery import Delivery

# Unicast takes over after this many reports without progress, so no fault of a group can stop a delivery.
_MAX_MISS_COUNT = 2


class MemberTransfer(Struct, gc=False):
    delivery: Delivery
    # This is the progress section of the member's latest report during this delivery.
    progress: TransferSection | None = None
    sent_bitmap: int = 0  # These fragments have named the member since its latest report.
    last_named_round: int = 0
    # These gateways have sent a frame since the last progress.
    tried_gateway_ids: frozenset[str] = frozenset()
    miss_count: int = 0  # This counts the consecutive reports that showed no progress, whatever was sent.

    @property
    def needs_unicast(self) -> bool:
        return self.miss_count >= _MAX_MISS_COUNT

    def apply_report(self) -> None:
        progress = self.delivery.collar.progress
        if progress == self.progress:
            self.miss_count += 1
        else:
            self.miss_count = 0
            self.tried_gateway_ids = frozenset()
        self.progress = progress
        self.sent_bitmap = 0
