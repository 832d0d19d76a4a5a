"""API9 and API10: every writing command states its outcome, whichever of its responses a proxy loses."""

import asyncio
import itertools
import shlex
import signal
import sys
from pathlib import Path
from typing import NamedTuple

import pytest
import typer

from cuesta.cli.main import COMMANDS, build_app, main
from tests.reproductions.support.device_lists import serve_device_list
from tests.reproductions.support.http_proxy import Proxy
from tests.support.api import ADMIN_TOKEN, create_sample_ranch
from tests.support.paddock_files import make_geojson
from tests.support.resources import FEATURES, TOMORROW, WEBHOOK_URL, create_release, create_resources

START = f"{TOMORROW:%Y-%m-%dT%H:%M}Z"
MAX_RUN_TIME_S = 60  # Shorter than the default retry timeout.
ARGUMENTS = {
    "init": "{ranch_id}-new",
    "move": "heifers --to A --scheduled-moves keep",
    "plan set": "heifers plan.json",
    "plan postpone": "heifers --days 1",
    "plan stop": "heifers",
    "plan update": "heifers",
    "plan rotate": f"heifers A --from {START}",
    "plan strips": f"heifers A --count 2 --bearing 0 --from {START} --every-days 3",
    "herds split": "new {dev_eui}",
    "herds create": "new",
    "herds add": "empty {dev_eui} --confirm-fence-removal",
    "herds merge": "heifers empty",
    "herds rename": "heifers new",
    "herds delete": "empty",
    "herds undo": "heifers",
    "release start": "",
    "release undo": "",
    "emergency release": "--ranches {ranch_id}",
    "emergency extend": "{release_id} --ranches {other_ranch_id}",
    "emergency undo": "{release_id}",
    "emergency end": "{release_id}",
    "changes undo": "{change_id}",
    "edits undo": "{edit_id}",
    "edits cancel": "{edit_id}",
    "collars import": "collars.csv --yes",
    "collars update": "{dev_eui} --ear-tag new",
    "collars rejoin": "{dev_eui}",
    "collars rotate-key": "{dev_eui}",
    "cooperative rotate-signing-key": "",
    "collars mark-stolen": "{dev_eui}",
    "collars retire": "{dev_eui}",
    "collars replace": "{dev_eui} {new_dev_eui}",
    "collars transfer": "{dev_eui} {other_ranch_id} heifers --confirm-fence-removal",
    **{
        f"{collection} {verb}": arguments
        for collection in FEATURES
        for verb, arguments in {
            "save": f"B {collection}.json",
            "delete": "A",
            "import": f"{collection}.json --yes",
        }.items()
    },
    "notifications add": f"b --to {WEBHOOK_URL}",
    "notifications set": "a --language es",
    "notifications remove": "a --confirm-discard",
    "tracks retention": "60",
    "ranch update": "--name New",
    "people invite": "Luis",
    "people set-role": "{ranch_id} viewer",
    "people remove": "{ranch_id}",
    "tokens create": "Luis",
    "tokens invite": "Luis",
    "tokens revoke": "{token_id}",
    "devices invite": "--token {device_token}",
    "devices revoke": "{token_id} --token {device_token}",
    "logout": "--token {device_token}",
    "staff invite": "Luis",
    "staff create-token": "Luis",
    "staff set-role": "{ranch_id} manager",
    "staff revoke-token": "{token_id}",
    "staff remove": "{ranch_id}",
    "network-server import": "{import_arguments} --herd heifers",
    "cooperative set-gateway": "{gateway_id} --name New",
    "networks save": "{ranch_id} --set name=New --no-verify",
    "networks delete": "{ranch_id}",
    "networks create-token": "{ranch_id}",
    "networks revoke-token": "{ranch_id}",
    "networks move-ranch": "{ranch_id}",
    "networks finish-move": "",
}
READING_VERBS = {"login", "list", "show", "log", "collars", "trace", "export", "keys", "key", "events"}
READING_VERBS |= {"gateways", "ranches", "dawn", "find", "nodes", "signing-key", "check"}
READING_VERBS |= {"summary", "records", "map", "days", "animals"}
# A forecast and a test message change no ranch, and poll for their results. `name-gateways` sends the
# request of `cooperative set-gateway` for every unnamed gateway of the shared server.
OMITTED_COMMANDS = {"forecast", "notifications test", "network-server name-gateways"}
# Each has the proxy's action, the retry timeout, and the exit status if no change was sent.
LASTING_FAULTS = [
    ((500, {}, True), 0, 1),
    ("truncate_response", 0.05, 1),
    ((403, {}, True), 0, 2),
]


