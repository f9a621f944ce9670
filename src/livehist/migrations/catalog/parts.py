"""The parts of skims that have no `promotion_key`, as those of the earliest releases."""

from collections.abc import Sequence

from livehist.catalog.part_types import get_name_key
from livehist.model.derived import DerivedPart


def list_outdated_parts(parts: Sequence[DerivedPart]) -> list[DerivedPart]:
    """Return those whose columns no new part has, if their release has written them wrongly."""
    new_parts = [part for part in parts if part.encoding and part.promotion_key]
    if not any(part.notes is None or part.notes.is_revised for part in new_parts):
        return []
    new_keys = set(map(get_name_key, new_parts))
    return [part for part in parts if part.encoding and get_name_key(part) not in new_keys]
