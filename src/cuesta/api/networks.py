"""Routes for networks."""

import hmac
import time
from collections.abc import Callable
from dataclasses import asdict
from typing import Annotated

from fastapi import Query, Response

from cuesta.api.access import MANAGER_ONLY, STAFF_ONLY, StaffCaller
from cuesta.api.attempts import KeyedAttempt
from cuesta.api.context import ApiContext, Context
from cuesta.api.route_class import create_router
from cuesta.domain.network_ids import DEFAULT_NETWORK_ID
from cuesta.integrations.broker_address import validate_broker_url
from cuesta.integrations.dialect import Dialect, validate_api_key, validate_base_url
from cuesta.integrations.reachability import find_access_problem
from cuesta.schema.base import NetworkId, Page
from cuesta.schema.networks import Network, NetworkHealth, NetworkRequest, NetworkSettings, SavedNetwork
from cuesta.service import networks
from cuesta.service.webhooks.sources import WEBHOOK_PREFIX, compute_digest
from cuesta.storage.errors import InvalidInputError
from cuesta.storage.networks import changes, records
from cuesta.storage.networks.records import NetworkNotFoundError, NetworkRecord
from cuesta.storage.networks.secrets import NetworkSecrets
from cuesta.storage.ranches.attempts import Attempt

router = create_router("networks", prefix="/networks")

_Verify = Annotated[bool, Query(description="Whether the server must accept the key at `url` now.")]


@router.get("", dependencies=STAFF_ONLY)
async def list_networks(context: Context) -> Page[Network]:
    """List all networks in one page, the default one first."""
    ranch_counts = await records.count_ranches(context.database)
    items = [_convert_network(network, ranch_counts) for network in (await _load_networks(context)).values()]
    return Page(items=items, next_cursor=None)


@router.get("/{network_id}", dependencies=STAFF_ONLY)
async def get_network(context: Context, network_id: NetworkId) -> Network:
    network = await _load_network(context, network_id)
    return _convert_network(network, await records.count_ranches(context.database))


@router.get("/{network_id}/health", dependencies=STAFF_ONLY)
async def get_network_health(context: Context, network_id: NetworkId) -> NetworkHealth:
    """Send the network's server a request that reads and changes nothing."""
    network = await _load_network(context, network_id)
    started_at = time.monotonic()
    problem = await find_access_problem(Dialect(network.delivery.network_server), network.url, network.key)
    status, detail = (f"wrong_{problem.field}", problem.detail) if problem else ("ok", None)
    values = {"status": status, "detail": detail, "response_time_s": time.monotonic() - started_at}
    return NetworkHealth.model_validate(values)


@router.put("/{network_id}", dependencies=MANAGER_ONLY, responses={201: {"model": SavedNetwork}})
async def put_network(
    context: Context,
    caller: StaffCaller,
    network_id: NetworkId,
    request: NetworkRequest,
    response: Response,
    attempt: KeyedAttempt,
    verify: _Verify = True,
    create_only: Annotated[bool, Query(description="Refuse to change an existing network.")] = False,
) -> SavedNetwork:
    """Create or replace a network. Every node uses it within a second."""
    changes.check_stored(network_id)
    secrets = _select_secrets(request, (await _load_networks(context)).get(network_id))
    settings = request.model_dump(include=set(NetworkSettings.model_fields))
    settings["url"] = _validate_field("url", validate_base_url, request.url)
    token = _derive_token(context, attempt)
    record = NetworkRecord(network_id, settings, secrets, (compute_digest(token.encode()),))
    _validate_field("region", lambda _: networks.build_network(record, context.settings.delivery).network_id)
    if verify and (
        problem := await find_access_problem(Dialect(request.dialect), settings["url"], secrets.key)
    ):
        raise _build_field_error(problem.field, problem.detail)
    record = await changes.save_network(
        context.database, context.settings.fleet_key, record, caller.name, attempt, create_only
    )
    saved = await _build_saved_network(context, record, token)
    response.status_code = 201 if saved.webhook_token else 200
    return saved


@router.delete("/{network_id}", dependencies=MANAGER_ONLY, status_code=204)
async def delete_network(
    context: Context, caller: StaffCaller, network_id: NetworkId, attempt: KeyedAttempt
) -> None:
    """Delete a network that no ranch uses."""
    await changes.delete_network(
        context.database, context.settings.fleet_key, network_id, caller.name, attempt
    )


