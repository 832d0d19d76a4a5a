"""The commands that call the API."""

import asyncio
import io
import json
import stat
import subprocess
import sys
from pathlib import Path

import pytest
import structlog

from cuesta.cli.common.logins import get_logins_path
from cuesta.cli.common.session import Session
from cuesta.proof.signing import sign_statement
from cuesta.schema.collars import CollarRegistration
from cuesta.schema.edits import SavedEdit
from cuesta.schema.proof import Proof
from cuesta.storage.ranches.event_log import NewEvent, append_events
from tests.support.api import ADMIN_TOKEN, EAST_PADDOCK, allocate_dev_euis


@pytest.fixture
def admin_options(server, ranch):
    return f"--url {server.url} --token {ADMIN_TOKEN} --ranch {ranch.id}"


def test_help_and_client_commands_import_no_server_library():
    code = "import sys; from cuesta.cli.main import build_app; build_app('move'); print(*sys.modules)"
    modules = set(subprocess.check_output([sys.executable, "-c", code], text=True).split())
    assert not modules & {"fastapi", "numpy", "asyncpg", "shapely"}


async def test_init_saves_a_private_login_without_the_administrators_token(run_command, admin_options, ranch):
    await run_command(f"init {ranch.id}-new --name 'La Loma' --author Luis {admin_options}")
    assert stat.S_IMODE(get_logins_path().stat().st_mode) == 0o600
    assert ADMIN_TOKEN not in get_logins_path().read_text()
    assert "La Loma" in await run_command("ranch update --time-zone Europe/Madrid")
    await run_command("herds create heifers")
    assert (await run_command("move heifers --no-fence --json"))["author"] == "Luis"


async def test_init_keeps_the_login_of_a_manager(run_command, server, ranch):
    link = await run_command(f"staff invite Marta --role manager --url {server.url} --token {ADMIN_TOKEN}")
    await run_command(f"devices accept '{link.strip()}'")
    await run_command(f"init {ranch.id}-new")
    await run_command(f"people invite Ana --role owner --ranch {ranch.id}-new")
    assert "Marta" in await run_command("staff list")


async def test_a_warning_describes_an_immediate_fence_without_a_paddock(run_as_farmer, ranch):
    await run_as_farmer("hazards save Bog west.json")
    errors = await run_as_farmer("move heifers --geometry west.json", returns_errors=True)
    assert "Herd heifers: the fence that applies now" in errors


async def test_init_refuses_an_existing_ranch(run_command, admin_options, ranch):
    assert "already exists" in await run_command(f"init {ranch.id} --name Other {admin_options}", 2)
    assert (await ranch.client.get_ranch()).name == "La Loma"


async def test_a_season_is_planned_regrouped_and_released(run_as_farmer, ranch, tmp_path):
    await run_as_farmer("paddocks save West west.json")
    await ranch.acknowledge_edit(await ranch.move_herd())
    for command_line, expected_text in [
        ("plan rotate heifers West --rounds 2 --from 2090-03-30T06:00", "West at 2090-03-31 06:00 NZDT"),
        ("plan strips heifers West --count 3 --bearing 90 --from 2090-04-01T06:00", "West 3/3"),
        ("herds", "ready      3/3"),
        ("plan postpone heifers", "West 1/3 at 2090-04-02 06:00 NZST"),
        ("plan show heifers", "3 pending"),
        ("herds split cows nz-0 nz-1 --dry-run", "Nothing was saved"),
        ("herds split cows nz-0 nz-1", "copies the fence and plan of heifers"),
        ("move --collar 'nz -0' --to West --until 2090-01-01T06:00", "1 collar of cows"),
        ("collars rejoin NZ-0", "West (4.01 ha) -> a fence"),
        ("herds add cows NZ-2", "Saved"),
        ("herds delete heifers", "Deleted"),
        ("herds rename cows heifers", "Renamed"),
        ("herds create bulls --copy-plan-from heifers", "copies"),
        ("herds merge bulls heifers", "Saved"),
        ("release", "3 collars of bulls: a fence (4.01 ha) -> no fence"),
        ("release show", "Released: bulls. 0 confirmed, 3 pending"),
        ("release undo", "West 3/3"),
        ("changes list", "herd_deletion"),
        ("proof export proof.json --animal nz-0 --from 2020-01-01T00:00", "Wrote"),
        ("proof verify proof.json", "was regrouped"),
    ]:
        assert expected_text in await run_as_farmer(command_line)
    plan = await run_as_farmer("plan show bulls --json")
    (tmp_path / "plan.json").write_text(json.dumps(plan | {"moves": plan["moves"][:1]}))
    digest = (await run_as_farmer("plan set bulls plan.json --dry-run --json"))["changes"]["digest"]
    assert "no longer" in await run_as_farmer("plan set bulls plan.json --expected-changes 0", 2)
    assert (await run_as_farmer(f"plan set bulls plan.json --expected-changes {digest}")).count("Drops") == 4


