"""The identity of a query's computation, and the queries that have had each."""

import hashlib

from cachetools import LRUCache
from msgspec.structs import asdict

from livehist.model.codec import encode
from livehist.model.queries import Code, QueryOptions

MAX_KEY_COUNT = 100_000
MAX_QUERIES_PER_KEY = 8
# These select chunks or tune the scheduling. Every other option counts as changing a chunk's outputs.
_NEUTRAL_OPTIONS = frozenset(
    {"max_events", "fraction", "sample", "empty_files", "on_error", "reuse", "has_dataset_totals"}
    | {"unavailable_timeout", "chunk_timeout", "view_interval", "speculation", "merge_tree", "flush_interval"}
)


def compute_reuse_key(user: str, code_key: bytes, code: Code, options: QueryOptions, profile: dict[str, str]) -> bytes:
    """Return a hash of all that determines a chunk's outputs, apart from the chunk and its data set's metadata.

    The client's `code_key` covers the artifacts, but the leader has chosen the other fields of `code`.
    """
    code_fields = {key: item for key, item in asdict(code).items() if key not in ("files", "environment_digest")}
    option_fields = {key: item for key, item in asdict(options).items() if key not in _NEUTRAL_OPTIONS}
    content = encode((user, code_key, code_fields, option_fields, sorted(profile.items())))
    return hashlib.sha256(content).digest() if code_key else b""


class ReuseIndex:
    """The IDs outlast the archiving and the deletion of their queries, but not the leader's term."""

    def __init__(self) -> None:
        self._query_ids_by_key = LRUCache[bytes, list[str]](MAX_KEY_COUNT)

    def add_query(self, key: bytes, query_id: str) -> None:
        if key and query_id not in (query_ids := self.list_query_ids(key)):
            self._query_ids_by_key[key] = [query_id, *query_ids][:MAX_QUERIES_PER_KEY]

    def list_query_ids(self, key: bytes) -> list[str]:
        """Return the newest first."""
        return self._query_ids_by_key.get(key, [])
