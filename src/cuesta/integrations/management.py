"""Opens an application through its network server's adapter, which is imported on demand."""

import contextlib
from collections.abc import AsyncIterator

from cuesta.integrations.application import MANAGEMENT_TIMEOUT_S, Application, ServerAccess
from cuesta.integrations.dialect import Dialect


@contextlib.asynccontextmanager
async def open_application(access: ServerAccess, application_id: str) -> AsyncIterator[Application]:
    if access.dialect == Dialect.TTS:
        from cuesta.integrations.tts.api import RetryingTtsApi
        from cuesta.integrations.tts.application import TtsApplication

        async with contextlib.aclosing(RetryingTtsApi(access.url, access.key, MANAGEMENT_TIMEOUT_S)) as tts:
            yield TtsApplication(tts, application_id)
    else:
        from cuesta.integrations.chirpstack.api import ChirpStackApi
        from cuesta.integrations.chirpstack.application import ChirpStackApplication

        async with contextlib.aclosing(
            ChirpStackApi(access.url, access.key, MANAGEMENT_TIMEOUT_S)
        ) as chirpstack:
            yield ChirpStackApplication(chirpstack, application_id, access.broker_url)
