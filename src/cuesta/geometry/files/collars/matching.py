"""Compares the rows of a collar list, whose ranches are assigned, with the registered collars."""

import re
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable, Iterator, Sequence
from functools import cache
from unicodedata import normalize

from cuesta.domain.collar_keys import is_placeholder_key
from cuesta.domain.ear_tags import normalize_ear_tag
from cuesta.domain.names import fold_name
from cuesta.geometry.errors import quote_value
from cuesta.geometry.files.collars import spreadsheet_numbers
from cuesta.geometry.files.collars.items import CollarRow, RegisteredCollar
from cuesta.geometry.files.notes import create_note
from cuesta.geometry.files.tables.rows import format_location

_ELECTRONIC_ID = re.compile(r"\d{15}")  # ISO 11784


def match_rows(
    rows: Sequence[CollarRow],
    registered: Sequence[RegisteredCollar],
    herds: Iterable[tuple[str, str]],
    *,
    default_herd_id: str | None,
    reactivate: bool,
) -> None:
    """Set each row's status and notes. `herds` are the pairs of ranch id and herd id that exist."""
    spreadsheet_numbers.refuse_rounded_dev_euis(rows, registered)
    spreadsheet_numbers.restore_ear_tags(rows, registered)
    collars = {collar.dev_eui: collar for collar in registered}
    wearers = defaultdict(list)
    for each in registered:
        if each.animal_id:
            wearers[_compute_tag_key(each)].append(each)
    scanned_rows = []
    for row in _iterate_included(rows):
        if row.dev_eui is None:
            electronic_key = row.electronic_id and (row.ranch_id, normalize_ear_tag(row.electronic_id))
            keys = {_compute_tag_key(row), electronic_key}
            _find_wearer(row, [collar for key in keys for collar in wearers.get(key, [])])
            scanned_rows.append(row)
    _skip_repeated_scans(scanned_rows)
    _refuse_duplicates(rows, lambda row: row.dev_eui, "duplicate_collar", "collar")
    for row in _iterate_included(rows):
        collar = collars.get(row.dev_eui or "")
        if not (row.has_herd_column and collar and not collar.is_retired):  # An empty cell keeps the herd.
            row.herd_id = row.herd_id or default_herd_id
        _check_collar(row, collar, reactivate)
    _refuse_duplicates(rows, _compute_tag_key, "duplicate_ear_tag", "ear tag")
    _refuse_tags_in_use(rows, wearers, collars)
    _refuse_unsafe_keys(rows, registered)
    spreadsheet_numbers.refuse_similar_ear_tags(rows, registered)
    _unify_herd_ids(rows, herds)
    for row in _iterate_included(rows):
        if collar := collars.get(row.dev_eui or ""):
            _describe_changes(row, collar)


def _iterate_included(rows: Sequence[CollarRow]) -> Iterator[CollarRow]:
    return (row for row in rows if not row.is_left_out)


def _compute_tag_key(collar: CollarRow | RegisteredCollar) -> Hashable:
    """The text of a file is read in composed form, but the API stores an ear tag as it was sent."""
    return collar.animal_id and (collar.ranch_id, normalize_ear_tag(normalize("NFC", collar.animal_id)))


def _find_wearer(row: CollarRow, wearers: Sequence[RegisteredCollar]) -> None:
    active = [collar for collar in wearers if not collar.is_retired]
    tag = quote_value(row.animal_id or "")
    if len(active) == 1:
        row.dev_eui, row.animal_id = active[0].dev_eui, active[0].animal_id
    elif wearers and not active:
        row.leave_out("skipped", create_note("retired", f"the collar of ear tag {tag} is retired"))
    else:
        message = f"the row has no dev_eui, and {len(active)} collars have ear tag {tag}"
        row.leave_out("unusable", create_note("unknown_ear_tag", message))


def _skip_repeated_scans(rows: Sequence[CollarRow]) -> None:
    """A tag reader records an animal each time that it passes."""
    first_rows: dict[Hashable, CollarRow] = {}
    for row in _iterate_included(rows):
        if (first := first_rows.setdefault((row.dev_eui, row.herd_id, row.key), row)) is not row:
            message = f"repeats {format_location(first.sheet, first.line_number)}"
            row.leave_out("skipped", create_note("repeated_scan", message, line_number=first.line_number))


def _check_collar(row: CollarRow, collar: RegisteredCollar | None, reactivate: bool) -> None:
    if collar is None:
        if row.herd_id is None:
            message = "herd_id is missing; fill in that column or give a default herd"
            row.leave_out("unusable", create_note("missing_herd", message))
    elif collar.ranch_id != row.ranch_id:
        message = f"collar {row.dev_eui} belongs to another ranch; an administrator can transfer it"
        row.leave_out("unusable", create_note("other_ranch", message))
    elif collar.is_retired and not reactivate:
        row.leave_out("skipped", create_note("retired", "the collar is retired, and stays so"))
    else:
        row.herd_id = row.herd_id or collar.herd_id
        if collar.is_retired:
            row.animal_id = row.animal_id or collar.animal_id
        elif row.has_empty_ear_tag_cell and not _is_absent_or_electronic(collar.animal_id):
            row.animal_id = None


