"""An executor for `coffea.processor.Runner`, for frameworks that create that runner themselves."""

import functools
import inspect
import sys
import traceback
from collections.abc import Callable, Iterable
from typing import TYPE_CHECKING, Any, Self

import cloudpickle
import lz4.frame
from coffea.processor.executor import ExecutorBase, FileMeta, WorkItem

from livehist.catalog.file_lists import DatasetSpec
from livehist.coffea.filesets import Fileset, describe_file
from livehist.coffea.query import ProcessorQuery
from livehist.coffea.runner import ReportView, Runner
from livehist.errors import InvalidRequestError
from livehist.model.files import FilePattern

if TYPE_CHECKING:  # Executors import this package, and need no client.
    from livehist.client.client import Client


class _ItemRunner(Runner):
    """It leaves `postprocess` to coffea's runner."""

    def fetch_metadata(self, items: list[FileMeta]) -> set[FileMeta]:
        datasets: dict[str, DatasetSpec] = {}
        for item in items:
            spec = datasets.setdefault(item.dataset, DatasetSpec([], {}))
            spec.patterns.append(FilePattern(item.filename, item.treename))
        (inputs := Fileset(datasets)).scan_files(self.executor, self._skipped_classes)
        for name, resolved in inputs.resolved.items():
            for pattern, indexes in zip(datasets[name].patterns, resolved.resolution.file_indexes, strict=True):
                if indexes and inputs.get_file(name, pattern.pattern) is None:
                    raise InvalidRequestError(
                        f"{pattern.pattern!r} is not the path of one file; only livehist.coffea.Runner expands patterns"
                    )
        return {
            FileMeta(item.dataset, item.filename, item.treename, (item.metadata or {}) | describe_file(file))
            for item in items
            if (file := inputs.get_file(item.dataset, item.filename)) is not None
        }

    def _submit_fileset(self, *arguments: Any, **options: Any) -> ProcessorQuery:
        submitted = super()._submit_fileset(*arguments, **options)
        return ProcessorQuery(submitted.query, None, self.savemetrics, submitted.skipped_files)


def _bind_arguments(function: Any, name: str) -> dict[str, Any]:
    """Return the arguments that coffea's runner has bound to its method `name`."""
    if not isinstance(function, functools.partial) or getattr(function.func, "__name__", "") != name:
        raise InvalidRequestError(f"livehist's Executor runs only coffea.processor.Runner.{name}, not {function!r}")
    return inspect.signature(function.func).bind_partial(*function.args, **function.keywords).arguments


def _find_processor(value: Any) -> Any:
    """Prefer the original of a compressed processor.

    Unpickling a class of `__main__` replaces its methods with copies, which would not see later edits of globals.
    """
    if not isinstance(value, bytes):
        return value
    for frame, _ in traceback.walk_stack(sys._getframe()):
        if "pi_to_send" in frame.f_code.co_varnames and frame.f_locals.get("pi_to_send") is value:
            return frame.f_locals["processor_instance"]
    return cloudpickle.loads(lz4.frame.decompress(value))


class Executor(ExecutorBase):
    """Runs the work of `coffea.processor.Runner` as one query. `options` go to `Client.submit`.

    `report_view` receives each live view, before `postprocess`.
    """

    def __init__(self, client: "Client", *, report_view: ReportView | None = None, **options: Any) -> None:
        super().__init__()
        self._runner_options = {"executor": client, **options}
        self._report_view = report_view
        Runner(client, **options)  # It checks `client`.

    def copy(self, **_: Any) -> Self:
        """The runner sets only the labels of progress bars and the compression of results."""
        return self

    def __call__(self, items: Iterable[Any], function: Callable[..., Any], accumulator: Any) -> tuple[Any, Any]:
        """Return the result and the tolerated exception, or 0. `function` supplies the options, and is not called."""
        retries, items = _bind_arguments(function, "automatic_retries"), list(items)
        options = self._runner_options | {
            "skipbadfiles": retries["skipbadfiles"],
            "use_result_type": retries.get("use_result_type", False),
        }
        if all(isinstance(item, FileMeta) for item in items):
            accumulator.update(_ItemRunner(**options).fetch_metadata(items))
            return accumulator, 0
        return self._process_items(items, _bind_arguments(retries["func"], "_work_function"), options)

    def _process_items(self, items: list[WorkItem], work: dict[str, Any], options: dict[str, Any]) -> tuple[Any, Any]:
        if work["use_dataframes"]:
            raise InvalidRequestError("use_dataframes is not supported; return a livehist.Snapshot instead")
        runner = _ItemRunner(
            schema=work["schema"], chunksize=max(1, *map(len, items)), savemetrics=work["savemetrics"], **options
        )
        result = runner.run(
            items,
            _find_processor(work["processor_instance"]),
            report_view=self._report_view,
            iteritems_options=work.get("iteritems_options"),
        )
        fields = result.unwrap() if runner.use_result_type else result
        return fields, fields["exception"]
