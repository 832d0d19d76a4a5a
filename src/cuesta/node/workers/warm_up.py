"""Pays the one-time costs of an edit before a worker's first request (journal/plan-model.md)."""

import secrets
import time

from fastapi import FastAPI

from cuesta.api.edit_views import convert_saved_edit
from cuesta.domain.regrouping import Regrouping
from cuesta.domain.state import EditDraft
from cuesta.geometry.geojson import parse_fence
from cuesta.geometry.warnings import find_warnings
from cuesta.schema.base import EXAMPLE_POLYGON
from cuesta.storage.connection.database import Database
from cuesta.storage.operations.editing import Target, save_edit
from cuesta.storage.operations.saving import SYSTEM_AUTHOR
from cuesta.storage.operations.submissions import Submission, claim_submission
from cuesta.storage.ranches.attempts import Attempt
from cuesta.storage.ranches.ranch_records import DEFAULT_TIME_ZONE, insert_ranch
from cuesta.storage.ranches.transactions import lock_ranch, roll_back_if
from cuesta.storage.registration.registration import Registration, register_collars


def load_edit_code(app: FastAPI) -> None:
    """FastAPI builds a route when a path first reaches it, and NumPy imports modules on first use."""
    for route in app.routes:
        route.matches({"type": "http", "method": "POST", "path": "/v1/ranches/-/edits", "headers": []})
    find_warnings(parse_fence(EXAMPLE_POLYGON), {"": EXAMPLE_POLYGON["coordinates"][0][0]}, [])


async def prepare_edit_statements(database: Database) -> None:
    """Edit a temporary ranch and roll back, which prepares the statements and fills the catalog caches."""
    name = secrets.token_hex(8)
    submission = Submission(SYSTEM_AUTHOR)
    async with database.write() as connection, roll_back_if(connection, True):
        await insert_ranch(connection, name, name, DEFAULT_TIME_ZONE)
        ranch = await lock_ranch(connection, name, time.time())
        await register_collars(ranch, submission, [Registration(name, name)], Regrouping())
        draft = EditDraft(kind="fence", fence=parse_fence(EXAMPLE_POLYGON))
        for key in (f"{name}-1", f"{name}-2"):  # The second has a preceding fence.
            submission = Submission(SYSTEM_AUTHOR, key, attempt=Attempt(key.encode(), 0))
            await claim_submission(ranch, submission)
            outcome = await save_edit(ranch, submission, Target(herd_id=name), draft)
            convert_saved_edit(outcome.edits[0], outcome.change).model_dump_json()
