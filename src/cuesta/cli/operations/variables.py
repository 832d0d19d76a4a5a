"""Options of the services, which can also be given as `CUESTA_*` variables."""

from typing import Any

import typer


def build_option(variable: str, description: str, **limits: Any) -> Any:
    return typer.Option(envvar=f"CUESTA_{variable}", help=description, **limits)
