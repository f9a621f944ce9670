"""Which users may read the storage roots that nodes open with their own credentials, and which roots need a user's."""

from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Mapping

from cachetools import LRUCache
from msgspec import Struct

from livehist.catalog.friends import list_with_friends
from livehist.catalog.names import ADMIN_USER
from livehist.errors import AuthenticationError
from livehist.model.codec import check_format_version, decode, encode
from livehist.model.credentials import StorageCredential
from livehist.model.files import ALL_USERS, USER_CREDENTIALS, AccessRule, DatasetInfo, Manifest
from livehist.storage.metadata.fenced import FencedStore
from livehist.tasks import run_gil_bound

READERS_PREFIX = "root_readers/"
READERS_FORMAT_VERSION = 2  # Version 1 has no `has_user_credentials`.
_CACHED_VERDICT_COUNT = 10_000


class _ReadersRecord(Struct):
    format_version: int
    readers: tuple[str, ...] | None  # None stands for all users.
    has_user_credentials: bool = False


def _find_blocking_root(manifest: Manifest, roots: frozenset[str], user_roots: frozenset[str]) -> str | None:
    """Return one of `roots` that has a file whose other replicas are all under `roots` or `user_roots`.

    Replicas have equal content, so any that a user may read permits all. Only its storage knows that of `user_roots`.
    """
    closed_roots, files = roots | user_roots, list_with_friends(manifest.files)
    closed_files = (file for file in files if closed_roots.issuperset(file.replicas))
    return next((root for file in closed_files for root in file.replicas if root in roots), None)


class RootAccess:
    """The last declaration of a root is stored, so that it holds while the root's nodes are away."""

    def __init__(self, store: FencedStore, get_manifest: Callable[[str], Awaitable[Manifest]]) -> None:
        self._store = store
        self._get_manifest = get_manifest
        self._records: dict[str, _ReadersRecord] = {}  # By name. Only of the roots that not all users may read.
        self._saved_records: dict[str, _ReadersRecord] = {}
        self._verdicts = LRUCache[tuple[str, frozenset[str], frozenset[str]], str | None](_CACHED_VERDICT_COUNT)

    async def load(self) -> None:
        for key, value in (await self._store.get_prefix(READERS_PREFIX)).items():
            record = self._records[key.removeprefix(READERS_PREFIX)] = decode(value, _ReadersRecord)
            check_format_version(key, record.format_version, READERS_FORMAT_VERSION, oldest=1)
        self._saved_records = self._records.copy()

    def set_declarations(self, declarations: Iterable[Mapping[str, AccessRule]]) -> None:
        """Apply the rules, by root, of all attached nodes. A user needs the consent of each that declares one."""
        rules_by_root = defaultdict[str, set[AccessRule]](set)
        for root, rule in (item for declaration in declarations for item in declaration.items()):
            rules_by_root[root].add(rule)
        for root, rules in rules_by_root.items():
            user_sets = [set(rule) for rule in rules if isinstance(rule, tuple)]
            readers = tuple(sorted(set.intersection(*user_sets))) if user_sets else None
            self._records[root] = _ReadersRecord(READERS_FORMAT_VERSION, readers, USER_CREDENTIALS in rules)
            if rules == {ALL_USERS}:
                del self._records[root]

    async def save_changes(self) -> None:
        current, saved = self._records.copy(), self._saved_records
        if roots := [root for root in current | saved if current.get(root) != saved.get(root)]:
            await self._store.commit(
                {READERS_PREFIX + root: encode(current[root]) if root in current else None for root in roots}
            )
            self._saved_records = current

    def list_forbidden_roots(self, user: str) -> frozenset[str]:
        items = self._records.items() if user != ADMIN_USER else ()
        return frozenset(root for root, item in items if item.readers is not None and user not in item.readers)

    def list_user_roots(self) -> frozenset[str]:
        """Return the roots with `credentials = "user"`."""
        return frozenset(root for root, item in self._records.items() if item.has_user_credentials)

    async def check_datasets(self, user: str, datasets: Iterable[DatasetInfo]) -> None:
        """Raise `AuthenticationError` unless `user` may read every file of `datasets`, or its storage decides that."""
        if blocked := await self._find_blocked_dataset(datasets, self.list_forbidden_roots(user)):
            raise AuthenticationError(
                f"{blocked}, which user {user!r} may not read; the administrator sets that root's readers"
            )

    async def check_credential(self, user: str, credential: StorageCredential, datasets: Iterable[DatasetInfo]) -> None:
        """Raise `AuthenticationError` if a file of `datasets` needs `credential`, and that is unusable."""
        problem = credential.explain_unusable(user)
        if problem and (blocked := await self._find_blocked_dataset(datasets, self.list_user_roots())):
            raise AuthenticationError(f"{blocked}, but {problem}")

    async def _find_blocked_dataset(self, datasets: Iterable[DatasetInfo], roots: frozenset[str]) -> str | None:
        for info in datasets if roots else ():
            if (key := (info.manifest_blob, roots, self.list_user_roots())) not in self._verdicts:
                manifest = await self._get_manifest(info.manifest_blob)
                self._verdicts[key] = await run_gil_bound(_find_blocking_root, manifest, *key[1:])
            if root := self._verdicts[key]:
                return f"data set {info.name!r} has files in storage root {root}"
        return None