class Outcome(NamedTuple):
    exit_status: int
    errors: str
    is_saved: bool
    response_count: int


def list_api_commands(command, name):
    for subname, subcommand in getattr(command, "commands", {}).items():
        yield from list_api_commands(subcommand, f"{name} {subname}")
    if any("--retry-timeout" in parameter.opts for parameter in command.params):
        yield name


def test_every_writing_command_has_a_case():
    names = {
        name
        for entry in COMMANDS
        for name in list_api_commands(
            typer.main.get_group(build_app(entry.name)).commands[entry.name], entry.name
        )
    }
    assert {
        name for name in names if name.split()[-1] not in READING_VERBS
    } == ARGUMENTS.keys() | OMITTED_COMMANDS


@pytest.fixture
def run_behind_proxy(server, monkeypatch, tmp_path, capsys):
    """Run a command on a new ranch. `select_action(index)` chooses what happens to each response."""
    monkeypatch.chdir(tmp_path)
    for variable in ("HOME", "XDG_CONFIG_HOME"):
        monkeypatch.setenv(variable, str(tmp_path))
    for collection, geometry in FEATURES.items():
        Path(f"{collection}.json").write_bytes(make_geojson({"B": geometry}))
    Path("plan.json").write_text('{"moves": []}')
    Path("collars.csv").write_text("ear tag,herd\nNZ-2,new\n")
    proxy = Proxy(server.url)

    def call_main():
        with pytest.raises(SystemExit) as caught:
            main()
        return caught.value.code

    async def run_command(name, retry_timeout_s, select_action):
        async with create_sample_ranch(server) as ranch:
            values = await create_resources(
                ranch, is_staff=name.startswith("staff"), is_released=name == "release undo"
            )
        if name == "network-server import":
            values["import_arguments"] = shlex.join(serve_device_list(values["new_dev_eui"])[2:])
        if name in ("emergency extend", "emergency undo", "emergency end"):
            values["release_id"] = await create_release(server, ranch.id)
        if name.startswith("networks "):
            network = {"dialect": "tts", "url": "http://127.0.0.1:1", "key": "key", "region": "EU868"}
            await server.send_request("PUT", f"/v1/networks/{ranch.id}?verify=false", network)
        indices = itertools.count()
        proxy.select_action, proxy.log = lambda *_: select_action(next(indices)), []
        options = (
            f"--url {proxy.url} --token {ADMIN_TOKEN} --ranch {ranch.id} --retry-timeout {retry_timeout_s}"
        )
        monkeypatch.setattr(
            sys, "argv", shlex.split(f"cuesta {name} {options} {ARGUMENTS[name].format(**values)}")
        )
        exit_status = await asyncio.wait_for(asyncio.to_thread(call_main), retry_timeout_s + MAX_RUN_TIME_S)
        is_saved = any(
            method != "GET" and status < 300 and "dry_run=true" not in path and not path.endswith("/strips")
            for method, path, _, status in proxy.log
            if status is not None
        )
        return Outcome(exit_status, " ".join(capsys.readouterr().err.split()), is_saved, len(proxy.log))

    with proxy:
        yield run_command
        proxy.shutdown()


@pytest.mark.parametrize("name", ARGUMENTS)
async def test_command_states_its_outcome(run_behind_proxy, name):
    def inject_fault(action, indices):
        return lambda index: action if index in indices else "forward"

    normal = await run_behind_proxy(name, 0, inject_fault(None, ()))
    assert (normal.exit_status, normal.is_saved) == (0, True), normal
    for index in range(normal.response_count):
        repeated = await run_behind_proxy(name, 90, inject_fault("drop_response", [index]))
        assert (repeated.exit_status, repeated.response_count) == (0, normal.response_count + 1), repeated

        for action, retry_timeout_s, exit_status in LASTING_FAULTS:
            outcome = await run_behind_proxy(
                name, retry_timeout_s, inject_fault(action, range(index, sys.maxsize))
            )
            if outcome.exit_status == 0 or "the change was saved" in outcome.errors:
                assert outcome.is_saved, (action, outcome)
            else:
                assert outcome.exit_status == (1 if outcome.is_saved else exit_status), (action, outcome)
                assert ("may have been saved" in outcome.errors) == outcome.is_saved, (action, outcome)


