"""The approval of a preview. No node stores one: a save reads the file again and compares digests."""

import hashlib
from typing import TypeVar

import msgspec

from cuesta.api.problems import ProblemError
from cuesta.geometry.files.notes import Note
from cuesta.schema.imports import ImportOptions, ImportPreview, parse_numbers
from cuesta.storage.connection.database import Connection
from cuesta.storage.connection.threads import compute_in_transaction
from cuesta.storage.operations.reviews import is_reviewed
from cuesta.storage.ranches.attempts import Attempt
from cuesta.storage.ranches.import_results import fetch_import_result, record_import_result

ResultT = TypeVar("ResultT", bound=ImportPreview)

DIGEST_BYTES = 16


def compute_digest(*values: object) -> str:
    return hashlib.blake2b(
        msgspec.msgpack.encode(values, order="deterministic"), digest_size=DIGEST_BYTES
    ).hexdigest()


def check_digest(options: ImportOptions, digest: str) -> None:
    if not is_reviewed(digest, options.expected_changes):
        detail = "the file, the options or the ranch changed since the preview; preview the import again"
        raise ProblemError(409, "import_changed", detail)


async def record_result(connection: Connection, attempt: Attempt, result: ImportPreview) -> None:
    await record_import_result(
        connection, attempt, await compute_in_transaction(connection, result.model_dump_json)
    )


async def fetch_result(connection: Connection, attempt: Attempt, result_type: type[ResultT]) -> ResultT:
    """Return the response of the earlier attempt that saved the import."""
    content = await fetch_import_result(connection, attempt)
    return await compute_in_transaction(connection, result_type.model_validate_json, content)


def create_unusable_error(source: str, note: Note) -> ProblemError:
    parameters = note.parameters | {"requires_approval": True}
    return ProblemError(422, note.code, f"{source}: {note.message}", parameters=parameters)


def create_approval_error(status: int, code: str, detail: str) -> ProblemError:
    return ProblemError(
        status, code, f"{detail}, which needs approval", parameters={"requires_approval": True}
    )


def check_numbers(text: str, item_count: int) -> None:
    if unknown := [number for number in parse_numbers(text) if not 1 <= number <= item_count]:
        detail = f"number {min(unknown)} is not in the preview, which has numbers 1 to {item_count}"
        raise ProblemError(422, "invalid_request", detail)
