"""What every export format writes: the named outputs of a view, and the statement of what they cover."""

import contextlib
import json
import numbers
import re
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from typing import Any

import boost_histogram as bh
import hist
import numpy as np
from hist.chunked import ChunkedHist

from livehist.errors import OutputError
from livehist.model.derived_values import SelectedEntries
from livehist.model.queries import MIXED_CODE_NOTE, Status
from livehist.model.scaling import convert_regular_array
from livehist.model.user_classes import has_own_addition
from livehist.model.view import View
from livehist.outputs.column import Column
from livehist.outputs.conversion.histograms import ACCUMULATOR_CLASSES, WEIGHTED_MEAN_FLAG
from livehist.outputs.conversion.values import index_histogram_list
from livehist.outputs.extrema import Extremum, TopK
from livehist.outputs.user_instances import UnmergedInstances, get_state

OVERFLOW_LABEL = "(other)"  # Of a category axis.
METADATA_DIRECTORY = "livehist"
_MAX_SUM_BIN_COUNT = 10_000_000
_WRAPPER_CLASS_NAMES = ("column_accumulator", "value_accumulator")
_ACCUMULATOR_FIELDS = ("value", "variance", "count", "sum_of_weights", "sum_of_weights_squared")
_STORAGE_BY_ACCUMULATOR = {
    bh.accumulators.WeightedSum: bh.storage.Weight,
    bh.accumulators.Mean: bh.storage.Mean,
    bh.accumulators.WeightedMean: bh.storage.WeightedMean,
}
_JSON_SCALAR_TYPES = frozenset({int, float, bool, str, type(None)})
_RESERVED_CHARACTER = re.compile(r"[/\\;:%\x00-\x1f]|^\.")
_JSON_BY_NON_FINITE = {"NaN": "null", "Infinity": "1e999"}
_STRING_OR_NON_FINITE = re.compile(r'"(?:[^"\\]++|\\.)*+"|NaN|Infinity')


def is_complete(view: View) -> bool:
    """Return whether `view` covers its whole data sets, without an event limit, `sample` or skipped files."""
    covers_datasets = view.event_count == sum(view.opened_sizes.values()) and not view.info.skipped_files
    return view.status == Status.COMPLETE and covers_datasets and not view.info.unopened_file_count


def format_status(view: View) -> str:
    dataset_event_count = sum(view.opened_sizes.values())
    causes = [] if view.status in (Status.COMPLETE, Status.INCOMPLETE) else [str(view.status)]
    if view.total_event_count < dataset_event_count or view.info.unopened_file_count:
        options = view.info.options
        causes += [
            f"{name}={value}" for name in ("max_events", "fraction", "sample") if (value := getattr(options, name))
        ]
    causes += [f"{count:,} files were not opened"] if (count := view.info.unopened_file_count) else []
    causes += ["files were skipped"] if view.info.skipped_files else []
    causes += [MIXED_CODE_NOTE] if view.info.is_mixed else []
    status = str(view.status) if is_complete(view) or view.status == Status.INCOMPLETE else "partial"
    if causes:
        status += f" ({', '.join(causes)})"
    return f"{status}: {view.event_count:,} of {dataset_event_count:,} events"


def summarize_view(view: View) -> dict[str, str | int]:
    return {
        "query_id": view.info.id,
        "sequence": view.sequence,
        "status": str(view.status),
        "is_complete": is_complete(view),
        "is_mixed": view.info.is_mixed,
        "event_count": view.event_count,
        "total_event_count": view.total_event_count,
        "dataset_event_count": sum(view.opened_sizes.values()),
        "description": format_status(view),
    }


def _unwrap_value(value: Any) -> Any:
    if isinstance(value, UnmergedInstances):
        raise OutputError(f"cannot export a sum of {value.undefined_class}; define or import that class first")
    if has_own_addition(type(value)):
        contents, attributes, *_ = get_state(value)
        if contents is None:
            return attributes
        if attributes and not is_histogram(value):
            return {"contents": contents, "attributes": attributes}
    if isinstance(value, SelectedEntries):
        return list(value)
    is_wrapper = isinstance(value, Column | Extremum | TopK) or type(value).__name__ in _WRAPPER_CLASS_NAMES
    return value.value if is_wrapper else value


def _convert_for_json(value: Any) -> Any:
    if type(value) in _JSON_SCALAR_TYPES:
        return value
    value = _unwrap_value(value)
    if isinstance(value, ACCUMULATOR_CLASSES):
        return {name: getattr(value, name) for name in _ACCUMULATOR_FIELDS if hasattr(value, name)}
    if isinstance(value, Mapping):
        return dict(zip(deduplicate_names(map(str, value)), map(_convert_for_json, value.values()), strict=True))
    if isinstance(value, list | tuple):
        return [_convert_for_json(item) for item in value]
    if isinstance(value, set | frozenset):
        return _convert_for_json(sorted(value, key=repr))
    return value.tolist() if hasattr(value, "tolist") else value


def encode_json(value: Any, convert_object: Callable[[Any], Any]) -> str:
    """Return RFC 8259 JSON, in which NaN is `null` and an infinity is a number that overflows float64."""
    text = json.dumps(value, default=convert_object)
    if not any(literal in text for literal in _JSON_BY_NON_FINITE):
        return text
    return _STRING_OR_NON_FINITE.sub(lambda match: _JSON_BY_NON_FINITE.get(match[0], match[0]), text)


