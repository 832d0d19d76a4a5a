"""The contacts that wait behind an unwritten contact of the same collar.

The database derives unfenced and silent periods from the sequence of a collar's contacts, so it needs every
contact that starts or ends one, or that disproves one.
"""

from operator import attrgetter

from cuesta.domain.status import SILENCE_S
from cuesta.protocol.records import Contact

_get_animal_state = attrgetter("ranch_id", "reported_version", "containment", "handover")


class ContactBacklog:
    def __init__(self) -> None:
        self.contact_count = 0
        self._contacts: dict[str, list[Contact]] = {}  # The key is the DevEUI. The oldest contact is first.

    def add_contact(self, contact: Contact, unwritten: Contact) -> None:
        """Queue `contact` behind `unwritten`. It replaces its predecessor if that one adds nothing."""
        contacts = self._contacts.setdefault(contact.dev_eui, [])
        if contacts and _is_redundant(contacts[-2] if contacts[1:] else unwritten, contacts[-1], contact):
            contacts[-1] = contact
        else:
            contacts.append(contact)
            self.contact_count += 1

    def list_successors(self, contacts: list[Contact]) -> list[Contact]:
        """Return the next contact of each collar in `contacts` that has one."""
        return [
            self._contacts[contact.dev_eui][0] for contact in contacts if contact.dev_eui in self._contacts
        ]

    def take_contact(self, dev_eui: str) -> Contact | None:
        if (contacts := self._contacts.get(dev_eui)) is None:
            return None
        if len(contacts) == 1:
            del self._contacts[dev_eui]
        self.contact_count -= 1
        return contacts.pop(0)


def _is_redundant(previous: Contact, contact: Contact, following: Contact) -> bool:
    return (
        _get_animal_state(previous) == _get_animal_state(contact) == _get_animal_state(following)
        and following.seen_at - previous.seen_at <= SILENCE_S
        and set(contact.containment_reports) <= set(following.containment_reports)
    )
