"""What every command that calls the API shares: connection options, ``--json`` and error reporting."""

import asyncio
import inspect
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass
from datetime import UTC, datetime, tzinfo
from functools import partial
from http import HTTPStatus
from pathlib import Path
from typing import Annotated, Any, TypeVar

import typer
from msgspec import DecodeError
from pydantic import ValidationError

from cuesta.cli.common.errors import EXIT_BAD_INPUT, EXIT_FAILURE, CommandError
from cuesta.cli.common.logins import (
    Login,
    describe_other_ranches,
    find_login,
    list_fallback_logins,
    read_cluster_login,
)
from cuesta.cli.common.output import JsonOption, print_json, print_table, print_warning
from cuesta.cli.common.signatures import set_signature
from cuesta.cli.common.time_zones import RanchTimeZone
from cuesta.client.api import CuestaClient
from cuesta.client.ranch import RanchClient
from cuesta.client.transport import (
    ApiError,
    Attempt,
    ClientError,
    InvalidArgumentError,
    Request,
    RetryPolicy,
    UnavailableError,
)
from cuesta.schema.base import convert_validation_errors, summarize_errors
from cuesta.schema.people import Identity

ItemT = TypeVar("ItemT")
Columns = Mapping[str, Callable[[ItemT], object]]

_PANEL = "Connection"
_TIME_ZONE_TIMEOUT_S = 10
_DENIAL_STATUSES = (HTTPStatus.UNAUTHORIZED, HTTPStatus.FORBIDDEN)
_HINTS = {
    "far_from_herd": "Pass --confirm-far-fence if the fence is intended.",
    "fence_removal": "Pass --confirm-fence-removal if that is intended.",
    "key_change": "Pass --confirm-key-change if the collar holds that key.",
    "plans_differ": "Pass --copy-plan-from with one of those herds.",
    "transit_crosses_hazard": "Pass --confirm-hazard-crossing if the herd is to cross it.",
    "undelivered_events": "Correct the address with `cuesta notifications add --replace`, "
    "or pass --confirm-discard.",
    "scheduled_move_conflict": "Pass --scheduled-moves cancel or --scheduled-moves keep.",
}


@dataclass(frozen=True)
class Session:
    client: CuestaClient
    login: Login
    ranch_id: str | None
    default_ranch_id: str | None
    as_json: bool
    saved_requests: list[Request]

    async def select_ranch(self) -> RanchClient:
        """Return the ranch of ``--ranch``, or else that of the login, or else the token's only one."""
        if ranch_id := self.ranch_id or self.default_ranch_id:
            return self.client.select_ranch(ranch_id)
        identity = await self.client.get_identity()
        if identity.ranch_id is None or len(identity.ranches) > 1:
            raise CommandError(
                f"the token is valid for {describe_ranches(identity)}: choose one with --ranch"
            )
        return self.client.select_ranch(identity.ranch_id)

    def print_result(self, value: object, summary: str) -> None:
        if self.as_json:
            print_json(value)
        else:
            print(summary)

    async def print_items(
        self,
        source: AsyncIterator[ItemT] | list[ItemT],
        columns: Columns[ItemT],
        ranch: RanchClient | None = None,
    ) -> None:
        """Print a list as JSON, or as a table with times in the time zone of ``ranch``."""
        items = source if isinstance(source, list) else [item async for item in source]
        if self.as_json:
            print_json(items)
            return
        time_zone = await get_time_zone(ranch) if ranch else UTC
        getters = columns.values()
        print_table(
            list(columns), ([format_value(get(item), time_zone) for get in getters] for item in items)
        )


def describe_ranches(identity: Identity) -> str:
    if identity.ranch_id is None:
        return "all ranches"
    return " and ".join(f"ranch {access.ranch_id}" for access in identity.ranches)


async def take_items(iterator: AsyncIterator[ItemT], limit: int) -> AsyncIterator[ItemT]:
    for _ in range(limit):
        if (item := await anext(iterator, None)) is None:
            return
        yield item


