"""A grouped herd whose ranch moves to another network. The simulated server stands for both."""

from functools import partial

import pytest
from msgspec import structs

from cuesta.protocol.group_records import RanchGroups
from cuesta.reconciler.ranch import RanchReconciler
from tests.reconciler import test_groups
from tests.reconciler.test_groups import COLLAR_COUNT, Herd


def move_ranch(herd, monkeypatch, previous_dev_euis):
    """Load the ranch as a node does after a move, with its groups retired."""
    records = tuple(structs.replace(state.record, is_retired=True) for state in herd.roster.groups.values())
    monkeypatch.setattr(
        test_groups, "RanchReconciler", partial(RanchReconciler, previous_settings=herd.settings)
    )
    herd.change_owner()
    reconciler = herd.reconciler
    reconciler.groups.update_groups(RanchGroups(records, 0))

    def handle_event(event, now):
        with monkeypatch.context() as patch:
            patch.delattr(reconciler, "handle_event")
            return reconciler.handle_event_during_move(event, now, False, event.dev_eui in previous_dev_euis)

    reconciler.handle_event = handle_event


@pytest.mark.parametrize("previous_count", [0, 10, COLLAR_COUNT])
def test_only_the_collars_on_the_new_network_join_its_groups_and_all_confirm(monkeypatch, previous_count):
    herd = Herd("warmup_s=14400").advance(-7200)
    assert len(herd.roster.members) == COLLAR_COUNT
    old_addresses = set(herd.roster.groups)
    previous_dev_euis = set(list(herd.roster.collars)[:previous_count])
    move_ranch(herd, monkeypatch, previous_dev_euis)
    report = herd.deliver_edit()
    assert herd.roster.members.keys() == herd.roster.collars.keys() - previous_dev_euis
    assert not old_addresses & herd.roster.groups.keys()
    assert report.groups.assignment_count == COLLAR_COUNT - previous_count
