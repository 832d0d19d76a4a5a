"""``cuesta network-server``: connect an application of The Things Stack or ChirpStack to the backend."""

import asyncio
import contextlib
from pathlib import Path
from typing import Annotated, Any, NamedTuple
from urllib.parse import quote

import typer
from pydantic import ValidationError

from cuesta.cli.common.errors import EXIT_FAILURE, CommandError
from cuesta.cli.common.output import JsonOption, print_json, print_table, print_warning
from cuesta.cli.common.server_options import (
    BrokerUrlOption,
    DialectOption,
    ServerKeyOption,
    ServerUrlOption,
    parse_access,
    translate_server_errors,
)
from cuesta.cli.common.session import Session, api_command
from cuesta.cli.ranch.review import Review, YesOption
from cuesta.client.transport import ApiError, wait_for_native_callbacks
from cuesta.domain.network_ids import DEFAULT_NETWORK_ID, build_prefix, split_qualified_id
from cuesta.integrations.application import Device, ServerAccess, read_decoder_script
from cuesta.integrations.chirpstack.region_file import check_region_file
from cuesta.integrations.dialect import Dialect, validate_base_url
from cuesta.integrations.findings import GROUP_FRAMES, Finding
from cuesta.integrations.gateway_names import fetch_gateway_names
from cuesta.integrations.management import open_application
from cuesta.lorawan.regions import RegionName
from cuesta.plurals import format_count
from cuesta.reconciler.settings import DeliverySettings
from cuesta.schema.base import convert_validation_errors, summarize_errors
from cuesta.schema.collars import CollarRegistration
from cuesta.schema.gateways import GatewayRequest

app = typer.Typer()

_ApplicationArgument = Annotated[
    str, typer.Argument(metavar="APPLICATION", help="The application's id on the server.")
]
_WEBHOOK_TOKEN_OPTION = typer.Option(envvar="CUESTA_WEBHOOK_TOKEN", help="The nodes' webhook token.")
_RegionFileOption = Annotated[
    Path | None, typer.Option(help="ChirpStack's region configuration, such as region_eu868.toml.")
]
_NODE_VALUE_HELP = "The value that the backend nodes use."
_RegionOption = Annotated[RegionName, typer.Option(envvar="CUESTA_REGION", help=_NODE_VALUE_HELP)]
_BasicsStationOption = Annotated[bool, typer.Option(envvar="CUESTA_BASICS_STATION", help=_NODE_VALUE_HELP)]
_EnforcementOption = Annotated[
    bool | None, typer.Option(envvar="CUESTA_NETWORK_ENFORCES_DUTY_CYCLE", help=_NODE_VALUE_HELP)
]
_RxWindowOption = Annotated[int, typer.Option(min=0, max=2, envvar="CUESTA_RX_WINDOW", help=_NODE_VALUE_HELP)]
_GroupDeliveryOption = Annotated[bool, typer.Option(envvar="CUESTA_GROUP_DELIVERY", help=_NODE_VALUE_HELP)]
_TxPowerOption = Annotated[
    int, typer.Option(min=-1, max=36, envvar="CUESTA_DOWNLINK_TX_POWER_DBM", help=_NODE_VALUE_HELP)
]
_Rx2Option = Annotated[
    int,
    typer.Option(min=7, max=12, envvar="CUESTA_RX2_SPREADING_FACTOR", help=_NODE_VALUE_HELP),
]


class _Webhook(NamedTuple):
    token: str | None
    url: str | None = None  # With a URL, the webhook is registered before the checks.


@app.command("setup")
def set_up_application(
    application_id: _ApplicationArgument,
    dialect: DialectOption,
    server_url: ServerUrlOption,
    server_key: ServerKeyOption,
    cuesta_url: Annotated[str, typer.Option(help="The ingress's URL, as the server reaches it.")],
    webhook_token: Annotated[str, _WEBHOOK_TOKEN_OPTION],
    rx2_spreading_factor: _Rx2Option = DeliverySettings.rx2_spreading_factor,
    rx_window: _RxWindowOption = DeliverySettings.rx_window,
    downlink_tx_power_dbm: _TxPowerOption = DeliverySettings.downlink_tx_power_dbm,
    region_file: _RegionFileOption = None,
    broker_url: BrokerUrlOption = None,
    group_delivery: _GroupDeliveryOption = DeliverySettings.group_delivery,
    region: _RegionOption = DeliverySettings.region,
    basics_station: _BasicsStationOption = DeliverySettings.basics_station,
    network_enforces_duty_cycle: _EnforcementOption = None,
    as_json: JsonOption = False,
    ranch: Annotated[
        str | None, typer.Option(help="The ranch of all the application's collars, if there is only one.")
    ] = None,
) -> None:
    """Register the webhook, then run `check`. No other setting of the server is changed."""
    webhook = _Webhook(webhook_token, _build_webhook_url(cuesta_url, dialect, ranch))
    access = parse_access(dialect, server_url, server_key, broker_url)
    settings = _build_settings(
        dialect.value,
        region,
        rx2_spreading_factor,
        rx_window=rx_window,
        downlink_tx_power_dbm=downlink_tx_power_dbm,
        basics_station=basics_station,
        group_delivery=group_delivery,
        network_enforces_duty_cycle=network_enforces_duty_cycle,
    )
    _run_checks(access, application_id, settings, webhook, region_file, as_json)


