"""Merges rows of the database that a restore replaces into the restored tables."""

from typing import NamedTuple

from cuesta.storage.connection.database import Connection
from cuesta.storage.ranches.ranch_records import COOPERATIVE_ID

# A row that an earlier restore has suspended is only as recent as that restore's backup.
IS_UNSUSPENDED = "replaced.is_suspended IS NOT TRUE"


class ReplacedRows(NamedTuple):
    content: str = "[]"  # A JSON array. The rows of an earlier schema lack some columns.
    adds_rows: bool = False  # The rows that the backup lacks are kept too, if their ranch still exists.

    async def merge_into_table(
        self, connection: Connection, table: str, key_columns: list[str], condition: str = "true"
    ) -> list[str]:
        """Overwrite each `restored` row that meets the SQL `condition` with its `replaced` row.

        Return the keys of the overwritten and added rows, with "/" between the values of `key_columns`.
        """
        columns = await connection.fetchval(
            """SELECT array_agg(attname) FROM pg_attribute
            WHERE attrelid = $1::text::regclass AND $2::text::jsonb -> 0 ? attname""",
            table,
            self.content,
        )
        if not columns:
            return []
        names, values = ", ".join(columns), _qualify_columns("replaced", columns)
        key = _qualify_columns("restored", key_columns)
        rows = await connection.fetch(
            f"""
            WITH replaced AS (SELECT * FROM json_populate_recordset(NULL::{table}, $1::text::json)),
            overwritten AS (
                UPDATE {table} restored SET ({names}) = ({values}) FROM replaced
                WHERE ({key}) = ({_qualify_columns("replaced", key_columns)}) AND {condition}
                RETURNING concat_ws('/', {key})
            ), added AS (
                INSERT INTO {table} AS restored ({names}) SELECT {values} FROM replaced
                WHERE $2 AND (
                    ranch_id IS NULL OR ranch_id = '{COOPERATIVE_ID}'
                    OR ranch_id IN (SELECT ranch_id FROM ranches)
                )
                ON CONFLICT DO NOTHING RETURNING concat_ws('/', {key})
            )
            TABLE overwritten UNION TABLE added
            """,
            *self,
        )
        return [row[0] for row in rows]


NO_ROWS = ReplacedRows()


def _qualify_columns(alias: str, columns: list[str]) -> str:
    return ", ".join(f"{alias}.{column}" for column in columns)
