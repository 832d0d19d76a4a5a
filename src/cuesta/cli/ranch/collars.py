"""``cuesta collars`` and ``cuesta herds``."""

from pathlib import Path
from typing import Annotated

import typer
from pydantic_core import to_json

from cuesta.cli.common.files import write_output
from cuesta.cli.common.output import print_json, print_table
from cuesta.cli.common.session import Columns, Session, api_command, format_value, get_time_zone
from cuesta.cli.imports.collars import import_collars
from cuesta.schema.collars import Collar, CollarReplacement, CollarTransfer, CollarUpdate
from cuesta.schema.herds import Herd

app = typer.Typer()
app.command("import")(import_collars)

KeyOption = Annotated[str | None, typer.Option(help="The collar's key: 32 hexadecimal digits.")]

_COLLAR_COLUMNS: Columns[Collar] = {
    "DevEUI": lambda collar: collar.dev_eui,
    "Ear tag": lambda collar: collar.animal_id,
    "Herd": lambda collar: collar.herd_id,
    "Status": lambda collar: collar.status,
    "Containment": lambda collar: collar.containment,
    "Last contact": lambda collar: collar.last_contact_at,
    "Position": lambda collar: collar.position,
    "Probable cause": lambda collar: collar.probable_cause,
}
_HERD_COLUMNS: Columns[Herd] = {
    "Herd": lambda herd: herd.id,
    "Synced": lambda herd: f"{herd.synced_count}/{herd.collar_count}",
    "Version": lambda herd: herd.version,
    "Paddock": lambda herd: herd.current_edit and herd.current_edit.paddock_name,
    "Edit": lambda herd: herd.current_edit and herd.current_edit.id,
    "Next move": lambda herd: herd.scheduled_edits[0].activate_at if herd.scheduled_edits else None,
}


@api_command
async def list_herds(session: Session) -> None:
    """List the herds with their current fence and their next scheduled move."""
    ranch = await session.select_ranch()
    await session.print_items(ranch.list_herds(), _HERD_COLUMNS, ranch)


@app.command("list")
@api_command
async def list_collars(
    session: Session,
    herd: Annotated[str | None, typer.Option(help="Only this herd.")] = None,
    search: Annotated[str | None, typer.Option(help="Part of an ear tag or a DevEUI.")] = None,
    unconfirmed: Annotated[bool, typer.Option("--unconfirmed", help="Only unconfirmed collars.")] = False,
    unreachable: Annotated[bool, typer.Option("--unreachable", help="Only silent or deaf collars.")] = False,
) -> None:
    """List collars with their status, last contact and position."""
    ranch = await session.select_ranch()
    collars = ranch.list_collars(
        herd_id=herd, search=search, unconfirmed=unconfirmed, unreachable=unreachable
    )
    await session.print_items(collars, _COLLAR_COLUMNS, ranch)


@app.command("show")
@api_command
async def show_collar(session: Session, dev_eui: str) -> None:
    """Show every field of one collar."""
    ranch = await session.select_ranch()
    collar = await ranch.get_collar(dev_eui)
    if session.as_json:
        print_json(collar)
    else:
        time_zone = await get_time_zone(ranch)
        print_table(["Field", "Value"], ((name, format_value(value, time_zone)) for name, value in collar))


@app.command("update")
@api_command
async def update_collar(
    session: Session,
    dev_eui: str,
    herd: Annotated[
        str | None, typer.Option(help="Move it to this herd, and assign that herd's fence.")
    ] = None,
    ear_tag: Annotated[str | None, typer.Option(help="An empty value clears it.")] = None,
    key: KeyOption = None,
) -> None:
    """Change a collar's herd, ear tag or key."""
    values = {"herd_id": herd, "animal_id": ear_tag, "key": key}
    update = CollarUpdate(**{name: value or None for name, value in values.items() if value is not None})
    collar = await (await session.select_ranch()).update_collar(dev_eui, update)
    session.print_result(
        collar, f"Collar {collar.dev_eui} is in herd {collar.herd_id} and is {collar.status}."
    )


@app.command("retire")
@api_command
async def retire_collar(session: Session, dev_eui: str) -> None:
    """Stop delivering to a collar. Its receipts are kept."""
    await (await session.select_ranch()).retire_collar(dev_eui)
    session.print_result({"retired": dev_eui}, f"Retired collar {dev_eui}.")


@app.command("replace")
@api_command
async def replace_collar(session: Session, dev_eui: str, new_dev_eui: str, key: KeyOption = None) -> None:
    """Retire a collar, and give its herd, ear tag and fences to a new one."""
    replacement = CollarReplacement(dev_eui=new_dev_eui, key=key)
    collar = await (await session.select_ranch()).replace_collar(dev_eui, replacement)
    session.print_result(collar, f"Collar {collar.dev_eui} replaces {dev_eui}.")


@app.command("transfer")
@api_command
async def transfer_collar(session: Session, dev_eui: str, new_ranch_id: str, new_herd_id: str) -> None:
    """Move a collar to another ranch. Requires the administrator."""
    transfer = CollarTransfer(ranch_id=new_ranch_id, herd_id=new_herd_id)
    collar = await (await session.select_ranch()).transfer_collar(dev_eui, transfer)
    session.print_result(collar, f"Collar {collar.dev_eui} belongs to ranch {new_ranch_id}.")


@app.command("export")
@api_command
async def export_status(
    session: Session, file: Annotated[Path, typer.Argument(help="The CSV to write.")]
) -> None:
    """Write the status of every collar as CSV."""
    write_output(file, await (await session.select_ranch()).export_status())
    session.print_result({"path": file}, f"Wrote {file}.")


@app.command("keys")
@api_command
async def export_keys(
    session: Session, file: Annotated[Path, typer.Argument(help="The JSON to write.")]
) -> None:
    """Write the collars' secret keys, for `cuesta proof verify`. Requires the administrator."""
    keys = {entry.dev_eui: entry.key async for entry in (await session.select_ranch()).list_collar_keys()}
    write_output(file, to_json(keys, indent=2), is_secret=True)
    session.print_result({"path": file}, f"Wrote {len(keys)} keys to {file}.")
