"""A one-dimensional histogram of an expression, as a query."""

import math
from dataclasses import dataclass
from typing import Any

import awkward as ak
import hist
import numpy as np

from livehist.client.client import Client
from livehist.client.expressions import compile_expression, select_values
from livehist.client.query_inputs import DatasetNames
from livehist.errors import IncompleteResultError, InvalidRequestError

DEFAULT_BIN_COUNT = 100
MAX_BIN_COUNT = 1_000_000
SAMPLE_EVENT_COUNT = 20_000
TAIL_FRACTION = 0.002

Binning = tuple[int, float, float]


@dataclass(frozen=True)
class Drawing:
    """The expressions of a histogram. Its methods run on the workers."""

    expression: str
    cut: str = "1"
    weight: str = "1"

    def __post_init__(self) -> None:
        for text in (self.expression, self.cut, self.weight):
            compile_expression(text)

    def sample_limits(self, events: ak.Array) -> dict[str, list[float]]:
        """Return the chunk's limits: the extremes of integers, or quantiles of floats that leave out the far tails."""
        values, _ = select_values(events, self.expression, self.cut, self.weight)
        values = values[np.isfinite(values)]
        tail_fraction = TAIL_FRACTION if values.dtype.kind == "f" else 0
        quantiles = [tail_fraction, 1 - tail_fraction]
        return {"limits": np.quantile(values, quantiles, method="nearest").tolist() if len(values) else []}

    def fill_histogram(self, binning: Binning, events: ak.Array) -> dict[str, Any]:
        values, weights = select_values(events, self.expression, self.cut, self.weight)
        histogram = hist.Hist.new.Reg(*binning, name="value", label=self.expression).Weight()
        return {"histogram": histogram.fill(values, weight=weights)}


def check_binning(bin_count: int, low: float, high: float) -> Binning:
    if not 0 < bin_count <= MAX_BIN_COUNT:
        raise InvalidRequestError(f"the number of bins must be between 1 and {MAX_BIN_COUNT}, not {bin_count}")
    if not -math.inf < low < high < math.inf:
        raise InvalidRequestError(f"the range must be finite and ascending, not {low} to {high}")
    return bin_count, low, high


def choose_binning(limits: list[float], bin_count: int | None) -> Binning:
    """Return a range with round ends around `limits`. By default, each bin holds equally many integers."""
    low, high = min(limits, default=0.0), max(limits, default=0.0)
    if bin_count is None and isinstance(low, int) and isinstance(high, int):
        width = math.ceil((high - low + 1) / DEFAULT_BIN_COUNT)
        bin_count = math.ceil((high - low + 1) / width)
        return check_binning(bin_count, low - 0.5, low - 0.5 + bin_count * width)
    step = 10.0 ** math.floor(math.log10((high - low or abs(high) or 1) / 3))
    low, high = math.floor(low / step) * step, (math.floor(high / step) + 1) * step
    return check_binning(bin_count or DEFAULT_BIN_COUNT, low, high)


def find_binning(
    client: Client, datasets: DatasetNames, drawing: Drawing, bin_count: int | None, **options: Any
) -> Binning:
    """Choose the bins from the first events, or from all that `options` select if none of those passes the cut."""
    for sample_options in (options | {"max_events": SAMPLE_EVENT_COUNT}, options):
        query = client.submit(
            drawing.sample_limits, datasets, name=f"range of {drawing.expression[:100]}", **sample_options
        )
        try:
            view = query.result()
        except IncompleteResultError as error:
            view = error.view
        except KeyboardInterrupt:
            query.cancel()
            raise
        if limits := view.outputs.get("limits", []):
            break
    return choose_binning(limits, bin_count)
