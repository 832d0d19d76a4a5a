"""``cuesta collars``."""

from pathlib import Path
from typing import Annotated

import typer
from pydantic_core import to_json

from cuesta.cli.common.files import write_output
from cuesta.cli.common.output import print_json, print_table
from cuesta.cli.common.session import Columns, Session, api_command, format_value, get_time_zone
from cuesta.cli.imports.collars import import_collars
from cuesta.cli.ranch.delivery_trace import print_trace
from cuesta.cli.ranch.review import (
    CollarsArgument,
    ConfirmRemovalOption,
    DryRunOption,
    Review,
    YesOption,
    run_change,
)
from cuesta.cli.ranch.rollout import TimeoutOption, WaitOption, WaitOptions, run_edit
from cuesta.schema.collars import Collar, CollarReplacement, CollarTransfer, CollarUpdate

app = typer.Typer()
app.command("import")(import_collars)

CollarArgument = Annotated[str, typer.Argument(metavar="COLLAR", help="A DevEUI or an ear tag.")]
ConfirmKeyOption = Annotated[
    bool,
    typer.Option(
        "--confirm-key-change", help="Permit changing a registered collar's key. Requires an owner."
    ),
]
StolenOption = Annotated[bool, typer.Option("--stolen", help="Only those marked as stolen.")]
KeyOption = Annotated[str | None, typer.Option(help="The collar's key: 32 hexadecimal digits.")]

_COLLAR_COLUMNS: Columns[Collar] = {
    "DevEUI": lambda collar: collar.dev_eui,
    "Ear tag": lambda collar: collar.animal_id,
    "Herd": lambda collar: collar.herd_id,
    "Has due fence": lambda collar: collar.has_due_fence if collar.due_version else None,
    "Penned": lambda collar: collar.is_penned or None,
    "Status": lambda collar: collar.status,
    "Containment": lambda collar: collar.containment,
    "Last contact": lambda collar: collar.last_contact_at,
    "Position": lambda collar: collar.position,
    "Probable cause": lambda collar: collar.probable_cause,
}


@app.command("list")
@api_command
async def list_collars(
    session: Session,
    herd: Annotated[str | None, typer.Option(help="Only this herd.")] = None,
    search: Annotated[str | None, typer.Option(help="Part of an ear tag or a DevEUI.")] = None,
    unconfirmed: Annotated[
        bool, typer.Option("--unconfirmed", help="Only those without the due fence.")
    ] = False,
    unreachable: Annotated[bool, typer.Option("--unreachable", help="Only silent or deaf collars.")] = False,
    stolen: StolenOption = False,
) -> None:
    """List collars with their status, last contact and position."""
    ranch = await session.select_ranch()
    collars = ranch.list_collars(
        herd_id=herd, search=search, unconfirmed=unconfirmed, unreachable=unreachable, stolen=stolen
    )
    await session.print_items(collars, _COLLAR_COLUMNS, ranch)


@app.command("show")
@api_command
async def show_collar(session: Session, dev_eui: CollarArgument) -> None:
    """Show every field of one collar."""
    ranch = await session.select_ranch()
    collar = await ranch.get_collar(dev_eui)
    if session.as_json:
        print_json(collar)
    else:
        time_zone = await get_time_zone(ranch)
        print_table(["Field", "Value"], ((name, format_value(value, time_zone)) for name, value in collar))


@app.command("trace")
@api_command
async def trace_delivery(session: Session, dev_eui: CollarArgument) -> None:
    """Show why a collar is waiting, with its latest uplinks and downlinks."""
    ranch = await session.select_ranch()
    await print_trace(session, ranch, await ranch.get_delivery_trace(dev_eui))


@app.command("update")
@api_command
async def update_collar(
    session: Session,
    dev_eui: CollarArgument,
    herd: Annotated[
        str | None, typer.Option(help="Move it to this herd. A new herd copies its plan.")
    ] = None,
    ear_tag: Annotated[str | None, typer.Option(help="An empty value clears it.")] = None,
    is_same_animal: Annotated[
        bool | None,
        typer.Option(
            "--same-animal/--other-animal",
            help="Whose the new ear tag is. By default, only a first ear tag is the same animal's.",
        ),
    ] = None,
    key: KeyOption = None,
    confirm_key_change: ConfirmKeyOption = False,
    clock_repaired: Annotated[bool, typer.Option("--clock-repaired", help="Clear wrong_clock.")] = False,
    confirm: ConfirmRemovalOption = False,
    dry_run: DryRunOption = False,
    yes: YesOption = False,
) -> None:
    """Change a collar's herd, ear tag or key."""
    texts = {"herd_id": herd, "animal_id": ear_tag, "key": key}
    values: dict[str, object] = {name: text or None for name, text in texts.items() if text is not None}
    values |= {"confirm_fence_removal": confirm, "wrong_clock": False if clock_repaired else None}
    values |= {"confirm_key_change": confirm_key_change, "is_same_animal": is_same_animal}
    update = CollarUpdate.model_validate(values)
    summary = f"Updated collar {dev_eui}."
    await run_change(
        session, lambda ranch: ranch.update_collar(dev_eui, update), Review(dry_run, yes), summary
    )


