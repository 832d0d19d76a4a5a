"""``cuesta inventory``: the firmware, protocol and battery of collars."""

from pathlib import Path
from typing import Annotated

import typer

from cuesta.cli.common.errors import CommandError
from cuesta.cli.common.files import write_output
from cuesta.cli.common.output import print_json, print_table
from cuesta.cli.common.session import Columns, Session, api_command
from cuesta.client.inventory import InventoryClient
from cuesta.plurals import format_count
from cuesta.schema.inventory import InventoryCollar, InventorySelection

app = typer.Typer()

FleetOption = Annotated[bool, typer.Option("--all-ranches", help="The whole fleet. Requires the staff.")]
FirmwareOption = Annotated[str | None, typer.Option(metavar="VERSION", help="Only this one, such as 3.0.1.")]
BatteryOption = Annotated[int | None, typer.Option(metavar="PERCENT", help="Only at or below this charge.")]
ProtocolOption = Annotated[int | None, typer.Option(help="Only this one: 1, 2 or 3.")]
ReplaceOption = Annotated[bool, typer.Option("--to-replace", help="Only those to replace soon.")]

_COLUMNS: Columns[InventoryCollar] = {
    "DevEUI": lambda collar: collar.dev_eui,
    "Ranch": lambda collar: collar.ranch_id,
    "Ear tag": lambda collar: collar.animal_id,
    "Herd": lambda collar: collar.herd_id,
    "Protocol": lambda collar: collar.protocol,
    "Firmware": lambda collar: collar.firmware_version or "not reported",
    "Battery %": lambda collar: collar.battery_percent,
    "Last contact": lambda collar: collar.last_contact_at,
    "Replace": lambda collar: collar.replacement_reason,
}


@app.command("summary")
@api_command
async def show_summary(session: Session, is_fleet: FleetOption = False) -> None:
    """Count the collars of each protocol and firmware version, and those to replace soon."""
    summary = await (await _select_inventory(session, is_fleet)).get_summary()
    if session.as_json:
        print_json(summary)
        return
    print(f"{format_count(summary.collar_count, 'collar')}, {summary.replacement_count} to replace soon.\n")
    protocols = ((protocol.protocol or "not heard", protocol.collar_count) for protocol in summary.protocols)
    print_table(["Protocol", "Collars"], protocols)
    print()
    versions = (
        (version.firmware_version or "not reported", version.collar_count)
        for version in summary.firmware_versions
    )
    print_table(["Firmware", "Collars"], versions)


@app.command("list")
@api_command
async def list_collars(
    session: Session,
    firmware: FirmwareOption = None,
    max_battery: BatteryOption = None,
    protocol: ProtocolOption = None,
    needs_replacement: ReplaceOption = False,
    is_fleet: FleetOption = False,
) -> None:
    """List the collars in service, with their firmware and battery."""
    selection = _build_selection(firmware, max_battery, protocol, needs_replacement)
    collars = (await _select_inventory(session, is_fleet)).list_collars(selection)
    await session.print_items(collars, _COLUMNS, None if is_fleet else await session.select_ranch())


@app.command("export")
@api_command
async def export_collars(
    session: Session,
    file: Annotated[Path, typer.Argument(help="The CSV to write.")],
    firmware: FirmwareOption = None,
    max_battery: BatteryOption = None,
    protocol: ProtocolOption = None,
    needs_replacement: ReplaceOption = False,
    is_fleet: FleetOption = False,
) -> None:
    """Write the same list as CSV."""
    selection = _build_selection(firmware, max_battery, protocol, needs_replacement)
    write_output(file, await (await _select_inventory(session, is_fleet)).export_collars(selection))
    session.print_result({"path": file}, f"Wrote {file}.")


async def _select_inventory(session: Session, is_fleet: bool) -> InventoryClient:
    if is_fleet and session.ranch_id:
        raise CommandError("--all-ranches and --ranch are mutually exclusive")
    return session.client.inventory if is_fleet else (await session.select_ranch()).inventory


def _build_selection(
    firmware: str | None, max_battery: int | None, protocol: int | None, needs_replacement: bool
) -> InventorySelection:
    return InventorySelection(
        firmware_version=firmware,
        max_battery_percent=max_battery,
        protocol=protocol,
        needs_replacement=needs_replacement or None,
    )
