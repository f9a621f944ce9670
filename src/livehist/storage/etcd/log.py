"""Reads and amends the write-ahead log of a stopped etcd member, for `process.SUPPORTED_VERSIONS`."""

import contextlib
import io
import logging
import mmap
import os
import re
from collections import deque
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

import google_crc32c

logger = logging.getLogger(__name__)

# Values of `walpb.Record.type`.
_METADATA_RECORD, _ENTRY_RECORD, _STATE_RECORD, _SNAPSHOT_RECORD = 1, 2, 3, 5
# Protocol Buffers field numbers of `walpb.Record`, `raftpb.Entry`, `walpb.Snapshot` and `raftpb.HardState`.
_RECORD_TYPE, _RECORD_CHECKSUM, _RECORD_DATA = 1, 2, 3
_ENTRY_TERM, _ENTRY_INDEX = 2, 3
_SNAPSHOT_TERM, _SNAPSHOT_INDEX = 2, 1
_STATE_COMMIT_INDEX = 3
_METADATA_CLUSTER_ID = 2  # Of `etcdserverpb.Metadata`.
_LENGTH_DELIMITED = 2
# A frame's header has the record's size in 7 bytes. Its last byte is 0, or this flag plus the size of the padding.
_HEADER_BYTES, _SIZE_MASK, _PADDING_FLAG = 8, (1 << 56) - 1, 0x80
# More than etcd flushes at once: a follower that lags by over 10,000 entries receives a snapshot instead.
_MAX_TORN_RECORDS = 12_000
_SECTOR_BYTES = 512
_BLOCK_BYTES = 1 << 20
_MAX_RECORD_BYTES = 16 << 20  # above etcd's `max-request-bytes`
# The type and checksum of a record, and the size of its data. The zeros of a torn write never match.
_RECORD_PREFIX = re.compile(rb"\x08[\x01-\x05]\x10[\x80-\xff]{0,4}[\x01-\x7f]\x1a([\x80-\xff]{0,3}[\x01-\x7f])")


class _Record(NamedTuple):
    """`checksum` is the CRC-32C of the data of all records up to this one."""

    type: int
    checksum: int
    data: bytes
    end_offset: int


def _read_varint(stream: io.BytesIO) -> int:
    value = 0
    for shift in range(0, 70, 7):
        (byte,) = stream.read(1)
        value |= (byte & 0x7F) << shift
        if byte < 0x80:
            return value
    raise ValueError("a varint exceeds 10 bytes")


def _encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + _encode_varint(value >> 7)


def _decode_fields(message: bytes) -> dict[int, Any]:
    stream, fields = io.BytesIO(message), {}
    while stream.tell() < len(message):
        tag, value = _read_varint(stream), _read_varint(stream)
        fields[tag >> 3] = stream.read(min(value, len(message))) if tag & 7 == _LENGTH_DELIMITED else value
    return fields


def _encode_fields(fields: dict[int, Any]) -> bytes:
    return b"".join(
        bytes([number << 3 | _LENGTH_DELIMITED]) + _encode_varint(len(value)) + value
        if isinstance(value, bytes)
        else bytes([number << 3]) + _encode_varint(value)
        for number, value in fields.items()
    )


def _iterate_frames(content: mmap.mmap) -> Iterator[tuple[int, int, int]]:
    """Yield the start and end offsets of each record, and the offset of the next frame."""
    offset = 0
    while header := int.from_bytes(content[offset : (start := offset + _HEADER_BYTES)], "little"):
        end = start + (header & _SIZE_MASK)
        offset = end + (header >> 56 & ~_PADDING_FLAG)
        yield start, end, offset


