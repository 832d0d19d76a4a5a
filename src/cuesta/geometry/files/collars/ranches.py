"""Which ranch each row of a collar list belongs to."""

import re
from collections import defaultdict
from collections.abc import Mapping, Sequence

from cuesta.domain.names import fold_name
from cuesta.geometry.errors import InputError, quote_value
from cuesta.geometry.files.collars.items import CollarRow
from cuesta.geometry.files.limits import MAX_RANCH_COUNT, check_count
from cuesta.geometry.files.notes import convert_error


def assign_ranches(
    rows: Sequence[CollarRow], names_by_id: Mapping[str, str], default_id: str | None
) -> dict[str, str]:
    """Replace each row's ranch, an id or a name, with an id. Return the ranches to create, as names by id.

    `names_by_id` has the ranches that the caller may change. None is created if there is a `default_id`.
    """
    rows_by_text = defaultdict(list)
    for row in rows:
        if not row.is_left_out:
            rows_by_text[row.ranch_id or default_id].append(row)
    check_count(len(rows_by_text), MAX_RANCH_COUNT, "ranches")
    ids_by_key = defaultdict(set)
    for ranch_id, name in names_by_id.items():
        ids_by_key[_derive_id(ranch_id)].add(ranch_id)
        ids_by_key[_derive_id(name)].add(ranch_id)
    new_ranches: dict[str, str] = {}
    for text, members in rows_by_text.items():
        try:
            if text is None:
                raise InputError("missing_ranch", "the ranch is missing")
            ranch_id = text if text in names_by_id else _find_id(text, ids_by_key, default_id is None)
        except InputError as error:
            for row in members:
                row.leave_out("unusable", convert_error(error))
            continue
        if ranch_id not in names_by_id:
            new_ranches.setdefault(ranch_id, text)
        for row in members:
            row.ranch_id = ranch_id
    return new_ranches


def _find_id(text: str, ids_by_key: Mapping[str, set[str]], can_create: bool) -> str:
    key = _derive_id(text)
    ranch_ids = sorted(ids_by_key.get(key, [key] if can_create else []))
    if len(ranch_ids) == 1:
        return ranch_ids[0]
    cause = f"matches {' and '.join(ranch_ids)}" if ranch_ids else "does not exist, or needs another token"
    raise InputError("unknown_ranch", f"ranch {quote_value(text)} {cause}", name=text)


def _derive_id(name: str) -> str:
    return "-".join(re.findall(r"\w+", fold_name(name)))
