"""What an owner does to the people of one ranch, and a manager to those of the staff or of any ranch."""

from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.errors import NotFoundError
from cuesta.storage.people.consequences import (
    ADMINISTRATOR,
    Actor,
    Consequences,
    add_scopes,
    change_access,
    describe_change,
)
from cuesta.storage.people.revocation import (
    IS_KNOWN_TO_CREATOR,
    list_exposed_token_ids,
    report_to_other_ranches,
    revoke_tokens,
    revoke_with_descendants,
)
from cuesta.storage.people.tokens import (
    IS_IN_RANCH,
    TokenRecord,
    describe_scope,
    fetch_tokens,
    log_token_changes,
    require_member,
)
from cuesta.storage.ranches.attempts import Attempt, claim_request


async def revoke_token(
    database: Database,
    ranch_id: str | None,
    token_id: str,
    actor: Actor = ADMINISTRATOR,
    *,
    all_ranches: bool = False,
) -> Consequences:
    """Revoke a device in one ranch. It may be lost, so each ranch that it keeps is told."""
    async with change_access(database, actor) as connection:
        condition = f"{IS_IN_RANCH} AND token_id::text = $2"
        if not (selected := await fetch_tokens(connection, condition, ranch_id, token_id)):
            raise NotFoundError(f"token {token_id!r} does not exist in {describe_scope(ranch_id)}")
        exposed_ids = await list_exposed_token_ids(connection, [token_id], actor.token_id, all_ranches=True)
        own_ids = [exposed_id for exposed_id, is_own in exposed_ids.items() if is_own]
        consequences = await _end_access(connection, actor, selected, own_ids, all_ranches)
        await report_to_other_ranches(connection, own_ids)
        return consequences


async def remove_person(
    database: Database,
    ranch_id: str | None,
    person_id: str,
    actor: Actor = ADMINISTRATOR,
    *,
    all_ranches: bool = False,
) -> Consequences:
    async with change_access(database, actor) as connection:
        member = await require_member(connection, ranch_id, person_id)
        selected = await fetch_tokens(connection, "membership_id = $1", member.membership_id)
        related = await fetch_tokens(
            connection,
            "person_id = $1 OR device_id = ANY ($2)",
            member.person_id,
            [record.device_id for record in selected],
        )
        return await _end_access(connection, actor, selected, [record.id for record in related], all_ranches)


async def set_role(
    database: Database,
    ranch_id: str | None,
    person_id: str,
    role: str,
    actor: Actor = ADMINISTRATOR,
    attempt: Attempt | None = None,
) -> Consequences:
    async with change_access(database, actor) as connection:
        member = await require_member(connection, ranch_id, person_id)
        if not (actor.is_dry_run or await claim_request(connection, attempt)) or member.role == role:
            return Consequences()
        selected = await fetch_tokens(connection, "membership_id = $1", member.membership_id)
        ended = await change_role(connection, member, role, actor.token_id)
        return await describe_change(connection, actor, selected, ended)


async def change_role(
    connection: Connection, member: TokenRecord, role: str, caller_id: str | None
) -> list[TokenRecord]:
    """Whoever may no longer manage people loses the secrets that they created for others. Return those."""
    query = "UPDATE tokens SET role = $2 WHERE membership_id = $1"
    await connection.execute(query, member.membership_id, role)
    changed = await fetch_tokens(connection, "token_id = $1", member.id)
    await log_token_changes(connection, caller_id, "role_changed", changed)
    created = await fetch_tokens(
        connection,
        f"""created_by IN (SELECT token_id FROM tokens WHERE membership_id = $1) AND membership_id <> $1
        AND {IS_KNOWN_TO_CREATOR} AND token_id IS DISTINCT FROM $2""",
        member.membership_id,
        caller_id,
    )
    return await revoke_with_descendants(connection, [record.id for record in created], caller_id)


async def _end_access(
    connection: Connection,
    actor: Actor,
    selected: list[TokenRecord],
    related_ids: list[str],
    all_ranches: bool,
) -> Consequences:
    """Revoke `selected`. The holder's `related_ids` end too with `all_ranches`, or a manager is told."""
    root_ids = related_ids if all_ranches else [record.id for record in selected]
    exposed_ids = await list_exposed_token_ids(connection, root_ids, actor.token_id, all_ranches=all_ranches)
    ended = await revoke_tokens(connection, list(exposed_ids), actor.token_id)
    consequences = await describe_change(connection, actor, selected, ended)
    if actor.visible_ranch_ids is None:
        condition = "token_id = ANY ($1) AND grants_access(tokens) AND ranch_id IS DISTINCT FROM $2"
        remaining = await fetch_tokens(connection, condition, related_ids, selected[0].ranch_id)
        add_scopes(consequences, remaining, "other_ranches_remain", "staff_role_remains")
    return consequences
