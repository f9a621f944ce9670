"""The blobs that archived queries refer to."""

from collections import Counter
from collections.abc import Collection, Iterator

from livehist.storage.blobs.names import parse_blob_name


def _get_term(name: str) -> int:
    return properties.term if (properties := parse_blob_name(name)) else 0


class ArchivedBlobNames(Collection[str]):
    """A segment whose names are not loaded counts as containing every blob of its own term or an earlier one."""

    def __init__(self) -> None:
        self.unloaded_terms_by_key: dict[str, int] = {}
        self._names_by_key: dict[str, list[str]] = {}
        self._segment_counts: Counter[str] = Counter()

    def add_unloaded_segment(self, key: str, names_blob: str) -> None:
        self.unloaded_terms_by_key[key] = _get_term(names_blob)

    def add_segment(self, key: str, names: list[str]) -> None:
        self.unloaded_terms_by_key.pop(key, None)
        self._names_by_key[key] = names
        self._segment_counts.update(names)

    def remove_segment(self, key: str) -> list[str]:
        """Return the names of the segment."""
        self.unloaded_terms_by_key.pop(key, None)
        for name in (names := self._names_by_key.pop(key, [])):
            self._segment_counts[name] -= 1
            if not self._segment_counts[name]:
                del self._segment_counts[name]
        return names

    def __contains__(self, name: object) -> bool:
        if name in self._segment_counts:
            return True
        return _get_term(str(name)) <= max(self.unloaded_terms_by_key.values(), default=-1)

    def __iter__(self) -> Iterator[str]:
        return iter(self._segment_counts)

    def __len__(self) -> int:
        return len(self._segment_counts)
