"""English counts in messages."""


def format_count(count: int, singular: str, plural: str | None = None) -> str:
    """Return `count` followed by `singular` if it is 1, or else by `plural`, which by default adds an s."""
    noun = singular if count == 1 else plural or f"{singular}s"
    return f"{count:,} {noun}"