async def test_wait_fails_until_every_collar_has_the_fence(run_as_farmer, ranch):
    edit = SavedEdit.model_validate(await run_as_farmer("move heifers --geometry west.json --json"))
    await ranch.acknowledge_edit(edit, ranch.dev_euis[:2])
    assert "1 of 3 collars" in await run_as_farmer(f"edits show {edit.id} --timeout 0", 1)
    await ranch.report_contact(ranch.dev_euis[2], age_s=7200)
    assert "1 of 3 collars" in await run_as_farmer(f"edits show {edit.id} --wait", 1)
    assert "silent" in await run_as_farmer(f"edits collars {edit.id}")
    await ranch.acknowledge_edit(edit)
    assert (await run_as_farmer(f"edits show {edit.id} --wait --json"))["progress"]["confirmed"] == 3
    await ranch.check_rollouts()
    assert (await run_as_farmer("events --after 1 --json"))["type"] == "herd_ready"


async def test_waiting_for_an_undo_includes_collars_that_return_to_their_own_fence(run_as_farmer, ranch):
    collar_options = " ".join(f"--collar {dev_eui}" for dev_eui in ranch.dev_euis)
    await run_as_farmer(f"move {collar_options} --geometry west.json")
    edit = await ranch.move_herd(EAST_PADDOCK, individual_fences="replace")
    assert "3 of 3 collars" in await run_as_farmer(f"edits undo {edit.id} --timeout 0", 1)


async def test_a_move_is_previewed_scheduled_cancelled_and_undone(run_as_farmer):
    assert "[bold]East" in await run_as_farmer("paddocks import farm.kml")
    await run_as_farmer("paddocks save West west.json")
    await run_as_farmer("move heifers --to West")
    command_line = "move heifers --to [bold]East --transit --at 2090-01-10T06:00"
    assert "from 2090-01-10 06:00 NZDT" in await run_as_farmer(f"{command_line} --dry-run")
    await run_as_farmer(command_line)
    assert "2090-01-10 06:00 NZDT" in await run_as_farmer("herds")
    destination, transit, first = await run_as_farmer("edits list --json")
    assert (await run_as_farmer(f"edits cancel {destination['id']} --json"))["geometry"] == first["geometry"]
    assert "Adds the move of 3 collars of heifers to [bold]East" in await run_as_farmer(
        "herds undo heifers --dry-run"
    )
    assert (await run_as_farmer("herds undo heifers --json"))["geometry"] == transit["geometry"]
    assert "--scheduled-moves" in await run_as_farmer("move heifers --to West", 2)
    assert "-> West" in await run_as_farmer(f"edits undo {transit['id']}")


