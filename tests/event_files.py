"""Small files with known contents, for the tests of the read path."""

import contextlib
import itertools

import awkward as ak
import numpy as np
import uproot

from livehist.events.cache.transcoding import transcode_blocks
from livehist.events.files import describe_file
from livehist.events.reader import EventReader
from livehist.events.sources import open_source

CLUSTER_BOUNDARIES = (0, 1000, 2000, 2500)
ENTRY_COUNT = CLUSTER_BOUNDARIES[-1]


def build_columns(seed=1):
    generator = np.random.default_rng(seed)
    counts = generator.poisson(2, ENTRY_COUNT).astype(np.int32)
    return ak.Array(
        {
            "event": np.arange(ENTRY_COUNT, dtype=np.uint64),
            "MET_pt": generator.exponential(30, ENTRY_COUNT).round().astype(np.float32),
            "HLT_muon": generator.random(ENTRY_COUNT) < 0.3,
            "vertex": ak.from_numpy(generator.normal(size=(ENTRY_COUNT, 3)).round(1), regulararray=True),
            "nMuon": counts,
            "Muon_pt": ak.unflatten(generator.exponential(20, counts.sum()).round(), counts),
            "Muon_charge": ak.unflatten(generator.choice(np.int16([-1, 1]), counts.sum()), counts),
        }
    )


def write_ttree(path, columns, compression=uproot.ZSTD(1)):  # noqa: B008
    branches = {name: columns[name] for name in columns.fields if "Muon" not in name}
    branches["Muon"] = ak.zip({"pt": columns.Muon_pt, "charge": columns.Muon_charge})
    with uproot.recreate(path, compression=compression) as file:
        tree = file.mktree("Events", {name: array.type.content for name, array in branches.items()})
        for start, stop in itertools.pairwise(CLUSTER_BOUNDARIES):
            tree.extend({name: array[start:stop] for name, array in branches.items()})
    return path


def write_rntuple(path, columns):
    with uproot.recreate(path) as file:
        ntuple = file.mkrntuple("Events", columns.layout.form)
        for start, stop in itertools.pairwise(CLUSTER_BOUNDARIES):
            ntuple.extend(ak.to_packed(columns[start:stop]))
    return path


def write_parquet(path, columns):
    ak.to_parquet(columns, path, row_group_size=CLUSTER_BOUNDARIES[1], extensionarray=False)
    return path


class RecordingSource:
    """A source that serves block ranges as a daemon does. With `transcodes`, it transcodes those of any codec."""

    def __init__(self, source, transcodes=False):
        self.read_index, self.close = source.read_index, source.close
        self.requests, self.start_read, self.track_read = [], None, contextlib.nullcontext()
        self._source, self._transcodes = source, transcodes

    def read_ranges(self, ranges):
        self.requests.append(ranges)
        return self._source.read_ranges(ranges)

    def read_cached_blocks(self, request):
        self.requests.append([byte_range for blocks in request.block_ranges for byte_range in blocks.ranges])
        entries = self._source.read_blocks(request.block_ranges)
        return transcode_blocks(request.block_ranges, entries) if self._transcodes else entries


def register_file(location, index_directory=None):
    return describe_file(str(location), "sample.root", "Events", index_directory and str(index_directory))


@contextlib.contextmanager
def open_chunk(location, record, start=0, stop=None, index_directory=None):
    with contextlib.closing(open_source(str(location), record, index_directory and str(index_directory))) as source:
        yield EventReader().open_chunk(source, record, start, record.entry_count if stop is None else stop)


def read_column(location, record, name, **options):
    with open_chunk(location, record, **options) as chunk:
        return chunk.read_column(name)


def invert_byte(path, offset):
    with open(path, "r+b") as file:
        file.seek(offset)
        value = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([value ^ 0xFF]))
