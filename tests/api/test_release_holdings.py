"""The short path of a release's holdings gives the warnings of the full one."""

import random
from datetime import UTC, datetime, timedelta

import pytest

from cuesta.protocol.report import Containment
from cuesta.protocol.tags import ReceiptKind
from cuesta.schema.edits import EditRequest
from cuesta.storage.operations import handovers
from cuesta.storage.risks.holdings import fetch_holdings
from tests.support.api import EAST_PADDOCK, HERD_ID, WEST_PADDOCK
from tests.support.shapes import make_polygon, make_rectangle

GEOMETRIES = [WEST_PADDOCK, EAST_PADDOCK, make_polygon(make_rectangle(200, 0, 300, 200)), None]


@pytest.mark.parametrize("seed", range(4))
async def test_both_paths_warn_alike(ranch, monkeypatch, seed):
    stream = random.Random(seed)

    async def list_warnings():
        reply = await ranch.send_request("POST", "/release?dry_run=true")
        return reply.json["warnings"], reply.json["changes"]["digest"]

    for step in range(12):
        is_scheduled = stream.random() < 0.25
        fields = {"dev_euis": ranch.dev_euis[:1]} if stream.random() < 0.15 else {"herd_id": HERD_ID}
        fields |= {"activate_at": datetime.now(UTC) + timedelta(days=20 - step)} if is_scheduled else {}
        request = EditRequest(geometry=stream.choice(GEOMETRIES), scheduled_moves="cancel", **fields)
        edit = await ranch.client.save_edit(request)
        collars = (await ranch.send_request("GET", "/collars")).json["items"]
        for collar in (each for each in collars if each["desired_version"] == edit.version):
            if not edit.previous_geometry and stream.random() < 0.7:
                kind = ReceiptKind.STORED if is_scheduled else ReceiptKind.CONFIRMED
                await ranch.acknowledge_edit(edit, [collar["dev_eui"]], kind)
            if stream.random() < 0.7:
                containment = stream.choice([Containment.CONTAINED, Containment.NOT_ENTERED])
                version = stream.choice([0, collar["confirmed_version"], edit.version])
                await ranch.report_contact(
                    collar["dev_eui"], reported_version=version, containment=containment
                )

        actual = await list_warnings()
        with monkeypatch.context() as patch:
            patch.setattr(
                handovers,
                "fetch_release_holdings",
                lambda locked, _, dev_euis: fetch_holdings(locked, dev_euis),
            )
            assert actual == await list_warnings()
