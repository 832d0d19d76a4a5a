"""Decides which firmware and clock each collar has, independently of all other random draws."""

from cuesta.protocol.capabilities import Capabilities
from cuesta.protocol.collar import Collar
from cuesta.protocol.tags import derive_collar_key
from cuesta.simulator.scenario import Scenario
from cuesta.simulator.world.layout import CollarLayout
from cuesta.simulator.world.randomness import create_stream, draw_event


def create_firmware(scenario: Scenario, layout: CollarLayout, fleet_key: bytes) -> Collar:
    settings = scenario.collar
    stream = create_stream(scenario.seed, "firmware", layout.dev_eui)
    key = layout.key or derive_collar_key(fleet_key, layout.dev_eui)
    if stream.random() < settings.protocol_1_fraction:
        collar = Collar(layout.dev_eui, key)
    else:
        has_groups = settings.group_fraction > 0 and draw_event(
            create_stream(scenario.seed, "groups", layout.dev_eui), settings.group_fraction
        )
        capabilities = Capabilities(
            library_size=settings.library_size,
            plan_size=settings.plan_size,
            max_downlink_bytes=settings.max_downlink_bytes,
            handover=settings.handover,
            slotted_uplinks=settings.slotted_uplinks,
            short_reports=settings.short_reports,
            timed_hints=settings.timed_hints,
            corrections=has_groups,
            groups=has_groups,
        )
        collar = Collar(layout.dev_eui, key, capabilities)
    if stream.random() < settings.invalid_clock_fraction and collar.is_protocol_2:
        collar.clock_offset_s = None
    elif stream.random() < settings.wrong_clock_fraction:
        collar.clock_offset_s = settings.wrong_clock_offset_s
    return collar
