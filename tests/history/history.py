"""The records of one run, indexed for the checks."""

import itertools
from collections import Counter, defaultdict
from dataclasses import dataclass, field, replace
from typing import NamedTuple

import numpy as np

from tests.history.records import FORMAT_VERSION, decode_ranges, parse_file_name
from tests.history.workloads import REPLICA_COUNT_BY_DIRECTORY


class Violation(NamedTuple):
    rule: str
    message: str


class Execution(NamedTuple):
    """`chunk_count` exceeds 1 only in a query that may divide its chunks, where each event counts as one."""

    time: float
    node: str
    chunk_index: int
    chunk_count: int = 1


@dataclass(frozen=True)
class Layout:
    """Every file has `events_per_file` entries, in TTree clusters of `chunk_size`."""

    file_count: int
    events_per_file: int
    chunk_size: int

    @property
    def chunks_per_file(self):
        return self.events_per_file // self.chunk_size

    @property
    def chunk_count(self):
        return self.file_count * self.chunks_per_file

    def get_chunk_index(self, file_index, start):
        return file_index * self.chunks_per_file + start // self.chunk_size

    def count_chunks(self, groups):
        """Return how often the encoded ranges `groups` list each chunk."""
        counts = np.zeros(self.chunk_count, np.int64)
        for _, _, start, stop, file_indexes in decode_ranges(groups):
            indexes = self.get_chunk_index(file_indexes[:, None], np.arange(start, stop, self.chunk_size))
            np.add.at(counts, indexes[indexes < self.chunk_count], 1)
        return counts

    def list_calls(self, events):
        """Return (file index, start, stop) for each run of the boolean mask `events` within one cluster."""
        clusters = np.pad(events.reshape(-1, self.chunk_size).astype(np.int8), [(0, 0), (1, 1)])
        (indexes, starts), (_, stops) = (np.nonzero(np.diff(clusters) == step) for step in (1, -1))
        file_indexes, offsets = np.divmod(indexes * self.chunk_size, self.events_per_file)
        return list(zip(file_indexes.tolist(), (offsets + starts).tolist(), (offsets + stops).tolist(), strict=True))

    def list_divided_calls(self, events, splits):
        """Return (file index, start, stop) for each run of the boolean mask `events`, cut at `splits`."""
        files = np.pad(events.reshape(self.file_count, -1), [(0, 0), (1, 1)])
        boundaries = sorted({*map(tuple, np.argwhere(np.diff(files)).tolist()), *map(tuple, splits)})
        pairs = itertools.pairwise(boundaries)
        return [(index, start, stop) for (index, start), (_, stop) in pairs if files[index, start + 1]]

    def describe_chunk(self, chunk_index):
        file_index, offset = divmod(int(chunk_index), self.chunks_per_file)
        return f"file {file_index} [{offset * self.chunk_size}, {(offset + 1) * self.chunk_size})"


@dataclass
class QueryHistory:
    """`responses` are the successful ones that state a sequence number, in ascending order of it.

    A sample and a divided chunk take parts of clusters, so in their `layout` each event counts as a chunk.
    """

    submission: dict
    layout: Layout
    responses: list = field(default_factory=list)
    controls: list = field(default_factory=list)
    executions: list = field(default_factory=list)

    def list_views(self):
        return [response for response in self.responses if "coverage" in response]

    def list_commits(self):
        """Return one response per sequence number: a view, if there is one."""
        return list({item["sequence"]: item for item in [*self.responses, *self.list_views()]}.values())

    def build_violation(self, rule, response, text):
        sequence = "" if response is None else f" sequence {response['sequence']} received at {response['end']:.3f}"
        return Violation(rule, f"query {self.submission['name']} ({self.submission['query_id']}){sequence}: {text}")


class History:
    """`clock_tolerance` bounds the difference in seconds between the clocks of any two machines."""

    def __init__(self, records, clock_tolerance=0.0):
        self.clock_tolerance = clock_tolerance
        self.statistics = Counter()
        self.records_by_type = defaultdict(list)
        executions_by_query_id = defaultdict(list)
        for record in records:
            if "type" in record:
                self.records_by_type[record["type"]].append(record)
            elif record["file"].startswith(tuple(REPLICA_COUNT_BY_DIRECTORY)):  # Other traffic may share the logs.
                fields = record["time"], record["node"], parse_file_name(record["file"])[1], record["start"]
                executions_by_query_id[record["query_id"]].append((*fields, record.get("stop")))
        self.layout = self._read_layout()
        self.queries = self._group_by_query(executions_by_query_id)

    def list_confirmed(self, record_type):
        return [record for record in self.records_by_type.get(record_type, []) if "error" not in record]

    def record_maximum(self, name, value):
        self.statistics[name] = max(self.statistics[name], round(float(value), 3))

    def _read_layout(self):
        setups = self.list_confirmed("setup")
        if (versions := {setup["format_version"] for setup in setups}) != {FORMAT_VERSION}:
            raise ValueError(f"expected setup records of format_version {FORMAT_VERSION}, found {sorted(versions)}")
        (layout,) = {Layout(setup["file_count"], setup["events_per_file"], setup["chunk_size"]) for setup in setups}
        return layout

    def _group_by_query(self, executions_by_query_id):
        event_layout = replace(self.layout, chunk_size=1)
        queries = {
            record["query_id"]: QueryHistory(
                record, event_layout if record.get("sample") or record.get("may_divide") else self.layout
            )
            for record in self.list_confirmed("submit")
        }
        responses = [record for name in ("view", "result", "control") for record in self.list_confirmed(name)]
        for response in sorted(responses, key=lambda response: (response["sequence"], response["end"])):
            queries[response["query_id"]].responses.append(response)
        for control in self.records_by_type["control"]:
            queries[control["query_id"]].controls.append(control)
        for query_id, query in queries.items():
            may_divide = query.submission.get("may_divide")
            query.executions = [
                Execution(
                    time, node, query.layout.get_chunk_index(file_index, start), stop - start if may_divide else 1
                )
                for time, node, file_index, start, stop in executions_by_query_id.pop(query_id, [])
            ]
        return list(queries.values())
