"""The handle of a submitted processor."""

from collections.abc import Iterator, Sequence
from typing import TYPE_CHECKING, Any

from livehist.errors import IncompleteResultError, InvalidRequestError
from livehist.model.view import View

if TYPE_CHECKING:  # Executors import this package, and need no client.
    from livehist.client.query import Query


class ProcessorQuery:
    """A running processor. Its views have been through `postprocess`; those of the underlying `query` have not.

    `skipped_files` has a message for each file that `skipbadfiles` left out of the query because it cannot be opened.
    """

    def __init__(self, query: "Query", processor: Any, lists_columns: bool, skipped_files: Sequence[str] = ()) -> None:
        self.query = query
        self.skipped_files = list(skipped_files)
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
            "columns": sorted(self._columns),
            "entries": final_view.event_count,
            "processtime": usage.slot_seconds,
            "missing": final_view.missing,
            "skipped_files": self.skipped_files,
        }

    def _postprocess_view(self, view: View) -> View:
        if not view.event_count and not view.coverage:
            return view
        return view.transform_outputs(self._postprocess_outputs, ("output",) if self._lists_columns else ())

    def _postprocess_outputs(self, outputs: Any) -> Any:
        if self._lists_columns:
            if not isinstance(outputs, dict) or outputs.keys() != {"output", "columns"}:
                raise InvalidRequestError(f"query {self.query.id} was not submitted with savemetrics=True")
            self._columns |= outputs["columns"]
            outputs = outputs["output"]
        postprocess = getattr(self._processor, "postprocess", None)
        result = None if postprocess is None else postprocess(outputs)  # It may edit `outputs` in place instead.
        return outputs if result is None else result
