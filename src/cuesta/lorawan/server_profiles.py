"""How the network servers differ in their handling of Class A downlinks."""

from typing import Literal, NamedTuple

ServerName = Literal["tts", "chirpstack"]


class ServerProfile(NamedTuple):
    # If this is true, the server tries each gateway in order of rank and signal, and its events do not name
    # the one that it used. Otherwise it draws one gateway among those with enough margin, and names it in the
    # sent event.
    tries_all_gateways: bool
    # If this is true, the server selects the receive window by its own schedule, among those that fit the
    # item and are still open. Otherwise the item must fit the first window, and the gateway tries the windows
    # in turn.
    selects_window: bool
    enforces_duty_cycle: bool  # This describes the server's default configuration.
    # True if the server can delete an item without affecting the items of other services.
    can_delete_items: bool
    can_expire_items: bool
    has_downlink_counters: bool  # An application can read them, and so count frames that no event reports.


SERVER_PROFILES: dict[ServerName, ServerProfile] = {
    "tts": ServerProfile(
        tries_all_gateways=True,
        selects_window=True,
        enforces_duty_cycle=True,
        can_delete_items=False,
        can_expire_items=False,
        has_downlink_counters=False,
    ),
    "chirpstack": ServerProfile(
        tries_all_gateways=False,
        selects_window=False,
        enforces_duty_cycle=False,
        can_delete_items=True,
        can_expire_items=True,
        has_downlink_counters=True,
    ),
}
