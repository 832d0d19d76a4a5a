"""Binds a database to its fleet key, and records the public keys that have signed its proofs."""

import hmac

from cuesta.deploy.encryption import derive_backup_recipient
from cuesta.protocol.tags import ReceiptKind, derive_collar_key, verify_receipt_tag
from cuesta.storage.connection.database import BULK_TIMEOUT_S, Connection, Database
from cuesta.storage.errors import BackupError, SchemaError
from cuesta.storage.plans.versions import fetch_assignments

SAMPLED_COLLAR_COUNT = 100


class FleetKeyError(SchemaError):
    def __init__(self) -> None:
        super().__init__(
            "CUESTA_FLEET_KEY is not the fleet key of this data, so no collar would accept a fence; "
            "use the key of the deployment that wrote it (fleet_key in its secrets.json)"
        )


def compute_fingerprint(fleet_key: bytes) -> bytes:
    return hmac.digest(fleet_key, b"cuesta fleet key fingerprint", "sha256")


async def register_keys(database: Database, fleet_key: bytes, public_key: str) -> None:
    """Record a node's keys, or raise FleetKeyError."""
    query = """SELECT FROM installation, signing_keys
        WHERE fleet_key_fingerprint = $1 AND public_key = $2 AND backup_recipient IS NOT NULL"""
    if not await database.fetch(query, compute_fingerprint(fleet_key), public_key):
        async with database.write(BULK_TIMEOUT_S) as connection:
            await verify_fleet_key(connection, fleet_key)
            await connection.execute(
                "INSERT INTO signing_keys VALUES ($1) ON CONFLICT DO NOTHING", public_key
            )


async def list_public_keys(database: Database) -> list[str]:
    """Return the latest first."""
    rows = await database.fetch("SELECT public_key FROM signing_keys ORDER BY first_used_at DESC")
    return [row[0] for row in rows]


async def verify_fleet_key(connection: Connection, fleet_key: bytes) -> None:
    """Data without a fingerprint takes that of `fleet_key`, unless its receipts contradict the key."""
    fingerprint = compute_fingerprint(fleet_key)
    stored = await connection.fetchval("SELECT fleet_key_fingerprint FROM installation FOR UPDATE")
    if stored is None and await _matches_receipts(connection, fleet_key):
        await connection.execute("UPDATE installation SET fleet_key_fingerprint = $1", fingerprint)
    elif stored != fingerprint:
        raise FleetKeyError
    await connection.execute(
        "UPDATE installation SET backup_recipient = $1", derive_backup_recipient(fleet_key)
    )


async def find_backup_recipient(connection: Connection, fleet_key: bytes | None) -> str:
    """Return the public key for a backup: that of `fleet_key`, or else the one that nodes recorded."""
    # The schemas of earlier releases lack these columns.
    [(fingerprint, recipient)] = await connection.fetch(
        """SELECT (fields ->> 'fleet_key_fingerprint')::bytea, fields ->> 'backup_recipient'
        FROM installation, to_jsonb(installation) AS fields"""
    )
    if fleet_key is not None:
        if fingerprint not in (None, compute_fingerprint(fleet_key)):
            raise FleetKeyError
        return derive_backup_recipient(fleet_key)
    if recipient is None:
        raise BackupError(
            "no node of this release has run on the database, so it has no key to encrypt the backup with; "
            "set CUESTA_FLEET_KEY"
        )
    return str(recipient)


async def _matches_receipts(connection: Connection, fleet_key: bytes) -> bool:
    """One valid tag suffices, because other collars may have had a key of their own at the time."""
    rows = await connection.fetch(
        """
        SELECT c.dev_eui, r.kind, r.tag, r.ranch_id, r.version
        FROM collars c, LATERAL (
            SELECT * FROM receipts WHERE dev_eui = c.dev_eui ORDER BY version DESC LIMIT 1
        ) r
        JOIN versions v USING (ranch_id, version)
        WHERE c.key IS NULL LIMIT $1
        """,
        SAMPLED_COLLAR_COUNT,
    )
    assignments = await fetch_assignments(connection, {(row["ranch_id"], row["version"]) for row in rows})
    for dev_eui, kind, tag, ranch_id, version in rows:
        key = derive_collar_key(fleet_key, dev_eui)
        forms = assignments[ranch_id, version].list_forms()
        if any(verify_receipt_tag(ReceiptKind(kind), key, dev_eui, form, tag) for form in forms):
            return True
    return not rows