@app.command("check")
def check_application(
    application_id: _ApplicationArgument,
    dialect: DialectOption,
    server_url: ServerUrlOption,
    server_key: ServerKeyOption,
    rx2_spreading_factor: _Rx2Option = DeliverySettings.rx2_spreading_factor,
    rx_window: _RxWindowOption = DeliverySettings.rx_window,
    downlink_tx_power_dbm: _TxPowerOption = DeliverySettings.downlink_tx_power_dbm,
    region_file: _RegionFileOption = None,
    broker_url: BrokerUrlOption = None,
    group_delivery: _GroupDeliveryOption = DeliverySettings.group_delivery,
    region: _RegionOption = DeliverySettings.region,
    basics_station: _BasicsStationOption = DeliverySettings.basics_station,
    network_enforces_duty_cycle: _EnforcementOption = None,
    as_json: JsonOption = False,
    webhook_token: Annotated[str | None, _WEBHOOK_TOKEN_OPTION] = None,
) -> None:
    """Check the key, the webhook and the radio settings. Exit status 1 means that one should be changed."""
    access = parse_access(dialect, server_url, server_key, broker_url)
    settings = _build_settings(
        dialect.value,
        region,
        rx2_spreading_factor,
        rx_window=rx_window,
        downlink_tx_power_dbm=downlink_tx_power_dbm,
        basics_station=basics_station,
        group_delivery=group_delivery,
        network_enforces_duty_cycle=network_enforces_duty_cycle,
    )
    _run_checks(access, application_id, settings, _Webhook(webhook_token), region_file, as_json)


@app.command("import")
@api_command
async def import_devices(
    session: Session,
    application_id: _ApplicationArgument,
    dialect: DialectOption,
    server_url: ServerUrlOption,
    server_key: ServerKeyOption,
    herd: Annotated[str | None, typer.Option(help="The herd of devices without a `herd` attribute.")] = None,
    yes: YesOption = False,
) -> None:
    """Register all new devices of an application as collars, or none.

    It reads the device attributes (ChirpStack: tags) `herd` and `ear-tag`, and skips a device
    whose `ranch` attribute names another ranch.
    """
    ranch = await session.select_ranch()
    ranch_id = (await ranch.get_ranch()).id
    with translate_server_errors():
        async with open_application(
            parse_access(dialect, server_url, server_key), application_id
        ) as application:
            devices = await application.list_devices()
    # Registering a known collar again would undo its retirement or its change of herd.
    known_dev_euis = {collar.dev_eui async for collar in ranch.list_collars(include_retired=True)}
    registrations = [
        _build_registration(device, herd)
        for device in devices
        if device.dev_eui not in known_dev_euis and device.attributes.get("ranch", ranch_id) == ranch_id
    ]
    warnings = []
    review = Review(is_dry_run=False, accepts_risks=yes)
    while registrations:
        try:
            result = await review.run(session, lambda operations: operations.register_collars(registrations))
        except ApiError as error:
            # The device of a transferred collar can stay in the application of its former ranch.
            if not (transferred := set(error.problem.parameters.get("transferred_dev_euis", ()))):
                raise
            registrations[:] = [
                registration for registration in registrations if registration.dev_eui not in transferred
            ]
        else:
            warnings = result.warnings
            break
    skipped_count = len(devices) - len(registrations)
    session.print_result(
        {"registered_count": len(registrations), "skipped_count": skipped_count, "warnings": warnings},
        f"Registered {format_count(len(registrations), 'collar')}; "
        f"skipped {skipped_count} (known, or of another ranch).",
    )


