"""Which column of a table, or property of a feature, is read as which field."""

import functools
import re
from collections.abc import Iterable, Mapping, Sequence

from cuesta.domain.names import fold_name
from cuesta.geometry.errors import InputError, quote_value
from cuesta.geometry.files.notes import Column

_UNIT = re.compile(r"\([^()]*\)")
_NUMBER_PREFIX = re.compile(r"^(?:n[o°.]|num|numero)\.? (?:de )?")
_PUNCTUATION = re.compile(r"[\W_]")


@functools.cache
def normalize_column_name(name: str) -> str:
    """Reduce 'Dev EUI (hex)' and 'dev_eui' to 'deveui', and 'Nº de crotal' to 'crotal'."""
    return _PUNCTUATION.sub("", _NUMBER_PREFIX.sub("", _UNIT.sub("", fold_name(name))))


class ColumnSelection:
    """Applies the user's choice of columns, and records what became of every column in the file."""

    def __init__(self, chosen_names: Mapping[str, str]) -> None:
        self.chosen_names = chosen_names  # The key is the field. An empty name means that no column is read.
        self._fields_by_name: dict[str, str | None] = {}

    def find_candidates(self, field: str, aliases: Sequence[str], names: Iterable[str]) -> list[str]:
        """Return those of `names` that can be read as `field`, in order of preference."""
        if (chosen := self.chosen_names.get(field)) is not None:
            return [name for name in names if name and fold_name(name) == fold_name(chosen)]
        reserved = set(map(fold_name, self.chosen_names.values()))
        known = (name for name in names if normalize_column_name(name) in aliases)
        available = (name for name in known if fold_name(name) not in reserved)
        return sorted(available, key=lambda name: aliases.index(normalize_column_name(name)))

    def record_use(self, names: Iterable[str], fields_by_name: Mapping[str, str]) -> None:
        for name in filter(None, names):
            self._fields_by_name[name] = fields_by_name.get(name) or self._fields_by_name.get(name)

    def list_columns(self) -> list[Column]:
        """Return the file's columns, or raise an InputError if a chosen one is not among them."""
        for field, chosen in self.chosen_names.items():
            if chosen and not self.find_candidates(field, (), self._fields_by_name):
                raise create_missing_column_error(quote_value(chosen), list(self._fields_by_name))
        return [Column(name, field) for name, field in self._fields_by_name.items()]


def create_missing_column_error(expected: str, names: Sequence[str]) -> InputError:
    found = f"; the columns are {', '.join(map(quote_value, names))}" if names else ""
    message = f"no header row was found with a column named {expected}{found}"
    return InputError("missing_column", message, columns=names)
