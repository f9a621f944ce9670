"""The section of `benchmarks.peers` that reads and decodes three columns, and every column, on one core."""

import functools
import os
import statistics
import tempfile
import time
from collections import defaultdict
from contextlib import ExitStack, closing

import loky

from benchmarks.datasets import evict_page_cache
from benchmarks.engines.launcher import TUNING_VARIABLES
from livehist.events.files import describe_file
from livehist.events.reader import EventReader, warm_up
from livehist.events.sources import open_source
from livehist.model.chunks import DEFAULT_CHUNK_SIZE
from livehist.model.plan_rows import split_file

FILE_COUNT = 16
SCAN_NAMES = ["MET_pt", "Jet_pt", "Jet_eta"]


def _read_sequentially(paths):
    buffer = bytearray(1 << 20)
    for path in paths:
        with path.open("rb", buffering=0) as file:
            while file.readinto(buffer):
                pass
    return sum(path.stat().st_size for path in paths)


def _read_columns(file_by_path, index_directory, names):
    """Return the compressed size of the columns `names`, or of all. The next chunk is prefetched, as in an executor."""
    reader, byte_count = EventReader(), 0
    with ExitStack() as stack:
        chunks = []
        for path, file in file_by_path.items():
            source = stack.enter_context(closing(open_source(str(path), file, index_directory)))
            chunks += [(source, file, start, stop) for start, stop in split_file(file, DEFAULT_CHUNK_SIZE)]
        for index, (source, file, start, stop) in enumerate(chunks):
            if 0 < index < len(chunks) - 1:
                reader.prefetch(*chunks[index + 1])
            columns = reader.open_chunk(source, file, start, stop)
            for offsets, values in columns.read_buffers(names or list(columns.branch_names)):
                if (len(values) if offsets is None else len(offsets) - 1) != stop - start:
                    raise AssertionError(f"a column of {file.name} does not have {stop - start} entries")
            byte_count += columns.bytes_read
    return byte_count


def _measure_rates(paths, core, round_count):
    """Return compressed megabytes per second, by case and round."""
    os.sched_setaffinity(0, [core])
    warm_up()
    rates = defaultdict(list)
    with tempfile.TemporaryDirectory() as index_directory:
        file_by_path = {path: describe_file(str(path), path.name, "Events", index_directory) for path in paths}
        read_by_case = {
            "sequential read without decoding": functools.partial(_read_sequentially, paths),
            "three columns": functools.partial(_read_columns, file_by_path, index_directory, SCAN_NAMES),
            "every column": functools.partial(_read_columns, file_by_path, index_directory, None),
        }
        for case, read in list(read_by_case.items()) * round_count:
            for path in paths:
                evict_page_cache(path)
            for state in ("cold", "in the page cache"):
                start_time = time.perf_counter()
                rates[f"{case}, {state}"].append(read() / 1e6 / (time.perf_counter() - start_time))
    return rates


def measure_cold_read(dataset, options):
    with loky.ProcessPoolExecutor(1, env=TUNING_VARIABLES) as pool:
        paths = dataset.list_paths()[:FILE_COUNT]
        rates = pool.submit(_measure_rates, paths, options.cores[0], options.rounds).result()
    for case, values in rates.items():
        print(f"- {case}: {statistics.median(values):.0f} MB/s ({min(values):.0f} to {max(values):.0f})", flush=True)
    return rates