@app.command("name-gateways")
@api_command
async def name_gateways(
    session: Session,
    dialect: DialectOption,
    server_url: ServerUrlOption,
    server_key: ServerKeyOption,
    network: Annotated[str, typer.Option(help="The id of the server's network.")] = DEFAULT_NETWORK_ID,
) -> None:
    """Give each unnamed gateway the name that it has on the server. Requires an operator."""
    unnamed = [
        split_qualified_id(load.gateway_id)
        async for load in session.client.list_gateways()
        if load.name is None
    ]
    gateway_ids = {local_id for network_id, local_id in unnamed if network_id == network}
    with translate_server_errors():
        results = await fetch_gateway_names(
            parse_access(dialect, server_url, server_key), sorted(gateway_ids)
        )
    names = {}
    for gateway_id, result in results.items():
        if not isinstance(result, str):
            print_warning(f"gateway {gateway_id}: {result}")
        elif name := " ".join(result.split()):
            gateway = await session.client.put_gateway(
                build_prefix(network) + gateway_id, GatewayRequest(name=name)
            )
            names[gateway.gateway_id] = gateway.name
    session.print_result(names, f"Named {len(names)} of {len(gateway_ids)} unnamed gateways.")


@app.command("decoder")
def print_decoder() -> None:
    """Print the TS013 JavaScript decoder, which shows collar reports in the server's own console."""
    print(read_decoder_script(), end="")


def _build_settings(*arguments: Any, **options: Any) -> DeliverySettings:
    try:
        return DeliverySettings(*arguments, **options)
    except ValueError as error:
        raise CommandError(str(error)) from None


def _build_webhook_url(cuesta_url: str, dialect: Dialect, ranch_id: str | None) -> str:
    try:
        url = f"{validate_base_url(cuesta_url)}/v1/webhooks/{dialect}"
    except ValueError as error:
        raise CommandError(f"--cuesta-url: {error}") from None
    return f"{url}/{quote(ranch_id, safe='')}" if ranch_id else url


def _run_checks(
    access: ServerAccess,
    application_id: str,
    settings: DeliverySettings,
    webhook: _Webhook,
    region_file: Path | None,
    as_json: bool,
) -> None:
    region_findings = _check_region_file(access.dialect, region_file, settings)
    findings = asyncio.run(_check_settings(access, application_id, settings, webhook))
    findings = [finding for finding in findings if settings.group_delivery or finding.setting != GROUP_FRAMES]
    _report_findings(findings + region_findings, as_json)


async def _check_settings(
    access: ServerAccess, application_id: str, settings: DeliverySettings, webhook: _Webhook
) -> list[Finding]:
    with translate_server_errors():
        async with contextlib.AsyncExitStack() as stack:
            stack.push_async_callback(wait_for_native_callbacks)
            application = await stack.enter_async_context(open_application(access, application_id))
            if webhook.url and webhook.token is not None:
                await application.register_webhook(webhook.url, webhook.token)
            findings = await application.check_settings(settings.rx2_spreading_factor, webhook.token)
            findings += await application.check_region(settings.region)
            if settings.must_enforce_duty_cycle:
                findings += await application.check_airtime_records()
            return findings


def _check_region_file(dialect: Dialect, path: Path | None, settings: DeliverySettings) -> list[Finding]:
    if dialect == Dialect.TTS:
        if path:
            raise CommandError("--region-file applies only to ChirpStack")
        return []
    try:
        return check_region_file(
            path,
            settings.rx2_spreading_factor,
            settings.rx_window,
            settings.downlink_tx_power_dbm,
            settings.region,
        )
    except ValueError as error:
        raise CommandError(f"{path} is not a ChirpStack region configuration: {error}") from None


def _report_findings(findings: list[Finding], as_json: bool) -> None:
    if as_json:
        print_json(findings)
    else:
        print_table(
            ["Setting", "Status", "Value", "Advice"],
            ([item.setting, item.status, item.value, item.advice] for item in findings),
        )
    if any(finding.status == "change" for finding in findings):
        raise typer.Exit(EXIT_FAILURE)


def _build_registration(device: Device, default_herd_id: str | None) -> CollarRegistration:
    herd_id = device.attributes.get("herd") or default_herd_id
    if herd_id is None:
        raise CommandError(f"device {device.dev_eui} has no `herd` attribute: set one, or pass --herd")
    try:
        return CollarRegistration(
            dev_eui=device.dev_eui, herd_id=herd_id, animal_id=device.attributes.get("ear-tag") or None
        )
    except ValidationError as error:
        raise CommandError(
            f"device {device.dev_eui}: {summarize_errors(convert_validation_errors(error.errors()))}"
        ) from None
