"""Builds small histories by hand."""

from cuesta.checker import events


def build_polygon(*corners):
    return {"type": "Polygon", "coordinates": [[list(corner) for corner in (*corners, corners[0])]]}


FENCE = build_polygon((0, 0), (1, 0), (1, 1), (0, 1))
OTHER_FENCE = build_polygon((0, 0), (2, 0), (2, 2))


class HistoryBuilder:
    """One ranch with collars "A" and "B", each in a herd of the same name. Events are one second apart."""

    def __init__(self, queue_limit=100):
        self.events = []
        self.listed_edits = []
        self._desired_versions = {}
        self._confirmed_versions = {}
        self.add(events.RanchCreation, queue_limit)
        for dev_eui in "AB":
            self.register(dev_eui, herd_id=dev_eui)

    def add(self, event_type, *args, **kwargs):
        self.events.append(event_type(float(len(self.events)), "ranch", *args, **kwargs))

    def register(self, dev_eui, herd_id):
        self.add(events.Registration, herd_id, [dev_eui])
        self._desired_versions[dev_eui] = self._confirmed_versions[dev_eui] = 0

    def request_edit(self, dev_eui, geometry, **options):
        key = f"key-{len(self.events)}"
        self.add(events.EditRequest, key, dev_eui, [dev_eui], geometry, 0.0, **options)
        return key

    def respond(self, key, status, retry_after_s=None, edit=None):
        self.add(events.EditResponse, key, len(self.events) - 0.5, 0.0, status, retry_after_s, edit)
        if edit:
            self.listed_edits.append(edit)

    def save_edit(self, dev_eui, version, geometry, **options):
        key = self.request_edit(dev_eui, geometry, **options)
        self.respond(key, 201, edit=events.SavedEdit(f"edit-{key}", version, geometry))
        self._desired_versions[dev_eui] = version

    def confirm(self, dev_eui, version, geometry, simulated_s=0.0):
        self.add(events.Enforcement, dev_eui, version, geometry, simulated_s=simulated_s)
        self.add(events.Acknowledgement, dev_eui, version)
        self.add(events.WebhookResponse, dev_eui, "uplink", 200, version)
        self._confirmed_versions[dev_eui] = version
        self._desired_versions[dev_eui] = max(version, self._desired_versions[dev_eui])

    def read_status(self, dev_eui, desired, confirmed, status=None, duration=0.5):
        status = status or ("synced" if desired == confirmed != 0 else "pending")
        self.add(events.StatusRead, dev_eui, len(self.events) - duration, "node", desired, confirmed, status)

    def finish(self):
        """Add the final read-back, and return the events."""
        self.add(events.EditListing, self.listed_edits)
        for dev_eui, desired in self._desired_versions.items():
            self.read_status(dev_eui, desired, self._confirmed_versions[dev_eui])
        return self.events
