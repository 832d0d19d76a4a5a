"""A short run of the downlink simulation, and defects that it must find."""

import pytest

from cuesta.integrations.tts.api import TtsApi
from cuesta.reconciler.downlinks.machine import TRANSITIONS, DownlinkState, Effect, Signal
from cuesta.reconciler.downlinks.tracker import DownlinkTracker
from tests.downlinks.lost_webhooks import LostWebhookWorld
from tests.downlinks.world import Protocol3World, World


@pytest.mark.parametrize(("world_type", "seed_count"), [(World, 100), (Protocol3World, 40)])
def test_no_fragment_is_superseded_or_uncharged_and_no_other_item_is_lost(world_type, seed_count):
    assert {
        seed: violations for seed in range(seed_count) if (violations := world_type(seed).run().violations)
    } == {}


def test_the_servers_frames_are_charged_although_webhooks_are_lost_and_owners_crash():
    seeds = [*range(50), 447, 465, 941, 1036, 1362, 1500, 1561, 1859]  # The last ones exceeded the allowance.
    assert {
        seed: violations for seed in seeds if (violations := LostWebhookWorld(seed).run().violations)
    } == {}


@pytest.mark.parametrize("seed", [3488, 7327, 8757, 9130])
def test_collars_converge_although_each_sent_event_seems_to_precede_its_write(seed):
    assert World(seed).run().violations == []


def test_a_late_webhook_does_not_narrow_the_charge_of_an_item_that_is_newer_than_its_uplink():
    assert World(395).run().violations == []


@pytest.mark.parametrize("seed", range(6))
def test_seed_replays_exactly(seed):
    first, second = World(seed).run(), World(seed).run()
    assert (first.frames, first.counts) == (second.frames, second.counts)
    assert first.stream.getstate() == second.stream.getstate()


def find_violation(text):
    return any(text in violation for seed in range(100) for violation in World(seed).run().violations)


def test_write_of_a_withdrawn_downlink_is_found(monkeypatch):
    monkeypatch.setattr(DownlinkTracker, "supersede_queue", lambda *_: None)
    assert find_violation("superseded")


def test_release_after_an_unanswered_write_is_found(monkeypatch):
    key = DownlinkState.WRITING, Signal.WRITE_UNANSWERED
    monkeypatch.setitem(TRANSITIONS, key, (DownlinkState.UNCERTAIN, Effect(releases=True)))
    assert find_violation("uncharged")


def test_replacement_of_a_shared_queue_is_found(monkeypatch):
    send_request = TtsApi.send_request

    def send_replacement(api, method, path, body=None):
        return send_request(api, method, path.replace("/push", "/replace"), body)

    monkeypatch.setattr(TtsApi, "send_request", send_replacement)
    assert find_violation("other service")
