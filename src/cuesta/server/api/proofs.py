"""Routes for proofs of arrival."""

import asyncio
import datetime as dt
from typing import Annotated
from zoneinfo import ZoneInfo

from fastapi import Depends, Query
from fastapi.responses import HTMLResponse

from cuesta.proof.page import render_page
from cuesta.proof.signing import derive_public_key, sign_statement
from cuesta.schema.base import REQUIRE_SUPPORTED_YEAR, DevEui, RanchId, ResourceId
from cuesta.schema.proof import Proof, ProofEdit, ProofSubject, PublicKeys, Statement
from cuesta.server.api.context import Context
from cuesta.server.api.problems import ProblemError
from cuesta.server.api.route_class import RANCH_PATH, create_router
from cuesta.storage.connection.database import Database
from cuesta.storage.edits import proofs
from cuesta.storage.maintenance.keys import list_public_keys
from cuesta.storage.ranches import ranch_records

router = create_router("proofs", prefix="")


async def _build_proof(
    context: Context,
    ranch_id: RanchId,
    edit_id: ResourceId | None = None,
    dev_eui: DevEui | None = None,
    date: Annotated[
        Annotated[dt.date, REQUIRE_SUPPORTED_YEAR] | None, Query(description="In the ranch's time zone.")
    ] = None,
) -> Proof:
    subject = ProofSubject(edit_id=edit_id, dev_eui=dev_eui, date=date)
    ranch = await ranch_records.get_ranch(context.database, ranch_id)
    evidence = await _load_evidence(context.database, ranch_id, ZoneInfo(ranch.time_zone), subject)

    def sign_evidence() -> Proof:
        statement = Statement(
            ranch_id=ranch_id,
            ranch_name=ranch.name,
            time_zone=ranch.time_zone,
            issued_at=dt.datetime.fromtimestamp(ranch.now, dt.UTC),
            subject=subject,
            edits=[ProofEdit.model_validate(edit) for edit in evidence],
        )
        return sign_statement(statement, context.settings.signing_key)

    return await asyncio.to_thread(sign_evidence)


async def _load_evidence(
    database: Database, ranch_id: str, time_zone: ZoneInfo, subject: ProofSubject
) -> list[proofs.EditEvidence]:
    match subject:
        case ProofSubject(edit_id=str(edit_id), dev_eui=None, date=None):
            return [await proofs.get_edit_evidence(database, ranch_id, edit_id)]
        case ProofSubject(edit_id=None, dev_eui=str(dev_eui), date=dt.date() as date):
            start = dt.datetime.combine(date, dt.time.min, time_zone)
            end = start + dt.timedelta(days=1)
            return await proofs.list_collar_evidence(
                database, ranch_id, dev_eui, start.timestamp(), end.timestamp()
            )
    raise ProblemError(422, "invalid_request", "a proof requires either edit_id, or both dev_eui and date")


@router.get(f"{RANCH_PATH}/proof")
async def get_proof(proof: Annotated[Proof, Depends(_build_proof)]) -> Proof:
    """Return the signed proof of an edit, or of a collar on a date."""
    return proof


@router.get(f"{RANCH_PATH}/proof.html", response_class=HTMLResponse)
async def get_proof_page(proof: Annotated[Proof, Depends(_build_proof)]) -> str:
    """Return the same proof as a printable page."""
    return await asyncio.to_thread(render_page, proof)


@router.get("/proof-key")
async def get_proof_key(context: Context) -> PublicKeys:
    public_key = derive_public_key(context.settings.signing_key)
    previous_keys = [key for key in await list_public_keys(context.database) if key != public_key]
    return PublicKeys(public_key=public_key, previous_keys=previous_keys)
