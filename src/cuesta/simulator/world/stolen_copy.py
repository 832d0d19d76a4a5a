"""The copy of a stolen collar, which transmits forged frames in the windows of that collar's group.

It stays beside the original's animal, obeys no duty cycle, and hears all of the backend's group frames.
It has the original's key, so it reads that collar's commands and follows it into each new group.
"""

from collections.abc import Callable
from math import ceil

from cuesta.lorawan.frame_security import COUNTER_MODULUS, FrameNonce, apply_keystream
from cuesta.lorawan.multicast import build_phy_payload
from cuesta.lorawan.regions import Channel
from cuesta.protocol.fragment import PORT
from cuesta.protocol.v3.bursts import ROUND_MS, ROUNDS_PER_CYCLE, GroupWindow
from cuesta.protocol.v3.collar import Protocol3Collar
from cuesta.simulator.world.animal import Animal
from cuesta.simulator.world.context import CellContext
from cuesta.simulator.world.forgery import Forger
from cuesta.simulator.world.group_member import get_group_channel, open_group_frame
from cuesta.simulator.world.messages import CollarFault
from cuesta.simulator.world.projection import Position
from cuesta.simulator.world.randomness import draw_event

FrameTransmitter = Callable[[Position, Channel, bytes], None]

# The copy listens in this share of the rounds between attacks, so that there are real transfers to poison.
_LISTENING_PROBABILITY = 0.25
_EXHAUSTED_COUNTER_PROBABILITY = 0.05
_MIN_ROUND_GAP_S = 1.0


class StolenCopy:
    def __init__(
        self,
        context: CellContext,
        original: Protocol3Collar,
        key: bytes,
        animal: Animal,
        transmit_frame: FrameTransmitter,
    ) -> None:
        self._context = context
        self._events = context.events
        self._original = original
        self._key = key
        self._animal = animal
        self._transmit_frame = transmit_frame
        self._random_generator = context.create_stream("stolen", original.dev_eui)
        self._forger: Forger | None = None
        self._payloads: list[bytes] = []  # The rest of the present attack.
        self._windows: tuple[GroupWindow, ...] = ()
        self._event_id = self._events.schedule(0.0, self._start)

    def stop(self) -> None:
        self._events.cancel(self._event_id)

    def hear_frame(self, phy_payload: bytes) -> None:
        if forger := self._forger:
            for window in self._windows:
                if payload := open_group_frame(forger.membership.group, window, phy_payload):
                    forger.record_payload(payload)

    def _start(self) -> None:
        self._events.emit(CollarFault(self._events.time_s, self._original.dev_eui, "theft"))
        self._schedule_round(self._events.time_s)

    def _schedule_round(self, earliest_s: float) -> None:
        """The copy keeps its last membership if the original loses or leaves it."""
        membership = self._original.membership
        if membership and (self._forger is None or membership != self._forger.membership):
            self._forger = Forger(self._original.dev_eui, self._key, membership, self._random_generator)
        if (forger := self._forger) is None:
            retry_s = earliest_s + ROUND_MS / 1000
            self._event_id = self._events.schedule(retry_s, self._schedule_round, retry_s)
            return
        schedule, epoch = forger.membership.group.schedule, self._context.epoch
        round_index = schedule.find_next_round(ceil(1000 * (epoch + earliest_s)))
        start_s = max(earliest_s, schedule.get_start_ms(round_index) / 1000 - epoch)
        self._event_id = self._events.schedule(start_s, self._run_round, forger, round_index)

    def _run_round(self, forger: Forger, round_index: int) -> None:
        random_generator, flash = self._random_generator, self._original.flash
        if round_index % ROUNDS_PER_CYCLE == 0:  # Idle members listen only now, so an attack starts here.
            self._payloads = []
        if not self._payloads and not draw_event(random_generator, _LISTENING_PROBABILITY):
            self._payloads = forger.draw_attack((flash.stored or flash.active).version, self._animal.point)
        self._windows = forger.membership.group.list_windows(round_index)
        if self._payloads:
            payload = self._payloads.pop(0)
            for window in self._windows:
                start_s = window.start_ms / 1000 - self._context.epoch
                self._events.schedule(start_s, self._transmit_payload, forger, window, payload)
        self._schedule_round(self._events.time_s + _MIN_ROUND_GAP_S)

    def _transmit_payload(self, forger: Forger, window: GroupWindow, payload: bytes) -> None:
        """The highest frame counter would make a stack that keeps its session reject the backend's frames."""
        group = forger.membership.group
        is_exhausted = draw_event(self._random_generator, _EXHAUSTED_COUNTER_PROBABILITY)
        frame_counter = COUNTER_MODULUS - 1 if is_exhausted else window.frame_counters[-1]
        nonce = FrameNonce(group.address, frame_counter, is_downlink=True)
        network_key, application_key = group.derive_session_keys(window.session_period)
        phy_payload = build_phy_payload(
            network_key, nonce, PORT, apply_keystream(application_key, nonce, payload)
        )
        self._transmit_frame(
            self._animal.position, get_group_channel(group, self._context.region), phy_payload
        )
