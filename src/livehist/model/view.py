"""The snapshot of a query that users see."""

import copy
import itertools
import operator
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import cached_property, reduce
from typing import TYPE_CHECKING, Any, NamedTuple

from pyroaring import BitMap

from livehist.errors import InvalidRequestError
from livehist.model.chunks import Chunk, ChunkPlan
from livehist.model.entries import SharedFiles
from livehist.model.html import format_table
from livehist.model.queries import MIXED_CODE_NOTE, CodeVersion, QueryInfo
from livehist.model.subchunks import list_second_halves, select_subchunks

if TYPE_CHECKING:
    from livehist.model.scaling import DatasetSample

# The items of a partial's moments; see `outputs.chunk_moments`.
MOMENT_SUMS_KEY = "sums"
MIXED_PATHS_KEY = "mixed_paths"
UNMEASURED_PATHS_KEY = "unmeasured_paths"
YIELDS_KEY = "yields"
UNSHIPPED_PATHS_KEY = "unshipped_paths"


class EventRange(NamedTuple):
    """Entries [start, stop) of the file with logical name `file`."""

    dataset: str
    file: str
    start: int
    stop: int


class SharedEventRange(EventRange):
    """A range of one of the `shared_files` of its query. `entries=` needs those to detect a moved file."""

    shared_files: SharedFiles = frozenset()

    def __repr__(self) -> str:
        return repr(EventRange(*self))


def iter_event_ranges(ranges: Iterable[tuple[str, str, int, int]], shared_files: SharedFiles) -> Iterator[EventRange]:
    for fields in ranges:
        if fields[:2] in shared_files:
            item = SharedEventRange(*fields)
            item.shared_files = shared_files
            yield item
        else:
            yield EventRange(*fields)


class MissingRange(NamedTuple):
    dataset: str
    file: str
    start: int
    stop: int
    reason: str


class Split(NamedTuple):
    """A chunk of `file` was too large or too slow for one call of the analysis, so a new call began at `entry`."""

    dataset: str
    file: str
    entry: int
    fingerprint: str  # Identifies the file under any name.


def list_missing_ranges(plan: ChunkPlan, chunks_by_reason: Mapping[str, BitMap]) -> list[MissingRange]:
    return sorted(
        MissingRange(*fields, reason)
        for reason, chunks in chunks_by_reason.items()
        for fields in plan.list_ranges(chunks)
    )


