"""Finds DevEUIs and ear tags that a spreadsheet has saved as another valid value.

A spreadsheet reads digits as a number, which has no leading zeros and 15 significant digits.
"""

import re
from collections import defaultdict
from collections.abc import Sequence
from decimal import ROUND_DOWN, ROUND_HALF_UP, Context

from cuesta.domain.ear_tags import normalize_ear_tag
from cuesta.geometry.errors import quote_value
from cuesta.geometry.files.collars.identifiers import SPREADSHEET_ADVICE
from cuesta.geometry.files.collars.items import CollarRow, RegisteredCollar
from cuesta.geometry.files.notes import create_note

MIN_ROUNDED_COUNT = 4  # This many DevEUIs all end in 0 by chance in one of 10,000 lists.

_ROUNDINGS = [Context(15, ROUND_DOWN), Context(15, ROUND_HALF_UP)]
_NUMBER = re.compile(r"([0-9]{1,3}(?:[.,][0-9]{3})+|[0-9]+)(?:[.,]00?)?")


def refuse_rounded_dev_euis(rows: Sequence[CollarRow], registered: Sequence[RegisteredCollar]) -> None:
    numeric_rows = [row for row in rows if row.has_numeric_dev_eui]
    dev_euis = {row.dev_eui or "" for row in numeric_rows}
    if not dev_euis or any(dev_eui not in _list_saved_forms(dev_eui) for dev_eui in dev_euis):
        return  # One intact value shows that the column is text.
    originals = {
        (collar.ranch_id, form): collar.dev_eui
        for collar in registered
        for form in _list_saved_forms(collar.dev_eui)
    }
    unregistered = dev_euis.difference(collar.dev_eui for collar in registered)
    for row in numeric_rows:
        original = originals.get((row.ranch_id or "", row.dev_eui or ""))
        is_rounded = original or len(unregistered) >= MIN_ROUNDED_COUNT
        if is_rounded and row.dev_eui in unregistered and not row.is_left_out:
            evidence = f"collar {original} rounds to it" if original else "every all-digit one ends in 0"
            message = (
                f"dev_eui {row.dev_eui} looks rounded by a spreadsheet: {evidence}; {SPREADSHEET_ADVICE}, "
                "or write it with hyphens if it is right"
            )
            row.leave_out("unusable", create_note("rounded_dev_eui", message, value=row.dev_eui))


def restore_ear_tags(rows: Sequence[CollarRow], registered: Sequence[RegisteredCollar]) -> None:
    """Read a number as the registered ear tag from which a spreadsheet makes it, unless that is ambiguous."""
    wearers = defaultdict(list)
    for collar in registered:
        for form in _list_saved_forms(collar.animal_id):
            wearers[collar.ranch_id, form].append(collar)
    new_forms = {row.dev_eui: _list_saved_forms(row.animal_id) for row in rows if row.animal_id}

    def is_vacated(collar: RegisteredCollar) -> bool:
        forms = _list_saved_forms(collar.animal_id)
        return collar.is_retired or forms.isdisjoint(new_forms.get(collar.dev_eui, forms))

    for row in rows:
        tag = normalize_ear_tag(row.animal_id or "")
        candidates = wearers.get((row.ranch_id or "", _extract_digits(tag)), [])
        originals = {
            normalize_ear_tag(candidate.animal_id or ""): candidate.animal_id
            for candidate in candidates
            if (
                candidate.dev_eui == row.dev_eui or is_vacated(candidate)
                if row.dev_eui
                else not candidate.is_retired
            )
        }
        if len(originals) == 1 and tag not in originals and not row.is_left_out:
            [original] = originals.values()
            message = f"a spreadsheet saved ear tag {quote_value(original)} as {quote_value(row.animal_id)}"
            row.notes = (create_note("restored_ear_tag", message, value=row.animal_id),)
            row.animal_id = original


def refuse_similar_ear_tags(rows: Sequence[CollarRow], registered: Sequence[RegisteredCollar]) -> None:
    """Refuse a new ear tag that is the same number as the differently written one of another collar."""
    stored_tags = {collar.dev_eui: normalize_ear_tag(collar.animal_id or "") for collar in registered}
    tagged_rows = [row for row in rows if row.animal_id and not row.is_left_out]
    results: dict[str | None, CollarRow | RegisteredCollar]
    results = {collar.dev_eui: collar for collar in registered if not collar.is_retired}
    results.update((row.dev_eui, row) for row in tagged_rows)
    spellings = defaultdict(set)
    for each in results.values():
        # A row that has all its digits shows that the file's other rows are not rounded.
        number = _extract_digits(normalize_ear_tag(each.animal_id or "")).lstrip("0")
        rounded = _list_saved_forms(each.animal_id) if isinstance(each, RegisteredCollar) else ()
        for form in {number, *rounded} - {""}:
            spellings[each.ranch_id, form].add(each.animal_id or "")
    for row in tagged_rows:
        tag = normalize_ear_tag(row.animal_id or "")
        others = spellings.get((row.ranch_id, _extract_digits(tag).lstrip("0")), set()) - {row.animal_id}
        if others and tag != stored_tags.get(row.dev_eui or ""):
            message = (
                f"ear tag {quote_value(row.animal_id)} is the same number as {quote_value(min(others))} of "
                f"another collar, so a spreadsheet may have changed one; {SPREADSHEET_ADVICE}"
            )
            row.leave_out("unusable", create_note("similar_ear_tag", message, value=min(others)))


def _extract_digits(text: str) -> str:
    """Return the digits of a whole number in any display format, or "" for other text."""
    return re.sub("[.,]", "", match[1]) if (match := _NUMBER.fullmatch(text)) else ""


def _list_saved_forms(text: str | None) -> set[str]:
    digits = _extract_digits(normalize_ear_tag(text or ""))
    return {f"{rounding.create_decimal(digits):f}" for rounding in _ROUNDINGS if digits}
