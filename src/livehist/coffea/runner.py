"""The counterpart of `coffea.processor.Runner`."""

import contextlib
import functools
import itertools
import warnings
from collections.abc import Callable, Generator, Iterator, Mapping
from typing import TYPE_CHECKING, Any

from coffea import processor
from coffea.nanoevents import NanoAODSchema
from coffea.processor.executor import WorkItem

from livehist.coffea.adapter import ProcessorAnalysis
from livehist.coffea.errors import ExceptionClasses, MissingTreeError, is_caused_by, rebuild_cause
from livehist.coffea.filesets import Fileset, is_skipped_file
from livehist.coffea.query import ProcessorQuery
from livehist.errors import (
    IncompleteResultError,
    InvalidRequestError,
    LivehistError,
    NotFoundError,
    QueryCancelledError,
    QueryFailedError,
    ReadError,
)
from livehist.model.chunks import DEFAULT_CHUNK_SIZE
from livehist.model.codec import encode
from livehist.model.failures import SKIPPED_REASON_PREFIX
from livehist.model.fileset_paths import FILESET_PATHS_FILE
from livehist.model.queries import Status
from livehist.model.view import View

if TYPE_CHECKING:  # Executors import this package, and need no client.
    from livehist.client.client import Client
    from livehist.client.query import Query
    from livehist.client.submissions import Submission

# These tune how coffea scans, ships, reads and saves. The cluster does that itself, so they cannot affect a result.
IGNORED_OPTIONS = frozenset(
    {"pre_executor", "metadata_cache", "xrootdtimeout", "processor_compression", "checkpointer", "cachestrategy"}
)

_SELECTION_OPTIONS = frozenset({"entries", "fraction", "max_events", "sample"})
_SHIPPING_OPTIONS = frozenset({"files", "modules", "environment", "requirements"})

ReportView = Callable[[View], None]


def _check_resumed_files(query: "Query", inputs: Fileset) -> None:
    """A resumed query keeps its files. Either side may lack only those that its own scan has reported as skipped."""
    files_by_dataset, info = query.list_files(), query.last_info
    for dataset in info.datasets:
        resolved = inputs.resolved[dataset.name]
        old, new = (
            {(file.name, file.tree, file.fingerprint) for file in files}
            for files in (files_by_dataset[dataset.name], resolved.files)
        )
        changes = [
            f"file {name}"
            for files, problems in ((old - new, inputs.skipped_files), (new - old, info.skipped_files))
            for name, *_ in sorted(files)
            if not is_skipped_file(dataset.name, name, problems)
        ]
        changes += ["a file"] if resolved.resolution.unopened_file_count != dataset.unopened_file_count else []
        if changes:
            raise InvalidRequestError(
                f"{changes[0]} of data set {dataset.name!r} was added, removed or changed since query {query.id}; "
                "resume with the original fileset, or submit a new query"
            )


