"""Where coffea's `accumulate` differs from the merging of outputs."""

import copy
from typing import Any

import awkward as ak
import numpy as np
from coffea.processor import list_accumulator, value_accumulator

from livehist.model.user_classes import has_own_addition
from livehist.outputs.conversion.values import BooleanUnion, contains_histogram


def _is_boolean_array(value: Any) -> bool:
    if isinstance(value, ak.Array):
        return str(value.type).endswith("bool")
    return type(value) in (np.ndarray, np.bool_) and value.dtype == bool


def mark_coffea_merges(output: Any, marks_booleans: bool = True) -> Any:
    """Return `output` with its lists of histograms marked for concatenation, and its boolean arrays for logical OR."""
    if type(output) in (list, tuple) and contains_histogram(output):
        return list_accumulator(output)
    if marks_booleans and _is_boolean_array(output):
        return BooleanUnion(output)
    if type(output) is value_accumulator:
        return value_accumulator(output.default_factory, mark_coffea_merges(output.value, marks_booleans))
    if isinstance(output, dict) and not has_own_addition(type(output)):
        output = copy.copy(output)
        for key, value in output.items():
            output[key] = mark_coffea_merges(value, marks_booleans)
    return output
