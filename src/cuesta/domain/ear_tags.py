"""When two ear tags are the same, and what a search ignores."""

import re

# White space and ASCII punctuation, as a regular expression of Python and of PostgreSQL.
SEPARATORS_PATTERN = r"[\s!-/:-@\[-`{-~]*"


def normalize_ear_tag(animal_id: str) -> str:
    return "".join(animal_id.split()).lower()


def remove_separators(text: str) -> str:
    """Return the form in which a search compares `text`. A text of only punctuation keeps it."""
    return re.sub(SEPARATORS_PATTERN, "", text.lower()) or normalize_ear_tag(text)
