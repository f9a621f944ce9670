"""The artifacts that a client has sent ahead of a submission whose code is too large for one request."""

import hashlib
import time
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field

from livehist.errors import InvalidRequestError
from livehist.tasks import run_in_thread_if_large

MIN_UPLOAD_BYTES = 1 << 20  # The client sends less again, with the artifacts that are missing.
UPLOAD_TIMEOUT_SECONDS = 600.0  # After the last request. The blobs are then collected.


@dataclass
class Upload:
    blobs_by_digest: dict[str, str] = field(default_factory=dict)
    byte_count: int = 0
    updated_at: float = field(default_factory=time.monotonic)


class Uploads:
    """They last only for a term. A new leader reports their artifacts as missing."""

    def __init__(self) -> None:
        self._uploads: dict[tuple[str, str], Upload] = {}  # By user and query ID.

    def open_upload(self, user: str, query_id: str) -> Upload:
        upload = self._uploads.setdefault((user, query_id), Upload())
        upload.updated_at = time.monotonic()
        return upload

    def remove_upload(self, user: str, query_id: str) -> None:
        self._uploads.pop((user, query_id), None)

    def count_bytes(self, user: str) -> int:
        return sum(upload.byte_count for key, upload in self._uploads.items() if key[0] == user)

    def iter_blobs(self, digest: str) -> Iterator[str]:
        return filter(None, (upload.blobs_by_digest.get(digest) for upload in self._uploads.values()))

    def list_unexpired_blobs(self) -> set[str]:
        cutoff = time.monotonic() - UPLOAD_TIMEOUT_SECONDS
        self._uploads = {key: upload for key, upload in self._uploads.items() if upload.updated_at > cutoff}
        return {blob for upload in self._uploads.values() for blob in upload.blobs_by_digest.values()}


async def check_digests(artifacts: Mapping[str, bytes]) -> None:
    for digest, artifact in artifacts.items():
        if (await run_in_thread_if_large(len(artifact), hashlib.sha256, artifact)).hexdigest() != digest:
            raise InvalidRequestError(f"artifact {digest[:100]!r} does not match its digest")
