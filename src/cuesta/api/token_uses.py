"""Records the last use of tokens in batches. When all consoles reconnect, each has a use to record."""

from cuesta.service.runtime.tasks import BackgroundTasks
from cuesta.storage.connection.database import Database
from cuesta.storage.people import tokens


class TokenUses:
    def __init__(self) -> None:
        self._token_ids: set[str] = set()
        self._is_writing = False

    def record_use(self, database: Database, tasks: BackgroundTasks, token_id: str) -> None:
        self._token_ids.add(token_id)
        if not self._is_writing:
            self._is_writing = True
            tasks.start(self._write_uses(database))

    async def _write_uses(self, database: Database) -> None:
        """After a failure, the token's next request records its use again."""
        try:
            while self._token_ids:
                token_ids, self._token_ids = self._token_ids, set()
                await tokens.record_uses(database, token_ids)
        finally:
            self._is_writing = False
