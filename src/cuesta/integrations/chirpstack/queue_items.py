"""Identifies the backend's item in a device's queue, which other services share."""


def get_item_id(dev_eui: str) -> str:
    """Return the one UUID that all of the backend's items for a device use.

    This primary key keeps concurrent updates from queueing two items. It also lets the transmit
    acknowledgement of an item that was replaced in flight find a row. Without one, ChirpStack does not
    advance FCntDown, and the device discards the next downlink as a replay.
    """
    return f"c0e57a00-0000-8000-{dev_eui[:4]}-{dev_eui[4:]}".lower()
