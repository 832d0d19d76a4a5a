import json
from pathlib import Path

from cuesta.protocol.collar import Collar
from cuesta.protocol.tags import derive_collar_key

VECTORS = json.loads((Path(__file__).parents[2] / "docs/protocol-vectors.json").read_text())


def test_key_derivation_matches_the_vectors():
    assert derive_collar_key(bytes.fromhex(VECTORS["fleet_key"]), VECTORS["dev_eui"]).hex() == VECTORS["key"]


def test_collar_follows_the_conformance_script():
    collar = Collar(VECTORS["dev_eui"], bytes.fromhex(VECTORS["key"]))
    for step in VECTORS["steps"]:
        collar.advance_time(step["time"])
        if step["downlink"]:
            collar.receive_downlink(bytes.fromhex(step["downlink"]), step["time"])
        assert collar.flash.active.fence.to_bytes().hex() == step["expected_fence"], step["description"]
        assert collar.get_report_interval(300, 30) == step["expected_interval_s"], step["description"]
        position = step["position"] and tuple(step["position"])
        uplink = collar.build_report(position, step["battery_percent"], step["max_uplink_bytes"])
        assert uplink.hex() == step["expected_uplink"], step["description"]
