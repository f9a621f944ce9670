"""History files: one JSON object per line, optionally compressed with gzip or xz."""

import base64
import gzip
import json
import lzma
import re
import threading
import time
import zlib
from collections import defaultdict
from contextlib import contextmanager
from pathlib import Path

import numpy as np

FORMAT_VERSION = 1
_OPENERS = {".jsonl": open, ".jsonl.gz": gzip.open, ".jsonl.xz": lzma.open}


class HistoryWriter:
    """Thread-safe. Every record is flushed, so the history of an interrupted run can be checked too."""

    def __init__(self, path):
        path.parent.mkdir(parents=True, exist_ok=True)
        self._file = path.open("x")
        self._lock = threading.RLock()
        self._pending_requests = {}

    def write_record(self, record):
        with self._lock:
            if not self._file.closed:
                print(json.dumps(record, separators=(",", ":")), file=self._file, flush=True)

    @contextmanager
    def record_interval(self, record_type, **fields):
        """Yield a record for the caller to complete, and write it with its Unix times and any exception."""
        record = {"type": record_type, **fields, "start": time.time()}
        self._pending_requests[id(record)] = record
        try:
            yield record
        except Exception as error:
            record |= {"error": type(error).__name__, "message": str(error)[:500]}
            raise
        finally:
            del self._pending_requests[id(record)]
            self.write_record({"end": time.time()} | record)

    def close(self):
        with self._lock:
            for record in list(self._pending_requests.values()):
                self.write_record(record | {"end": time.time(), "error": "Unanswered", "message": "no response"})
            self._file.close()


def iter_records(directories):
    """Yield the records of every history, fault log and execution log under `directories`."""
    for directory in directories:
        for suffix, open_file in _OPENERS.items():
            for path in sorted(Path(directory).rglob(f"*{suffix}")):
                with open_file(path, "rt") as file:
                    # A file that was copied during a write may end in a partial line.
                    yield from (json.loads(line) for line in file if line.endswith("\n"))


def format_file_name(directory, file_index):
    return f"{directory}/events_{file_index:06d}.root"


def parse_file_name(name):
    directory, file_index = re.fullmatch(r"(.*)/events_(\d{6})\.root", name).groups()
    return directory, int(file_index)


def encode_ranges(ranges):
    """Group the ranges that differ only in their file index. 20,000 whole files take at most 5 kB."""
    indexes_by_group = defaultdict(list)
    for dataset, name, start, stop, *_ in ranges:
        directory, file_index = parse_file_name(name)
        indexes_by_group[dataset, directory, start, stop].append(file_index)
    return [
        [*group, base64.b64encode(zlib.compress(np.bincount(indexes).clip(max=255).astype(np.uint8))).decode()]
        for group, indexes in sorted(indexes_by_group.items())
    ]


def decode_ranges(groups):
    """Yield (data set, directory, start, stop, file indexes). A range that was listed twice appears twice."""
    for *group, text in groups:
        counts = np.frombuffer(zlib.decompress(base64.b64decode(text)), np.uint8)
        yield *group, np.repeat(np.arange(len(counts)), counts)
