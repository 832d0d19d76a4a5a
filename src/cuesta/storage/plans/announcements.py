"""Records of which unfenced animals each change has warned."""

from collections import defaultdict
from collections.abc import Collection, Iterable

from cuesta.risk.warnings import UNFENCED_CODES, Finding
from cuesta.storage.connection.database import Connection
from cuesta.storage.ranches.transactions import LockedRanch


async def record_announcements(ranch: LockedRanch, change_id: str, findings: Iterable[Finding]) -> None:
    move_keys: defaultdict[frozenset[str], set[int]] = defaultdict(set)
    for each in findings:
        if each.risk.code in UNFENCED_CODES and each.move and each.dev_euis:
            move_keys[each.dev_euis].add(each.move.key)
    if move_keys:
        await ranch.connection.executemany(
            "INSERT INTO announced_risks VALUES ($1, $2, $3, string_to_array($4, ','))",
            [(change_id, ranch.ranch_id, keys, ",".join(dev_euis)) for dev_euis, keys in move_keys.items()],
        )


async def list_announced_collars(
    connection: Connection, ranch_id: str, move_key: int, dev_euis: Collection[str]
) -> set[str]:
    """Return those of `dev_euis` for which a change warned that the move `move_key` leaves them unfenced."""
    rows = await connection.fetch(
        "SELECT dev_euis FROM announced_risks WHERE ranch_id = $1 AND $2 = ANY (move_keys)",
        ranch_id,
        move_key,
    )
    return {dev_eui for row in rows for dev_eui in row["dev_euis"]}.intersection(dev_euis)