def format_json(value: Any) -> str:
    return encode_json(_convert_for_json(value), repr)


def deduplicate_names(names: Iterable[str], reserved_names: Iterable[str] = ()) -> Iterator[str]:
    used_names = set(reserved_names)
    for name in names:
        while name in used_names:
            name += "_"
        used_names.add(name)
        yield name


def create_names(keys: Iterable[Any]) -> Iterator[str]:
    """Return a distinct path component per key, with percent-encoding of what ROOT or ZIP paths would interpret."""
    names = (_RESERVED_CHARACTER.sub(lambda match: f"%{ord(match[0]):02X}", str(key)) for key in keys)
    return deduplicate_names(names, ["", METADATA_DIRECTORY])


def build_category_histogram(values: Mapping[Any, Any]) -> Any:
    histogram: Any = hist.Hist(hist.axis.StrCategory(deduplicate_names(map(str, values)), label=" "))
    histogram.view()[:] = list(values.values())
    if not _are_instances(values.values(), numbers.Integral) or (histogram.view() < 0).any():
        histogram.fill(np.empty(0, str), weight=np.empty(0))  # These are not counts, so their variances are unknown.
    return histogram


def _are_instances(values: Iterable[Any], expected_class: type) -> bool:
    return all(issubclass(value_class, expected_class) for value_class in set(map(type, values)))


def _are_exact_floats(values: Collection[Any]) -> bool:
    with contextlib.suppress(OverflowError):
        return _are_instances(values, numbers.Real) and list(map(float, values)) == list(values)
    return False


def _build_sum_histogram(value: Any) -> Any:
    """Return a histogram whose only bin holds `value`, if that is a number or an accumulator, and otherwise `value`."""
    if not isinstance(value, bool) and _are_exact_floats([value]):
        is_count = isinstance(value, numbers.Integral) and int(value) >= 0
        value = bh.accumulators.WeightedSum(value, value if is_count else np.nan)
    if (storage_class := _STORAGE_BY_ACCUMULATOR.get(type(value))) is None:
        return value
    histogram: Any = hist.Hist(hist.axis.Regular(1, 0, 1, label=" "), storage=storage_class())
    histogram[0] = value
    return histogram


def _build_mergeable_copy(value: Any) -> Any:
    """hadd would concatenate the table of a summed array, and keep one input's JSON of an extremum."""
    if isinstance(value, Extremum):
        return np.array([] if value.value is None else [value.value], float)
    value = convert_regular_array(value.value if type(value).__name__ == "value_accumulator" else value)
    if type(value) is not np.ndarray or value.dtype.kind not in "iuf" or not 0 < value.size <= _MAX_SUM_BIN_COUNT:
        return None
    histogram: Any = hist.Hist.new.Reg(value.size, 0, value.size, label=" ").Weight()
    histogram.view().value, histogram.view().variance = value.ravel(), np.nan
    return histogram


def iter_named_outputs(value: Any, name: str = "", *, bins_sums: bool = False) -> Iterator[tuple[str, Any]]:
    """Yield each leaf under its slash-separated path. A nested dict of numbers, a cut flow, becomes one histogram.

    With `bins_sums`, so does every other number or accumulator that is a sum over the events, and each summed array,
    `Min` and `Max` gets a copy that hadd can merge.
    """
    if bins_sums and (mergeable_copy := _build_mergeable_copy(value)) is not None:
        yield f"{METADATA_DIRECTORY}/mergeable/{name or 'output'}", mergeable_copy
    is_sum = bins_sums and not isinstance(value, Extremum | TopK)
    value = index_histogram_list(_unwrap_value(value))
    if isinstance(value, ChunkedHist):
        value = value.to_hist()
    if not isinstance(value, Mapping):
        yield name or "output", _build_sum_histogram(value) if is_sum else value
    elif name and value and _are_exact_floats(value.values()):
        yield name, build_category_histogram(value)
    else:
        for child_name, child in zip(create_names(value), value.values(), strict=True):
            path = f"{name}/{child_name}" if name else child_name
            is_leaf = type(child) in _JSON_SCALAR_TYPES and not is_sum
            yield from [(path, child)] if is_leaf else iter_named_outputs(child, path, bins_sums=is_sum)


def is_histogram(value: Any) -> bool:
    return isinstance(value, bh.Histogram)


def lacks_variances(histogram: Any) -> bool:
    """The `Mean` storage has variances after a weighted fill, but they count each unit of weight as an entry."""
    return WEIGHTED_MEAN_FLAG in vars(histogram) or (not histogram._variance_known and histogram.variances() is None)


def get_axis_label(axis: Any) -> str:
    return str(getattr(axis, "label", "") or getattr(axis, "name", ""))


def list_bin_labels(axis: Any) -> list[str]:
    """Return the labels of a category or boolean axis, and an empty list for a numeric one."""
    if isinstance(axis, bh.axis.Boolean):
        return [str(bool(item)) for item in axis]
    return [] if axis.traits.ordered else [str(item) for item in axis]
