"""uproot's RNTuple reader, changed to return each number with the type of its field instead of that of its column."""

import dataclasses
import itertools
from typing import Any

import numpy as np
import uproot
from numpy.typing import NDArray

_DTYPE_BY_FIELD_TYPE = {"float": "float32", "double": "float64", "char": "int8"}
_DTYPE_BY_FIELD_TYPE |= {
    f"std::{sign}int{bits}_t": f"{sign}int{bits}" for sign in ("", "u") for bits in (8, 16, 32, 64)
}
_VARIABLE_ROLES = uproot.const.RNTupleFieldRole.COLLECTION, uproot.const.RNTupleFieldRole.VARIANT


class TypedRNTuple(uproot.models.RNTuple.Model_ROOT_3a3a_RNTuple):
    def _find_field_dtype(self, column: Any) -> str | None:
        return _DTYPE_BY_FIELD_TYPE.get(self.field_records[column.field_id].type_name)

    def link_subfields(self) -> None:
        """Give every field its list of subfields in one pass. uproot would scan all fields for each of them."""
        for field in self.all_fields:
            field._fields = []
        for field in self.all_fields:
            if not field.top_level and not field.is_anonymous:
                (parent := field.parent)._fields.append(field)
                while parent.is_anonymous:
                    (parent := parent.parent)._fields.append(field)

    def base_col_form(self, column: Any, parameters: Any = None, is_cardinality: bool = False) -> Any:
        form = super().base_col_form(column, parameters, is_cardinality)
        return form.copy(primitive=dtype) if (dtype := self._find_field_dtype(column)) else form

    def _count_elements_per_entry(self, field_id: int) -> int:
        """Return 0 for a field inside a collection or variant, for which the number varies."""
        field = self.field_records[field_id]
        count = max(int(field.repetition), 1)
        if field.parent_field_id == field_id:
            return count
        is_variable = self.field_records[field.parent_field_id].struct_role in _VARIABLE_ROLES
        return 0 if is_variable else count * self._count_elements_per_entry(field.parent_field_id)

    def _count_omitted_elements(self, cluster_index: int, column: Any, stored_count: int) -> int:
        """Return how many zeros precede the `stored_count` elements that a cluster has of `column`.

        hadd stores the zeros of a field that was added late, but keeps its first element index.
        """
        columns = self._column_records_dict[column.field_id]
        offset_columns = [other.idx for other in columns if other.type in uproot.const.rntuple_index_types]
        per_entry = self._count_elements_per_entry(column.field_id)
        if not per_entry or (offset_columns and column.idx not in offset_columns):  # The characters of a string.
            return 0
        cluster = self.cluster_summaries[cluster_index]
        expected_count = int(cluster.num_entries) * per_entry
        deferred_count = max(abs(column.first_element_index) - int(cluster.num_first_entry) * per_entry, 0)
        if not 0 <= expected_count - stored_count <= deferred_count:
            raise ValueError(f"cluster {cluster_index} has {stored_count} elements of it, expected {expected_count}")
        return expected_count - stored_count

    def _read_pages(self, cluster_index: int, column: Any) -> list[NDArray[Any]]:
        """Return the values of the column that represents `column` in the cluster."""
        links = self.page_link_list[cluster_index]
        candidates = self._column_records_dict[column.field_id]
        active = [other for other in candidates if other.idx < len(links) and not links[other.idx].suppressed]
        if not active:
            return []
        column = active[[other.idx for other in candidates].index(column.idx)]
        metadata = self.get_field_metadata(column.idx)
        if is_quantized := metadata.dtype_str == "real32quant":
            metadata = dataclasses.replace(metadata, dtype=np.dtype(np.uint32))
        pages = []
        for page_index, page in enumerate(links[column.idx].pages):
            values = np.empty(page.num_elements, metadata.dtype)
            self.read_page(values, cluster_index, column.idx, page_index, metadata)
            if is_quantized:
                step = (column.max_value - column.min_value) / ((1 << column.nbits) - 1)
                values = values * step + column.min_value
            else:
                self.post_process(values, metadata)
            pages.append(values)
        return pages

    def read_cluster_range(self, column_index: int, first_cluster: int, stop_cluster: int, **_: Any) -> NDArray[Any]:
        """Return the column's elements. They are zero for the entries from before its field was added."""
        column, metadata = self.column_records[column_index], self.get_field_metadata(column_index)
        dtype = self._find_field_dtype(column) or metadata.dtype_result
        zero_count = int(metadata.dtype_byte in uproot.const.rntuple_index_types)  # The first offset.
        clusters = [self._read_pages(index, column) for index in range(first_cluster, stop_cluster)]
        for index, pages in enumerate(clusters, first_cluster):
            pages.insert(0, np.zeros(self._count_omitted_elements(index, column, sum(map(len, pages))), dtype))
        parts = [np.zeros(zero_count, dtype), *itertools.chain.from_iterable(clusters)]
        values: NDArray[Any] = np.concatenate(parts, dtype=dtype, casting="unsafe")
        starts = itertools.accumulate((sum(map(len, pages)) for pages in clusters[:-1]), initial=zero_count)
        self.combine_cluster_arrays(values, list(starts), metadata)
        return values
