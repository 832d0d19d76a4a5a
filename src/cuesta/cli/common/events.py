"""How the commands that list events name them."""

from cuesta.schema.ranches import Event


def get_subject(event: Event) -> str | None:
    """Return the name by which a person knows what `event` concerns."""
    names = (event.details.get(key) for key in ("gateway_name", "gateway_id", "destination_id", "author"))
    return event.animal_id or event.dev_eui or event.herd_id or next(filter(None, names), event.edit_id)
