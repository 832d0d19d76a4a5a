"""A collar list changes registered collars only as an approved preview says."""

import pytest

from cuesta.schema.collars import CollarUpdate
from tests.support.api import EAST_PADDOCK, HERD_ID, allocate_dev_euis, collect_items, expect_refusal
from tests.support.paddock_files import read_input


def make_csv(header, *rows):
    return "\n".join([header, *map(",".join, rows)]).encode()


def read_unique_input(filename):
    """Return a sample list with DevEUIs that no other test registers."""
    return read_input(filename).replace(b"02AB0000000000", allocate_dev_euis(1)[0][2:].encode())


def summarize_rows(result):
    return [(row.status, *(note.code for note in row.notes)) for row in result.rows]


async def list_animals(client):
    return [(collar.herd_id, collar.animal_id) async for collar in client.list_collars()]


async def list_herd_ids(client):
    return [collar.herd_id async for collar in client.list_collars()]


async def approve_import(client, content, **options):
    preview = await client.import_collars(content, dry_run=True, **options)
    assert await client.import_collars(content, expected_changes=preview.digest, **options) == preview
    return preview


@pytest.fixture
async def tagged_ranch(ranch):
    for index, dev_eui in enumerate(ranch.dev_euis):
        await ranch.client.update_collar(dev_eui, CollarUpdate(animal_id=f"ES {index}"))
    return ranch


async def test_a_bad_row_is_named_and_left_out_only_on_approval(ranch):
    content = make_csv("dev_eui,herd", *zip(allocate_dev_euis(3), ["calves", "a/b", ""], strict=True))
    with expect_refusal(422, "invalid_request") as caught:
        await ranch.client.import_collars(content)
    assert str(caught.value).startswith("line 3: herd_id")
    assert (await ranch.client.get_ranch()).collar_count == 3
    expected = [("new",), ("unusable", "invalid_request"), ("unusable", "missing_herd")]
    assert summarize_rows(await approve_import(ranch.client, content)) == expected
    assert (await ranch.client.get_ranch()).collar_count == 4


@pytest.mark.parametrize("suffix", ["eifers", "erefords"], ids=["existing herd", "new herd"])
async def test_herd_names_that_differ_in_case_are_one_herd(ranch, suffix):
    await ranch.client.import_collars(read_unique_input("herd-case.csv").replace(b"eifers", suffix.encode()))
    assert (await list_herd_ids(ranch.client))[3:] == [f"h{suffix}"] * 3


async def test_spanish_columns_are_read_and_ignored_columns_are_named(ranch):
    content = read_unique_input("spanish-headers.csv")
    preview = await ranch.client.import_collars(content, herd_id="cows", herd_column="", dry_run=True)
    assert [column.name for column in preview.columns if column.field is None] == ["Rebaño"]
    await ranch.client.import_collars(content, herd_id="cows")
    assert {("Vacas", "ES 0810 0017"), ("Añojas", "ES 0810 0018")} < set(await list_animals(ranch.client))


@pytest.mark.parametrize("filename", ["vendor.xlsx", "devices.json"])
async def test_vendor_formats_are_read(ranch, filename):
    [row] = (await ranch.client.import_collars(read_input(filename), herd_id="cows", dry_run=True)).rows
    assert (row.dev_eui, row.herd_id, row.status) == ("02AB0000000000B1", "cows", "new")


async def test_an_outdated_list_revives_and_moves_nothing_unasked(ranch):
    sold, moved, _ = ranch.dev_euis
    content = make_csv(
        "dev_eui,herd", *((each, HERD_ID) for each in [*ranch.dev_euis, *allocate_dev_euis(1)])
    )
    await ranch.client.retire_collar(sold)
    await ranch.client.update_collar(moved, CollarUpdate(herd_id="cows"))
    expected_animals = await list_animals(ranch.client)
    with expect_refusal(409, "approval_required"):
        await ranch.client.import_collars(content)
    preview = await ranch.client.import_collars(content, dry_run=True)
    assert summarize_rows(preview) == [
        ("skipped", "retired"),
        ("changed", "herd_changed"),
        ("unchanged",),
        ("new",),
    ]
    assert await list_animals(ranch.client) == expected_animals

    assert (await ranch.client.import_collars(content, skip="2")).created_count == 1
    assert await list_herd_ids(ranch.client) == ["cows", HERD_ID, HERD_ID]
    with expect_refusal(409, "import_changed"):
        await ranch.client.import_collars(content, expected_changes=preview.digest)
    await approve_import(ranch.client, content)
    assert await list_herd_ids(ranch.client) == [HERD_ID] * 3
    with expect_refusal(409, "approval_required"):
        await ranch.client.import_collars(content, reactivate=True)
    await approve_import(ranch.client, content, reactivate=True)
    assert await list_herd_ids(ranch.client) == [HERD_ID] * 4


