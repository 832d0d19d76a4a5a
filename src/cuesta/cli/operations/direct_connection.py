"""What the commands that connect directly to the database share."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Annotated, TypeVar

import typer

from cuesta.cli.common.errors import EXIT_FAILURE, CommandError
from cuesta.cli.common.output import stderr
from cuesta.storage.connection.database import Database
from cuesta.storage.errors import BackupError, RequestError, SchemaError, StoreUnavailableError

ResultT = TypeVar("ResultT")

DatabaseUrlOption = Annotated[
    str, typer.Option(envvar="CUESTA_DATABASE_URL", help="postgresql://USER:PASSWORD@HOST[,HOST...]/DATABASE")
]


def run_operation(url: str, description: str, operation: Callable[[Database], Awaitable[ResultT]]) -> ResultT:
    try:
        database = Database(url)
    except ValueError as error:
        raise CommandError(str(error)) from error

    async def run_and_close() -> ResultT:
        async with database:
            return await operation(database)

    try:
        with stderr.status(description):
            return asyncio.run(run_and_close())
    except (BackupError, RequestError, SchemaError) as error:
        raise CommandError(str(error)) from error
    except StoreUnavailableError as error:
        raise CommandError(str(error), EXIT_FAILURE) from error
