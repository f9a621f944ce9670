"""Where coffea's `accumulate` differs from the merging of outputs."""

import copy
from typing import Any

from coffea.processor import list_accumulator

from livehist.model.user_classes import has_own_addition
from livehist.outputs.user_values import contains_histogram


def mark_concatenated_lists(output: Any) -> Any:
    """Return `output` with each list of histograms as a `list_accumulator`, which is not merged by index."""
    if type(output) in (list, tuple) and contains_histogram(output):
        return list_accumulator(output)
    if isinstance(output, dict) and not has_own_addition(type(output)):
        output = copy.copy(output)
        for key, value in output.items():
            output[key] = mark_concatenated_lists(value)
    return output