class View:
    """An immutable snapshot: `outputs` holds each event of `coverage` exactly once, and no other event.

    In a complete or incomplete view, `coverage` and `missing` partition the query's events.
    """

    def __init__(
        self,
        info: QueryInfo,
        plan: ChunkPlan,
        covered_chunks: BitMap,
        missing_chunks_by_reason: Mapping[str, BitMap],
        build_outputs: Callable[[], Any],
        splits_by_chunk: Mapping[int, Iterable[int]] | None = None,
        build_moments: Callable[[], Any] = dict,
    ) -> None:
        self.info = info
        self.sequence = info.sequence
        self.status = info.status
        self.event_count = info.event_count
        self.total_event_count = info.total_event_count
        self._plan = plan
        self._covered_chunks = covered_chunks
        self._missing_chunks_by_reason = missing_chunks_by_reason
        self._build_outputs = build_outputs
        self._build_moments = build_moments
        self._splits_by_chunk = splits_by_chunk or {}
        self._select_estimates: Callable[[], tuple[Any, list[tuple[Any, ...]]]] | None = None

    @cached_property
    def outputs(self) -> Any:
        """The merged return value of the analysis; an empty dict while the coverage is empty."""
        return self._build_outputs()

    @property
    def scaled_outputs(self) -> Any:
        """Estimates of `outputs` for the whole data sets. The outputs at `unscaled_paths` are left as they are."""
        return self._scaling[0]

    @property
    def unscaled_paths(self) -> list[tuple[Any, ...]]:
        """The nested keys of the outputs that have no estimate, because they are not sums over one known data set."""
        return self._scaling[1]

    def transform_outputs(self, function: Callable[[Any], Any], path: tuple[Any, ...] = ()) -> "View":
        """Return a view whose outputs are `function` of these, which it may modify.

        Only what `function` returns unchanged from the output at `path` has estimates: a ratio must not be scaled.
        """
        from livehist.model.scaling import EstimateSelector  # It loads boost-histogram.

        view, source = copy.copy(self), copy.copy(self)
        for name in ("outputs", "_scaling"):
            for item in (view, source):
                vars(item).pop(name, None)
        selector = EstimateSelector(outputs := self._build_outputs())

        def select_estimates() -> tuple[Any, list[tuple[Any, ...]]]:
            items = (reduce(operator.getitem, path, item) for item in (source.outputs, source.scaled_outputs))
            return selector.select_estimates(result, *items)

        view.outputs = result = function(outputs)
        view._select_estimates = select_estimates
        return view

    @cached_property
    def _scaling(self) -> tuple[Any, list[tuple[Any, ...]]]:
        from livehist.model.scaling import OutputScaler  # It loads boost-histogram.

        if self.event_count == sum(self.dataset_sizes.values()):
            return self.outputs, []
        if self._select_estimates is not None:
            return self._select_estimates()
        samples, moments = self.dataset_samples, self._moments
        scaler = OutputScaler(samples, moments.get(MIXED_PATHS_KEY, ()), moments.get(UNMEASURED_PATHS_KEY, ()))
        return scaler.scale_output(self.outputs, moments.get(MOMENT_SUMS_KEY)), scaler.unscaled_paths

    @cached_property
    def dataset_samples(self) -> dict[str, "DatasetSample"]:
        from livehist.model.scaling import DatasetSample  # It loads boost-histogram.

        sizes = self.dataset_sizes
        split_counts = Counter(chunk.dataset for chunk, _ in self._iter_splits() if chunk.has_moments)
        return {
            name: DatasetSample.from_counts(sizes[name], *self._plan.list_event_counts(chunks), split_counts[name])
            for name, chunks in self.covered_chunks_by_dataset.items()
        }

    @cached_property
    def _moments(self) -> Any:
        return self._build_moments()

    @property
    def yields_by_dataset(self) -> dict[str, dict[tuple[Any, ...], float]]:
        """The sums of `measure_yields` over the chunks that have moments."""
        return dict(self._moments.get(YIELDS_KEY, {}))

    @property
    def has_own_moments(self) -> bool:
        """False if some are those of a reused query's chunks."""
        return () not in self._moments.get(UNMEASURED_PATHS_KEY, ())

    @cached_property
    def coverage(self) -> list[EventRange]:
        return list(iter_event_ranges(self._plan.list_ranges(self._covered_chunks), self._plan.shared_files))

    @cached_property
    def coverage_by_version(self) -> list[tuple[str, list[EventRange]]]:
        """The `source` of each version of the analysis, oldest first, with its part of `coverage`."""
        versions = self.info.earlier_versions
        latest = CodeVersion(
            self.info.source, self._covered_chunks.difference(BitMap(), *(item.chunks for item in versions))
        )
        return [
            (item.source, list(iter_event_ranges(self._plan.list_ranges(item.chunks), self._plan.shared_files)))
            for item in (*versions, latest)
        ]

    @cached_property
    def missing(self) -> list[MissingRange]:
        return list_missing_ranges(self._plan, self._missing_chunks_by_reason)

    @cached_property
    def splits(self) -> list[Split]:
        """`run_local(splits=view.splits)` repeats these, and then gives the same bits."""
        starts = ((chunk, chunk.start) for chunk in self._plan.build_chunks(list_second_halves(self._covered_chunks)))
        return sorted(
            Split(chunk.dataset, chunk.file.name, entry, chunk.file.fingerprint.hex())
            for chunk, entry in itertools.chain(starts, self._iter_splits())
        )

    @cached_property
    def covered_chunks_by_dataset(self) -> dict[str, BitMap]:
        subchunks_by_dataset = self._plan.group_by_dataset(select_subchunks(self._covered_chunks))
        return {
            name: (chunks & self._covered_chunks) | subchunks_by_dataset[name]
            for name, chunks in self._plan.chunks_by_dataset.items()
        }

    def _iter_splits(self) -> Iterator[tuple[Chunk, int]]:
        for chunk in self._plan.build_chunks(BitMap(self._splits_by_chunk)):
            for entry in self._splits_by_chunk[chunk.index]:
                yield chunk, entry

    @cached_property
    def event_counts_by_dataset(self) -> dict[str, tuple[int, int]]:
        """(covered events, total events) of each data set."""
        return {
            dataset: (
                self._plan.count_events(self.covered_chunks_by_dataset[dataset]),
                self._plan.count_events(chunks),
            )
            for dataset, chunks in self._plan.chunks_by_dataset.items()
        }

    @property
    def dataset_sizes(self) -> dict[str, int]:
        """The event count of each whole data set, including the events that a limit or `sample` left out."""
        if names := [item.name for item in self.info.datasets if item.unopened_file_count]:
            raise InvalidRequestError(
                f"the size of data set {names[0]!r} is unknown, since max_events has not needed all its files; "
                "register it, or use fraction"
            )
        return self.opened_sizes

    @property
    def opened_sizes(self) -> dict[str, int]:
        """Like `dataset_sizes`, but without the unregistered files that `max_events` has left unopened."""
        return dict(self._plan.dataset_sizes)

    def _repr_html_(self) -> str:
        counts = [(name, self.event_counts_by_dataset[name][0], size) for name, size in self.opened_sizes.items()]
        outputs = self.outputs if isinstance(self.outputs, Mapping) else {"": self.outputs}
        return (
            self.info._repr_html_()
            + format_table(["Data set", "Covered events", "All events"], counts)
            + format_table(["Output", "Type"], [(key, type(value).__name__) for key, value in outputs.items()])
            + format_table(["Data set", "Missing file", "Start", "Stop", "Reason"], self.missing)
        )

    def __repr__(self) -> str:
        status = f"{self.status} ({MIXED_CODE_NOTE})" if self.info.is_mixed else self.status
        return f"<View {self.sequence} of {self.info.id}: {status}, {self.event_count}/{self.total_event_count}>"
