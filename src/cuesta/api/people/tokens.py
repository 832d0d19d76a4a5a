"""What the routes for people share: deriving secrets, saving tokens, and grouping them by person."""

import hmac
import json
import secrets
from collections import defaultdict
from functools import partial

from pydantic_core import to_json

from cuesta.api.access import TOKEN_PREFIX, hash_token
from cuesta.api.context import ApiContext
from cuesta.api.paging import build_page
from cuesta.schema.base import Page
from cuesta.schema.people import (
    Access,
    AccessLogEntry,
    CreatedToken,
    Invitation,
    Person,
    StaffTokenRequest,
    Token,
    TokenRequest,
)
from cuesta.storage.people import access_log, tokens

INVITATION_PREFIX = "invitation_"
_FIELDS_OF_RELEASE_0_2 = ("name", "role", "expires_at")

_Request = TokenRequest | StaffTokenRequest


async def create_token(
    context: ApiContext, caller: Access, ranch_id: str | None, request: _Request, key: str | None
) -> CreatedToken:
    token, secret = await _save_token(context, caller, ranch_id, request, key, TOKEN_PREFIX)
    return CreatedToken(**dict(token), token=secret)


async def create_invitation(
    context: ApiContext, caller: Access, ranch_id: str | None, request: _Request, key: str | None
) -> Invitation:
    token, secret = await _save_token(context, caller, ranch_id, request, key, INVITATION_PREFIX)
    return Invitation(**dict(token), code=secret)


async def list_people(context: ApiContext, ranch_id: str | None) -> Page[Person]:
    records = await tokens.list_tokens(context.database, ranch_id)
    records_by_membership = defaultdict(list)
    for record in sorted(records, key=lambda record: (record.name.casefold(), record.created_at)):
        if record.grants_access:
            records_by_membership[record.membership_id].append(record)
    people = list(map(_convert_member, records_by_membership.values()))
    return Page(items=people, next_cursor=None)


async def list_log_entries(
    context: ApiContext, ranch_id: str | None, cursor: str | None, limit: int
) -> Page[AccessLogEntry]:
    entries = await access_log.list_entries(context.database, ranch_id, cursor, limit + 1)
    return build_page(list(map(AccessLogEntry.model_validate, entries)), limit, lambda entry: entry.id)


def derive_secret(root_key: bytes, prefix: str, idempotency_key: str | None, *inputs: str | None) -> str:
    """Derivation lets a retry return the same secret although only its hash is stored."""
    message = json.dumps([prefix, idempotency_key or secrets.token_hex(), *inputs])
    return prefix + hmac.digest(root_key, message.encode(), "sha256").hex()


async def select_secret(context: ApiContext, secret: str, former_secret: str) -> str:
    """`former_secret` is what an earlier release has stored, if it answered the request's first attempt."""
    return (
        former_secret
        if await tokens.is_secret_stored(context.database, hash_token(former_secret))
        else secret
    )


def _convert_member(records: list[tokens.TokenRecord]) -> Person:
    devices = [Token.model_validate(record) for record in records if record.status != "signed_out"]
    first = Token.model_validate(records[0])
    return Person(id=first.person_id, name=first.name, role=first.role, devices=devices)


async def _save_token(
    context: ApiContext, caller: Access, ranch_id: str | None, request: _Request, key: str | None, prefix: str
) -> tuple[Token, str]:
    derive_from_body = partial(
        derive_secret, context.settings.signing_key, prefix, key, caller.token_id, ranch_id
    )
    secret = derive_from_body(request.model_dump_json(exclude=None if request.person_id else {"person_id"}))
    if request.device_name is None and request.person_id is None:
        values = request.model_dump(mode="json")
        former_body = to_json({name: values[name] for name in _FIELDS_OF_RELEASE_0_2}).decode()
        secret = await select_secret(context, secret, derive_from_body(former_body))
    token = tokens.NewToken(
        ranch_id,
        request.name or "",
        request.role,
        request.expires_at,
        hash_token(secret),
        caller.token_id,
        request.device_name,
        caller.role,
    )
    if request.person_id:
        member = await tokens.get_member(context.database, ranch_id, request.person_id)
        token = token._replace(name=member.name, role=member.role, membership_id=member.membership_id)
        if "expires_at" not in request.model_fields_set and member.grants_access:
            token = token._replace(expires_at=member.expires_at)
    # An owner cannot extend their own access by creating a token.
    token = token._replace(expires_at=min(filter(None, (token.expires_at, caller.expires_at)), default=None))
    record = await tokens.save_token(context.database, token, key, is_invitation=prefix == INVITATION_PREFIX)
    return Token.model_validate(record), secret
