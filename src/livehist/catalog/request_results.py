"""The results of recent registrations, so that a request whose response was lost takes effect only once."""

import hashlib

from livehist.model.codec import decode, encode
from livehist.model.files import DatasetInfo
from livehist.storage.fenced import Entries, FencedStore

RESULT_PREFIX = "registrations/v1/"
MAX_RESULT_COUNT = 1000


def _build_key(request_id: str) -> str:
    return RESULT_PREFIX + hashlib.blake2s(request_id.encode(), digest_size=16).hexdigest()


class RequestResults:
    def __init__(self, store: FencedStore) -> None:
        self._store = store
        self._results: dict[str, DatasetInfo] = {}  # By key, oldest first.

    async def load(self) -> None:
        entries = await self._store.get_prefix(RESULT_PREFIX)
        results = ((key, decode(value, DatasetInfo)) for key, value in entries.items())
        self._results = dict(sorted(results, key=lambda item: item[1].registered_at))

    def find_result(self, request_id: str) -> DatasetInfo | None:
        return self._results.get(_build_key(request_id))

    async def commit_result(self, request_id: str | None, result: DatasetInfo, writes: Entries) -> None:
        """Store `result` in one transaction with `writes`, and delete the oldest results beyond the limit."""
        key = _build_key(request_id or result.manifest_blob)
        expired_keys = list(self._results)[: 1 - MAX_RESULT_COUNT]
        await self._store.commit({**writes, **dict.fromkeys(expired_keys), key: encode(result)})
        for expired_key in expired_keys:
            self._results.pop(expired_key, None)
        self._results[key] = result
