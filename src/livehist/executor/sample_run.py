"""A run over sample files in memory, which takes the steps of an executor's run and leaves no state that matters.

The first calls of a function fill caches and rewrite its bytecode. In an executor, each such write would copy a page
of the template. See journal/executor-start.md.
"""

from collections.abc import Callable
from typing import Any

import awkward as ak
import hist
import numpy as np

from livehist.analysis_state.object_graph import LibraryObjects
from livehist.analysis_state.state_records import create_process_records
from livehist.analysis_state.state_snapshot import StateOrigin, StateSnapshot
from livehist.derived_files.row_files import encode_table
from livehist.derived_files.row_tables import Table
from livehist.events.formats.interface import SourceFile
from livehist.events.formats.parser import build_index
from livehist.events.index.store import encode_record
from livehist.events.lazy_events import build_events
from livehist.events.reader import EventReader
from livehist.executor.run_sum import RunSum
from livehist.executor.sources import MemorySource
from livehist.model.chunks import Chunk
from livehist.model.derived import Encoding
from livehist.model.files import FileRecord
from livehist.system.access_rules import Rules

_EVENT_COUNT = 3_000
_SPECIALIZING_RUN_COUNT = 5  # Per format and analysis. Python 3.11 specializes a function after eight calls.


def _create_sample_file(encoding: Encoding) -> tuple[MemorySource, FileRecord]:
    values = np.linspace(0, 1, _EVENT_COUNT, dtype=np.float32)
    columns = {"weight": ak.Array(values), "pt": ak.unflatten(values, np.arange(_EVENT_COUNT) % 3)}
    content = encode_table(Table(columns, {"pt": "npt"}, {}), encoding)
    file = FileRecord("sample", encoding.tree, len(content), _EVENT_COUNT, b"", (0, _EVENT_COUNT))
    index = build_index(SourceFile(MemorySource(content).read_ranges, file.size, file.name), encoding.tree, b"")
    return MemorySource(content, encode_record(index)), file


class SampleRun:
    def __init__(self, library_objects: LibraryObjects) -> None:
        self._library_objects = library_objects
        self._files = [_create_sample_file(Encoding("rntuple")), _create_sample_file(Encoding("ttree"))]

    def specialize_code(self) -> None:
        self._library_objects.add_modules()
        for source, file in self._files * _SPECIALIZING_RUN_COUNT:
            self._run_analysis(_combine_particles, source, file, chunk_count=2)
            self._run_analysis(_scan_columns, source, file, chunk_count=2)

    def run_scan(self) -> None:
        self._run_analysis(_scan_columns, *self._files[-1], chunk_count=1)

    def _run_analysis(
        self, analysis: Callable[[Any], object], source: MemorySource, file: FileRecord, chunk_count: int
    ) -> None:
        Rules([], [], [])
        snapshot, reader, total = StateSnapshot(self._library_objects), EventReader(), RunSum(())
        snapshot.add_values([lambda: analysis, {"list": []}], StateOrigin.CLIENT)
        snapshot.origins |= dict.fromkeys(create_process_records(), StateOrigin.MODULE)
        for index in range(chunk_count):
            events = build_events(reader.open_chunk(source, file, 0, _EVENT_COUNT), {})
            total.add_chunk(Chunk(index, index, "sample", file, 0, _EVENT_COUNT, has_moments=True), analysis(events))
            snapshot.list_changed_records()
        total.finish_partial(None).encode(dense=True)


def _scan_columns(events: Any) -> dict[str, object]:
    histogram = hist.Hist.new.Reg(50, 0, 1, name="x").Reg(10, 0, 1, name="y").Weight()
    return {"histogram": histogram.fill(events.weight, events.weight, weight=events.weight)}


def _combine_particles(events: Any) -> dict[str, object]:
    particles = ak.with_field(ak.zip({"pt": events.pt, "eta": np.sinh(events["pt"])}), events.pt, "phi")
    particles = particles[(particles.pt > 0) & (abs(particles.eta) < 2)]
    first, second = ak.unzip(ak.combinations(particles[ak.num(particles) >= 2], 2))
    mass = np.sqrt(first.pt**2 * second.pt * np.cosh(first.eta - second.eta))
    leading = ak.fill_none(ak.firsts(mass[ak.argmax(mass, axis=1, keepdims=True)]), 0).to_numpy()
    left, right = ak.unzip(ak.cartesian([particles, ak.concatenate([particles, particles], axis=1)], nested=True))
    categories = hist.Hist.new.StrCat([], growth=True).Reg(4, 0, 1).Weight()
    return {
        "mass": hist.Hist.new.Reg(4, 0, 1).Double().fill(ak.flatten(mass[mass > 0])),
        "leading": categories.fill("all", leading, weight=ak.sum(mass, axis=1)),
        "count": int(ak.sum(ak.any(ak.all(left.pt >= right.pt, axis=2), axis=1))),
    }
