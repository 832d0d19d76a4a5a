"""What a change of access ends and leaves. A dry run makes the same change, and rolls it back."""

from collections.abc import AsyncIterator, Iterable, Sequence
from contextlib import asynccontextmanager
from dataclasses import dataclass, field
from typing import Literal, NamedTuple

from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.people.entitlement import HAS_ACCESS, IS_UNASSIGNED, IS_WITHHELD
from cuesta.storage.people.tokens import TokenRecord, fetch_tokens, lock_tokens

ConsequenceCode = Literal[
    "last_owner",
    "last_manager",
    "ranches_ended",
    "staff_role_ended",
    "revocation_requested",
    "devices_ended",
    "invitations_ended",
    "tokens_ended",
    "unlisted_ranches_ended",
    "notifications_ended",
    "notifications_withheld",
    "shared_notifications_continue",
    "invited_people_remain",
    "other_ranches_remain",
    "staff_role_remains",
]


class Actor(NamedTuple):
    """Who changes access. The default is the administrator."""

    token_id: str | None = None
    # The caller is told only of these ranches, where None is the staff. The default is all of them.
    visible_ranch_ids: frozenset[str | None] | None = None
    is_dry_run: bool = False

    def may_see(self, record: TokenRecord) -> bool:
        return self.visible_ranch_ids is None or record.ranch_id in self.visible_ranch_ids


ADMINISTRATOR = Actor()


@dataclass
class Consequences:
    ended_tokens: list[TokenRecord] = field(default_factory=list)
    # Each value has the names of people, devices, destinations or ranches. An unnamed device is None.
    names_by_code: dict[ConsequenceCode, list[str | None]] = field(default_factory=dict)


@asynccontextmanager
async def change_access(database: Database, actor: Actor) -> AsyncIterator[Connection]:
    """Open a transaction that excludes every other change of tokens, because a device spans ranches."""
    async with database.write() as connection:
        await lock_tokens(connection, None)
        await connection.execute("SAVEPOINT access_change")
        yield connection
        if actor.is_dry_run:
            await connection.execute("ROLLBACK TO access_change")


async def describe_change(
    connection: Connection, actor: Actor, selected: Sequence[TokenRecord], ended: Sequence[TokenRecord]
) -> Consequences:
    """Call after the change. `selected` are the rows that the request named. Both lists precede it."""
    visible = [record for record in ended if actor.may_see(record)]
    device_ids = {record.device_id for record in selected}
    membership_ids = {record.membership_id for record in selected}
    further = [record for record in visible if record.device_id not in device_ids]
    own_devices = {record.device_id: record for record in further if record.membership_id in membership_ids}
    others = [record for record in further if record.device_id not in own_devices]
    invited = await fetch_tokens(
        connection,
        "created_by = ANY ($1) AND membership_id <> ALL ($2) AND get_token_status(tokens) = 'active'",
        [record.id for record in (*selected, *visible)],
        membership_ids,
    )
    names_by_code: dict[ConsequenceCode, list[str | None]] = {
        "devices_ended": [record.device_name for record in own_devices.values()],
        "invitations_ended": _list_names(record for record in others if record.status == "invited"),
        "tokens_ended": _list_names(record for record in others if record.status == "active"),
        "invited_people_remain": _list_names(filter(actor.may_see, invited)),
        **await _describe_destinations(connection, visible),
    }
    consequences = Consequences(visible, {code: names for code, names in names_by_code.items() if names})
    if len(visible) < len(ended):
        consequences.names_by_code["unlisted_ranches_ended"] = []
    changed = [record for record in (*selected, *visible) if actor.may_see(record)]
    unmanaged = await _list_unmanaged_scopes(connection, changed)
    add_scopes(consequences, unmanaged, "last_owner", "last_manager")
    return consequences


def add_scopes(
    consequences: Consequences,
    records: Sequence[TokenRecord],
    ranch_code: ConsequenceCode,
    staff_code: ConsequenceCode,
) -> None:
    """Report the ranches of `records` under `ranch_code`, and the staff as `staff_code`."""
    if ranch_names := {record.ranch_id: record.ranch_name for record in records if record.ranch_id}:
        consequences.names_by_code[ranch_code] = list(ranch_names.values())
    if any(record.ranch_id is None for record in records):
        consequences.names_by_code[staff_code] = []


def _list_names(records: Iterable[TokenRecord]) -> list[str | None]:
    return list({record.membership_id: record.name for record in records}.values())


async def _list_unmanaged_scopes(connection: Connection, changed: Sequence[TokenRecord]) -> list[TokenRecord]:
    """Return the former records of owners and managers whose ranch or staff now has none signed in."""
    roles = ["owner", "manager"]
    former = [
        record for record in changed if record.role in roles and record.status in ("active", "signed_out")
    ]
    remaining = await fetch_tokens(
        connection,
        "coalesce(ranch_id, '') = ANY ($1) AND role = ANY ($2) AND get_token_status(tokens) = 'active'",
        [record.ranch_id or "" for record in former],
        roles,
    )
    managed_ids = {record.ranch_id for record in remaining}
    return [record for record in former if record.ranch_id not in managed_ids]


async def _describe_destinations(
    connection: Connection, ended: Sequence[TokenRecord]
) -> dict[ConsequenceCode, list[str | None]]:
    """Name the destinations that a departure affects. One of the staff affects those of every ranch."""
    rows = await connection.fetch(
        f"""WITH departed AS (
            SELECT ranch_id, membership_id FROM tokens WHERE membership_id = ANY ($1)
            GROUP BY ranch_id, membership_id HAVING NOT bool_or(grants_access(tokens))
        )
        SELECT code, array_agg(name ORDER BY name) FROM destinations d, LATERAL (
            SELECT d.ranch_id IN (SELECT ranch_id FROM departed WHERE ranch_id IS NOT NULL) AS is_local
        ) AS scope, LATERAL (
            SELECT CASE
                WHEN NOT {HAS_ACCESS} AND membership_id IN (SELECT membership_id FROM departed)
                    THEN 'notifications_ended'
                WHEN {IS_WITHHELD} THEN 'notifications_withheld'
                WHEN is_local AND membership_id IS NULL AND NOT {IS_UNASSIGNED}
                    THEN 'shared_notifications_continue'
            END AS code, CASE WHEN is_local THEN '' ELSE d.ranch_id || '/' END || destination_id AS name
        ) AS effect
        WHERE url IS NOT NULL AND code IS NOT NULL
            AND (is_local OR EXISTS (SELECT FROM departed WHERE ranch_id IS NULL))
        GROUP BY code""",
        [record.membership_id for record in ended],
    )
    return {row[0]: row[1] for row in rows}
