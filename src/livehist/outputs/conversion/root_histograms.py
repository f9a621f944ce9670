"""Turns PyROOT's histograms into those of hist. This module does not import ROOT."""

import itertools
from typing import Any

import hist
import numpy as np
from numpy.typing import NDArray

from livehist.errors import OutputError

_DTYPE_BY_ARRAY_CLASS = {"TArrayD": np.float64, "TArrayF": np.float32, "TArrayI": np.int32, "TArrayS": np.int16}
_PROFILE_CLASSES = ("TProfile", "TProfile2D", "TProfile3D")
_MARK_PREFIX = 0xA5
_MARK_MODULUS = (1 << 24) - 3  # A prime, so that the high bits of a rank count too.


def _list_class_names(value_class: type) -> list[str]:
    return [getattr(base, "__cpp_name__", "") for base in value_class.__mro__]


def is_root_result(value_class: type) -> bool:
    """Return whether it is a histogram of ROOT or a result of an RDataFrame."""
    return any(name == "TH1" or name.startswith("ROOT::RDF::RResultPtr<") for name in _list_class_names(value_class))


def _read_buffer(array: Any, dtype: Any, count: int) -> NDArray[np.float64]:
    return np.frombuffer(array.GetArray(), dtype, count).astype(np.float64)


def _read_contents(histogram: Any) -> NDArray[np.float64]:
    """For a profile, these are the weighted sums of the values."""
    class_names, count = _list_class_names(type(histogram)), histogram.GetNcells()
    for name, dtype in _DTYPE_BY_ARRAY_CLASS.items():
        if name in class_names:
            return _read_buffer(histogram, dtype, count)
    return np.array([histogram.GetBinContent(index) for index in range(count)])


def _read_squares(array: Any, default: NDArray[np.float64]) -> NDArray[np.float64]:
    """ROOT stores no squared weights while all weights are 1."""
    return _read_buffer(array, np.float64, array.GetSize()) if array.GetSize() else np.abs(default)


def _read_fields(histogram: Any, is_profile: bool) -> list[NDArray[np.float64]]:
    """Return the fields of the storage `Weight` or `WeightedMean`."""
    contents = _read_contents(histogram)
    squares = _read_squares(histogram.GetSumw2(), contents)
    if not is_profile:
        return [contents, squares]
    weights = np.array([histogram.GetBinEntries(index) for index in range(len(contents))])
    if ((weights == 0) & ((contents != 0) | (squares != 0))).any():
        raise OutputError(f"the weights in a bin of the profile {histogram.GetName()!r} cancel, so it has no mean")
    means = np.divide(contents, weights, out=np.zeros_like(contents), where=weights != 0)
    return [weights, _read_squares(histogram.GetBinSumw2(), weights), means, squares - contents * means]


def _convert_axis(axis: Any, name: str) -> tuple[Any, list[int]]:
    """Also return ROOT's index of each bin, including those of the flow bins."""
    count, options = axis.GetNbins(), {"name": name, "label": axis.GetTitle()}
    if axis.IsAlphanumeric():
        index_by_label = {str(axis.GetBinLabel(index)): index for index in range(1, count + 1)}
        index_by_label.pop("", None)
        return hist.axis.StrCategory(list(index_by_label), growth=True, **options), list(index_by_label.values())
    if axis.CanExtend() or not axis.GetXmin() < axis.GetXmax():
        raise OutputError("a ROOT histogram with an automatic range has other edges in each chunk; give it a fixed one")
    if (edges := axis.GetXbins()).GetSize():
        return hist.axis.Variable(_read_buffer(edges, np.float64, count + 1), **options), list(range(count + 2))
    return hist.axis.Regular(count, axis.GetXmin(), axis.GetXmax(), **options), list(range(count + 2))


def _convert_histogram(histogram: Any) -> Any:
    class_names = _list_class_names(type(histogram))
    if "TH2Poly" in class_names:
        raise OutputError("a TH2Poly cannot be merged; return a TH2")
    is_profile = any(name in class_names for name in _PROFILE_CLASSES)
    root_axes = [histogram.GetXaxis(), histogram.GetYaxis(), histogram.GetZaxis()][: histogram.GetDimension()]
    axes, indexes = zip(*itertools.starmap(_convert_axis, zip(root_axes, "xyz", strict=False)), strict=True)
    shape = [axis.GetNbins() + 2 for axis in root_axes]
    fields = np.stack([field.reshape(shape, order="F") for field in _read_fields(histogram, is_profile)], axis=-1)
    selected = fields[np.ix_(*indexes)]
    if np.count_nonzero(selected) != np.count_nonzero(fields):
        raise OutputError(f"the histogram {histogram.GetName()!r} has entries in bins without a distinct label")
    storage = hist.storage.WeightedMean() if is_profile else hist.storage.Weight()
    result = hist.Hist(*axes, storage=storage, name=str(histogram.GetName()), label=str(histogram.GetTitle()))
    view: Any = np.asarray(result.view(flow=True))
    for index, name in enumerate(view.dtype.names):
        view[name] = selected[..., index]
    return result


def _mark_histogram(histogram: Any, rank: int) -> None:
    """An executor cannot restore what only C++ holds, so such a histogram would still have earlier chunks' entries."""
    mark = _MARK_PREFIX << 24 | rank % _MARK_MODULUS
    if (previous := histogram.GetUniqueID()) >> 24 == _MARK_PREFIX and previous != mark:
        raise OutputError(
            f"the histogram {histogram.GetName()!r} was already returned for another chunk; create one in each call"
        )
    histogram.SetUniqueID(mark)


def unwrap_root_result(value: Any, rank: int) -> Any:
    """Return a `hist.Hist`. A result that is a number may be a mean, which must not be summed."""
    class_names = _list_class_names(type(value))
    if "TH1" in class_names:
        _mark_histogram(value, rank)
        return _convert_histogram(value)
    if not is_root_result(type(content := value.GetValue())):
        raise OutputError(
            f"the meaning of {class_names[0]} across chunks is unknown; return the GetValue() of a Count or a Sum, "
            "and wrap that of a Min or a Max in livehist.Min or livehist.Max"
        )
    return unwrap_root_result(content, rank)
