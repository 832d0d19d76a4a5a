"""Lets commands share options, which Typer reads only from a function's signature."""

from collections.abc import Callable
from inspect import Parameter, Signature


def set_signature(
    command: Callable[..., None], help_text: str | None, parameters: list[Parameter]
) -> Callable[..., None]:
    """`command` takes `parameters` as keyword arguments. The help lists the required ones first."""
    parameters = sorted(parameters, key=lambda each: each.default is not Parameter.empty)
    command.__doc__ = help_text
    command.__annotations__ = {parameter.name: parameter.annotation for parameter in parameters}
    command.__signature__ = Signature(parameters)  # type: ignore[attr-defined]
    return command
