"""Decides which firmware and clock each collar has, independently of all other random draws."""

from typing import Literal

from cuesta.protocol.capabilities import Capabilities
from cuesta.protocol.collar import Collar
from cuesta.protocol.v3.collar import Protocol3Collar
from cuesta.protocol.v3.report import FirmwareVersion
from cuesta.protocol.v3.signatures import derive_signing_key
from cuesta.simulator.scenario import Scenario
from cuesta.simulator.world.layout import CollarLayout
from cuesta.simulator.world.randomness import create_stream, draw_event


def draw_protocol(scenario: Scenario, dev_eui: str) -> Literal[1, 2, 3]:
    settings = scenario.collar

    def is_in_share(label: str, fraction: float) -> bool:
        return fraction > 0 and draw_event(create_stream(scenario.seed, label, dev_eui), fraction)

    if is_in_share("firmware", settings.protocol_1_fraction):
        return 1
    return 3 if is_in_share("groups", settings.group_fraction) else 2


def create_firmware(scenario: Scenario, layout: CollarLayout, fleet_key: bytes) -> Collar:
    settings, dev_eui = scenario.collar, layout.dev_eui
    key = layout.get_key(fleet_key)
    protocol = draw_protocol(scenario, dev_eui)
    capabilities = Capabilities(
        library_size=settings.library_size,
        plan_size=settings.plan_size,
        max_downlink_bytes=settings.max_downlink_bytes,
        handover=settings.handover,
        slotted_uplinks=settings.slotted_uplinks,
        short_reports=settings.short_reports,
        timed_hints=settings.timed_hints,
        corrections=protocol == 3,
        groups=protocol == 3,
    )
    collar = (
        Protocol3Collar(dev_eui, key, derive_signing_key(fleet_key).public_key, capabilities)
        if protocol == 3
        else Collar(dev_eui, key, capabilities if protocol == 2 else None)
    )
    if isinstance(collar, Protocol3Collar):
        versions = settings.firmware_versions
        version = (
            create_stream(scenario.seed, "version", dev_eui).choice(versions) if versions[1:] else versions[0]
        )
        collar.firmware_version = FirmwareVersion(*map(int, version.split(".")))
    random_generator = create_stream(scenario.seed, "firmware", dev_eui)
    random_generator.random()  # `draw_protocol` has used this value.
    if random_generator.random() < settings.invalid_clock_fraction and protocol > 1:
        collar.clock_offset_s = None
    elif random_generator.random() < settings.wrong_clock_fraction:
        collar.clock_offset_s = settings.wrong_clock_offset_s
    return collar
