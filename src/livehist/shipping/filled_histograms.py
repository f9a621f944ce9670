"""A guard against histograms that the client filled before it submitted the analysis that returns them."""

from collections.abc import Callable, Mapping
from typing import Any

from livehist.errors import OutputError
from livehist.outputs.limits import MAX_NESTING_DEPTH
from livehist.outputs.user_instances import is_histogram_class


def is_filled_histogram(value: Any) -> bool:
    return is_histogram_class(type(value)) and not value.empty(flow=True)


class AnalysisWithFilledHistograms:
    """`analysis` may read `histograms`, but not return them. Stored queries refer to this class by its name."""

    def __init__(self, analysis: Callable[[Any], Any], histograms: list[Any]) -> None:
        self._analysis, self._histograms = analysis, histograms

    def __call__(self, events: Any) -> Any:
        outputs = self._analysis(events)
        self._check_output(outputs, ())
        return outputs

    def _check_output(self, value: Any, path: tuple[Any, ...]) -> None:
        if any(value is histogram for histogram in self._histograms):
            raise OutputError(
                f"the histogram at {list(path)} had entries when the analysis was submitted, which every chunk would "
                "count again; call its reset() before submitting, or create it inside the analysis"
            )
        if isinstance(value, Mapping | list | tuple) and len(path) < MAX_NESTING_DEPTH:
            for key, item in value.items() if isinstance(value, Mapping) else enumerate(value):
                self._check_output(item, (*path, key))