@router.post("/{network_id}/webhook-tokens", dependencies=MANAGER_ONLY, status_code=201)
async def create_webhook_token(
    context: Context, caller: StaffCaller, network_id: NetworkId, attempt: KeyedAttempt
) -> SavedNetwork:
    """Create a webhook token. The previous one stays valid until it is revoked."""
    token = _derive_token(context, attempt)
    record = await changes.change_webhook_tokens(
        context.database,
        context.settings.fleet_key,
        network_id,
        compute_digest(token.encode()),
        caller.name,
        attempt,
    )
    return await _build_saved_network(context, record, token)


@router.delete("/{network_id}/webhook-tokens/previous", dependencies=MANAGER_ONLY, status_code=204)
async def revoke_previous_webhook_token(
    context: Context, caller: StaffCaller, network_id: NetworkId, attempt: KeyedAttempt
) -> None:
    await changes.change_webhook_tokens(
        context.database, context.settings.fleet_key, network_id, None, caller.name, attempt
    )


def _derive_token(context: ApiContext, attempt: Attempt) -> str:
    """All attempts of one request return the same token, so a lost response loses nothing."""
    return hmac.digest(
        context.settings.fleet_key, b"cuesta webhook token" + attempt.request_id, "sha256"
    ).hex()


def _select_secrets(request: NetworkRequest, stored: networks.Network | None) -> NetworkSecrets:
    """A stored key is never sent to another URL, where whoever chose that could read it."""
    key = request.key
    if key is None:
        if not stored or (stored.url, stored.delivery.network_server) != (
            request.url.rstrip("/"),
            request.dialect,
        ):
            raise _build_field_error("key", "a new network, url or dialect requires the key")
        key = stored.key
    broker_url = request.gateway_broker_url
    if broker_url is not None:
        if request.dialect != "chirpstack":
            raise _build_field_error("gateway_broker_url", "only ChirpStack has a gateway broker")
        _validate_field("gateway_broker_url", validate_broker_url, broker_url)
    elif stored and request.dialect == "chirpstack" and "gateway_broker_url" not in request.model_fields_set:
        broker_url = stored.broker_url
    return NetworkSecrets(_validate_field("key", validate_api_key, key), broker_url)


def _validate_field(field: str, validate: Callable[[str], str], value: str = "") -> str:
    try:
        return validate(value)
    except ValueError as error:
        raise _build_field_error(field, str(error)) from None


def _build_field_error(field: str, detail: str) -> InvalidInputError:
    return InvalidInputError(f"{field}: {detail}", "invalid_network", field=field)


async def _load_networks(context: ApiContext) -> dict[str, networks.Network]:
    """Return the settings as they were saved, without the effect of shared gateways."""
    _, stored = await records.load_networks(context.database, context.settings.fleet_key)
    return {DEFAULT_NETWORK_ID: networks.build_default_network(context.settings)} | {
        stored_network.network_id: networks.build_network(stored_network, context.settings.delivery)
        for stored_network in stored
    }


async def _load_network(context: ApiContext, network_id: str) -> networks.Network:
    if network := (await _load_networks(context)).get(network_id):
        return network
    raise NetworkNotFoundError(network_id)


async def _build_saved_network(context: ApiContext, record: NetworkRecord, token: str) -> SavedNetwork:
    network = networks.build_network(record, context.settings.delivery)
    is_new = compute_digest(token.encode()) in record.token_digests
    fields = dict(_convert_network(network, await records.count_ranches(context.database)))
    return SavedNetwork(**fields, webhook_token=token if is_new else None)


def _convert_network(network: networks.Network, ranch_counts: dict[str, tuple[int, int]]) -> Network:
    ranch_count, leaving_ranch_count = ranch_counts.get(network.network_id, (0, 0))
    return Network(
        **asdict(network.delivery),
        id=network.network_id,
        name=network.name or network.network_id,
        dialect=network.delivery.network_server,
        url=network.url,
        shared_gateways=dict(network.shared_gateways),
        has_gateway_broker=network.has_broker,
        webhook_path=WEBHOOK_PREFIX + network.delivery.network_server,
        has_previous_webhook_token=len(network.token_digests) > 1,
        ranch_count=ranch_count,
        leaving_ranch_count=leaving_ranch_count,
    )
