"""Finds the primary among the hosts of a database URL."""

import asyncio
import time
from contextlib import suppress
from math import inf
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
RECONNECT_INTERVAL_S = 0.25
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
        self.primary: Primary | None = None  # The latest one, which may be closed.
        self.disk_full_at = -inf  # The monotonic time at which a primary last reported a full disk.
        self._discovery: asyncio.Task[Primary] | None = None
        self._next_discovery_time = 0.0
        self._urls = split_hosts(url)
        self._pool_size = pool_size
        # Each connection is paired with its idle timer.
        self._standbys: dict[str, tuple[Connection, asyncio.TimerHandle]] = {}

    async def close(self) -> None:
        if self._discovery:
            self._discovery.cancel()
            await asyncio.wait([self._discovery])
        if self.primary:
            self.primary.close()
        for url in list(self._standbys):
            if connection := self._take_standby_connection(url):
                connection.terminate()

    async def get_primary(self) -> Primary:
        """Return the open primary. Without one, concurrent callers share a search."""
        if self.primary and self.primary.is_open:
            return self.primary
        if self._discovery is None or self._discovery.done():
            self._discovery = asyncio.create_task(self._replace_primary())
            # Retrieve the exception even if every caller has timed out, so that asyncio does not log it.
            self._discovery.add_done_callback(lambda task: task.cancelled() or task.exception())
        return await asyncio.shield(self._discovery)

    async def _replace_primary(self) -> Primary:
        if self.primary:
            self.primary.close()
        await asyncio.sleep(max(0.0, self._next_discovery_time - time.monotonic()))
        self._next_discovery_time = time.monotonic() + RECONNECT_INTERVAL_S
        self.primary = await self._find_primary()
        return self.primary

    async def _find_primary(self) -> Primary:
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