async def test_a_proof_verifies_with_the_saved_key_unless_altered(
    run_as_farmer, admin_options, ranch, tmp_path
):
    edit = await ranch.move_herd()
    await ranch.acknowledge_edit(edit)
    await run_as_farmer(f"proof export proof.json --edit {edit.id}")
    await run_as_farmer(f"collars keys keys.json {admin_options}")
    assert stat.S_IMODE((tmp_path / "keys.json").stat().st_mode) == 0o600
    output = await run_as_farmer("proof verify proof.json --collar-keys keys.json --html proof.html")
    assert "3 valid receipt tags" in output
    assert "3 of 3 collars confirmed" in (tmp_path / "proof.html").read_text()

    output = await run_as_farmer(f"proof verify proof.json --public-key {'0' * 64}", 1)
    assert "signed by a key that --public-key does not list" in output
    statement = Proof.model_validate_json((tmp_path / "proof.json").read_text()).statement
    (tmp_path / "foreign.json").write_text(sign_statement(statement, bytes(32)).model_dump_json())
    output = await run_as_farmer("proof verify foreign.json", 1)
    assert "signed by a key that this login does not trust" in output
    assert "not valid" not in output
    (tmp_path / "altered.json").write_text((tmp_path / "proof.json").read_text().replace("Ana", "Eva"))
    assert "was altered" in await run_as_farmer("proof verify altered.json", 1)


async def test_the_remaining_commands_print_text_and_json(run_as_farmer, admin_options, ranch, other_ranch):
    first, second, third = ranch.dev_euis
    token_id = (await ranch.admin.create_token("Luis")).id
    for command_line, expected_text in [
        ("ranch show", "3 collars"),
        ("ranch gateways", "100%"),
        ("collars list --search nz-2", third),
        (f"collars show {first}", "unassigned"),
        (f"collars update {first} --herd bulls", "bulls"),
        (f"collars replace {first} {allocate_dev_euis(1)[0]}", "replaces"),
        (f"collars retire {second}", "Retired"),
        (f"collars transfer {third} {other_ranch.id} bought {admin_options}", other_ranch.id),
        ("collars export status.csv", "status.csv"),
        ("hazards save Quarry west.json", "Quarry"),
        ("hazards list", "Polygon"),
        ("paddocks export paddocks.kml", "paddocks.kml"),
        (f"tokens create Eva {admin_options}", "cuesta_"),
        (f"tokens list {admin_options}", "Luis"),
        (f"tokens revoke {token_id} {admin_options}", token_id),
        (f"cooperative ranches {admin_options}", ranch.id),
        (f"cooperative gateways {admin_options}", "busy"),
        (f"cooperative nodes {admin_options}", "node:1"),
    ]:
        assert expected_text in await run_as_farmer(command_line)
        assert await run_as_farmer(f"{command_line} --json")


async def test_bad_input_exits_with_2_and_names_the_cause(run_as_farmer):
    for command_line, expected_text in [
        ("move heifers", "exactly one of --to"),
        ("move heifers --to Nowhere", "no paddock named 'Nowhere'"),
        ("move goats --no-fence", "no herd 'goats'"),
        ("move --collar xyz --no-fence", "no active collar xyz"),
        ("move heifers --no-fence --at 2090-01-01", "not a date and time"),
        ("move heifers --geometry farm.kml", "not valid JSON"),
        ("move heifers --no-fence --proof missing/proof.json", "missing"),
        ("collars import missing.csv", "missing.csv: No such file"),
        ("edits show ..", "not a valid id"),
        ("tokens list", "requires the role owner"),
        ("herds --ranch elsewhere", "no saved login for ranch elsewhere"),
        ("herds --data-dir .", "no cluster is running"),
    ]:
        assert expected_text in await run_as_farmer(command_line, 2)
    assert await run_as_farmer("edits list --json") == []


@pytest.mark.parametrize("arguments", [[], ["serve"], ["collars"], ["collars", "list"]])
def test_help_shows_no_value_for_a_flag(arguments):
    output = subprocess.check_output([sys.executable, "-m", "cuesta", *arguments, "--help"], text=True)
    assert "--help" in output and "<bool>" not in output


