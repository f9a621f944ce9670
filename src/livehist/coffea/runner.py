"""The counterpart of `coffea.processor.Runner`."""

import copy
import hashlib
import os
import warnings
from collections.abc import Callable, Iterator
from typing import TYPE_CHECKING, Any

from coffea.nanoevents import NanoAODSchema

from livehist.catalog.file_lists import DatasetSpec, parse_fileset
from livehist.catalog.manifests import MAX_REPORTED_PROBLEMS, truncate_problems
from livehist.coffea.adapter import FilesetEntry, ProcessorAnalysis
from livehist.errors import AuthenticationError, IncompleteResultError, RegistrationError
from livehist.model.chunks import DEFAULT_CHUNK_SIZE
from livehist.model.codec import encode
from livehist.model.files import FilePattern
from livehist.model.view import View

if TYPE_CHECKING:  # Executors import this package, and need no client.
    from livehist.client.client import Client
    from livehist.client.query import Query

CONCURRENT_REGISTRATIONS = 16


class ProcessorQuery:
    """A running processor. Its views have been through `postprocess`; those of the underlying `query` have not.

    `skipped_files` has a message for each file that `skipbadfiles` left out of the query because it cannot be opened.
    """

    def __init__(self, query: "Query", processor: Any, skipped_files: list[str], lists_columns: bool) -> None:
        self.query = query
        self.skipped_files = skipped_files
        self._lists_columns = lists_columns
        self._columns: set[str] = set()
        self._processor = processor

    def iter_views(self) -> Iterator[View]:
        return map(self._postprocess_view, self.query.iter_views())

    def result(self, timeout: float | None = None) -> View:
        try:
            return self._postprocess_view(self.query.result(timeout))
        except IncompleteResultError as error:
            raise IncompleteResultError(self._postprocess_view(error.view)) from None

    def build_metrics(self, final_view: View) -> dict[str, Any]:
        usage = final_view.info.usage
        return {
            "bytesread": usage.node_bytes + usage.site_bytes + usage.remote_bytes,
            "chunks": usage.chunk_count,
            "columns": set(self._columns),
            "entries": final_view.event_count,
            "processtime": usage.slot_seconds,
            "missing": final_view.missing,
            "skipped_files": self.skipped_files,
        }

    def _postprocess_view(self, view: View) -> View:
        if not view.event_count:
            return view
        view = copy.copy(view)
        if self._lists_columns:
            self._columns |= view.outputs["columns"]
            view.outputs = view.outputs["output"]
        # Each view has its own outputs, which `postprocess` may edit in place.
        postprocess = getattr(self._processor, "postprocess", None)
        if postprocess is not None and (outputs := postprocess(view.outputs)) is not None:
            view.outputs = outputs
        return view


class Runner:
    """Runs coffea processors on the cluster of `client`. Other keywords, such as `files`, go to `Client.submit`."""

    def __init__(
        self,
        client: "Client",
        schema: Any = NanoAODSchema,
        chunksize: int = DEFAULT_CHUNK_SIZE,
        *,
        maxchunks: int | None = None,
        skipbadfiles: bool = False,
        savemetrics: bool = False,
        **options: Any,
    ) -> None:
        self._client = client
        self._schema = schema
        self._skips_bad_files = skipbadfiles
        self._saves_metrics = savemetrics
        self._options: dict[str, Any] = {
            "chunk_size": chunksize,
            "max_events": maxchunks and maxchunks * chunksize,
            **options,
        }

    def submit(self, fileset: Any, processor_instance: Any, *, treename: str | None = None) -> ProcessorQuery:
        """Register the files of `fileset`, start the processor, and return without waiting for it."""
        datasets = parse_fileset(fileset, treename or "Events")
        all_entries = [
            FilesetEntry(name, [item.pattern for item in patterns], metadata)
            for name, (patterns, metadata) in datasets.items()
        ]
        registrations = list(self._register_datasets(datasets))
        entries = {name: entry for entry, (name, _) in zip(all_entries, registrations, strict=True) if name}
        skipped_files = [problem for _, problems in registrations for problem in problems]
        if skipped_files:
            summary = "\n".join(truncate_problems(skipped_files, MAX_REPORTED_PROBLEMS))
            if not entries:
                raise RegistrationError(f"no file of the fileset can be opened:\n{summary}")
            warnings.warn(f"skipbadfiles: the result lacks these files:\n{summary}", stacklevel=2)
        analysis = ProcessorAnalysis(processor_instance, self._schema, entries, lists_columns=self._saves_metrics)
        query = self._client.submit(analysis, list(entries), **self._options)
        return ProcessorQuery(query, processor_instance, skipped_files, self._saves_metrics)

    def __call__(
        self,
        fileset: Any,
        processor_instance: Any,
        *,
        treename: str | None = None,
        report_view: Callable[[View], None] | None = None,
    ) -> Any:
        """Return the output, or (output, metrics) with `savemetrics`. `report_view` receives each live view."""
        query = self.submit(fileset, processor_instance, treename=treename)
        try:
            if report_view is not None:
                for view in query.iter_views():
                    report_view(view)
            view = query.result()
        except IncompleteResultError as error:
            if not self._skips_bad_files:
                raise
            warnings.warn(f"skipbadfiles: {error}", stacklevel=2)
            view = error.view
        except KeyboardInterrupt:
            query.query.stop()
            raise
        return (view.outputs, query.build_metrics(view)) if self._saves_metrics else view.outputs

    def _register_datasets(self, datasets: dict[str, DatasetSpec]) -> Iterator[tuple[str | None, list[str]]]:
        from livehist.client.connection import run_in_thread

        items = list(datasets.items())
        for start in range(0, len(items), CONCURRENT_REGISTRATIONS):
            batch = items[start : start + CONCURRENT_REGISTRATIONS]
            futures = [run_in_thread(self._register_dataset, name, dataset) for name, dataset in batch]
            yield from (future.result() for future in futures)

    def _register_dataset(self, name: str, dataset: DatasetSpec) -> tuple[str | None, list[str]]:
        """Return the catalog name, or None if every file is skipped, and a message for each skipped file."""
        patterns = [_resolve_pattern(item) for item in dataset.patterns]
        try:
            return self._register_files(name, patterns), []
        except RegistrationError:
            if not self._skips_bad_files:
                raise
        checked = self._client.check_files(patterns)
        problems = [f"data set {name}: {problem}" for problem in checked.problems]
        return self._register_files(name, checked.patterns) if checked.patterns else None, problems

    def _register_files(self, name: str, patterns: list[FilePattern]) -> str:
        """Return the catalog name. It depends on the files, so that it never replaces another data set."""
        base_name = f"{name} #{hashlib.sha256(encode(patterns)).hexdigest()[:12]}"
        index = 0
        while True:
            try:
                return self._client.register_dataset(f"{base_name}.{index}", patterns).name
            except AuthenticationError:
                self._client.get_dataset(f"{base_name}.{index}")  # Raises unless another user owns the name.
                index += 1


def _resolve_pattern(item: FilePattern) -> FilePattern:
    """A relative path means what it does in coffea if that file exists here, and is a logical name otherwise."""
    is_local_file = not os.path.isabs(item.pattern) and os.path.isfile(item.pattern)
    return FilePattern(os.path.abspath(item.pattern), item.tree) if is_local_file else item
