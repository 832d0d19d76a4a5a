"""Checks and records the keys that a request gives to collars."""

from collections.abc import Sequence
from operator import itemgetter

from cuesta.domain.collar_keys import KeyConsent, is_placeholder_key
from cuesta.storage.connection.batches import iterate_batches
from cuesta.storage.connection.database import Connection
from cuesta.storage.errors import ConflictError, ForbiddenError, InvalidInputError
from cuesta.storage.operations.collar_rows import Registration
from cuesta.storage.people.access_log import NewEntry, append_entries
from cuesta.storage.ranches.transactions import LockedRanch

_MAX_LISTED_COLLAR_COUNT = 10


async def admit_keys(
    ranch: LockedRanch, author: str, registrations: Sequence[Registration], consent: KeyConsent
) -> None:
    """Call this before the rows are written. An active collar may always keep its key."""
    dev_euis = {registration.dev_eui for registration in registrations}
    rows = await ranch.connection.fetch(
        """SELECT dev_eui, key, retired_at FROM collars
        WHERE ranch_id = $1 AND (key IS NOT NULL OR dev_eui = ANY (string_to_array($2, ',')))""",
        ranch.ranch_id,
        ",".join(dev_euis),
    )
    stored_keys = {row["dev_eui"]: row["key"] for row in rows}
    new_keys = {
        registration.dev_eui: registration.key
        for registration in registrations
        if registration.key and registration.key != stored_keys.get(registration.dev_eui)
    }
    # A collar that was registered under a mistyped DevEUI is retired, and its key is then free again.
    holders = {
        key: dev_eui for dev_eui, key, retired_at in rows if not retired_at and dev_eui not in new_keys
    }
    returning_keys = {
        dev_eui: key for dev_eui, key, retired_at in rows if key and retired_at and dev_eui in dev_euis
    }
    async for batch in iterate_batches(sorted((returning_keys | new_keys).items(), key=itemgetter(1))):
        for dev_eui, key in batch:
            _check_new_key(dev_eui, key, holders.setdefault(key, dev_eui))
        await _check_other_ranches(ranch, batch)
    if changed_dev_euis := sorted(stored_keys.keys() & new_keys.keys()):
        _check_consent(changed_dev_euis[0], consent)
        entries = [
            NewEntry(ranch.ranch_id, author, "key_changed", dev_eui, {}) for dev_eui in changed_dev_euis
        ]
        await append_entries(ranch.connection, entries)


async def admit_transferred_key(new_ranch: LockedRanch, dev_eui: str) -> None:
    [(key, retired_at, holder)] = await new_ranch.connection.fetch(
        """SELECT key, retired_at, (
            SELECT dev_eui FROM collars WHERE ranch_id = $1 AND retired_at IS NULL AND key = c.key LIMIT 1
        ) FROM collars c WHERE dev_eui = $2""",
        new_ranch.ranch_id,
        dev_eui,
    )
    _check_sole_holder(dev_eui, holder or dev_eui)
    if key and retired_at:
        await _check_other_ranches(new_ranch, [(dev_eui, key)])


async def describe_shared_keys(connection: Connection) -> list[str]:
    """Return a problem for each key of several active collars. It names all ranches, and no key."""
    rows = await connection.fetch(
        """SELECT count(*), (array_agg(format('%s (%s)', dev_eui, ranch_id) ORDER BY dev_eui))[:$1]
        FROM collars WHERE key IS NOT NULL AND retired_at IS NULL
        GROUP BY key HAVING count(*) > 1 ORDER BY min(dev_eui)""",
        _MAX_LISTED_COLLAR_COUNT,
    )
    return [f"{count} collars share one key, among them {', '.join(names)}" for count, names in rows]


async def _check_other_ranches(ranch: LockedRanch, keys: Sequence[tuple[str, bytes]]) -> None:
    """`keys` are pairs of a DevEUI and its new key. The refusal names nothing of the other ranch.

    Wait for any transaction that checks one of the keys. Their ascending order prevents a deadlock.
    """
    dev_euis, values = zip(*keys, strict=True)
    await ranch.connection.execute("INSERT INTO key_claims SELECT sha256(unnest($1::bytea[]))", values)
    await ranch.connection.execute("DELETE FROM key_claims")  # No other transaction's rows are visible.
    dev_eui = await ranch.connection.fetchval(
        """SELECT new.dev_eui FROM unnest($2::text[], $3::bytea[]) AS new (dev_eui, key)
        WHERE EXISTS (
            SELECT FROM collars c
            WHERE c.key = new.key AND c.ranch_id <> $1 AND c.dev_eui <> new.dev_eui AND retired_at IS NULL
            OFFSET 0
        ) LIMIT 1""",
        ranch.ranch_id,
        dev_euis,
        values,
    )
    if dev_eui:
        message = f"collar {dev_eui} has the same key as a collar of another ranch; each needs its own"
        raise InvalidInputError(message, "duplicate_key", dev_eui=dev_eui)


def _check_new_key(dev_eui: str, key: bytes, first_holder: str) -> None:
    if is_placeholder_key(key):
        message = f"the key of collar {dev_eui} is a placeholder, which anyone can guess"
        raise InvalidInputError(message, "placeholder_key", dev_eui=dev_eui)
    _check_sole_holder(dev_eui, first_holder)


def _check_sole_holder(dev_eui: str, first_holder: str) -> None:
    if first_holder != dev_eui:
        message = f"collars {first_holder} and {dev_eui} have the same key; each needs its own"
        raise InvalidInputError(message, "duplicate_key", dev_eui=dev_eui)


def _check_consent(dev_eui: str, consent: KeyConsent) -> None:
    if not consent.is_owner:
        message = f"changing the key of collar {dev_eui} requires the role owner"
        raise ForbiddenError(message, "key_change_forbidden", dev_eui=dev_eui)
    if not consent.is_confirmed:
        message = (
            f"the key of collar {dev_eui} would change, and it gets no fence unless it holds the new one; "
            "confirm_key_change is not set"
        )
        raise ConflictError(message, "key_change", dev_eui=dev_eui)
