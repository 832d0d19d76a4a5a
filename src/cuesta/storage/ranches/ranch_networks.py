"""Moves a ranch between networks. Until the move ends, the previous one serves the collars that it has."""

from cuesta.storage.connection.database import Connection, get_changed_ranch_ids
from cuesta.storage.errors import ConflictError, InvalidInputError


async def move_ranch(connection: Connection, ranch_id: str, network_id: str | None, ends_move: bool) -> None:
    """None keeps the network. A ranch without collars needs no previous one."""
    [(current_id, previous_id, has_collars)] = await connection.fetch(
        """SELECT network_id, previous_network_id, EXISTS (SELECT FROM collars WHERE ranch_id = $1)
        FROM ranches WHERE ranch_id = $1 FOR NO KEY UPDATE""",
        ranch_id,
    )
    network_id = network_id or current_id
    if network_id != current_id:
        query = "SELECT true FROM networks WHERE network_id = $1 FOR KEY SHARE"
        if not await connection.fetchval(query, network_id):
            raise InvalidInputError(f"network_id: network {network_id!r} does not exist", "unknown_network")
        if previous_id not in (None, network_id) and not ends_move:
            raise ConflictError(
                f"ranch {ranch_id!r} is still moving from network {previous_id!r}; "
                "first end that move by setting previous_network_id to null",
                "move_in_progress",
            )
        previous_id = current_id if has_collars else None
    elif not (ends_move and previous_id):
        return
    await connection.execute(
        """UPDATE ranches SET network_id = $2, previous_network_id = $3, revision = revision + 1
        WHERE ranch_id = $1""",
        ranch_id,
        network_id,
        None if ends_move else previous_id,
    )
    get_changed_ranch_ids(connection).add(ranch_id)
