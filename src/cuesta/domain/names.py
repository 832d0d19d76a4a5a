"""When two names that people typed are the same."""

import re
import unicodedata

_ACCENT = re.compile("[\u0300-\u036f]")


def fold_name(name: str) -> str:
    """Return a key that is equal for names that differ only in case, accents or white space."""
    return " ".join(_ACCENT.sub("", unicodedata.normalize("NFKD", name)).casefold().split())
