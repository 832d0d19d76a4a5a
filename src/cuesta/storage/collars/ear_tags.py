"""Finds collars by DevEUI or by ear tag."""

from collections import defaultdict
from collections.abc import Collection, Mapping

from cuesta.domain.ear_tags import normalize_ear_tag
from cuesta.storage.errors import ConflictError, InvalidInputError, NotFoundError
from cuesta.storage.ranches.transactions import RanchSnapshot

# The periods of the ranch $1 that may have one of the ear tags $2. OFFSET 0 keeps each lookup an
# index scan: the statistics know nothing of a ranch that is being imported.
TAGGED_PERIODS = """
    (SELECT DISTINCT build_ear_tag_key(tag) AS tag_key FROM unnest($2::text[]) AS tag) AS tags, LATERAL (
        SELECT * FROM periods WHERE ranch_id = $1 AND build_ear_tag_key(animal_id) = tag_key OFFSET 0
    ) AS tagged_periods
"""


class CollarNotFoundError(NotFoundError):
    def __init__(self, ranch_id: str, name: str) -> None:
        super().__init__(f"ranch {ranch_id!r} has no collar {name}", name=name)


async def resolve_collar(ranch: RanchSnapshot, name: str, *, include_retired: bool = False) -> str:
    """Return the DevEUI of the collar whose DevEUI or ear tag is `name`."""
    if not (dev_euis := await _find_collars(ranch, [name], include_retired)):
        raise CollarNotFoundError(ranch.ranch_id, name)
    return dev_euis[name]


async def resolve_collars(ranch: RanchSnapshot, names: Collection[str]) -> frozenset[str]:
    """Return the DevEUIs of the active collars that a request's body names."""
    dev_euis = await _find_collars(ranch, names, include_retired=False)
    if missing := set(names).difference(dev_euis):
        message = f"ranch {ranch.ranch_id!r} has no active collar {min(missing)}"
        raise InvalidInputError(message, name=min(missing))
    return frozenset(dev_euis.values())


async def check_ear_tags(ranch: RanchSnapshot, new_tags: Mapping[str, str | None]) -> None:
    """Refuse to give collars `new_tags`, by DevEUI, if two active collars would then share one."""
    tags = {dev_eui: tag for dev_eui, tag in new_tags.items() if tag is not None}
    wearers = await _find_wearers(ranch, tags.values())
    claimants: dict[str, str] = {}
    for dev_eui, tag in tags.items():
        key = normalize_ear_tag(tag)
        others = [wearer for wearer in wearers.get(key, ()) if wearer not in new_tags]
        if (other := min(others, default=claimants.setdefault(key, dev_eui))) != dev_eui:
            message = f"collar {dev_eui} cannot have the ear tag {tag!r}: collar {other} has it"
            raise ConflictError(message, "ear_tag_in_use", animal_id=tag, dev_eui=other)


async def _find_collars(
    ranch: RanchSnapshot, names: Collection[str], include_retired: bool
) -> dict[str, str]:
    rows = await ranch.connection.fetch(
        """
        SELECT dev_eui FROM collars
        WHERE ranch_id = $1 AND dev_eui = ANY ($2) AND (retired_at IS NULL OR $3)
        """,
        ranch.ranch_id,
        [name.upper() for name in names],
        include_retired,
    )
    registered = {row["dev_eui"] for row in rows}
    dev_euis = {name: name.upper() for name in names if name.upper() in registered}
    tags = [name for name in names if name not in dev_euis]
    wearers = await _find_wearers(ranch, tags)
    for tag in tags:
        match wearers.get(normalize_ear_tag(tag)):
            case [dev_eui]:
                dev_euis[tag] = dev_eui
            case [*several]:  # Release 0.1.0 allowed that.
                message = f"the ear tag {tag!r} is on several collars: {', '.join(sorted(several))}"
                raise ConflictError(message, "ambiguous_ear_tag", animal_id=tag)
    return dev_euis


async def _find_wearers(ranch: RanchSnapshot, tags: Collection[str]) -> dict[str, list[str]]:
    """Return the active collars that may have one of `tags`, by their normalized ear tag."""
    query = f"SELECT animal_id, dev_eui FROM {TAGGED_PERIODS} WHERE ended_at = 'Infinity'"
    wearers = defaultdict(list)
    for animal_id, dev_eui in await ranch.connection.fetch(query, ranch.ranch_id, list(tags)) if tags else ():
        wearers[normalize_ear_tag(animal_id)].append(dev_eui)
    return wearers