async def test_each_row_goes_to_its_ranch_if_the_token_allows(ranch, other_ranch):
    dev_euis = allocate_dev_euis(2)
    content = make_csv("dev_eui,ranch", *zip(dev_euis, [ranch.id, other_ranch.id], strict=True))
    with expect_refusal(422, "unknown_ranch"):
        await ranch.client.import_collars(content, herd_id="cows")
    await ranch.admin.import_collars(content, herd_id="cows")
    for owner, dev_eui in zip((ranch, other_ranch), dev_euis, strict=True):
        assert [each.dev_eui for each in await collect_items(owner.client.list_collars(herd_id="cows"))] == [
            dev_eui
        ]


async def test_repeated_collars_and_ear_tags_are_refused(ranch):
    first, second = allocate_dev_euis(2)
    for row, code in [((second, "es1"), "duplicate_ear_tag"), ((first.lower(), "ES 2"), "duplicate_collar")]:
        with expect_refusal(422, code):
            await ranch.client.import_collars(make_csv("dev_eui,tag", (first, "ES 1"), row), herd_id="cows")


async def test_ear_tags_can_be_swapped_but_not_taken(tagged_ranch):
    client = tagged_ranch.client
    first, second, _ = tagged_ranch.dev_euis
    result = await approve_import(client, make_csv("dev_eui,tag", (first, "ES 1"), (second, "ES 2")))
    assert summarize_rows(result) == [("unusable", "ear_tag_taken")] * 2
    await approve_import(client, make_csv("dev_eui,tag", (first, "ES 1"), (second, "ES 0")))
    assert [tag for _, tag in await list_animals(client)] == ["ES 1", "ES 0", "ES 2"]


async def test_a_list_of_ear_tags_and_herds_regroups_animals(tagged_ranch):
    content = make_csv("Crotal,Lote", ("es1", "cows"), ("ES 9", "cows"))
    result = await approve_import(tagged_ranch.client, content)
    assert summarize_rows(result) == [("changed", "herd_changed"), ("unusable", "unknown_ear_tag")]
    assert await list_animals(tagged_ranch.client) == [(HERD_ID, "ES 0"), ("cows", "ES 1"), (HERD_ID, "ES 2")]


async def test_importing_the_status_export_changes_nothing(ranch):
    for dev_eui, tag in zip(ranch.dev_euis, ["=1+1", "'-5", "0042"], strict=True):
        await ranch.client.update_collar(dev_eui, CollarUpdate(animal_id=tag))
    result = await ranch.client.import_collars(await ranch.client.export_status())
    assert summarize_rows(result) == [("unchanged",)] * 3


async def test_a_fence_is_kept_in_a_new_herd_and_removed_only_on_confirmation(ranch):
    await ranch.client.import_collars(make_csv("dev_eui", allocate_dev_euis(1)), herd_id="unfenced")
    edit = await ranch.move_herd()
    await ranch.move_herd(EAST_PADDOCK, activate_at="2090-01-01T00:00:00Z")
    content = make_csv("dev_eui,herd", *zip(ranch.dev_euis, ["split", "unfenced"], strict=False))
    preview = await ranch.client.import_collars(content, dry_run=True)
    assert summarize_rows(preview) == [
        ("changed", "herd_changed"),
        ("changed", "herd_changed", "fence_removed"),
    ]
    assert [(note.code, note.parameters) for note in preview.file_notes] == [
        ("herd_created", {"herd_id": "split", "copied_from": HERD_ID}),
        ("lose_moves", {"herd_id": HERD_ID, "count": 1}),
    ]
    with expect_refusal(409, "fence_removal"):
        await ranch.client.import_collars(content, expected_changes=preview.digest)
    assert [herd.id async for herd in ranch.client.list_herds()] == [HERD_ID, "unfenced"]
    await ranch.client.import_collars(content, expected_changes=preview.digest, confirm_fence_removal=True)
    assert await list_herd_ids(ranch.client) == ["split", "unfenced", HERD_ID, "unfenced"]
    assert (await ranch.client.get_herd("split")).current_edit.geometry == edit.geometry


async def test_a_preview_is_outdated_by_a_move_of_the_herd(ranch):
    content = make_csv("dev_eui", allocate_dev_euis(1))
    preview = await ranch.client.import_collars(content, herd_id=HERD_ID, dry_run=True)
    await ranch.move_herd()
    with expect_refusal(409, "import_changed"):
        await ranch.client.import_collars(content, herd_id=HERD_ID, expected_changes=preview.digest)


@pytest.mark.parametrize(
    ("tag", "saved_tag"),
    [("0042", "42"), ("0042", "42.0"), ("01234", "1.234"), ("9820001234567896", "9820001234567890")],
)
async def test_an_ear_tag_that_a_spreadsheet_changed_is_matched_or_refused(ranch, tag, saved_tag):
    await ranch.client.update_collar(ranch.dev_euis[0], CollarUpdate(animal_id=tag))
    first, second, _ = ranch.dev_euis
    for content, expected in [
        (f"dev_eui,tag\n{first},{saved_tag}", ("unchanged", "restored_ear_tag")),
        (f"tag,herd\n{saved_tag},{HERD_ID}", ("unchanged", "restored_ear_tag")),
        (f"dev_eui,tag\n{second},{saved_tag}", ("unusable", "similar_ear_tag")),
        (f"dev_eui,tag\n{second},{saved_tag}\n{first},7", ("changed", "ear_tag_changed", "restored_ear_tag")),
    ]:
        assert (
            summarize_rows(await ranch.client.import_collars(content.encode(), dry_run=True))[0] == expected
        )


