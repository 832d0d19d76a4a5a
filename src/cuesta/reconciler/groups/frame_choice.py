"""Chooses the fragment for a group window, and ranks the gateways that could send it."""

from collections import defaultdict
from collections.abc import Hashable, Sequence
from functools import lru_cache
from typing import NamedTuple

from cuesta.protocol.bursts import ROUND_MS
from cuesta.protocol.fragment import TransferPlan
from cuesta.protocol.tags import KEY_BYTES
from cuesta.reconciler.groups.coverage import Coverage
from cuesta.reconciler.groups.demand import Need
from cuesta.reconciler.groups.roster import CYCLE_S

TYPICAL_LOSS = 0.1  # This is the share of frames that are lost although their signal is strong enough.
# This is the share of frames that are lost on a link that has just lost one. It is higher because loss comes
# in bursts.
REPEATED_LOSS = 0.4


class FragmentChoice(NamedTuple):
    fragment_index: int
    needs: list[Need]  # These needs share one body.


def choose_fragment(needs: Sequence[Need]) -> FragmentChoice | None:
    """Return the fragment that saves the members the most time."""
    by_fragment: dict[tuple[Hashable, int], list[Need]] = defaultdict(list)
    for need in needs:
        for index in need.fragment_indices:
            by_fragment[_identify_content(need.plan, index), index].append(need)
    choices = (FragmentChoice(index, sharing) for (_, index), sharing in by_fragment.items())
    return max(choices, key=lambda choice: sum(map(_get_stake_s, choice.needs)), default=None)


def predict_arrival(coverage: Coverage, need: Need, gateway_id: str) -> float:
    loss = REPEATED_LOSS if gateway_id in need.transfer.tried_gateway_ids else TYPICAL_LOSS
    return (1 - loss) * coverage.predict_success(need.transfer.delivery.collar, gateway_id)


def predict_gain_s(coverage: Coverage, needs: Sequence[Need], gateway_id: str) -> float:
    """Return the waiting time that a frame from this gateway is expected to save, summed over the members."""
    return sum(_get_stake_s(need) * predict_arrival(coverage, need, gateway_id) for need in needs)


@lru_cache(4096)
def _identify_content(plan: TransferPlan, fragment_index: int) -> Hashable:
    """Equal bodies can imply different predecessors. Their checksums then differ, under any key."""
    return plan.transfer, plan.encoded, plan.build_data(bytes(KEY_BYTES), "0" * 16, fragment_index)


def _get_stake_s(need: Need) -> float:
    return need.probability * (CYCLE_S if need.is_idle else ROUND_MS / 1000)
