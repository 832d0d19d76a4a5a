"""The types of a ranch's events, which storage, the API and notifications share."""

from typing import Literal

# Notifications list their events in this order, the most urgent first.
EventType = Literal[
    "ranch_released",
    "animal_outside",
    "animal_motionless",
    "pulse_limit_reached",
    "animal_unfenced",
    "collars_off_plan",
    "gateway_silent",
    "collar_overdue",
    "move_delayed",
    "move_at_risk",
    "hazard_conflict",
    "many_pulses",
    "animal_straggling",
    "animal_not_entered",
    "collar_silent",
    "battery_low",
    "notification_failing",
    "herd_ready",
    "gateway_recovered",
    "edit_complete",
    "edit_superseded",
]