@app.command("rejoin")
@api_command
async def rejoin_herds(
    session: Session,
    collars: CollarsArgument,
    dry_run: DryRunOption = False,
    yes: YesOption = False,
    wait: WaitOption = False,
    timeout_s: TimeoutOption = None,
) -> None:
    """Return penned animals to their herd's fence and plan. `cuesta move --collar` pens one."""
    await run_edit(
        session, lambda ranch: ranch.rejoin_herds(collars), Review(dry_run, yes), WaitOptions(wait, timeout_s)
    )


@app.command("retire")
@api_command
async def retire_collar(
    session: Session, dev_eui: CollarArgument, dry_run: DryRunOption = False, yes: YesOption = False
) -> None:
    """Stop delivering to a collar. It keeps its fence, and its receipts are kept."""
    review = Review(dry_run, yes)
    summary = f"Retired collar {dev_eui}."
    await run_change(session, lambda ranch: ranch.retire_collar(dev_eui), review, summary, retired=dev_eui)


@app.command("mark-stolen")
@api_command
async def mark_stolen(
    session: Session,
    dev_eui: CollarArgument,
    clears_mark: Annotated[bool, typer.Option("--clear", help="Stop recording. It stays retired.")] = False,
    dry_run: DryRunOption = False,
    yes: YesOption = False,
) -> None:
    """Retire a stolen collar, and keep recording its position. `collars list --stolen` shows that."""
    summary = f"Collar {dev_eui} is {'no longer ' if clears_mark else ''}marked as stolen."
    review = Review(dry_run, yes)
    await run_change(session, lambda ranch: ranch.set_stolen(dev_eui, not clears_mark), review, summary)


@app.command("replace")
@api_command
async def replace_collar(
    session: Session,
    dev_eui: CollarArgument,
    new_dev_eui: str,
    key: KeyOption = None,
    confirm_key_change: ConfirmKeyOption = False,
    dry_run: DryRunOption = False,
    yes: YesOption = False,
) -> None:
    """Retire a collar, and give its herd, ear tag and fences to a new one."""
    replacement = CollarReplacement(dev_eui=new_dev_eui, key=key, confirm_key_change=confirm_key_change)
    summary = f"Collar {replacement.dev_eui} replaces {dev_eui}."
    await run_change(
        session, lambda ranch: ranch.replace_collar(dev_eui, replacement), Review(dry_run, yes), summary
    )


@app.command("transfer")
@api_command
async def transfer_collar(
    session: Session,
    dev_eui: CollarArgument,
    new_ranch_id: str,
    new_herd_id: str,
    confirm: ConfirmRemovalOption = False,
    dry_run: DryRunOption = False,
    yes: YesOption = False,
) -> None:
    """Move a collar to another ranch. Requires an operator.

    If another animal there has its ear tag, the former ranch's id is appended to the tag.
    """
    transfer = CollarTransfer(ranch_id=new_ranch_id, herd_id=new_herd_id, confirm_fence_removal=confirm)
    summary = f"Collar {dev_eui} belongs to ranch {new_ranch_id}."
    await run_change(
        session, lambda ranch: ranch.transfer_collar(dev_eui, transfer), Review(dry_run, yes), summary
    )


@app.command("rotate-key")
@api_command
async def rotate_key(session: Session, dev_eui: CollarArgument) -> None:
    """Send a new key to a protocol 3 collar. Requires an owner.

    `collars show` has is_key_rotation_pending until the collar uses its new key.
    """
    collar = await (await session.select_ranch()).rotate_collar_key(dev_eui)
    session.print_result(collar, f"Collar {collar.dev_eui} gets a new key after its next report.")


@app.command("export")
@api_command
async def export_status(
    session: Session,
    file: Annotated[Path, typer.Argument(help="The CSV to write.")],
    stolen: StolenOption = False,
) -> None:
    """Write the status of every collar as CSV."""
    write_output(file, await (await session.select_ranch()).export_status(stolen=stolen))
    session.print_result({"path": file}, f"Wrote {file}.")


@app.command("keys")
@api_command
async def export_keys(
    session: Session, file: Annotated[Path, typer.Argument(help="The JSON to write.")]
) -> None:
    """Write the collars' secret keys, for `cuesta proof verify`. Requires the administrator."""
    keys = {
        entry.dev_eui: [entry.key, *entry.former_keys] if entry.former_keys else entry.key
        async for entry in (await session.select_ranch()).list_collar_keys()
    }
    write_output(file, to_json(keys, indent=2), is_secret=True)
    session.print_result({"path": file}, f"Wrote {len(keys)} keys to {file}.")
