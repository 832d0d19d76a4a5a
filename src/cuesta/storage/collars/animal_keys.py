"""Decides which animal a collar is on. An animal's key never changes, and belongs to one ranch."""

from collections import defaultdict
from collections.abc import Collection, Mapping

from asyncpg import Record

from cuesta.domain.ear_tags import normalize_ear_tag
from cuesta.storage.collars.ear_tags import TAGGED_PERIODS
from cuesta.storage.ranches.transactions import RanchSnapshot

# Another spelling of an ear tag is copied to the open period only, so an animal's last period has its tag.
_SELECT_LAST_EAR_TAGS = f"""
    SELECT animal_key, (
        SELECT animal_id FROM periods WHERE animal_key = tagged.animal_key
        ORDER BY ended_at DESC, started_at DESC, index DESC LIMIT 1
    ) FROM (SELECT DISTINCT animal_key FROM {TAGGED_PERIODS}) AS tagged
"""


async def find_tagged_animals(ranch: RanchSnapshot, tags: Collection[str]) -> dict[str, list[str]]:
    """Return, for each of `tags` that is an animal's present or last ear tag, the keys of such animals."""
    animal_keys = defaultdict(list)
    rows = await ranch.connection.fetch(_SELECT_LAST_EAR_TAGS, ranch.ranch_id, list(tags)) if tags else ()
    for animal_key, last_tag in rows:
        animal_keys[normalize_ear_tag(last_tag or "")].append(animal_key)
    return {tag: keys for tag in tags if (keys := animal_keys.get(normalize_ear_tag(tag)))}


async def identify_animals(
    ranch: RanchSnapshot,
    new_tags: Mapping[str, str | None],
    rows: Mapping[str, Record],
    is_same_animal: bool | None = None,
) -> dict[str, str]:
    """Return the key of each collar's animal, unless that animal is new. All mappings have DevEUIs as keys.

    `new_tags` has each collar that enters service or gets another ear tag, and `rows` each registered one.
    `is_same_animal` says whether an active collar with another ear tag stays on its animal. By default,
    it does only if that animal had no ear tag, and the new one is no other animal's.
    """
    active_rows = {dev_eui: row for dev_eui, row in rows.items() if row["cohort_id"]}
    animal_keys = {dev_eui: row["animal_key"] for dev_eui, row in active_rows.items()}
    tagged_animals = await find_tagged_animals(ranch, {tag for tag in new_tags.values() if tag})
    for dev_eui, tag in new_tags.items():
        row = active_rows.get(dev_eui)
        former_tag = row["animal_id"] if row else None
        if row and (is_same_animal or normalize_ear_tag(former_tag or "") == normalize_ear_tag(tag or "")):
            continue
        if len(known_keys := tagged_animals.get(tag or "", [])) == 1:
            animal_keys[dev_eui] = known_keys[0]
        elif former_tag or is_same_animal is False:
            del animal_keys[dev_eui]
    return animal_keys