@pytest.mark.parametrize("is_forwarded", [False, True])
@pytest.mark.parametrize(
    ("status", "body"),
    [
        *((status, []) for status in (302, 400, 401, 404, 409, 413, 422, 429)),
        (200, [{"message": "ok"}]),
        (403, [{"type": "urn:proxy:blocked", "title": "", "status": 403, "detail": "", "code": "forbidden"}]),
    ],
)
async def test_a_proxys_own_response_never_decides_a_change(run_behind_proxy, status, body, is_forwarded):
    """The command gets the same responses whether or not the proxy has forwarded the change."""
    action = (status, {"Content-Type": "application/problem+json"} if body else {}, is_forwarded, *body)
    outcome = await run_behind_proxy("release start", 0, lambda _: action)
    assert (outcome.exit_status, outcome.is_saved) == (1, is_forwarded), outcome
    assert "may have been saved" in outcome.errors
    outcome = await run_behind_proxy("release start", 90, lambda index: "forward" if index else action)
    assert (outcome.exit_status, outcome.is_saved) == (0, True), outcome


async def test_foreign_json_after_a_saved_change_is_not_reported_as_invalid_input(run_behind_proxy):
    outcome = await run_behind_proxy(
        "release start", 0, lambda index: (200, {}, True, {}) if index else "forward"
    )
    assert (outcome.exit_status, "the change was saved" in outcome.errors) == (1, True), outcome


async def test_acceptance_of_an_invitation_states_its_outcome(server, ranch, run_command):
    async def accept_invitation(actions, exit_status):
        actions = iter(actions)
        code = (
            await server.send_request("POST", f"/v1/ranches/{ranch.id}/invitations", {"name": "Bea"})
        ).json["code"]
        with Proxy(server.url, lambda *_: next(actions, "forward")) as proxy:
            output = await run_command(
                f"devices accept '{proxy.url}/console/#invitation={code}'", exit_status
            )
            proxy.shutdown()
        return " ".join(output.split())

    assert "as Bea" in await accept_invitation(["drop_response"], 0)
    for status in (200, 404):
        assert "as Bea" in await accept_invitation([(status, {}, True)], 0)
        assert "may have been used" in await accept_invitation(itertools.repeat((status, {}, True)), 1)
    assert "was accepted" in await accept_invitation(["forward", (404, {}, True)], 1)
    refusal = {"title": "", "status": 401, "detail": "", "code": "unauthorized"}
    assert "may have been used" not in await accept_invitation([(401, {}, False, refusal)], 2)


async def test_wait_for_a_test_message_ends(ranch, run_command, monkeypatch):
    monkeypatch.setattr("cuesta.cli.ranch.notifications.TEST_TIMEOUT_S", 0)
    await create_resources(ranch, is_staff=False, is_released=False)
    options = f"--url {ranch.server.url} --token {ADMIN_TOKEN} --ranch {ranch.id}"
    assert "still queued" in await run_command(f"notifications test a {options}", 1)


async def test_an_unanswered_preview_is_not_said_to_be_saved(server, ranch, run_command):
    with Proxy(server.url, lambda method, *_: "forward" if method == "GET" else "drop_response") as proxy:
        options = f"--url {proxy.url} --token {ranch.token} --retry-timeout 0"
        errors = await run_command(f"move heifers --geometry west.json --dry-run {options}", 1)
        proxy.shutdown()
    assert proxy.log[-1][0] == "POST"
    assert "saved" not in errors


async def test_an_interrupted_change_is_said_to_be_possibly_saved(server, ranch):
    with Proxy(server.url, lambda *_: "drop_response") as proxy:
        arguments = f"-m cuesta release --url {proxy.url} --token {ranch.token} --ranch {ranch.id}".split()
        # A test run in the background inherits an ignored SIGINT.
        process = await asyncio.create_subprocess_exec(
            sys.executable,
            *arguments,
            stderr=asyncio.subprocess.PIPE,
            preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
        )
        await process.stderr.readuntil(b"retrying")
        process.send_signal(signal.SIGINT)
        _, errors = await process.communicate()
        proxy.shutdown()
    assert b"may have been saved" in errors


async def test_an_unwritable_proof_does_not_hide_a_saved_change(run_as_farmer):
    errors = await run_as_farmer("move heifers --geometry west.json --timeout 0 --proof .", 1)
    assert "the change was saved" in errors


async def test_a_mistyped_subcommand_does_not_suggest_a_release(run_command):
    assert "'start'" not in await run_command("release status", 2)


@pytest.mark.parametrize("action", ["drop_response", (403, {}, True)])
async def test_an_unanswered_test_message_has_an_unknown_outcome(run_behind_proxy, monkeypatch, action):
    monkeypatch.setitem(ARGUMENTS, "notifications test", "a")
    outcome = await run_behind_proxy("notifications test", 0, lambda _: action)
    assert (outcome.exit_status, outcome.is_saved) == (1, True), outcome
    assert "may have been saved" in outcome.errors
