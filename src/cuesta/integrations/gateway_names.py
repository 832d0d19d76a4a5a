"""Reads the names of gateways, which no webhook contains, from a network server's registry."""

import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable

from cuesta.integrations.application import MANAGEMENT_TIMEOUT_S, ServerAccess
from cuesta.integrations.dialect import Dialect
from cuesta.integrations.errors import NetworkServerError, NetworkServerUnavailableError


async def fetch_gateway_names(
    access: ServerAccess, gateway_ids: Iterable[str]
) -> dict[str, str | NetworkServerError]:
    """Return each gateway's name, or the server's refusal: a gateway may belong to someone else."""
    names: dict[str, str | NetworkServerError] = {}
    async with _open_registry(access) as fetch_name:
        for gateway_id in gateway_ids:
            try:
                names[gateway_id] = await fetch_name(gateway_id)
            except NetworkServerUnavailableError:
                raise
            except NetworkServerError as error:
                names[gateway_id] = error
    return names


@contextlib.asynccontextmanager
async def _open_registry(access: ServerAccess) -> AsyncIterator[Callable[[str], Awaitable[str]]]:
    if access.dialect == Dialect.TTS:
        from cuesta.integrations.tts.api import RetryingTtsApi

        async with contextlib.aclosing(RetryingTtsApi(access.url, access.key, MANAGEMENT_TIMEOUT_S)) as tts:
            yield tts.fetch_gateway_name
    else:
        from cuesta.integrations.chirpstack.api import ChirpStackApi

        async with contextlib.aclosing(ChirpStackApi(access.url, access.key, MANAGEMENT_TIMEOUT_S)) as api:
            yield api.fetch_gateway_name
