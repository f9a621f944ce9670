"""Catalog entries, and the names under which each user sees them.

A registered data set is public under its name. A derived one is private: its owner calls it NAME, and the users that
it is shared with USER/NAME. Another data set may have that as its name, but never hides USER::NAME.
"""

import bisect
import difflib

from msgspec import Struct
from msgspec.structs import replace

from livehist.errors import InvalidRequestError, NotFoundError
from livehist.model.files import DatasetInfo

ADMIN_USER = "admin"
DATASET_PREFIX = "datasets/"
# Versions 1 and 2 have no `shared_with`, so their derived data sets are public. Up to 3, origins have no `lineages`.
# Up to 4, entries have no `file_lists_blob`, and up to 5 no `earlier_query_ids`.
ENTRY_FORMAT_VERSION = 6
MAX_NAME_LENGTH = 512
_NEIGHBOR_COUNT = 4


def _build_key(name: str, private_owner: str | None = None) -> str:
    """Names and users are printable, so neither contains the tab."""
    return DATASET_PREFIX + (name if private_owner is None else f"{private_owner}\t{name}")


class CatalogEntry(Struct, frozen=True):
    """`patterns_blob` holds the encoded `list[FilePattern]` that a refresh repeats. See also `UrlIndexes`.

    `index_version` is the `INTERPRETATION_VERSION` of the files' stored indexes.
    `file_lists_blob` holds the encoded `list[FileListVersion]` that the patterns were read from, if there are any.
    `earlier_query_ids` wrote earlier versions of a derived data set. See `Siblings`.
    """

    info: DatasetInfo
    patterns_blob: str
    allow_duplicates: bool
    index_table_blob: str = ""
    format_version: int = ENTRY_FORMAT_VERSION
    index_version: int = 0
    file_lists_blob: str = ""
    earlier_query_ids: tuple[str, ...] = ()

    def list_blobs(self) -> list[str]:
        return list(filter(None, (self.info.manifest_blob, self.patterns_blob, self.file_lists_blob)))

    @property
    def key(self) -> str:
        """Its key in the metadata store."""
        return _build_key(self.info.name, None if self.info.shared_with is None else self.info.owner)

    def is_readable_by(self, user: str) -> bool:
        return self.info.shared_with is None or user in (self.info.owner, ADMIN_USER, *self.info.shared_with)


class EntryTable(dict[str, CatalogEntry]):
    """Entries by their key. To a user who may not read one, it does not exist."""

    def find_public_entry(self, name: str) -> CatalogEntry | None:
        return self.get(_build_key(name)) if name.isprintable() else None

    def find_own_entry(self, name: str, owner: str) -> CatalogEntry | None:
        entry = self.get(_build_key(name, owner)) or self.find_public_entry(name)
        return entry if entry and entry.info.owner == owner else None

    def resolve_name(self, name: str, user: str) -> CatalogEntry:
        if len(entries := self._match_name(name, user)) > 1:
            choices = " or ".join(repr(self.describe_entry(entry, user).name) for entry in entries)
            raise InvalidRequestError(f"the data set name {name!r} is ambiguous; use {choices}")
        if not entries:
            matches = self._suggest_names(name[:MAX_NAME_LENGTH].lower(), user)
            suggestion = f"; close matches: {', '.join(map(repr, matches))}" if matches else "; register it first"
            raise NotFoundError(f"no data set is called {name!r}{suggestion}")
        return entries[0]

    def describe_entry(self, entry: CatalogEntry, user: str) -> DatasetInfo:
        """Return its info, with the name that identifies it for `user`."""
        info = entry.info
        names = (name for name in (info.name, f"{info.owner}/{info.name}") if self._match_name(name, user) == [entry])
        return replace(info, name=next(names, f"{info.owner}::{info.name}"))

    def list_datasets(self, user: str) -> list[DatasetInfo]:
        infos = (self.describe_entry(entry, user) for entry in self.values() if entry.is_readable_by(user))
        return sorted(infos, key=lambda info: info.name)

    def _suggest_names(self, name: str, user: str) -> list[str]:
        """A comparison takes about a millisecond, so only the names with the closest prefix or suffix are compared."""
        entries = {entry.info.name.lower(): entry for entry in self.values() if entry.is_readable_by(user)}
        candidates = set[str]()
        for step in (1, -1):
            keys = sorted(key[::step] for key in entries)
            index = bisect.bisect(keys, name[::step])
            candidates.update(key[::step] for key in keys[max(0, index - _NEIGHBOR_COUNT) : index + _NEIGHBOR_COUNT])
        names = [self.describe_entry(entries[key], user).name for key in sorted(candidates)]
        names_by_key = {item.lower(): item for item in names}
        return [names_by_key[key] for key in difflib.get_close_matches(name, names_by_key)]

    def _match_name(self, name: str, user: str) -> list[CatalogEntry]:
        """Both a user and a name may contain slashes."""
        owner, _, own_name = name.partition("::")
        if own_name and (entry := self.find_own_entry(own_name, owner)) and entry.is_readable_by(user):
            return [entry]
        separators = [index for index, character in enumerate(name[:MAX_NAME_LENGTH]) if character == "/"]
        entries = [self.find_public_entry(name), self.find_own_entry(name, user)]
        entries += [self.find_own_entry(name[index + 1 :], name[:index]) for index in separators]
        return list({entry.key: entry for entry in entries if entry and entry.is_readable_by(user)}.values())


def list_aliases(info: DatasetInfo, user: str) -> set[str]:
    """Return the names that `user` may have given to the data set `info`, which has its stored name."""
    is_unqualified = info.shared_with is None or info.owner == user
    return {f"{info.owner}/{info.name}", f"{info.owner}::{info.name}"} | ({info.name} if is_unqualified else set())
