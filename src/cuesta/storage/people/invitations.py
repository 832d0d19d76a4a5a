"""Exchanges an invitation's code for a token, on a new device or on one that is signed in."""

from collections.abc import Sequence
from typing import Literal, NamedTuple

from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.errors import ConflictError
from cuesta.storage.people.access_changes import change_role
from cuesta.storage.people.devices import complete_revocations, end_sign_ins, is_same_name
from cuesta.storage.people.tokens import (
    IS_SIGNED_IN,
    TOKEN_COLUMNS,
    TokenRecord,
    end_signed_out_rows,
    fetch_member,
    fetch_tokens,
    lock_tokens,
    log_token_changes,
)

# Whether the invitation is for the person who is signed in on the device, or for another.
Invitee = Literal["same_person", "other_person"]


class InvitationState(NamedTuple):
    invited: list[TokenRecord]  # The invitation has a row for each of its ranches.
    current: list[TokenRecord]  # The valid rows of the device's present token.

    @property
    def is_same_person(self) -> bool:
        current_ids = {record.person_id for record in self.current}
        return any(record.person_id in current_ids for record in self.invited)


async def find_invitation(
    database: Database, code_hash: bytes, current_token_hash: bytes | None
) -> InvitationState:
    async with database.read() as connection:
        return await _fetch_state(connection, code_hash, current_token_hash)


async def accept_invitation(
    database: Database,
    code_hash: bytes,
    token_hash: bytes,
    device_name: str | None = None,
    current_token_hash: bytes | None = None,
    invitee: Invitee | None = None,
) -> TokenRecord | None:
    """Give an invitation its token. Return None if it has another one, or is no longer valid.

    The new token replaces the device's current one. For the same person, it takes over that one's ranches.
    """
    async with database.write() as connection:
        await lock_tokens(connection, None)
        records, current = await _fetch_state(connection, code_hash, current_token_hash)
        invited = [record for record in records if record.status == "invited"]
        if invited and current:
            if invitee is None:
                await _refuse_other_person(connection, InvitationState(invited, current))
            if invitee == "other_person":
                await end_sign_ins(connection, current)
                current = []
        if invited:
            await _activate_rows(connection, invited, token_hash, device_name, current)
        accepted = await fetch_tokens(
            connection, "invitation_hash = $1 AND token_hash = $2", code_hash, token_hash
        )
    return accepted[0] if accepted else None


async def _fetch_state(
    connection: Connection, code_hash: bytes, current_token_hash: bytes | None
) -> InvitationState:
    return InvitationState(
        await fetch_tokens(connection, "invitation_hash = $1", code_hash),
        await fetch_tokens(connection, IS_SIGNED_IN, current_token_hash),
    )


async def _refuse_other_person(connection: Connection, state: InvitationState) -> None:
    """Sending the current token claims the invitation for its person. Anything contrary needs a decision."""
    if state.is_same_person:
        return
    invited = state.invited[0]
    is_new = await _is_for_new_person(connection, invited)
    invited_ranch_ids = {record.ranch_id for record in state.invited}
    for own in state.current:
        is_replaced = own.ranch_id in invited_ranch_ids and not (is_new and own.role == invited.role)
        if is_replaced or own.name != invited.name:
            message = (
                f"the invitation is for {invited.name} ({invited.role}), and this device is signed in as "
                f"{own.name} ({own.role}); set confirm_same_person or confirm_person_change"
            )
            raise ConflictError(
                message,
                "person_change",
                name=invited.name,
                role=invited.role,
                current_name=own.name,
                current_role=own.role,
            )


async def _is_for_new_person(connection: Connection, invited: TokenRecord) -> bool:
    return len(await fetch_tokens(connection, "membership_id = $1", invited.membership_id)) == 1