class Runner:
    """Runs coffea processors on a cluster. `executor` is a `Client`; keywords that coffea lacks go to its `submit`."""

    def __init__(
        self,
        executor: "Client",
        schema: Any = NanoAODSchema,
        chunksize: int | None = None,
        *,
        maxchunks: int | None = None,
        skipbadfiles: bool | ExceptionClasses = False,
        savemetrics: bool = False,
        use_result_type: bool = False,
        align_clusters: bool = False,
        format: str = "root",
        **options: Any,
    ) -> None:
        if not hasattr(executor, "check_files"):
            raise InvalidRequestError(f"executor must be a client from livehist.connect(), not {executor!r}")
        if format not in ("root", "parquet"):
            raise InvalidRequestError(f"format must be 'root' or 'parquet', not {format!r}")
        if format == "parquet" and align_clusters:
            raise InvalidRequestError("align_clusters is only supported for ROOT files, not with format='parquet'")
        if use_result_type and not skipbadfiles:
            raise InvalidRequestError("use_result_type requires skipbadfiles, which selects the errors to return")
        self.executor = executor
        self.schema = schema
        self.chunksize = DEFAULT_CHUNK_SIZE if chunksize is None else chunksize
        self._has_explicit_chunksize = chunksize is not None
        self.maxchunks = maxchunks
        self.skipbadfiles = skipbadfiles
        self.savemetrics = savemetrics
        self.use_result_type = use_result_type
        self.align_clusters = align_clusters
        self._query_options = {
            name: list(value) if isinstance(value, Iterator) else value  # Every run needs its items.
            for name, value in options.items()
            if name not in IGNORED_OPTIONS
        }

    def __call__(self, fileset: Any, processor_instance: Any, **options: Any) -> Any:
        """Return the output, or (output, metrics) with `savemetrics`. `options` are those of `run`."""
        result = self._run_fileset(fileset, processor_instance, lists_items=False, **options)
        if self.use_result_type and result.is_err():
            return result
        fields = result.unwrap() if self.use_result_type else result
        output = (fields["out"], fields["metrics"]) if self.savemetrics else fields["out"]
        if not self.use_result_type:
            return output
        return processor.Err(fields["exception"], output) if fields["exception"] else processor.Ok(output)

    def run(
        self,
        fileset: Any,
        processor_instance: Any,
        *,
        treename: str | None = None,
        report_view: ReportView | None = None,
        **options: Any,
    ) -> Any:
        """Return coffea's dict of "out", "processed", "exception" and, with `savemetrics`, "metrics".

        `report_view` receives each live view. The other arguments are those of `submit`.
        """
        return self._run_fileset(
            fileset, processor_instance, lists_items=True, treename=treename, report_view=report_view, **options
        )

    def _run_fileset(
        self,
        fileset: Any,
        processor_instance: Any,
        *,
        lists_items: bool,
        treename: str | None = None,
        report_view: ReportView | None = None,
        **options: Any,
    ) -> Any:
        inputs = Fileset.parse(fileset, treename)
        aligns_chunks = lists_items and bool(self.skipbadfiles)  # The caller repeats a skipped chunk as a work item.
        try:
            query = self._submit_fileset(inputs, processor_instance, aligns_chunks, **options)
            view, exception = self._wait_for_result(query, report_view)
        except LivehistError as error:
            if self.use_result_type and is_caused_by(error, self._tolerated_classes):
                return processor.Err(error)
            raise
        fields = {"out": view.outputs, "processed": set(), "exception": exception or 0}
        if lists_items:
            items = inputs.work_items or self._split_datasets(inputs)
            fields["processed"] = inputs.select_covered_items(items, view.coverage)
        if self.savemetrics:
            fields["metrics"] = query.build_metrics(view)
        return processor.Ok(fields) if self.use_result_type else fields

    def submit(
        self, fileset: Any, processor_instance: Any, *, treename: str | None = None, **options: Any
    ) -> ProcessorQuery:
        """Start the processor on a fileset or on work items, and return without waiting for it.

        `options` are coffea's `iteritems_options`, `uproot_options` and `trace`. The last two have no effect.
        """
        return self._submit_fileset(Fileset.parse(fileset, treename), processor_instance, False, **options)

    def get_query(self, query_id: str, processor_instance: Any = None) -> ProcessorQuery:
        """Attach to the query of a runner with the same `savemetrics`. `processor_instance` provides `postprocess`."""
        query = self.executor.get_query(query_id)
        if skipped_files := query.last_info.skipped_files:
            warnings.warn("\n".join(["skipbadfiles: the result lacks these files:", *skipped_files]), stacklevel=2)
        return ProcessorQuery(query, processor_instance, self.savemetrics, skipped_files)

    def resume(
        self,
        query_id: str,
        fileset: Any,
        processor_instance: Any,
        *,
        treename: str | None = None,
        iteritems_options: Mapping[str, Any] | None = None,
    ) -> ProcessorQuery:
        """Process what a query of `fileset` lacks with a corrected processor, as `Query.resume(analysis=...)` does."""
        query = self.get_query(query_id, processor_instance)
        info, inputs = query.query.last_info, Fileset.parse(fileset, treename)
        has_ended_early = any(item.unopened_file_count for item in info.datasets)
        max_events = info.options.max_events if has_ended_early else None
        submission = self._scan_and_pack(inputs, max_events, processor_instance, iteritems_options)
        metadata = {item.name: item.metadata for item in info.datasets}
        for name in metadata.keys() | inputs.resolved.keys():
            if name not in metadata or name not in inputs.resolved or not inputs.has_metadata(name, metadata[name]):
                raise InvalidRequestError(f"data set {name!r} or its metadata differs from that of query {query_id}")
        _check_resumed_files(query.query, inputs)
        query.query.resume(submission)
        return query

    def preprocess(
        self,
        fileset: Any,
        *,
        treename: str | None = None,
        uproot_options: object = None,
        trace: object = None,
        processor_instance: object = None,
    ) -> Generator[WorkItem, None, None]:
        """Scan the files, and return their work items. The arguments after `treename` have no effect."""
        inputs = Fileset.parse(fileset, treename, None if self.skipbadfiles else self.maxchunks)
        inputs.scan_files(self.executor, self._skipped_classes)
        return self._split_datasets(inputs, self.maxchunks)

    @property
    def _tolerated_classes(self) -> ExceptionClasses:
        return (OSError, MissingTreeError) if self.skipbadfiles is True else self.skipbadfiles or ()

    @property
    def _skipped_classes(self) -> ExceptionClasses:
        """With `use_result_type`, a tolerated error is returned instead of skipped."""
        return () if self.use_result_type else self._tolerated_classes

    def _split_datasets(self, inputs: Fileset, max_item_count: int | None = None) -> Generator[WorkItem, None, None]:
        for name in inputs.resolved:
            yield from itertools.islice(inputs.split_files(name, self.chunksize, self.align_clusters), max_item_count)

    def _scan_and_pack(
        self,
        inputs: Fileset,
        max_events: int | None,
        processor_instance: Any,
        iteritems_options: Mapping[str, Any] | None,
    ) -> "Submission":
        """Pack the processor while the cluster scans the files. Either can take seconds."""
        from livehist.client.submissions import build_submission

        analysis = ProcessorAnalysis(
            processor_instance,
            self.schema,
            inputs.build_entries(),
            has_fileset_paths=True,
            lists_columns=self.savemetrics,
            iteritems_options=iteritems_options,
            skipped_classes=self._skipped_classes,
        )
        shipping: Any = {name: value for name, value in self._query_options.items() if name in _SHIPPING_OPTIONS}
        get_submission = functools.cache(lambda: build_submission(analysis, **shipping))
        inputs.scan_files(self.executor, self._skipped_classes, max_events, get_submission)
        return get_submission().add_file(FILESET_PATHS_FILE, encode(inputs.paths_by_dataset))

    def _submit_fileset(
        self,
        inputs: Fileset,
        processor_instance: Any,
        aligns_chunks: bool,
        *,
        iteritems_options: Mapping[str, Any] | None = None,
        uproot_options: object = None,
        trace: object = None,
    ) -> ProcessorQuery:
        def scan_and_submit() -> ProcessorQuery:
            is_prefix = inputs.work_items is None and _SELECTION_OPTIONS.isdisjoint(self._query_options)
            max_events = self.maxchunks * self.chunksize if is_prefix and self.maxchunks is not None else None
            submission = self._scan_and_pack(inputs, max_events, processor_instance, iteritems_options)
            options: dict[str, Any] = {"empty_files": True, **self._query_options}
            if self._has_explicit_chunksize or self.chunksize != DEFAULT_CHUNK_SIZE:  # It turns off most splits.
                options.setdefault("chunk_size", self.chunksize)
            if inputs.work_items is not None:
                if (ranges := inputs.align_chunks(inputs.work_items)) is not None:
                    if options.get("entries") is not None:
                        raise InvalidRequestError(
                            "entries cannot be combined with work items that cover only a part of their files; "
                            "pass the fileset, or all work items"
                        )
                    options["entries"] = ranges
            elif aligns_chunks:
                inputs.align_chunks(self._split_datasets(inputs))
            if inputs.work_items is None and self.maxchunks is not None:
                options.setdefault("max_events", self.maxchunks * self.chunksize)
            query = self.executor.submit(submission, inputs.resolved, skipped_files=inputs.skipped_files, **options)
            return ProcessorQuery(query, processor_instance, self.savemetrics, inputs.skipped_files)

        with contextlib.suppress(NotFoundError):  # A new leader does not know the previous one's file lists.
            return scan_and_submit()
        return scan_and_submit()

    def _wait_for_result(
        self, query: ProcessorQuery, report_view: ReportView | None
    ) -> tuple[View, IncompleteResultError | None]:
        """Return the final view, and the error that `use_result_type` reports beside it."""
        try:
            if report_view is not None:
                for view in query.iter_views():
                    report_view(view)
            view = query.result()
        except IncompleteResultError as error:
            reasons = [item.reason for item in error.view.missing if not item.reason.startswith(SKIPPED_REASON_PREFIX)]
            if len(reasons) < len(error.view.missing) and (error.view.info.error or not error.view.coverage):
                raise QueryFailedError(query.query.list_failures()[0].traceback) from error  # Nearly every chunk.
            error.__cause__ = ReadError(reasons[0]) if reasons else None
            if reasons and not is_caused_by(error, self._tolerated_classes):
                raise
            if self.use_result_type:
                return error.view, error
            if error.view.info.derived_byte_count:  # The output would count rows that no data set has.
                error.add_note(
                    "skipbadfiles does not apply, since only a complete query publishes its skims and friends; "
                    "resume it, or run it without these files"
                )
                raise
            warnings.warn(f"skipbadfiles: {error}", stacklevel=2)
            return error.view, None
        except QueryFailedError as error:
            error.add_note(f"Runner.resume({query.query.id!r}, fileset, corrected_processor) keeps the saved chunks")
            raise error from rebuild_cause(error)
        except KeyboardInterrupt:
            query.query.stop()
            raise
        if view.status is Status.STOPPED:  # The output alone would not show that it lacks events.
            raise QueryCancelledError(
                f"query {view.info.id} was stopped after {view.event_count} of {view.total_event_count} events; "
                "Runner.get_query attaches to it, for its partial output or to resume it"
            )
        return view, None
