"""The identity of a query's computation, and the queries that have had each."""

import hashlib
from collections.abc import Iterable

import numpy as np
from msgspec.structs import asdict

from livehist.master.queries.records import QUERY_ID_LENGTH
from livehist.master.queries.stored_query import StoredQuery
from livehist.model.codec import encode
from livehist.model.queries import Code, QueryOptions, Status

_ITEM_BYTES = QUERY_ID_LENGTH // 2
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


def get_reuse_key(query: StoredQuery) -> bytes:
    """Return no bytes unless `query` has ended with a result that another may start from."""
    has_result = query.status.is_final and query.status is not Status.CANCELLED and query.state.coverage
    return query.definition.reuse_key if has_result else b""


def encode_reuse_index(queries: Iterable[StoredQuery]) -> bytes:
    """Return the start of the key and the ID of each reusable query, the newest first."""
    newest_first = sorted(filter(get_reuse_key, queries), key=lambda query: query.state.info.sort_key, reverse=True)
    return b"".join(get_reuse_key(query)[:_ITEM_BYTES] + bytes.fromhex(query.id) for query in newest_first)


def search_reuse_index(index: bytes, key: bytes) -> list[str]:
    """Return the IDs whose key starts like `key`."""
    keys, query_ids = np.frombuffer(index, f"V{_ITEM_BYTES}").reshape(-1, 2).T
    return [item.hex() for item in query_ids[keys == np.void(key[:_ITEM_BYTES])].tolist()]
