"""Puts the fast paths in front of private functions of awkward and vector."""

from contextlib import ExitStack
from typing import Any

import awkward as ak
import vector.backends.awkward
from awkward.contents import IndexedArray, IndexedOptionArray, ListArray, ListOffsetArray, NumpyArray

from livehist.environment.library_patches import Function, is_patching_enabled, patch_attributes
from livehist.fast_awkward import (
    arrays,
    broadcasting,
    combinatorics,
    fields,
    kernel_calls,
    layouts,
    missing_values,
    records,
    reducers,
    slices,
    ufuncs,
    vector_formulas,
)

# Each fast path has the parameter names of the function that it replaces.
_FAST_PATH_BY_ATTRIBUTE: dict[tuple[Any, str], Function] = {
    (ak.Array, "__init__"): arrays.initialize_array,
    (ak.Array, "__iter__"): arrays.iter_numbers,
    (ak._behavior, "overlay_behavior"): arrays.overlay_behavior,
    (ak._broadcasting, "broadcast_and_apply"): broadcasting.broadcast_and_apply,
    (ak._broadcasting, "apply_step"): broadcasting.apply_step,
    (IndexedArray, "_push_inside_record_or_project"): records.push_index_into_record,
    (ak._connect.numpy, "array_ufunc"): ufuncs.apply_ufunc,
    (ak.Array, "__getitem__"): slices.slice_array,
    (ListArray, "_getitem_next_jagged"): slices.select_optional_items,
    (ak.operations.ak_fields, "_impl"): fields.list_fields,
    (ak.operations.ak_with_field, "_impl"): fields.assign_field,
    (NumpyArray, "_carry"): layouts.carry_numbers,
    (IndexedArray, "_carry"): layouts.carry_indexed,
    (IndexedOptionArray, "_carry"): layouts.carry_indexed,
    (ListArray, "_carry"): layouts.carry_lists,
    (ListOffsetArray, "_carry"): layouts.carry_lists,
    (IndexedArray, "project"): layouts.project_indexed,
    (ListArray, "to_ListOffsetArray64"): layouts.pack_scattered_lists,
    (ak._kernels.NumpyKernel, "__call__"): kernel_calls.call_kernel,
    (ak.operations.ak_fill_none, "_impl"): missing_values.fill_missing_numbers,
    (ak.operations.ak_is_none, "_impl"): missing_values.flag_missing_items,
    (ak.operations.ak_num, "_impl"): reducers.count_items,
    (ak.operations.ak_firsts, "_impl"): reducers.select_first_items,
    (ak.operations.ak_flatten, "_impl"): reducers.flatten_numbers,
    (ak.operations.ak_to_numpy, "_impl"): arrays.convert_to_numpy,
    (ListArray, "_combinations"): combinatorics.build_combinations,
    (ListOffsetArray, "_combinations"): combinatorics.build_combinations,
    (ak.operations.ak_cartesian, "_impl"): combinatorics.build_cartesian_product,
}


def install_fast_paths() -> ExitStack:
    """Patch awkward and vector in this process. Closing the result restores them."""
    restorations = ExitStack()
    if is_patching_enabled("awkward"):
        restorations.enter_context(patch_attributes(_FAST_PATH_BY_ATTRIBUTE))
    if is_patching_enabled("awkward", "vector"):
        vector_paths: dict[tuple[Any, str], Function] = {  # Other versions may lack these attributes.
            (vector.backends.awkward.awkward_transform, "__call__"): vector_formulas.apply_vector_formula,
            (vector.backends.awkward, "_touch"): vector_formulas.skip_tracing,
        }
        restorations.enter_context(patch_attributes(vector_paths))
    return restorations
