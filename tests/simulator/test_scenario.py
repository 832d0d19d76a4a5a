import re

import pytest

from benchmarks.hard_scenarios import KINDS, generate_hard_overrides, list_kinds
from cuesta.simulator.scenario import EditWave, Fault, Scenario, ScenarioError
from cuesta.simulator.scenario_loading import list_packaged_scenarios, load_scenario


@pytest.mark.parametrize("name", list_packaged_scenarios())
def test_packaged_scenario_loads(name):
    assert load_scenario(name).name == name


def test_defaults_are_the_values_of_dawn():
    assert load_scenario("dawn") == Scenario("dawn", edits=(EditWave(),))


def test_overrides_set_top_level_keys_tables_and_nested_tables():
    overrides = ["max_duration_s=9000", "radio.region=US915", "fleet.extra_gateways.ranch-017 = 1", "seed=3"]
    scenario = load_scenario("dawn", overrides, seed=0)
    assert (scenario.max_duration_s, scenario.radio.region, scenario.seed) == (9000, "US915", 0)
    assert scenario.fleet.extra_gateways == {"ranch-017": 1}


def test_overrides_address_all_one_or_a_new_array_table():
    scenario = load_scenario(
        "chaos", ["edits.corner_count=[4, 8]", "edits[1].urgent=true", "edits.2.start_s=900"]
    )
    assert [(wave.corner_count, wave.urgent, wave.start_s) for wave in scenario.edits] == [
        ((4, 8), False, 0),
        ((4, 8), True, 600),
        ((32, 32), False, 900),
    ]


def test_override_replaces_a_whole_array():
    scenario = load_scenario("chaos", ['faults=[{at_s=900, action="kill", target="machine"}]'])
    assert scenario.faults == (Fault(900, "kill", "machine"),)


@pytest.mark.parametrize(
    ("override", "expected_message"),
    [
        ("fleet.colar_count=5", "fleet: unknown key `colar_count`"),
        ("flet.collar_count=5", "unknown key `flet`"),
        ("fleet.collar_count=many", "fleet.collar_count: Expected `int`, got `str`"),
        ("fleet.collar_count=true", "fleet.collar_count: Expected `int`, got `bool`"),
        ("fleet.gateway_count=3", "gateway_count (3) must be at least ranch_count (140)"),
        ("fleet.extra_gateways.north=1", "unknown ranch 'north'; ids are ranch-001 to ranch-140"),
        ("radio.fading_sigma_db=nan", "radio.fading_sigma_db"),
        ("max_duration_s=inf", "max_duration_s"),
        ("radio.region=AS923", "radio.region: Invalid enum value 'AS923'"),
        ("radio.channel_count=9", "at most 8 in EU868"),
        ('radio={region="US915", min_spreading_factor=11}', "dwell time"),
        ("radio={frame_loss_probability=0.9, loss_burst_frames=2}", "requires longer bursts"),
        ("collar={silent_fraction=0.6, deaf_fraction=0.6}", "sum to over 1"),
        ("network_server.webhook_format=protobuf", 'requires dialect "chirpstack"'),
        ("edits.area_ha=[200, 2]", "edits[0]: area_ha must be [minimum, maximum]"),
        ("edits.corner_count=[3, 33]", "edits[0].corner_count[1]"),
        ("edits.activate_at_s=100", "must be after start_s + spread_s"),
        ("edits.shape=strip", "requires 1 earlier wave"),
        ("edits.candidates=previous", "requires a preceding wave"),
        ("edits.start_s=50000", "must be less than max_duration_s"),
        ("edits.5.urgent=true", "index '5' must be between 0 and 1"),
        ("faults.count=2", "has no table faults"),
        ("faults.0.at_s=5", "faults[0]: Object missing required field `action`"),
        ('faults=[{at_s=1, action="pause", target="gateway"}]', 'supports only action "kill"'),
        ('faults=[{at_s=1, action="kill", target="database_replica"}]', "the scenario has 0"),
        ("seed.a.b=1", "is not a table"),
        ("fleet", "must have the form table.key=value"),
    ],
)
def test_invalid_setting_names_its_cause(override, expected_message):
    with pytest.raises(ScenarioError, match=re.escape(expected_message)):
        load_scenario("dawn", [override])


@pytest.mark.parametrize(
    ("content", "expected_message"),
    [
        (b"[fleet", "not valid TOML"),
        (b"\xff\xfe", "not valid TOML"),
        (b"a=" + b"[" * 9000, "not valid TOML"),
        (b"#" * 2**21, "larger than"),
    ],
    ids=["syntax", "encoding", "nesting", "size"],
)
def test_invalid_file_names_its_cause(tmp_path, content, expected_message):
    (tmp_path / "bad.toml").write_bytes(content)
    with pytest.raises(ScenarioError, match=expected_message):
        load_scenario(tmp_path / "bad.toml")


def test_missing_file_lists_the_packaged_scenarios(tmp_path):
    with pytest.raises(ScenarioError, match=r"No such file.*chaos, dawn"):
        load_scenario(tmp_path / "dusk")


def test_file_without_a_name_takes_its_stem(tmp_path):
    (tmp_path / "dusk.toml").write_text("seed = 7\r\n", encoding="utf-8-sig")
    assert load_scenario(tmp_path / "dusk.toml") == Scenario("dusk", seed=7)


def test_generated_hard_mornings_are_valid_and_odd_seeds_have_every_kind():
    for seed in range(3980, 4040):
        overrides = [f"{key}={value}" for key, value in generate_hard_overrides(seed).items()]
        assert load_scenario("dawn", overrides, seed).collar.group_fraction >= 0.8
    assert {kind for seed in range(3001, 3019, 2) for kind in list_kinds(seed)} == KINDS.keys()