def _is_absent_or_electronic(ear_tag: str | None) -> bool:
    """Return whether the electronic tag of a row without a visual one replaces `ear_tag`."""
    return not ear_tag or bool(_ELECTRONIC_ID.fullmatch(normalize_ear_tag(ear_tag)))


def _refuse_duplicates(
    rows: Sequence[CollarRow], compute_key: Callable[[CollarRow], Hashable], code: str, noun: str
) -> None:
    """Refuse every row of a group with equal keys, because the file does not say which one is right."""
    first_rows: dict[Hashable, CollarRow] = {}
    for row in _iterate_included(rows):
        if (key := compute_key(row)) and (first := first_rows.setdefault(key, row)) is not row:
            for refused, other in ((row, first), (first, row)):
                message = f"the same {noun} is also on {format_location(other.sheet, other.line_number)}"
                refused.leave_out("unusable", create_note(code, message, line_number=other.line_number))


def _refuse_unsafe_keys(rows: Sequence[CollarRow], registered: Sequence[RegisteredCollar]) -> None:
    stored_keys = {collar.dev_eui: collar.key for collar in registered}
    rekeyed_rows = [row for row in _iterate_included(rows) if row.key != stored_keys.get(row.dev_eui or "")]
    for row in rekeyed_rows:
        if row.key and is_placeholder_key(row.key):
            message = "the key is a placeholder, which anyone can guess; leave it empty to derive one"
            row.leave_out("unusable", create_note("placeholder_key", message))
    _refuse_duplicates(rekeyed_rows, lambda row: row.key, "duplicate_key", "key")
    claims = {row.key: row for row in _iterate_included(rekeyed_rows) if row.key}
    active = {collar.dev_eui: collar for collar in registered if not collar.is_retired}
    keeper_ids = list(active.keys() - {row.dev_eui for row in claims.values()})
    while keeper_ids:  # The collar of a refused row keeps its own key too.
        keeper = active[keeper_ids.pop()]
        if (claim := claims.get(keeper.key or b"")) and claim.ranch_id == keeper.ranch_id:
            del claims[keeper.key or b""]
            message = f"collar {keeper.dev_eui} has the same key; each needs its own"
            claim.leave_out("unusable", create_note("key_taken", message, dev_eui=keeper.dev_eui))
            keeper_ids += active.keys() & {claim.dev_eui}


def _refuse_tags_in_use(
    rows: Sequence[CollarRow],
    wearers: dict[Hashable, list[RegisteredCollar]],
    collars: dict[str, RegisteredCollar],
) -> None:
    """Refuse an ear tag that another collar keeps. The refused row's collar then keeps its own tag too."""
    claims = {_compute_tag_key(row): row for row in _iterate_included(rows) if row.animal_id}
    retagged = {row.dev_eui for row in claims.values()}
    pending_keys = [key for key in claims if key in wearers]
    while pending_keys:
        key = pending_keys.pop()
        keepers = [
            wearer for wearer in wearers[key] if not wearer.is_retired and wearer.dev_eui not in retagged
        ]
        if keepers and (row := claims.pop(key, None)):
            message = (
                f"collar {keepers[0].dev_eui} has ear tag {quote_value(row.animal_id)}; replace that collar"
            )
            row.leave_out("unusable", create_note("ear_tag_taken", message, dev_eui=keepers[0].dev_eui))
            retagged.discard(row.dev_eui)
            if (collar := collars.get(row.dev_eui or "")) and collar.animal_id:
                pending_keys.append(_compute_tag_key(collar))


def _unify_herd_ids(rows: Sequence[CollarRow], herds: Iterable[tuple[str, str]]) -> None:
    """Give a herd the spelling of an existing one, or else its first spelling in the file."""
    fold_herd_id = cache(fold_name)
    existing = set(herds)
    spellings: dict[tuple[str | None, str], str] = {
        (ranch_id, fold_herd_id(herd_id)): herd_id for ranch_id, herd_id in sorted(existing)
    }
    for row in _iterate_included(rows):
        if row.herd_id and (row.ranch_id, row.herd_id) not in existing:
            herd_id = spellings.setdefault((row.ranch_id, fold_herd_id(row.herd_id)), row.herd_id)
            if herd_id != row.herd_id:
                message = f"herd {quote_value(row.herd_id)} is read as {quote_value(herd_id)}"
                row.notes += (create_note("herd_spelling", message, name=row.herd_id),)
                row.herd_id = herd_id


def _describe_changes(row: CollarRow, collar: RegisteredCollar) -> None:
    changes = []
    if not row.animal_id or _compute_tag_key(row) == _compute_tag_key(collar):
        row.animal_id = collar.animal_id
    if collar.is_retired:
        changes.append(create_note("reactivated", "the retired collar becomes active again"))
    if row.herd_id != collar.herd_id:
        message = f"leaves herd {quote_value(collar.herd_id)}"
        changes.append(create_note("herd_changed", message, name=collar.herd_id))
    if row.animal_id != collar.animal_id:
        message = f"its ear tag was {quote_value(collar.animal_id or '')}"
        changes.append(create_note("ear_tag_changed", message, name=collar.animal_id or ""))
    if row.key not in (None, collar.key):
        changes.append(create_note("key_changed", "its key changes"))
    row.status = "changed" if changes else "unchanged"
    row.notes = (*changes, *row.notes)
