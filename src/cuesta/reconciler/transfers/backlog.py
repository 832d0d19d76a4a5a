"""A ranch's deliveries, indexed by collar and by version, with each gateway's totals kept current."""

from cuesta.reconciler.airtime.gateways import RanchGateways
from cuesta.reconciler.transfers.delivery import Delivery


class Backlog:
    """A new backlog replaces the ranch's earlier one in the totals of `gateways`."""

    def __init__(self, gateways: RanchGateways) -> None:
        self.by_collar: dict[str, Delivery] = {}
        self.by_version: dict[int, dict[str, Delivery]] = {}
        # The highest number of deliveries that each version has had.
        self.peak_counts: dict[int, int] = {}
        self._gateways = gateways
        gateways.clear_pending()

    def add_delivery(self, delivery: Delivery) -> None:
        dev_eui = delivery.collar.record.dev_eui
        self.by_collar[dev_eui] = delivery
        version = delivery.assignment.version
        group = self.by_version.setdefault(version, {})
        group[dev_eui] = delivery
        self.peak_counts[version] = max(self.peak_counts.get(version, 0), len(group))
        # Only a version's first collar is planned now. The others are corrected at their next uplinks.
        self.update_gateway_totals(delivery, next(iter(group.values())).plan.transfer.fragment_count)

    def remove_delivery(self, dev_eui: str) -> None:
        if delivery := self.by_collar.pop(dev_eui, None):
            version = delivery.assignment.version
            del self.by_version[version][dev_eui]
            if not self.by_version[version]:
                del self.by_version[version], self.peak_counts[version]
            self._add_to_gateway(delivery, -1)
            delivery.withdraw_expected_uplinks()

    def update_gateway_totals(self, delivery: Delivery, missing_count: int) -> None:
        collar = delivery.collar
        gateway_id = collar.receptions[0].gateway_id if collar.receptions else collar.record.gateway_id
        gateway = self._gateways.table[gateway_id] if gateway_id else None
        if gateway is not delivery.gateway or missing_count != delivery.missing_count:
            self._add_to_gateway(delivery, -1)
            delivery.gateway = gateway
            delivery.missing_count = missing_count
            self._add_to_gateway(delivery, 1)

    def _add_to_gateway(self, delivery: Delivery, sign: int) -> None:
        if delivery.gateway:
            self._gateways[delivery.gateway.gateway_id].add_pending(sign, sign * delivery.missing_count)
