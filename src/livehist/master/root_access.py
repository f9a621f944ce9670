"""Which users may read the storage roots that nodes open with their own credentials."""

from collections.abc import Awaitable, Callable, Iterable, Mapping

from cachetools import LRUCache
from msgspec import Struct

from livehist.catalog.friends import list_with_friends
from livehist.catalog.names import ADMIN_USER
from livehist.errors import AuthenticationError
from livehist.model.codec import check_format_version, decode, encode
from livehist.model.files import ALL_USERS, DatasetInfo, Manifest, Readers
from livehist.storage.metadata.fenced import FencedStore
from livehist.tasks import run_gil_bound

READERS_PREFIX = "root_readers/"
READERS_FORMAT_VERSION = 1
_CACHED_VERDICT_COUNT = 10_000


class _ReadersRecord(Struct):
    format_version: int
    readers: tuple[str, ...]


def _find_forbidden_root(manifest: Manifest, forbidden_roots: frozenset[str]) -> str | None:
    """Replicas have equal content, so a file is forbidden only if all of them are."""
    files = list_with_friends(manifest.files)
    return next((file.replicas[0] for file in files if file.replicas and forbidden_roots >= set(file.replicas)), None)


class RootAccess:
    """The last declaration of a root is stored, so that it holds while the root's nodes are away."""

    def __init__(self, store: FencedStore, get_manifest: Callable[[str], Awaitable[Manifest]]) -> None:
        self._store = store
        self._get_manifest = get_manifest
        self._readers_by_root: dict[str, frozenset[str]] = {}  # Only of the roots that not all users may read.
        self._saved_readers_by_root: dict[str, frozenset[str]] = {}
        self._verdicts = LRUCache[tuple[str, frozenset[str]], str | None](_CACHED_VERDICT_COUNT)

    async def load(self) -> None:
        for key, value in (await self._store.get_prefix(READERS_PREFIX)).items():
            record = decode(value, _ReadersRecord)
            check_format_version(key, record.format_version, READERS_FORMAT_VERSION)
            self._readers_by_root[key.removeprefix(READERS_PREFIX)] = frozenset(record.readers)
        self._saved_readers_by_root = self._readers_by_root.copy()

    def set_declarations(self, declarations: Iterable[Mapping[str, Readers]]) -> None:
        """Apply the `readers`, by root, of all attached nodes. A user needs the consent of each that declares some."""
        declared: dict[str, frozenset[str]] = {}
        for root, readers in (item for declaration in declarations for item in declaration.items()):
            self._readers_by_root.pop(root, None)
            if readers != ALL_USERS:
                declared[root] = declared.get(root, frozenset(readers)).intersection(readers)
        self._readers_by_root |= declared

    async def save_changes(self) -> None:
        current, saved = self._readers_by_root.copy(), self._saved_readers_by_root
        if roots := [root for root in current | saved if current.get(root) != saved.get(root)]:
            records = {root: _ReadersRecord(READERS_FORMAT_VERSION, tuple(sorted(current[root]))) for root in current}
            await self._store.commit(
                {READERS_PREFIX + root: encode(records[root]) if root in records else None for root in roots}
            )
            self._saved_readers_by_root = current

    def list_forbidden_roots(self, user: str) -> frozenset[str]:
        items = self._readers_by_root.items() if user != ADMIN_USER else ()
        return frozenset(root for root, readers in items if user not in readers)

    async def check_datasets(self, user: str, datasets: Iterable[DatasetInfo]) -> None:
        """Raise `AuthenticationError` unless `user` may read every file of `datasets`."""
        forbidden_roots = self.list_forbidden_roots(user)
        for info in datasets if forbidden_roots else ():
            if (key := (info.manifest_blob, forbidden_roots)) not in self._verdicts:
                manifest = await self._get_manifest(info.manifest_blob)
                self._verdicts[key] = await run_gil_bound(_find_forbidden_root, manifest, forbidden_roots)
            if root := self._verdicts[key]:
                raise AuthenticationError(
                    f"data set {info.name!r} has files in storage root {root}, which user {user!r} may not read; "
                    "the administrator sets that root's readers"
                )
