"""The section of `benchmarks.peers` that reads and decodes every column on one core."""

import os
import statistics
import tempfile
import time
from contextlib import closing

import loky

from benchmarks.datasets import evict_page_cache
from benchmarks.engines.launcher import TUNING_VARIABLES
from livehist.events.files import describe_file
from livehist.events.reader import EventReader, warm_up
from livehist.events.sources import open_source
from livehist.model.chunks import DEFAULT_CHUNK_SIZE, split_file

FILE_COUNT = 16


def _measure_rate(reader, path, file, index_directory):
    """Return compressed megabytes per second."""
    start_time, byte_count = time.perf_counter(), 0
    with closing(open_source(str(path), file, index_directory)) as source:
        for start, stop in split_file(file, DEFAULT_CHUNK_SIZE):
            columns = reader.open_chunk(source, file, start, stop)
            for offsets, values in columns.read_buffers(list(columns.branch_names)):
                if (len(values) if offsets is None else len(offsets) - 1) != stop - start:
                    raise AssertionError(f"a column of {path} does not have {stop - start} entries")
            byte_count += columns.bytes_read
    return byte_count / 1e6 / (time.perf_counter() - start_time)


def _measure_rates(paths, core):
    os.sched_setaffinity(0, [core])
    warm_up()
    reader, rates = EventReader(), {"evicted from the page cache": [], "in the page cache": []}
    with tempfile.TemporaryDirectory() as index_directory:
        for path in paths:
            file = describe_file(str(path), path.name, "Events", index_directory)
            evict_page_cache(path)
            for case_rates in rates.values():
                case_rates.append(_measure_rate(reader, path, file, index_directory))
    return rates


def measure_cold_read(dataset, options):
    with loky.ProcessPoolExecutor(1, env=TUNING_VARIABLES) as pool:
        rates = pool.submit(_measure_rates, dataset.list_paths()[:FILE_COUNT], options.cores[0]).result()
    for case, values in rates.items():
        print(f"- {case}: {statistics.median(values):.0f} MB/s ({min(values):.0f} to {max(values):.0f})", flush=True)
    return rates
