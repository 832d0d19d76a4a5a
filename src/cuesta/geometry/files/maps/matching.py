"""Decides which items of a file are features that the ranch already has. An import renames nothing."""

from collections import Counter, defaultdict
from collections.abc import Callable, Hashable, Iterator, Sequence
from typing import Any, Protocol

import numpy as np
import shapely
from shapely.geometry import shape

from cuesta.geometry.errors import quote_value
from cuesta.geometry.files.maps.items import MapItem
from cuesta.geometry.files.maps.names import NameAllocator, clean_name, get_base_name
from cuesta.geometry.files.notes import create_note


class SavedFeature(Protocol):
    @property
    def id(self) -> str: ...
    @property
    def kind(self) -> str: ...
    @property
    def name(self) -> str: ...
    @property
    def geometry(self) -> dict[str, Any]: ...
    @property
    def area_ha(self) -> float | None: ...


def match_items(items: Sequence[MapItem], saved: Sequence[SavedFeature]) -> None:
    """Set the status, id and name of `items`. All arguments are of one kind; a new item gets no id."""
    matcher = _Matcher(items, saved)
    keys: list[Callable[[MapItem | SavedFeature], Hashable]] = [
        lambda each: (clean_name(each.name), _compute_shape_key(each)),
        lambda each: (get_base_name(each.name), _compute_shape_key(each)),
    ]
    for compute_key in keys:
        for item, candidates in matcher.iterate_candidates(compute_key):
            matcher.assign_feature(item, candidates.pop())
    # A name identifies a feature only where it occurs once, both in the file and in the ranch.
    name_counts = Counter(item.name for item in items)
    for item, candidates in matcher.iterate_candidates(lambda each: clean_name(each.name)):
        if name_counts[item.name] == len(candidates) == 1:
            matcher.assign_feature(item, candidates.pop())
    for item, candidates in matcher.iterate_candidates(_compute_shape_key):
        matcher.assign_feature(item, candidates.pop())
    matcher.assign_overlapping_same_name_features()

    allocator = NameAllocator(feature.name for feature in saved)
    for item in items:
        if item.id is None and (name := allocator.allocate_name(item.name)) != item.name:
            message = f"renamed from {quote_value(item.name)}, which is repeated or too long"
            item.notes.append(create_note("renamed", message))
            item.name = name


def _compute_shape_key(feature: MapItem | SavedFeature) -> bytes:
    """Winding and the first corner may differ, as they do in an export."""
    assert feature.geometry is not None
    return shapely.transform(shape(feature.geometry), lambda degrees: degrees % 360).normalize().wkb


class _Matcher:
    def __init__(self, items: Sequence[MapItem], saved: Sequence[SavedFeature]) -> None:
        self._items = items
        self._unmatched = {feature.id: feature for feature in saved}

    def iterate_candidates(
        self, compute_key: Callable[[MapItem | SavedFeature], Hashable]
    ) -> Iterator[tuple[MapItem, list[SavedFeature]]]:
        """Yield each unmatched item with the unmatched features of equal key, if there are any."""
        groups = defaultdict(list)
        for feature in self._unmatched.values():
            groups[compute_key(feature)].append(feature)
        for item in self._items:
            if groups and item.id is None and (candidates := groups.get(compute_key(item))):
                yield item, candidates

    def assign_overlapping_same_name_features(self) -> None:
        """Match repeated names by position: the bounding boxes share over half of their union."""
        features = list(self._unmatched.values())
        base_names = np.array([get_base_name(feature.name) for feature in features], object)
        boxes = shapely.STRtree([shape(feature.geometry).envelope for feature in features])
        for item in self._items:
            if item.id is not None or item.geometry is None or not self._unmatched:
                continue
            box = shape(item.geometry).envelope
            indices = np.sort(boxes.query(box))
            for index in indices[base_names[indices] == get_base_name(item.name)]:
                feature = features[index]
                other = boxes.geometries[index]
                if feature.id in self._unmatched and 2 * (box & other).area > (box | other).area:
                    self.assign_feature(item, feature)
                    break

    def assign_feature(self, item: MapItem, feature: SavedFeature) -> None:
        del self._unmatched[feature.id]
        if get_base_name(item.name) != get_base_name(feature.name):
            message = f"named {quote_value(item.name)} in the file; it keeps its name"
            item.notes.append(create_note("name_kept", message, name=item.name))
        item.id = feature.id
        item.name = feature.name
        if _compute_shape_key(item) == _compute_shape_key(feature):
            item.status = "unchanged"
            item.geometry = feature.geometry
            item.simplification = None
        else:
            item.status = "changed"
            message = (
                f"differs from the saved {feature.kind.replace('_', ' ')} of that name, which it replaces"
            )
            item.notes.append(create_note("replaces", message))
