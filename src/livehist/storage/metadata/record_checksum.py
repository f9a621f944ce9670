"""One checksum over all records, which each of the leader's transactions updates.

Neither SQLite nor etcd has checksums in its database file. A checksum in each value would not reveal a missing record.
"""

from collections.abc import Mapping

from msgspec import Struct

from livehist.errors import ProtocolError
from livehist.model.codec import check_format_version, decode, encode
from livehist.system.checksum import compute_checksum

CHECKSUM_KEY = "election/checksum"
CHECKSUM_VERSION = 1
# These keys are written outside a leader's transactions.
UNCHECKED_PREFIXES = ("election/", "etcd/", "cluster/")


class _ChecksumRecord(Struct, frozen=True):
    version: int
    checksum: int


def _hash_record(key: str, value: bytes | None) -> int:
    if value is None or key.startswith(UNCHECKED_PREFIXES):
        return 0
    return compute_checksum([value], seed=compute_checksum([key.encode()]))


class CheckedRecords:
    """The `entries` of a whole store. Raises `ProtocolError` if they differ from their checksum.

    A store without a checksum is taken as it is.
    """

    def __init__(self, entries: dict[str, bytes]) -> None:
        self.entries = entries
        self._checksum = 0
        for key, value in entries.items():
            self._checksum ^= _hash_record(key, value)
        if CHECKSUM_KEY in entries:
            record = decode(entries[CHECKSUM_KEY], _ChecksumRecord)
            check_format_version(CHECKSUM_KEY, record.version, CHECKSUM_VERSION)
            if record.checksum != self._checksum:
                raise ProtocolError(f"the records are corrupt: they do not match the key {CHECKSUM_KEY}")

    def encode_checksum(self, writes: Mapping[str, bytes | None]) -> bytes:
        """Return the value of `CHECKSUM_KEY` for the transaction that applies `writes`."""
        return encode(_ChecksumRecord(CHECKSUM_VERSION, self._compute_checksum(writes)))

    def apply_writes(self, writes: Mapping[str, bytes | None]) -> None:
        self._checksum = self._compute_checksum(writes)
        for key, value in writes.items():
            if value is None:
                self.entries.pop(key, None)
            else:
                self.entries[key] = value

    def _compute_checksum(self, writes: Mapping[str, bytes | None]) -> int:
        checksum = self._checksum
        for key, value in writes.items():
            checksum ^= _hash_record(key, self.entries.get(key)) ^ _hash_record(key, value)
        return checksum