def parse_time(text: str) -> datetime:
    # Without this check a bare date would mean midnight.
    if ":" in text:
        with suppress(ValueError):
            return datetime.fromisoformat(text)
    raise CommandError(f"{text!r} is not a date and time such as 2030-05-01T06:00")


def build_time_field(name: str, text: str | None) -> dict[str, datetime]:
    """Return the request field `name`, or its local form if `text` has no offset."""
    time = None if text is None else parse_time(text)
    return {name if time.tzinfo else f"{name}_local": time} if time else {}


async def get_time_zone(ranch: RanchClient) -> tzinfo:
    return RanchTimeZone(await ranch.get_ranch())


async def get_display_time_zone(ranch: RanchClient) -> tzinfo:
    """Fall back to UTC, which each printed time names, so that a saved result is printed in an outage too."""
    with suppress(ClientError, TimeoutError):
        return await asyncio.wait_for(get_time_zone(ranch), _TIME_ZONE_TIMEOUT_S)
    return UTC


def format_value(value: object, time_zone: tzinfo) -> object:
    if isinstance(value, datetime):
        return f"{value.astimezone(time_zone):%Y-%m-%d %H:%M %Z}"
    if isinstance(value, bool):
        return "yes" if value else "no"
    return f"{value:.2f}" if isinstance(value, float) else value


def api_command(function: Callable[..., Awaitable[None]]) -> Callable[..., None]:
    """Convert ``async def function(session, ...)`` to a command with the options of _create_sessions."""
    shared = inspect.signature(_create_sessions).parameters
    _, *own = inspect.signature(function).parameters.values()

    def run_command(**arguments: Any) -> None:
        sessions = _create_sessions(**{name: arguments.pop(name) for name in shared})
        try:
            asyncio.run(_try_sessions(sessions, partial(function, **arguments)))
        except ApiError as error:
            raise _convert_refusal(error) from None
        except UnavailableError as error:
            outcome = " The change may have been saved." if error.attempt.request.is_saving else ""
            raise CommandError(f"the API is unavailable ({error}).{outcome}", EXIT_FAILURE) from None
        except ValidationError as error:
            raise CommandError(summarize_errors(convert_validation_errors(error.errors()))) from None
        except (InvalidArgumentError, DecodeError) as error:
            raise CommandError(str(error)) from None

    return set_signature(run_command, function.__doc__, [*own, *shared.values()])


async def _try_sessions(sessions: Iterator[Session], function: Callable[[Session], Awaitable[None]]) -> None:
    """Call `function` with each session, until the server accepts its token and role."""
    session = next(sessions)
    unknown_outcome: UnavailableError | None = None
    while True:
        try:
            async with session.client:
                return await function(session)
        except asyncio.CancelledError:
            if session.client.has_cancelled_write:
                print_warning("interrupted: the change may have been saved")
            elif session.saved_requests:
                print_warning("interrupted: the change was saved")
            raise
        except OSError as error:
            if error.filename is None or not session.saved_requests:
                raise
            message = f"the change was saved, but then {error.filename}: {error.strerror}"
            raise CommandError(message, EXIT_FAILURE) from None
        except (ClientError, ValidationError) as error:
            if session.saved_requests:
                cause = (
                    error if isinstance(error, ClientError) else "the response is not an answer of the API"
                )
                message = f"the change was saved, but a later request of this command failed ({cause})."
                raise CommandError(message, EXIT_FAILURE) from None
            if not isinstance(error, ClientError):
                raise
            request = error.attempt.request
            if isinstance(error, UnavailableError):
                unknown_outcome = error
            # Only an emergency justifies acting as another person.
            is_release = request.method == "POST" and request.path.endswith("/release")
            # Only a release is safe to send again with another key while its outcome is unknown.
            is_repeatable = isinstance(error, ApiError) or (is_release and error.attempt.is_api_problem)
            is_denied = is_repeatable and error.problem.status in _DENIAL_STATUSES
            usable = (
                other_session
                for other_session in sessions
                if is_release or other_session.login.shares_person(session.login)
            )
            if not is_denied or (next_session := next(usable, None)) is None:
                raise unknown_outcome or error from None
            name = next_session.login.person_name
            print_warning(f"{error}; trying an earlier saved login" + (f" of {name}" if name else ""))
            session = next_session


