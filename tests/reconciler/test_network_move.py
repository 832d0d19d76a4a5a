"""A grouped herd whose ranch moves to another network. The simulated server stands for both."""

from dataclasses import replace
from functools import partial

import pytest

from cuesta.reconciler.ranch import RanchReconciler
from tests.reconciler import test_groups
from tests.reconciler.test_groups import COLLAR_COUNT, Herd


def move_ranch(herd, monkeypatch, previous_dev_euis, previous_settings):
    """Load the ranch as a node does after a move."""
    monkeypatch.setattr(
        test_groups, "RanchReconciler", partial(RanchReconciler, previous_settings=previous_settings)
    )
    herd.change_owner()
    reconciler = herd.reconciler

    def handle_event(event, now):
        with monkeypatch.context() as patch:
            patch.delattr(reconciler, "handle_event")
            return reconciler.handle_event_during_move(event, now, False, event.dev_eui in previous_dev_euis)

    reconciler.handle_event = handle_event


@pytest.mark.parametrize("previous_count", [0, 10, COLLAR_COUNT])
def test_the_groups_serve_the_collars_on_both_networks(monkeypatch, previous_count):
    herd = Herd("warmup_s=14400").advance(-7200)
    addresses = set(herd.roster.groups)
    move_ranch(herd, monkeypatch, set(list(herd.roster.collars)[:previous_count]), herd.settings)
    assert herd.deliver_edit().groups.assignment_count == COLLAR_COUNT
    assert herd.roster.groups.keys() == addresses


def test_collars_in_the_previous_region_leave_the_groups_and_confirm(monkeypatch):
    herd = Herd("warmup_s=14400", "radio.region=AS923-1").advance(-7200)
    assert len(herd.roster.members) == COLLAR_COUNT
    previous_settings = replace(herd.settings, region="AS923-1-DWELL")
    move_ranch(herd, monkeypatch, set(list(herd.roster.collars)[:10]), previous_settings)
    assert herd.deliver_edit().groups.assignment_count == COLLAR_COUNT - 10
