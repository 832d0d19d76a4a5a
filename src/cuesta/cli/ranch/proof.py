"""``cuesta proof``: export and offline verification."""

import re
from collections import Counter
from datetime import datetime
from pathlib import Path
from typing import Annotated

import typer

from cuesta.cli.common.errors import EXIT_FAILURE, CommandError
from cuesta.cli.common.files import read_json_object, write_output
from cuesta.cli.common.logins import load_logins
from cuesta.cli.common.output import JsonOption, print_json
from cuesta.cli.common.session import Session, api_command, parse_time
from cuesta.plurals import format_count
from cuesta.proof.page import format_versions, render_page
from cuesta.proof.verification import (
    InvalidProofError,
    UntrustedKeyError,
    UnverifiableProofError,
    verify_receipts,
    verify_signature,
)
from cuesta.protocol.fence import convert_to_degrees
from cuesta.protocol.tags import KEY_BYTES
from cuesta.schema.collars import Position
from cuesta.schema.notifications import Language
from cuesta.schema.proof import ProofEdit, ProofIncident, ProofSubject, Statement
from cuesta.schema.welfare import AnimalStimulusDay

app = typer.Typer()

_PUBLIC_KEY_BYTES = 32


@app.command("export")
@api_command
async def export_proof(
    session: Session,
    file: Annotated[Path, typer.Argument(help="The JSON file to write.")],
    edit: Annotated[str | None, typer.Option(metavar="ID", help="Prove this edit.")] = None,
    collar: Annotated[str | None, typer.Option(metavar="DEV_EUI", help="Prove this collar's fences.")] = None,
    animal: Annotated[
        str | None,
        typer.Option(metavar="EAR_TAG", help="Prove this animal's fences. A DevEUI names one too."),
    ] = None,
    animal_key: Annotated[str | None, typer.Option(metavar="KEY", help="The animal, by its key.")] = None,
    herd: Annotated[str | None, typer.Option(help="Prove the fences of this herd's animals.")] = None,
    herd_key: Annotated[str | None, typer.Option(metavar="KEY", help="The herd, by its key.")] = None,
    date: Annotated[
        datetime | None, typer.Option(formats=["%Y-%m-%d"], help="A day in the ranch's time zone.")
    ] = None,
    at: Annotated[str | None, typer.Option(metavar="TIME", help="An instant; by default, now.")] = None,
    start: Annotated[
        str | None, typer.Option("--from", metavar="TIME", help="The start of a period.")
    ] = None,
    end: Annotated[str | None, typer.Option("--to", metavar="TIME", help="Its end; by default, now.")] = None,
    stimuli: Annotated[bool, typer.Option("--stimuli", help="Include each day's cues and pulses.")] = False,
) -> None:
    """Write the signed proof of an edit, or of a collar, an animal or a herd at a time or over a period."""
    times = {name: parse_time(text) for name, text in {"at": at, "start": start, "end": end}.items() if text}
    subject = ProofSubject(
        edit_id=edit,
        dev_eui=collar,
        animal_id=animal,
        animal_key=animal_key,
        herd_id=herd,
        herd_key=herd_key,
        date=date.date() if date else None,
        **times,
    )
    write_output(file, await (await session.select_ranch()).export_proof(subject, stimuli=stimuli))
    session.print_result({"path": file}, f"Wrote {file}.")


@app.command("key")
@api_command
async def print_public_key(
    session: Session,
    include_previous: Annotated[bool, typer.Option("--all", help="Also the keys of earlier proofs.")] = False,
) -> None:
    """Print the deployment's public key, which others need to verify its proofs."""
    keys = await session.client.get_public_keys()
    session.print_result(keys, ",".join([keys.public_key, *(keys.previous_keys if include_previous else [])]))


@app.command("verify")
def verify_proof(
    file: Annotated[Path, typer.Argument(help="The proof.")],
    public_key: Annotated[
        str | None,
        typer.Option(
            envvar="CUESTA_PUBLIC_KEY", help="Trusted keys, separated by commas. Default: the latest login's."
        ),
    ] = None,
    collar_keys: Annotated[
        Path | None,
        typer.Option(metavar="FILE", help="Also check the receipt tags; see `cuesta collars keys`."),
    ] = None,
    html: Annotated[Path | None, typer.Option(metavar="FILE", help="Write the printable page.")] = None,
    language: Annotated[Language, typer.Option(help="Of the printable page.")] = "en",
    as_json: JsonOption = False,
) -> None:
    """Verify a proof offline. The exit status is 1 if any field was altered."""
    key_texts = public_key.split(",") if public_key else _get_saved_public_keys()
    trusted_keys = [_parse_key(text.strip(), _PUBLIC_KEY_BYTES, "--public-key") for text in key_texts]
    keys = None if collar_keys is None else _read_collar_keys(collar_keys)
    try:
        proof = verify_signature(file.read_bytes(), *trusted_keys)
        tag_count = None if keys is None else verify_receipts(proof.statement, keys)
    except UntrustedKeyError as error:
        verifier = "--public-key does not list" if public_key else "this login does not trust"
        raise CommandError(
            f"{file} is signed by a key that {verifier}: {error.public_key}. If it is another deployment's "
            "proof, pass --public-key with that deployment's output of `cuesta proof key --all`",
            EXIT_FAILURE,
        ) from None
    except UnverifiableProofError as error:
        raise CommandError(f"{file} cannot be verified: {error}", EXIT_FAILURE) from None
    except InvalidProofError as error:
        raise CommandError(f"{file} is not valid: {error}", EXIT_FAILURE) from None
    if html is not None:
        write_output(html, render_page(proof, language).encode())
    if as_json:
        print_json({"valid": True, "verified_tag_count": tag_count, "statement": proof.statement})
    else:
        _print_statement(proof.statement, tag_count)


