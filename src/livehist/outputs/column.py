"""The marker for per-event output arrays."""

import copy
from dataclasses import dataclass
from typing import Any

import numpy as np


@dataclass(frozen=True, eq=False)
class Column:
    """A numpy or awkward array that is concatenated over chunks, in sequential order, instead of summed.

    A view holds a `Column` as well, whose `value` is the concatenated array.
    """

    value: Any

    def __post_init__(self) -> None:
        if hasattr(self.value, "layout"):  # A later assignment to a field of the caller's array must not apply.
            object.__setattr__(self, "value", copy.copy(self.value))

    def __len__(self) -> int:
        return len(self.value)

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> Any:
        return np.array(self.value, dtype, copy=copy)
