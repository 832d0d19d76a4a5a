"""Finds the primary among the hosts of a database URL."""

import asyncio
from contextlib import suppress
from urllib.parse import urlsplit

import asyncpg

from cuesta.storage.connection.primary import (
    CONNECT_TIMEOUT_S,
    SERVER_ERRORS,
    Connection,
    Primary,
    describe_error,
    open_connection,
)
from cuesta.storage.errors import StoreUnavailableError

RETRY_INTERVAL_S = 0.5
STANDBY_IDLE_TIMEOUT_S = 2.0


def split_hosts(url: str) -> dict[str, str]:
    """Return a single-host URL for each host of `url`, by host.

    asyncpg tries the hosts of one URL in sequence, and never gets past a suspended one.
    """
    parts = urlsplit(url)
    if parts.scheme not in ("postgresql", "postgres"):
        raise ValueError("the database URL must start with postgresql://")
    credentials, separator, hosts = parts.netloc.rpartition("@")
    return {
        host: url.replace(f"//{parts.netloc}", f"//{credentials}{separator}{host}", 1)
        for host in hosts.split(",")
    }


class PrimaryFinder:
    """Polls each standby on one connection. New ones would take the CPU that a failover needs."""

    def __init__(self, url: str, pool_size: int) -> None:
        self._urls = split_hosts(url)
        self._pool_size = pool_size
        # Each connection is paired with its idle timer.
        self._standbys: dict[str, tuple[Connection, asyncio.TimerHandle]] = {}

    def close(self) -> None:
        for url in list(self._standbys):
            if connection := self._take_standby_connection(url):
                connection.terminate()

    async def find_primary(self) -> Primary:
        """Try all hosts concurrently, and return the first that passes a barrier.

        A host that refuses is tried again until all have failed, so that a silent one hides no promotion.
        """
        failures: dict[str, str] = {}
        all_failed = asyncio.Event()

        async def try_host(host: str) -> Primary | None:
            while not all_failed.is_set():
                try:
                    return await self._open_primary(self._urls[host])
                except (*SERVER_ERRORS, asyncpg.PostgresError, ValueError) as error:
                    failures[host] = f"{host}: {describe_error(error)}"
                if len(failures) == len(self._urls):
                    all_failed.set()
                with suppress(TimeoutError):
                    await asyncio.wait_for(all_failed.wait(), RETRY_INTERVAL_S)
            return None

        attempts = [asyncio.create_task(try_host(host)) for host in self._urls]
        primary = None
        try:
            for next_attempt in asyncio.as_completed(attempts):
                if primary := await next_attempt:
                    return primary
        finally:
            for attempt in attempts:
                attempt.cancel()
            for result in await asyncio.gather(*attempts, return_exceptions=True):
                if isinstance(result, Primary) and result is not primary:
                    result.close()
        reasons = "; ".join(sorted(failures.values()))
        raise StoreUnavailableError(f"no database primary is available ({reasons})")

    async def _open_primary(self, url: str) -> Primary:
        control = self._take_standby_connection(url) or await open_connection(url)
        try:
            async with asyncio.timeout(CONNECT_TIMEOUT_S):
                is_standby = await control.fetchval("SELECT pg_is_in_recovery()")
        except BaseException:
            control.terminate()
            raise
        if is_standby:
            timer = asyncio.get_running_loop().call_later(STANDBY_IDLE_TIMEOUT_S, control.terminate)
            self._standbys[url] = control, timer
            raise ConnectionError("the server is a standby")
        primary = Primary(url, control, self._pool_size)
        try:
            await primary.wait_for_replication()
        except BaseException:
            primary.close()
            raise
        return primary

    def _take_standby_connection(self, url: str) -> Connection | None:
        if url not in self._standbys:
            return None
        connection, timer = self._standbys.pop(url)
        timer.cancel()
        return None if connection.is_closed() else connection