def _describe_edit(edit: ProofEdit, statement: Statement) -> str:
    herd = f" of herd {edit.herd_id}" if edit.herd_id else ""
    confirmed_count = statement.count_confirmed_collars(edit)
    result = f"{confirmed_count:,} of {format_count(edit.collar_count, 'collar')} confirmed"
    if edit.is_cancelled:
        result += " (cancelled)"
    elif edit.activate_at and edit.activate_at > statement.issued_at:
        result = f"not due until {edit.activate_at:%Y-%m-%d %H:%M %Z}, {result}"
    elif not statement.was_due(edit):
        result += " (not due in this time)"
    origin = f"saved by {edit.author} at {edit.created_at:%Y-%m-%d %H:%M %Z}"
    return f"Version {format_versions(edit.assignments, edit)}{herd}, {origin}: {result}."


def _describe_escape(escape: ProofIncident) -> str:
    text = f"{escape.animal_id or escape.dev_eui} escaped at {escape.started_at:%Y-%m-%d %H:%M %Z}"
    if escape.position:
        longitude, latitude = convert_to_degrees(escape.position)
        text += f" ({Position(longitude=longitude, latitude=latitude)})"
    if escape.is_uncertain:
        text += " according to reports of uncertain order"
    if escape.is_truncated:
        return f"{text}, and its collar left it with no known return at {escape.ended_at:%Y-%m-%d %H:%M %Z}."
    if escape.ended_as is None:
        return f"{text}, and no return was reported."
    outcome = "returned" if escape.ended_as == "contained" else "its fence was removed"
    return f"{text}, and {outcome} at {escape.ended_at:%Y-%m-%d %H:%M %Z}."


def _describe_stimuli(days: list[AnimalStimulusDay]) -> str:
    counted = [day for day in days if day.cue_count is not None]
    if not counted:
        return "No cues or pulses were counted: they are unknown."
    cues = format_count(sum(day.cue_count or 0 for day in counted), "cue")
    pulses = format_count(sum(day.pulse_count or 0 for day in counted), "pulse")
    hours = sum(day.unknown_s for day in days) / 3600
    return f"{cues} and {pulses}. Hours that the counts do not cover: {hours:,.1f}."


def _print_statement(statement: Statement, tag_count: int | None) -> None:
    print(f"Valid signature: ranch {statement.ranch_id}, issued {statement.issued_at:%Y-%m-%d %H:%M %Z}.")
    for edit in statement.list_ordered_edits():
        print(_describe_edit(edit, statement))
    for edit, assignments in statement.list_uncertain_edits():
        collar_count = len({assignment.dev_eui for assignment in assignments})
        versions = format_versions(assignments, edit)
        print(f"Version {versions} is uncertain. Collars that can have enforced it: {collar_count}.")
    for incident in statement.incidents:
        if incident.kind == "escaped":
            print(_describe_escape(incident))
    if statement.stimuli is not None:
        print(_describe_stimuli(statement.stimuli))
    for kind, count in Counter(
        incident.kind for incident in statement.incidents if incident.kind != "escaped"
    ).items():
        print(f"{kind.replace('_', ' ').capitalize()} periods: {count}.")
    for span in statement.periods_without_collar:
        start, end = (f"{time:%Y-%m-%d %H:%M %Z}" for time in (span.started_at, span.ended_at))
        print(f"Nothing is known from {start} to {end}: no collar was in service.")
    for period in statement.list_ended_periods():
        name = f"Herd {period.herd_id}" if period.end_reason == "renamed" else f"Collar {period.dev_eui}"
        print(f"{name} was {period.end_reason} at {period.ended_at:%Y-%m-%d %H:%M %Z}.")
    print(
        "Receipt tags not checked (no --collar-keys)."
        if tag_count is None
        else f"{tag_count} valid receipt tags."
    )


def _get_saved_public_keys() -> list[str]:
    for login in load_logins():
        if login.public_key is not None:
            return [login.public_key, *login.previous_keys]
    raise CommandError("no trusted key: pass --public-key with the issuer's output of `cuesta proof key`")


def _read_collar_keys(path: Path) -> dict[str, list[bytes]]:
    return {
        dev_eui.upper(): [
            _parse_key(key, KEY_BYTES, f"{path}: the key of {dev_eui!r}")
            for key in (keys if isinstance(keys, list) else [keys])
        ]
        for dev_eui, keys in read_json_object(path).items()
    }


def _parse_key(text: object, byte_count: int, label: str) -> bytes:
    if not isinstance(text, str) or not re.fullmatch(f"[0-9A-Fa-f]{{{2 * byte_count}}}", text):
        raise CommandError(f"{label} must be {2 * byte_count} hexadecimal digits")
    return bytes.fromhex(text)
