"""The collars whose latest contact has yet to be saved."""

import math
from itertools import islice

from cuesta.domain.status import SILENCE_S
from cuesta.protocol.fence import Point
from cuesta.protocol.records import CollarRecord, Condition
from cuesta.protocol.report import Containment
from cuesta.reconciler.collars.state import CollarState

MAX_ROUTINE_INTERVAL_S = SILENCE_S / 2


class UnsavedContacts:
    """A contact is urgent if it changes the status of its collar or its animal. The others are routine."""

    def __init__(self) -> None:
        self._urgent: dict[str, CollarState] = {}
        self._routine: dict[str, CollarState] = {}  # The collar that has waited longest is first.
        # A contact has only its collar's latest position, and a burst of webhooks can bring many.
        self._fixes: list[tuple[CollarRecord, float | None, Point | None]] = []

    def __bool__(self) -> bool:
        return bool(self._urgent or self._routine)

    @property
    def routine_count(self) -> int:
        return len(self._routine)

    def is_urgent(self, dev_eui: str) -> bool:
        return dev_eui in self._urgent

    def add_contact(self, collar: CollarState, condition: Condition | None, previous_seen_at: float) -> None:
        """Call after `collar` has applied a new uplink. `condition` is that of its delivery."""
        observation = collar.observation
        status = (
            collar.record.confirmed_version,  # The first report after a receipt can contradict it.
            collar.record.stored_version,
            observation.version,
            observation.containment,
            observation.handover,
            observation.fault_score,
            observation.details.is_pulse_limit_reached,
            observation.details.is_motionless,
            collar.is_protocol_3,
            collar.stored and collar.stored.version,
            collar.status and collar.status.has_valid_time,
            collar.announced_capabilities,
            collar.late_activation_s,
            collar.is_malformed,
            collar.invalid_receipt is None,
            condition,
        )
        status_hash = hash(status)
        # Whether an animal outside its new fence counts as unfenced depends on the times of its fixes.
        may_be_unfenced = observation.containment is Containment.NOT_ENTERED
        ends_silence = collar.contact_at > previous_seen_at + MAX_ROUTINE_INTERVAL_S
        if status_hash != collar.status_hash or may_be_unfenced or ends_silence:
            collar.status_hash = status_hash
            self._fixes.append((collar.record, observation.position_sent_at, observation.position))
            self.add_urgent_contact(collar)
        else:
            self.add_routine_contact(collar)

    def add_routine_contact(self, collar: CollarState) -> None:
        record, observation = collar.record, collar.observation
        self._fixes.append((record, observation.position_sent_at, observation.position))
        if (dev_eui := record.dev_eui) not in self._urgent:
            self._routine[dev_eui] = collar

    def add_urgent_contact(self, collar: CollarState) -> None:
        self._routine.pop(collar.record.dev_eui, None)
        self._urgent[collar.record.dev_eui] = collar

    def remove_collar(self, dev_eui: str) -> None:
        self._urgent.pop(dev_eui, None)
        self._routine.pop(dev_eui, None)

    def take_fixes(self) -> list[tuple[str, float, Point]]:
        """Remove and return the DevEUI, time and position of each contact so far. A fix can be repeated."""
        fixes, self._fixes = self._fixes, []
        return [
            (record.dev_eui, sent_at, position)
            for record, sent_at, position in fixes
            if position and sent_at and (record.is_stolen or not record.is_retired)
        ]

    def take_collars(self, routine_fraction: float) -> list[CollarState]:
        """Remove and return the urgent collars, and the oldest `routine_fraction` of the rest."""
        dev_euis = list(islice(self._routine, math.ceil(routine_fraction * len(self._routine))))
        collars = [*self._urgent.values(), *map(self._routine.pop, dev_euis)]
        self._urgent = {}
        self._routine = self._routine or {}  # An emptied dictionary keeps its memory.
        return collars
