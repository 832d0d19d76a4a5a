"""Proofs of arrival: their content, and their offline verification."""

import copy
import json
from datetime import UTC, date, datetime
from zoneinfo import ZoneInfo

import pytest

from cuesta.proof.signing import derive_public_key, sign_statement
from cuesta.proof.verification import (
    InvalidProofError,
    UntrustedKeyError,
    UnverifiableProofError,
    verify_receipts,
    verify_signature,
)
from cuesta.protocol.tags import ReceiptKind
from cuesta.schema.collars import CollarTransfer, CollarUpdate
from cuesta.schema.proof import ProofSubject, Statement
from tests.support.api import SIGNING_KEY

PUBLIC_KEY = bytes.fromhex(derive_public_key(SIGNING_KEY))


@pytest.fixture
async def content(ranch):
    """Return the proof of a scheduled move that two collars stored and one of them activated."""
    edit = await ranch.move_herd(activate_at="2090-01-01T06:00:00+13:00")
    await ranch.acknowledge_edit(edit, ranch.dev_euis[:2], ReceiptKind.STORED)
    ranch.set_time(edit.activate_at)
    await ranch.acknowledge_edit(edit, ranch.dev_euis[:1])
    return await ranch.client.export_proof(ProofSubject(edit_id=edit.id))


async def fetch_collar_keys(ranch):
    return {
        entry.dev_eui: list(map(bytes.fromhex, [entry.key, *entry.former_keys]))
        async for entry in ranch.admin.list_collar_keys()
    }


@pytest.fixture
async def collar_keys(ranch):
    return await fetch_collar_keys(ranch)


def generate_alterations(value):
    """Yield a copy of `value` for each changed scalar, and for each removed or added member or element."""
    if not isinstance(value, dict | list):
        yield value + 1 if isinstance(value, int) else ("1" if str(value)[0] == "0" else "0") + str(value)[1:]
        return
    yield value | {"note": 1} if isinstance(value, dict) else [*value, None]
    for key in value if isinstance(value, dict) else range(len(value)):
        altered = copy.copy(value)
        for alteration in generate_alterations(value[key]):
            altered[key] = alteration
            yield copy.copy(altered)
        del altered[key]
        yield altered


async def test_a_proof_states_the_author_and_every_collars_receipts(ranch, content, collar_keys):
    statement = verify_signature(content, PUBLIC_KEY).statement
    (edit,) = statement.edits
    assert (edit.author, statement.count_confirmed_collars(edit), edit.collar_count) == ("Ana", 1, 3)
    assert [len(assignment.receipts) for assignment in edit.assignments] == [2, 1, 0]
    assert edit.assignments[0].receipts[0].gateway_ids == ["hill", "barn"]
    assert verify_receipts(statement, collar_keys) == 3


async def test_any_altered_field_fails_but_reformatting_does_not(content):
    document = json.loads(content)
    verify_signature(json.dumps(document, indent=4, sort_keys=True).encode(), PUBLIC_KEY)
    alterations = list(generate_alterations(document))
    assert len(alterations) > 150
    for altered in alterations:
        with pytest.raises(InvalidProofError):
            verify_signature(json.dumps(altered).encode(), PUBLIC_KEY)


async def test_a_repeated_member_or_a_malformed_document_fails(content):
    repeated = content.replace(b'"author":', b'"author":"Someone else","author":')
    for document in [repeated, content[:-1], b"[]", b"\xff", b"[" * 100_000]:
        with pytest.raises(InvalidProofError):
            verify_signature(document, PUBLIC_KEY)


async def test_a_proof_signed_with_another_key_fails(content):
    proof = sign_statement(verify_signature(content, PUBLIC_KEY).statement, bytes(32))
    with pytest.raises(UntrustedKeyError, match=proof.public_key):
        verify_signature(proof.model_dump_json().encode(), PUBLIC_KEY)


async def test_receipt_tags_bind_the_fence_and_need_every_key(content, collar_keys):
    statement = json.loads(content)["statement"]
    with pytest.raises(UnverifiableProofError, match="no key"):
        verify_receipts(Statement.model_validate(statement), {})
    statement["edits"][0]["rings"][0][0][0] += 1
    with pytest.raises(InvalidProofError, match="does not match its key and fence"):
        verify_receipts(Statement.model_validate(statement), collar_keys)


async def test_receipts_verify_after_a_change_of_key_and_a_transfer(ranch, other_ranch, content):
    for key in ("ab", "cd", "cd"):
        await ranch.admin.update_collar(
            ranch.dev_euis[0], CollarUpdate(key=key * 16, confirm_key_change=True)
        )
    transfer = CollarTransfer(ranch_id=other_ranch.id, herd_id="bought", confirm_fence_removal=True)
    await ranch.admin.transfer_collar(ranch.dev_euis[1], transfer)
    keys = await fetch_collar_keys(ranch)
    assert list(map(len, keys.values())) == [3, 1, 1]
    assert verify_receipts(verify_signature(content, PUBLIC_KEY).statement, keys) == 3


async def test_a_collars_proof_covers_the_fences_of_one_local_day(ranch):
    versions = []
    for day, hour in [(1, 6), (2, 23), (3, 1), (3, 23), (4, 1)]:
        time = datetime(2090, 1, day, hour, tzinfo=ZoneInfo("Pacific/Auckland"))
        ranch.set_time(time)
        edit = await ranch.move_herd()
        await ranch.acknowledge_edit(edit)
        versions.append(edit.version)
    content = await ranch.client.export_proof(ProofSubject(dev_eui=ranch.dev_euis[0], date=date(2090, 1, 3)))
    edits = verify_signature(content, PUBLIC_KEY).statement.edits
    assert [edit.version for edit in edits] == versions[1:4]
    assert {assignment.dev_eui for edit in edits for assignment in edit.assignments} == {ranch.dev_euis[0]}


async def test_a_transferred_collars_receipts_stay_with_the_former_ranch(ranch, other_ranch, content):
    dev_eui = ranch.dev_euis[0]
    await ranch.admin.transfer_collar(
        dev_eui, CollarTransfer(ranch_id=other_ranch.id, herd_id="bought", confirm_fence_removal=True)
    )
    edit_id = json.loads(content)["statement"]["subject"]["edit_id"].encode()
    subject = ProofSubject(dev_eui=dev_eui, date=date(2090, 1, 1))
    other_ranch.set_time(datetime(2090, 1, 2, tzinfo=UTC))
    assert edit_id not in await other_ranch.client.export_proof(subject)
    statement = verify_signature(await ranch.client.export_proof(subject), PUBLIC_KEY).statement
    assert len(statement.edits[0].assignments[0].receipts) == 2


async def test_the_printable_page_shows_names_as_text(ranch, content):
    await ranch.client.update_collar(ranch.dev_euis[0], CollarUpdate(animal_id="<script>1</script>"))
    page = (await ranch.send_request("GET", "/proof.html?herd_id=heifers")).text
    assert "1 of 3 collars confirmed" in page
    assert "&lt;script&gt;1" in page
    assert "<script" not in page
    assert "2090-01-01 06:00:00 NZDT" in page
