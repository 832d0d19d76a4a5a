"""Sends multicast frames at absolute times through each ranch's network.

The Things Stack accepts them through its API. ChirpStack's API cannot time a frame, so they go to the
gateways through its MQTT broker (journal/timed-multicast.md). A frame is never retried, because its window is
seconds away.
"""

from collections.abc import Mapping
from math import inf
from typing import Protocol

from cuesta.integrations.broker_address import validate_broker_url
from cuesta.integrations.dialect import Dialect, validate_base_url
from cuesta.integrations.errors import MulticastUnsupportedError
from cuesta.integrations.ranch_urls import RanchUrls
from cuesta.lorawan.multicast import MulticastFrame, MulticastSession
from cuesta.lorawan.regions import REGIONS, RegionName

_MISSING_URL_REASONS = {
    Dialect.TTS: "CUESTA_NETWORK_SERVER_URL is not set",
    Dialect.CHIRPSTACK: "ChirpStack's API cannot time a frame, and CUESTA_GATEWAY_BROKER_URL is not set",
}


class MulticastApi(Protocol):
    async def ensure_session(self, session: MulticastSession) -> None: ...

    async def delete_session(self, session: MulticastSession) -> None: ...

    async def send_frame(self, frame: MulticastFrame) -> None: ...

    async def aclose(self) -> None: ...


class MulticastClient:
    """`url` and `ranch_urls` address The Things Stack, and the broker URLs ChirpStack's gateways.

    `timeout_s` applies to each request. The constructor raises ValueError for an invalid URL. Connections are
    opened on first use. Each coroutine raises MulticastUnsupportedError if a URL or a right is missing.
    """

    def __init__(
        self,
        dialect: Dialect,
        url: str | None,
        ranch_urls: Mapping[str, str],
        key: str,
        timeout_s: float,
        *,
        region: RegionName,
        broker_url: str | None,
        ranch_broker_urls: Mapping[str, str],
        max_eirp_dbm: float = inf,
    ) -> None:
        self._dialect = dialect
        if dialect == Dialect.TTS:
            self._urls = RanchUrls(url, ranch_urls, validate_base_url)
        else:
            self._urls = RanchUrls(broker_url, ranch_broker_urls, validate_broker_url)
        self._key = key
        self._timeout_s = timeout_s
        self._region = REGIONS[region]
        self._max_eirp_dbm = max_eirp_dbm
        self._apis: dict[str, MulticastApi] = {}  # The key is the URL.

    def get_unsupported_reason(self, ranch_id: str) -> str | None:
        """Return why the configuration rules out group frames on this ranch, or None if it does not."""
        return None if self._urls.get_url(ranch_id) else _MISSING_URL_REASONS[self._dialect]

    async def ensure_session(self, ranch_id: str, session: MulticastSession) -> None:
        """Prepare the network for frames of `session`. This is idempotent, also between nodes."""
        await self._get_api(ranch_id).ensure_session(session)

    async def delete_session(self, ranch_id: str, session: MulticastSession) -> None:
        """Remove whatever `ensure_session` has created. This is idempotent."""
        await self._get_api(ranch_id).delete_session(session)

    async def send_frame(self, ranch_id: str, frame: MulticastFrame) -> None:
        """Return once the network has accepted `frame`. It may still drop the frame without notice.

        After NetworkServerUnavailableError the frame may be transmitted, and after any other
        NetworkServerError it is not. NotFoundError means that the session must be ensured again.
        """
        await self._get_api(ranch_id).send_frame(frame)

    async def aclose(self) -> None:
        while self._apis:
            _, api = self._apis.popitem()
            await api.aclose()

    def _get_api(self, ranch_id: str) -> MulticastApi:
        url = self._urls.get_url(ranch_id)
        if url is None:
            raise MulticastUnsupportedError(_MISSING_URL_REASONS[self._dialect])
        if url not in self._apis:
            self._apis[url] = self._open_api(url)
        return self._apis[url]

    def _open_api(self, url: str) -> MulticastApi:
        if self._dialect == Dialect.TTS:
            from cuesta.integrations.tts.multicast_api import TtsMulticastApi

            return TtsMulticastApi(url, self._key, self._timeout_s)
        from cuesta.integrations.chirpstack.multicast_api import ChirpStackMulticastApi

        return ChirpStackMulticastApi(url, self._region, self._max_eirp_dbm, self._timeout_s)