async def test_a_dev_eui_that_a_spreadsheet_rounded_is_refused(ranch):
    async def list_statuses(*endings, dry_run=True):
        content = make_csv("dev_eui,herd", *((f"70123456789012{each}", HERD_ID) for each in endings))
        return summarize_rows(await ranch.client.import_collars(content, dry_run=dry_run))

    new, rounded = [("new",)], [("unusable", "rounded_dev_eui")]
    assert await list_statuses("10", "20", "50", "90") == rounded * 4
    assert await list_statuses("36", dry_run=False) == new
    assert await list_statuses("30", "40", "50") == rounded * 2 + new
    assert await list_statuses("30", "31") == new * 2
    assert await list_statuses("-30") == new


async def test_a_failed_formula_is_not_an_ear_tag(ranch):
    content = make_csv("dev_eui,tag", *zip(allocate_dev_euis(3), ["#N/A", "#¡VALOR!", "#12"], strict=True))
    result = await ranch.client.import_collars(content, herd_id=HERD_ID, dry_run=True)
    assert summarize_rows(result) == [("unusable", "formula_error")] * 2 + [("new",)]


@pytest.mark.parametrize("column", ["EID", "Electronic ID", "RFID"])
async def test_electronic_id_is_the_ear_tag_where_the_visual_one_is_empty(ranch, column):
    first, second = allocate_dev_euis(2)
    rows = [["982000000000001", "", first], ["982000000000002", "7", second]]
    content = make_csv(f"{column},VID,DevEUI", *rows)
    visual_only = await ranch.client.import_collars(
        content, herd_id=HERD_ID, ear_tag_column="VID", dry_run=True
    )
    assert [row.animal_id for row in visual_only.rows] == [None, "7"]
    await ranch.client.import_collars(content, herd_id=HERD_ID)
    assert (await list_animals(ranch.client))[3:] == [(HERD_ID, "982000000000001"), (HERD_ID, "7")]


async def test_list_without_a_known_ear_tag_column_gets_a_note(ranch):
    content = make_csv("Ohrmarke,DevEUI", ["12", *allocate_dev_euis(1)])
    result = await ranch.client.import_collars(content, herd_id=HERD_ID)
    assert [note.code for note in result.file_notes] == ["no_ear_tag_column"]


async def test_scan_regroups_animals_by_either_tag(ranch):
    for dev_eui, animal_id in zip(ranch.dev_euis, ["982000000000001", "8", "9"], strict=True):
        await ranch.client.update_collar(dev_eui, CollarUpdate(animal_id=animal_id))
    rows = [["07:15", "982 000000000001", "7"], *2 * [["07:16", "982 000000000002", "8"]]]
    content = make_csv("Time,Electronic ID,Visual ID", *rows)
    preview = await approve_import(ranch.client, content, herd_id="dry")
    assert [row.status for row in preview.rows] == ["changed", "changed", "skipped"]
    assert await list_animals(ranch.client) == [("dry", "982000000000001"), ("dry", "8"), (HERD_ID, "9")]
    two_animals = make_csv("EID,VID", ["982000000000001", "9"])
    result = await ranch.client.import_collars(two_animals, herd_id="dry", dry_run=True)
    assert summarize_rows(result) == [("unusable", "unknown_ear_tag")]


async def test_importing_an_export_keeps_a_decomposed_ear_tag(ranch):
    dev_eui, ear_tag = ranch.dev_euis[0], "An\N{COMBINING TILDE}oja 7"
    await ranch.send_request("PATCH", f"/collars/{dev_eui}", {"animal_id": ear_tag})
    await approve_import(ranch.client, await ranch.client.export_status())
    assert (await ranch.client.get_collar(dev_eui)).animal_id == ear_tag


async def test_an_empty_ear_tag_cell_keeps_a_visual_tag_beside_an_electronic_one(ranch):
    for dev_eui, animal_id in zip(ranch.dev_euis, ["ES-101", "982 000000000009", None], strict=True):
        await ranch.client.update_collar(dev_eui, CollarUpdate(animal_id=animal_id))
    rows = [[dev_eui, "", f"98200000000000{index}"] for index, dev_eui in enumerate(ranch.dev_euis)]
    await approve_import(ranch.client, make_csv("dev_eui,ear_tag,eid", *rows))
    expected = ["ES-101", "982000000000001", "982000000000002"]
    assert await list_animals(ranch.client) == [(HERD_ID, each) for each in expected]