def _create_option(name: str, metavar: str, description: str) -> Any:
    variable = "CUESTA_" + name.upper().replace("-", "_")
    return typer.Option(
        f"--{name}", metavar=metavar, help=description, envvar=variable, rich_help_panel=_PANEL
    )


def _create_sessions(
    as_json: JsonOption = False,
    url: Annotated[str | None, _create_option("url", "URLS", "Base URLs, separated by commas.")] = None,
    token: Annotated[str | None, _create_option("token", "SECRET", "The token for --url.")] = None,
    data_directory: Annotated[
        Path | None, _create_option("data-dir", "DIR", "Act as the administrator of this local cluster.")
    ] = None,
    selected_ranch_id: Annotated[str | None, _create_option("ranch", "ID", "The ranch to act on.")] = None,
    retry_timeout_s: Annotated[
        float, _create_option("retry-timeout", "SECONDS", "How long to retry while the API is unavailable.")
    ] = RetryPolicy().timeout_s,
) -> Iterator[Session]:
    login = _resolve_login(url, token, data_directory, selected_ranch_id)
    is_saved = url is None and data_directory is None
    fallbacks = list_fallback_logins(login, selected_ranch_id or login.ranch_id) if is_saved else []
    # The latest login selects the ranch, and can be for a practice cluster or a neighbour.
    ranch_hint = describe_other_ranches(login) if is_saved and selected_ranch_id is None else None
    reported_causes: set[str] = set()
    saved_requests: list[Request] = []

    def observe_attempt(attempt: Attempt) -> None:
        if attempt.is_successful and attempt.request.is_saving:
            is_for_default = f"{attempt.request.path}/".startswith(f"/v1/ranches/{login.ranch_id}/")
            if ranch_hint and is_for_default and not saved_requests:
                print_warning(f"this changed ranch {login.ranch_id} at {attempt.base_url}; {ranch_hint}")
            saved_requests.append(attempt.request)
        if attempt.is_indefinite and (cause := attempt.parse_problem().detail) not in reported_causes:
            reported_causes.add(cause)
            print_warning(f"{cause}; retrying for up to {retry_timeout_s:g} s")

    retry = RetryPolicy(timeout_s=retry_timeout_s)
    for each in (login, *fallbacks):
        try:
            urls = each.resolve_urls()
        except CommandError as error:
            raise CommandError(f"{error}; {ranch_hint}" if ranch_hint else str(error)) from None
        client = CuestaClient(urls, each.token, retry=retry, on_attempt=observe_attempt)
        yield Session(client, each, selected_ranch_id, login.ranch_id, as_json, saved_requests)


def _resolve_login(
    url: str | None, token: str | None, data_directory: Path | None, ranch_id: str | None
) -> Login:
    """Take the URL and the token from one source, so that a saved token never goes to another server."""
    if data_directory is not None:
        return read_cluster_login(data_directory)
    if url is not None:
        return Login(token or typer.prompt("Token", hide_input=True, err=True), url.split(","))
    if token is not None:
        raise CommandError("--token requires --url")
    if login := find_login(ranch_id):
        return login
    scope = "" if ranch_id is None else f" for ranch {ranch_id}"
    raise CommandError(f"no saved login{scope}: run `cuesta login --url URL`, or pass --data-dir")


def _convert_refusal(error: ApiError) -> CommandError:
    lines = [str(error)]
    if hint := _HINTS.get(error.problem.code):
        lines.append(hint)
    if error.attempt.retry_after_s is not None:
        lines.append(f"Retry in {error.attempt.retry_after_s:g} s.")
    is_bad_input = error.problem.status < HTTPStatus.TOO_MANY_REQUESTS
    return CommandError("\n".join(lines), EXIT_BAD_INPUT if is_bad_input else EXIT_FAILURE)
