"""A ranch's deliveries, indexed by collar and by version, with each gateway's totals kept current."""

from cuesta.reconciler.delivery import Delivery
from cuesta.reconciler.gateways import GatewayTable


class Backlog:
    def __init__(self, gateways: GatewayTable) -> None:
        self.by_collar: dict[str, Delivery] = {}
        self.by_version: dict[int, dict[str, Delivery]] = {}
        self._gateways = gateways

    def add_delivery(self, delivery: Delivery) -> None:
        dev_eui = delivery.collar.record.dev_eui
        self.by_collar[dev_eui] = delivery
        group = self.by_version.setdefault(delivery.assignment.version, {})
        group[dev_eui] = delivery
        # Only a version's first collar is planned now. The others are corrected at their next uplinks.
        self.update_gateway_totals(delivery, next(iter(group.values())).plan.transfer.fragment_count)

    def remove_delivery(self, dev_eui: str) -> None:
        if delivery := self.by_collar.pop(dev_eui, None):
            version = delivery.assignment.version
            del self.by_version[version][dev_eui]
            if not self.by_version[version]:
                del self.by_version[version]
            _add_to_gateway(delivery, -1)

    def update_gateway_totals(self, delivery: Delivery, missing_count: int) -> None:
        receptions = delivery.collar.receptions
        gateway = self._gateways[receptions[0].gateway_id] if receptions else None
        if gateway is not delivery.gateway or missing_count != delivery.missing_count:
            _add_to_gateway(delivery, -1)
            delivery.gateway, delivery.missing_count = gateway, missing_count
            _add_to_gateway(delivery, 1)


def _add_to_gateway(delivery: Delivery, sign: int) -> None:
    if gateway := delivery.gateway:
        gateway.pending_collar_count += sign
        gateway.pending_fragment_count += sign * delivery.missing_count
