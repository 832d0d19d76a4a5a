"""Replaces a secret of a deployment in steps, so that no node refuses a token that is still in use."""

import secrets
from pathlib import Path
from typing import Literal

from msgspec.structs import replace

from cuesta.deploy.credentials import SECRET_BYTES, SECRETS_FILE, AlternateToken, Secrets
from cuesta.deploy.errors import ClusterError
from cuesta.deploy.files import read_environment, read_state, write_state
from cuesta.deploy.hosts.rendering import SETTINGS_FILE

RotatableSecret = Literal["admin-token", "webhook-token", "node-token", "signing-key"]

_CLIENT_INSTRUCTIONS = {
    "admin_token": "give `admin_token` of secrets.json to the administrators, ",
    "webhook_token": "run `cuesta network-server setup` with `webhook_token` of secrets.json, ",
    "node_token": "",
}


def advance_rotation(output_directory: Path, secret: RotatableSecret) -> str:
    """Save the next step of the rotation, and return the instructions for the operator."""
    path = output_directory / SECRETS_FILE
    name = secret.replace("-", "_")
    current = read_state(path, Secrets)
    alternates = dict(current.alternate_tokens)
    value = getattr(current, name)
    alternate = alternates.pop(name, None)
    settings, variable = read_environment(output_directory / SETTINGS_FILE), f"CUESTA_{name.upper()}"
    if overrides := [name for name in (variable, f"{variable}_ALTERNATE") if name in settings]:
        # The hosts use this value, so it must stay valid when the operator deletes the line.
        write_state(
            path, replace(current, alternate_tokens=alternates, **{name: settings.get(variable, value)})
        )
        raise ClusterError(
            f"nothing was rotated, because {SETTINGS_FILE} sets {' and '.join(overrides)}, which overrides "
            f"{SECRETS_FILE}. That file now has the {secret} in use: delete the setting, "
            "and repeat this command"
        )
    if secret == "signing-key":
        value = secrets.token_hex(SECRET_BYTES)
        instructions = "Render and install on every host. Proofs that the previous key signed stay valid."
    elif alternate is None:
        alternates[name] = AlternateToken(secrets.token_hex(SECRET_BYTES), is_new=True)
        instructions = "Step 1 of 3 adds a token. Render, install on every host, and repeat this command."
    elif alternate.is_new:
        alternates[name] = AlternateToken(value, is_new=False)
        value = alternate.token
        instructions = (
            "Step 2 of 3 puts the new token into use. Render, install on every host, "
            f"{_CLIENT_INSTRUCTIONS[name]}and repeat this command."
        )
    else:
        instructions = "Step 3 of 3 revokes the previous token. Render and install on every host."
    write_state(path, replace(current, alternate_tokens=alternates, **{name: value}))
    return instructions