def _read_records(log_file: Path, max_count: int | None = None) -> Iterator[_Record]:
    """Yield the last `max_count` records. Raise `ValueError` or `KeyError` at one that is not intact."""
    checksum = None
    with log_file.open("rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as content:
        for start, end, next_offset in deque(_iterate_frames(content), max_count):
            if end > len(content):
                raise ValueError(f"the record at offset {start} is larger than {log_file.name}")
            fields = _decode_fields(content[start:end])
            record = _Record(fields[_RECORD_TYPE], fields[_RECORD_CHECKSUM], fields.get(_RECORD_DATA, b""), next_offset)
            if checksum is not None and record.checksum != google_crc32c.extend(checksum, record.data):
                raise ValueError(f"the record at offset {start} of {log_file.name} has a wrong checksum")
            checksum = record.checksum
            yield record


def _append_state(log_file: Path, previous: _Record, state: bytes) -> None:
    checksum = google_crc32c.extend(previous.checksum, state)
    record = _encode_fields({_RECORD_TYPE: _STATE_RECORD, _RECORD_CHECKSUM: checksum, _RECORD_DATA: state})
    padding_size = -len(record) % _HEADER_BYTES
    header = len(record).to_bytes(_HEADER_BYTES - 1, "little") + bytes([padding_size and _PADDING_FLAG | padding_size])
    with log_file.open("r+b", buffering=0) as file:
        os.pwrite(file.fileno(), header + record + bytes(padding_size), previous.end_offset)
        os.fsync(file)


def _read_written_bytes(log_file: Path) -> bytes:
    """Return the content without the zeros of its preallocated end. `rstrip` alone would hold the GIL for 0.2 s."""
    with log_file.open("rb") as file:
        for offset in reversed(range(0, log_file.stat().st_size, _BLOCK_BYTES)):
            block = os.pread(file.fileno(), _BLOCK_BYTES, offset)
            if block != bytes(len(block)):
                return file.read(offset + len(block.rstrip(b"\0")))
    return b""


def has_corrupt_frame(data_directory: Path) -> bool:
    """Return whether a frame of the last log file has a wrong size, which a torn write cannot cause.

    etcd can mistake such a frame for a torn write, and truncate the acknowledged entries and votes after it.
    """
    log_file = max(data_directory.glob("member/wal/*.wal"), default=None)
    if log_file is None or not log_file.stat().st_size:
        return False
    with log_file.open("rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as content:
        # After a wrong size, the next header is zero or is arbitrary data, so the iteration ends at once.
        for start, end, _ in deque(_iterate_frames(content), 2):
            prefix = _RECORD_PREFIX.match(content, start)
            if end - start > _MAX_RECORD_BYTES or (
                prefix and prefix.end() + _read_varint(io.BytesIO(prefix[1])) != end
            ):
                return True
    return False


def has_zeroed_sector(data_directory: Path) -> bool:
    """Return whether the intact records of the last log file end at zeros that are followed by data.

    etcd takes that for a torn write and truncates the log, but the disk may also have lost an acknowledged sector.
    """
    log_file = max(data_directory.glob("member/wal/*.wal"), default=None)
    if log_file is None or bytes(_SECTOR_BYTES) not in (content := _read_written_bytes(log_file)):
        return False
    end_offset = 0
    with contextlib.suppress(ValueError, KeyError, TypeError):
        for record in _read_records(log_file):
            end_offset = record.end_offset
    return content.find(bytes(_SECTOR_BYTES), end_offset - end_offset % _SECTOR_BYTES) >= 0


def read_log_position(data_directory: Path) -> tuple[int, int]:
    """Return the term and index of the last intact entry, or of a later snapshot."""
    snapshot_position = (0, 0)
    record_count = None if has_zeroed_sector(data_directory) else _MAX_TORN_RECORDS
    for log_file in sorted(data_directory.glob("member/wal/*.wal"), reverse=True):
        last_entry = None
        with contextlib.suppress(ValueError, KeyError, TypeError):  # A power loss can tear the last record.
            for record in _read_records(log_file, record_count):
                if record.type == _ENTRY_RECORD:
                    last_entry = record.data
                elif record.type == _SNAPSHOT_RECORD:
                    snapshot = _decode_fields(record.data)
                    snapshot_position = max(snapshot_position, (snapshot[_SNAPSHOT_TERM], snapshot[_SNAPSHOT_INDEX]))
        if last_entry is not None:
            entry = _decode_fields(last_entry)
            return max(snapshot_position, (entry[_ENTRY_TERM], entry[_ENTRY_INDEX]))
    return snapshot_position


def read_cluster_id(data_directory: Path) -> str:
    """Return the cluster ID at the start of the last log file, as etcd's gateway formats it, or "" if it is damaged."""
    with contextlib.suppress(ValueError, KeyError, TypeError):
        for record in _read_records(max(data_directory.glob("member/wal/*.wal"))):
            if record.type == _METADATA_RECORD:
                return str(_decode_fields(record.data)[_METADATA_CLUSTER_ID])
    return ""


def commit_logged_entries(data_directory: Path) -> None:
    """Append a record that marks every logged entry as committed. A damaged log is left for etcd to repair.

    `--force-new-cluster` discards the entries after the stored commit index. etcd flushes the index only with a later
    entry, so acknowledged writes can be among them. See journal/etcd-forced-recovery.md.
    """
    # A log file starts with the state, so the last entry is in one of the last two.
    log_files = sorted(data_directory.glob("member/wal/*.wal"))[-2:]
    last_record_by_type = {}
    try:
        for log_file in log_files:
            end_offset = 0
            for record in _read_records(log_file):
                last_record_by_type[record.type], end_offset = record, record.end_offset
            if len(_read_written_bytes(log_file)) > end_offset:
                raise ValueError(f"{log_file.name} has data after its last record")
        state = _decode_fields(last_record_by_type[_STATE_RECORD].data)
        last_index = _decode_fields(last_record_by_type[_ENTRY_RECORD].data)[_ENTRY_INDEX]
    except (ValueError, KeyError, TypeError) as error:
        logger.warning("cannot read the log in %s, so etcd may discard its last entries: %r", data_directory, error)
        return
    if last_index > state[_STATE_COMMIT_INDEX]:
        _append_state(log_files[-1], record, _encode_fields(state | {_STATE_COMMIT_INDEX: last_index}))
