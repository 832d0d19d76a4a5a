"""Lets a ranch's reconciler serve two networks, while its collars rejoin from one to the other."""

from typing import NamedTuple

from cuesta.reconciler.airtime.gateways import RanchGateways
from cuesta.reconciler.airtime.other_downlinks import OtherDownlinks
from cuesta.reconciler.downlinks.answers import Answers
from cuesta.reconciler.downlinks.server_events import ServerEvents
from cuesta.reconciler.downlinks.tracker import DownlinkTracker
from cuesta.reconciler.links.routes import Router
from cuesta.reconciler.settings import DeliverySettings


class ServerModel(NamedTuple):
    """The parts of a reconciler that predict one network's server. All others serve both networks."""

    settings: DeliverySettings
    router: Router
    answers: Answers
    other_downlinks: OtherDownlinks | None
    server_events: ServerEvents


def build_server_model(
    settings: DeliverySettings, gateways: RanchGateways, tracker: DownlinkTracker
) -> ServerModel:
    other_downlinks = OtherDownlinks(settings, gateways) if settings.must_enforce_duty_cycle else None
    return ServerModel(
        settings,
        Router(settings, gateways, tracker.sent_events),
        Answers(settings, gateways, tracker),
        other_downlinks,
        ServerEvents(settings, gateways, tracker, other_downlinks),
    )


def select_tracker_settings(
    settings: DeliverySettings, previous: DeliverySettings | None
) -> DeliverySettings:
    """Return the stricter settings. Holding a reservation longer, or trying a removal, is safe on both."""
    return max(
        (settings, previous or settings),
        key=lambda each: (each.must_enforce_duty_cycle, each.profile.can_delete_items),
    )
