"""PRF1, PRF3: a proof states each receipt, and every version that a collar can have enforced.

Steps: a collar stores a scheduled move, acknowledges it and leaves coverage. The farmer redraws the
present fence and keeps the move, which reissues it under a new version. The collar activates the stored
version on time. Read the move's proof while the collar is away, and again after it has returned and
confirmed.
Expected: both proofs have the enforced version with its `stored` receipt, as the collar's own proof does.
Bug: they have only the reissued version. The first says that the collar has no receipt for the move.
CONTROL=1: no redraw.
"""

import time

from tests.reproductions.support.proofs import get_statement
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_paddock, build_rectangle
from tests.reproductions.support.times import format_time, sleep_until
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    start = time.time()
    ranch = Ranch(cluster)
    [animal] = ranch.animals
    ranch.save_edit(build_paddock(0))
    ranch.wait_until_ready()
    activate_at = int(time.time()) + 15
    move = ranch.save_edit(build_paddock(1), activate_at)
    assert ranch.exchange_until(lambda: ranch.get_collar(animal)["stored_version"] == move["version"], 10)
    if not IS_CONTROL:
        ranch.save_edit(build_rectangle(0, 0, 300, 280), scheduled_moves="keep")
    sleep_until(activate_at + 2)
    assert animal.is_enforcing(move["geometry"]) and animal.collar.flash.active.version == move["version"]

    def list_receipts(query):
        return {
            each["version"]: [receipt["kind"] for receipt in each["receipts"]]
            for edit in get_statement(ranch, query)["edits"]
            if edit["id"] == move["id"]
            for each in edit["assignments"]
        }

    for phase in ("while the collar is away", "after its return"):
        stated, known = (
            list_receipts(f"edit_id={move['id']}"),
            list_receipts(f"dev_eui={animal.dev_eui}&start={format_time(start)}"),
        )
        assert "stored" in known[move["version"]], known
        if stated.get(move["version"]) != known[move["version"]]:
            yield (
                f"{phase}, the move's proof has the receipts {stated} by version; "
                f"the collar's proof has {known} for the same edit"
            )
        ranch.wait_until_ready()


def test_edit_proof_omits_enforced_version(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
