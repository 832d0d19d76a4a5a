"""Saved credentials, in a file that only its owner can read. The most recent login comes first."""

import tempfile
from pathlib import Path

import msgspec
import typer

from cuesta.cli.common.errors import CommandError


class Login(msgspec.Struct, frozen=True, omit_defaults=True):
    token: str
    urls: list[str] = []
    # This replaces ``urls`` for a local cluster, whose ports can change at a restart.
    data_directory: str | None = None
    # The ranch of a command without --ranch. It is None for the staff and the administrator.
    ranch_id: str | None = None
    other_ranch_ids: list[str] = []
    # The deployment's proof signing key, as seen at login.
    public_key: str | None = None
    previous_keys: list[str] = []
    is_observer: bool = False
    person_name: str | None = None  # Releases up to 0.4.0 did not save it.

    def resolve_urls(self) -> list[str]:
        return (
            self.urls if self.data_directory is None else _read_cluster_file(Path(self.data_directory)).urls
        )

    def is_valid_for(self, ranch_id: str | None) -> bool:
        return self.ranch_id in (ranch_id, None) or ranch_id in self.other_ranch_ids

    def shares_deployment(self, other: "Login") -> bool:
        return any({self.public_key, *self.previous_keys} & {other.public_key, *other.previous_keys})

    def shares_server(self, other: "Login") -> bool:
        return any({self.data_directory, *self.urls} & {other.data_directory, *other.urls})

    def shares_person(self, other: "Login") -> bool:
        return self.person_name is not None and self.person_name == other.person_name

    def is_covered_by(self, later: "Login") -> bool:
        return (
            self.shares_deployment(later)
            and self.ranch_id == later.ranch_id
            and all(map(later.is_valid_for, self.other_ranch_ids))
        )


class _ClusterFile(msgspec.Struct):
    urls: list[str]
    admin_token: str


def read_cluster_login(data_directory: Path) -> Login:
    """Return the administrator's login of the local cluster that runs in ``data_directory``."""
    return Login(_read_cluster_file(data_directory).admin_token, data_directory=str(data_directory.resolve()))


def get_logins_path() -> Path:
    return Path(typer.get_app_dir("cuesta")) / "logins.json"


def load_logins() -> list[Login]:
    try:
        return msgspec.json.decode(get_logins_path().read_bytes(), type=list[Login])
    except FileNotFoundError:
        return []
    except msgspec.DecodeError as error:
        raise CommandError(f"{get_logins_path()} is malformed: {error}") from None


def find_login(ranch_id: str | None) -> Login | None:
    """Return the most recent login for a ranch. An observer's yields to another of the same deployment."""
    logins = [login for login in load_logins() if ranch_id is None or login.is_valid_for(ranch_id)]
    candidates = [login for login in logins if login.public_key == logins[0].public_key]
    return min(candidates, key=lambda login: ranch_id is not None and login.is_observer, default=None)


def list_fallback_logins(login: Login, ranch_id: str | None) -> list[Login]:
    """Return the other logins for the server of ``login`` and for ``ranch_id``, or else for the staff."""
    return [
        other
        for other in load_logins()
        if other.token != login.token and other.shares_server(login) and other.is_valid_for(ranch_id)
    ]


def describe_other_ranches(login: Login) -> str | None:
    """Return how to select a saved ranch other than the default of ``login``, if there is one."""
    ranch_ids = {ranch_id for login in load_logins() for ranch_id in (login.ranch_id, *login.other_ranch_ids)}
    if not (other_ids := sorted(filter(None, ranch_ids - {login.ranch_id}))):
        return None
    return f"for {' or '.join(other_ids)}, pass --ranch or first run `cuesta login --ranch ID`"


def save_login(login: Login) -> None:
    """Only a new token replaces others. An invitation's is first saved without a key, and covers none."""
    others = load_logins()
    if any(other.token == login.token for other in others):
        others = [
            other_login
            for other_login in others
            if (other_login.token, other_login.ranch_id) != (login.token, login.ranch_id)
        ]
    else:
        others = [other_login for other_login in others if not other_login.is_covered_by(login)]
    _write_logins([login, *others])


def remove_logins(token: str) -> None:
    logins = load_logins()
    if any(login.token == token for login in logins):
        _write_logins([login for login in logins if login.token != token])


def _write_logins(logins: list[Login]) -> None:
    path = get_logins_path()
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    # A temporary file has mode 0600, and the rename cannot leave a partial file.
    with tempfile.NamedTemporaryFile(dir=path.parent, delete=False) as file:
        file.write(msgspec.json.format(msgspec.json.encode(logins)))
    Path(file.name).replace(path)


def _read_cluster_file(data_directory: Path) -> _ClusterFile:
    path = data_directory / "cluster.json"
    try:
        return msgspec.json.decode(path.read_bytes(), type=_ClusterFile)
    except FileNotFoundError:
        raise CommandError(f"no cluster is running in {data_directory}: {path.name} is missing") from None
    except msgspec.DecodeError as error:
        raise CommandError(f"{path} is malformed: {error}") from None