async def _activate_rows(
    connection: Connection,
    invited: list[TokenRecord],
    token_hash: bytes,
    device_name: str | None,
    current: list[TokenRecord],
) -> None:
    # A token that was not made from an invitation can also be in use elsewhere, so it stays valid.
    replaced = [record for record in current if record.invitation_expires_at]
    invited_ids = [record.id for record in invited]
    await connection.execute(
        """UPDATE tokens SET token_hash = $2, device_name = coalesce($3, device_name), device_id = $4
        WHERE token_id = ANY ($1)""",
        invited_ids,
        token_hash,
        device_name,
        (replaced or invited)[0].device_id,
    )
    if current:
        admitted = await fetch_tokens(connection, "token_id = ANY ($1)", invited_ids)
        await complete_revocations(connection, admitted, current)
        if await _is_for_new_person(connection, invited[0]):
            await _join_person(connection, invited[0], current)
    accepted = await fetch_tokens(connection, "token_id = ANY ($1)", invited_ids)
    await end_signed_out_rows(connection, accepted)
    for record in accepted:
        await log_token_changes(connection, record.id, "invitation_accepted", [record])
    ranch_ids = {record.ranch_id for record in invited}
    await end_sign_ins(connection, [record for record in replaced if record.ranch_id in ranch_ids])
    further = [record for record in current if record.ranch_id not in ranch_ids]
    await (_move_tokens if replaced else _copy_tokens)(connection, further, accepted[0])


async def _join_person(connection: Connection, invited: TokenRecord, current: list[TokenRecord]) -> None:
    """Give the invitation of a new person to the person who is signed in.

    If they are already a member, the membership continues with the invitation's role. It stays separate if
    only their other devices hold it, or if none does and it has another name, because the owner of any of
    their ranches can have made this device.
    """
    held = next((record for record in current if record.ranch_id == invited.ranch_id), None)
    member = held or await fetch_member(connection, invited.ranch_id, current[0].person_id)
    if member is None or not member.grants_access:
        query = "UPDATE tokens SET person_id = $2 WHERE token_id = $1"
        await connection.execute(query, invited.id, current[0].person_id)
        return
    condition = "membership_id = $1 AND get_token_status(tokens) IN ('active', 'invited')"
    if not held and (
        not is_same_name(member.name, invited.name)
        or await fetch_tokens(connection, condition, member.membership_id)
    ):
        return
    await connection.execute(
        "UPDATE tokens SET person_id = $2, membership_id = $3, name = $4 WHERE token_id = $1",
        invited.id,
        member.person_id,
        member.membership_id,
        (held or invited).name,
    )
    query = "UPDATE destinations SET membership_id = $2 WHERE membership_id = $1"
    await connection.execute(query, invited.membership_id, member.membership_id)
    if member.role != invited.role:
        query = "UPDATE tokens SET expires_at = least(expires_at, $2) WHERE membership_id = $1"
        await connection.execute(query, member.membership_id, invited.expires_at)
        await change_role(connection, member, invited.role, invited.id)


async def _move_tokens(connection: Connection, records: Sequence[TokenRecord], accepted: TokenRecord) -> None:
    """A secret never gains a ranch, because somebody in its first ranch may know it."""
    await connection.execute(
        """UPDATE tokens SET token_hash = (SELECT token_hash FROM tokens WHERE token_id = $2)
        WHERE token_id = ANY ($1)""",
        [record.id for record in records],
        accepted.id,
    )


async def _copy_tokens(connection: Connection, records: Sequence[TokenRecord], accepted: TokenRecord) -> None:
    """Each copy is revoked together with its original.

    No code has its `invitation_hash`, because the invitation can have a revoked row for the same ranch.
    """
    rows = await connection.fetch(
        f"""INSERT INTO tokens (
            ranch_id, person_id, membership_id, name, role, expires_at, created_by,
            token_hash, invitation_hash, invitation_expires_at, device_id, device_name
        )
        SELECT old.ranch_id, old.person_id, old.membership_id, old.name, old.role, old.expires_at,
            old.token_id, new.token_hash, sha256(new.token_hash), now(), new.device_id, new.device_name
        FROM tokens old, tokens new WHERE old.token_id = ANY ($1) AND new.token_id = $2
        RETURNING {TOKEN_COLUMNS}""",
        [record.id for record in records],
        accepted.id,
    )
    for record in (TokenRecord(*row) for row in rows):
        await log_token_changes(connection, record.created_by, "token_created", [record])
