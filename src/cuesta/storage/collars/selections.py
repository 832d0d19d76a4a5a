"""Lets one statement read chosen collars of several ranches, each at the time of its ranch."""

from collections.abc import Mapping, Sequence

Selections = Mapping[str, Sequence[str] | None]  # DevEUIs by ranch id. None selects all of a ranch's collars.

# These two tables use the parameters $1 to $3, which `encode_selections` returns.
SELECTED_RANCHES = "unnest($1::text[], $2::float8[], $3::text[]) AS ranch (ranch_id, now, dev_euis)"
# This has the DevEUIs of one row of `SELECTED_RANCHES`.
SELECTED_DEV_EUIS = """
    SELECT unnest(string_to_array(ranch.dev_euis, ',')) COLLATE "C" AS dev_eui
    UNION ALL SELECT dev_eui FROM collars WHERE ranch_id = ranch.ranch_id AND ranch.dev_euis IS NULL
"""


def build_collar_join(dev_euis: str = SELECTED_DEV_EUIS) -> str:
    """Return a FROM list with `ranch`, and its active collars `c` that the query `dev_euis` selects."""
    # OFFSET 0 keeps each lookup an index scan, whatever the statistics say.
    return f"""{SELECTED_RANCHES}, LATERAL (
        SELECT collar.* FROM ({dev_euis}) AS selected,
            LATERAL (SELECT * FROM collars WHERE dev_eui = selected.dev_eui OFFSET 0) AS collar
        WHERE collar.ranch_id = ranch.ranch_id AND retired_at IS NULL OFFSET 0
    ) AS c"""


def encode_selections(
    times: Mapping[str, float], selections: Selections
) -> tuple[list[str], list[float], list[str | None]]:
    return (
        list(selections),
        [times[ranch_id] for ranch_id in selections],
        [None if dev_euis is None else ",".join(dev_euis) for dev_euis in selections.values()],
    )
