"""The blobs that archived queries refer to."""

from collections import Counter
from collections.abc import Collection, Iterator

from livehist.storage.blobs.names import parse_blob_name


def _get_term(name: str) -> int:
    return properties.term if (properties := parse_blob_name(name)) else 0


class ArchivedBlobNames(Collection[str]):
    """A volume whose names are not loaded counts as containing every blob of its own term or an earlier one."""

    def __init__(self) -> None:
        self.unloaded_terms_by_key: dict[str, int] = {}
        self._names_by_key: dict[str, list[str]] = {}
        self._volume_counts: Counter[str] = Counter()

    def add_unloaded_volume(self, key: str, names_blob: str) -> None:
        self.unloaded_terms_by_key[key] = _get_term(names_blob)

    def add_volume(self, key: str, names: list[str]) -> None:
        self.unloaded_terms_by_key.pop(key, None)
        self._names_by_key[key] = names
        self._volume_counts.update(names)

    def remove_volume(self, key: str) -> list[str]:
        """Return the names of the volume."""
        self.unloaded_terms_by_key.pop(key, None)
        for name in (names := self._names_by_key.pop(key, [])):
            self._volume_counts[name] -= 1
            if not self._volume_counts[name]:
                del self._volume_counts[name]
        return names

    def __contains__(self, name: object) -> bool:
        if name in self._volume_counts:
            return True
        return _get_term(str(name)) <= max(self.unloaded_terms_by_key.values(), default=-1)

    def __iter__(self) -> Iterator[str]:
        return iter(self._volume_counts)

    def __len__(self) -> int:
        return len(self._volume_counts)
