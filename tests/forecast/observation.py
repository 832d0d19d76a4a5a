"""Builds a forecast's input from a cell that runs in process."""

from msgspec.structs import replace

from benchmarks.in_process import finish_run
from cuesta.forecast.inputs import ForecastInput, HerdMove, ObservedGateway, ObservedHerd, ObservedRanch
from cuesta.protocol.capabilities import Capabilities
from cuesta.protocol.fence import Fence
from cuesta.reconciler.settings import DeliverySettings
from cuesta.simulator.in_process import EPOCH, CellRun
from cuesta.simulator.run.deployment import describe_network


def observe_ranch(run, ranch, edits):
    """Return what a node would collect about `ranch`, with the time and fence of each of `edits`."""
    reconciler = run.reconcilers[ranch.ranch_id]
    now_s = run.cell.time_s
    survey = reconciler.build_survey(EPOCH + now_s)
    contacts = {contact.dev_eui: contact for contact in reconciler.drain_contacts()}
    moves = {
        edit.herd_id: HerdMove(edit.at_s - now_s, Fence((edit.ring,)))
        for edit in edits
        if edit.ranch_id == ranch.ranch_id
    }
    herds = []
    for herd in ranch.herds:
        heard = {each.dev_eui: contacts[each.dev_eui] for each in herd.collars if each.dev_eui in contacts}
        axes = zip(*filter(None, (contact.position for contact in heard.values())), strict=True)
        herds.append(
            ObservedHerd(
                herd.herd_id,
                [each.capabilities and Capabilities.from_int(each.capabilities) for each in heard.values()],
                [observation for observation in survey.collars if observation.dev_eui in heard],
                tuple(sorted(values)[len(values) // 2] for values in axes) or None,
                (),
                moves.get(herd.herd_id),
            )
        )
    return ObservedRanch(ranch.ranch_id, ranch.name, herds, replace(survey.counts))


def observe_and_deliver(scenario, layout, edits):
    run = CellRun(scenario, layout, edits, DeliverySettings(**describe_network(scenario)))
    run.advance(scenario.edits[0].start_s)
    return [observe_ranch(run, ranch, edits) for ranch in layout.ranches], finish_run(run, scenario, edits)


def build_input(scenario, layouts, cells, deadline_s):
    gateways = {
        gateway_id: ObservedGateway(layout.projection.to_point(gateway.position))
        for layout in layouts
        for ranch in layout.ranches
        for gateway in ranch.gateways
        for gateway_id in (gateway.gateway_id, gateway.eui.lower())
    }
    settings = DeliverySettings(**describe_network(scenario))
    return ForecastInput(settings, list(cells), gateways, scenario.edits[0].spread_s, deadline_s)