async def test_one_list_creates_ranches_with_their_collars_on_approval(run_command, server):
    first, second = allocate_dev_euis(2)
    await asyncio.to_thread(Path("all.csv").write_text, f"DevEUI,Finca\n{first},La Cañada\n{second},El Soto")
    options = f"--url {server.url} --token {ADMIN_TOKEN}"
    command = f"collars import all.csv --all-ranches --herd cows --time-zone Europe/Madrid {options}"
    output = await run_command(f"collars import all.csv --all-ranches --herd cows --yes {options}", 2)
    assert "requires its time zone" in output
    assert "--dry-run" in await run_command(command, 2)
    digest = (await run_command(f"{command} --dry-run")).split()[-1]
    assert "la-canada" not in await run_command(f"cooperative ranches {options}")
    assert "2 new" in await run_command(f"{command} --expected-changes {digest}")
    created = await run_command(f"ranch show --json --ranch la-canada {options}")
    assert (created["name"], created["time_zone"], created["collar_count"]) == (
        "La Cañada",
        "Europe/Madrid",
        1,
    )
    assert second in await run_command(f"collars list --ranch el-soto {options}")


async def test_import_on_a_terminal_saves_only_after_a_yes(run_as_farmer, monkeypatch):
    monkeypatch.setattr("cuesta.cli.imports.flow.has_terminal", lambda: True)
    for answer, status, expected_names in [("n", 1, []), ("y", 0, ["West"])]:
        monkeypatch.setattr(sys, "stdin", io.StringIO(answer))
        await run_as_farmer("hazards import west.json", status)
        assert [each["name"] for each in await run_as_farmer("hazards list --json")] == expected_names


async def test_a_gateway_event_names_its_gateway(run_as_farmer, ranch):
    async with ranch.database.write() as connection:
        await append_events(
            connection, [NewEvent(ranch.id, "gateway_silent", 0, details={"gateway_id": "g7"})]
        )
    assert "gateway_silent  g7" in await run_as_farmer("events")


async def test_an_event_names_its_animal_by_the_ear_tag(run_as_farmer, ranch):
    [dev_eui] = allocate_dev_euis(1)
    await ranch.client.register_collars([CollarRegistration(dev_eui=dev_eui, herd_id="a", animal_id="ES-7")])
    async with ranch.database.write() as connection:
        await append_events(connection, [NewEvent(ranch.id, "battery_low", 0, dev_eui)])
    assert "battery_low  ES-7" in await run_as_farmer("events")


async def test_with_json_a_log_line_is_not_part_of_the_result(run_as_farmer, monkeypatch):
    select_ranch = Session.select_ranch

    async def log_and_select_ranch(session):
        structlog.PrintLogger().warning("service_restarting")
        return await select_ranch(session)

    monkeypatch.setattr(Session, "select_ranch", log_and_select_ranch)
    assert await run_as_farmer("hazards list --json") == []
    assert "service_restarting" in await run_as_farmer("hazards list --json", returns_errors=True)


async def test_herd_cannot_differ_from_another_only_in_case_or_accents(run_as_farmer):
    await run_as_farmer("herds create cows")
    for command_line in ("herds create Heifers", "herds split héifers nz-0", "herds rename cows HEIFERS"):
        assert "herd 'heifers' already exists" in await run_as_farmer(command_line, 2)
    assert "Renamed" in await run_as_farmer("herds rename heifers Heifers")


async def test_names_are_escaped_for_an_ascii_standard_output(run_as_farmer, admin_options, monkeypatch):
    await run_as_farmer("herds create añojos")
    monkeypatch.setenv("PYTHONIOENCODING", "ascii")
    command = [Path(sys.executable).with_name("cuesta"), "herds", *admin_options.split()]
    assert rb"a\xf1ojos" in await asyncio.to_thread(subprocess.check_output, command)
    assert "añojos" in str(json.loads(await asyncio.to_thread(subprocess.check_output, [*command, "--json"])))
