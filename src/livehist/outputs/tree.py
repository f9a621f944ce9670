"""The accumulator for the return values of an analysis."""

from collections.abc import Sequence
from typing import Any

from livehist.errors import OutputError
from livehist.model.client_messages import OutputSelection
from livehist.outputs.conversion.indexed_lists import match_lists
from livehist.outputs.conversion.results import build_value
from livehist.outputs.conversion.values import convert_value
from livehist.outputs.limits import MAX_OUTPUT_BYTES
from livehist.outputs.nodes.base import NoneNode
from livehist.outputs.nodes.mapping import AnyNode, check_nodes, format_path, merge_nodes, prefix_error
from livehist.outputs.nodes.selection import iter_leaves, select_nodes, to_path_key
from livehist.system.garbage_collection import pause_garbage_collection


class Outputs:
    """A data-only, exact sum of return values, independent of merge order. `Outputs()` is the identity.

    Only `add_user` and `merge` mutate, and they change nothing if they raise `OutputError`. The other methods may
    run in several threads at once, and their results share no mutable memory with this object.
    """

    def __init__(self, root: AnyNode | None = None) -> None:
        self.root = root
        self._size = 0 if root is None else root.get_size()
        self._byte_count: int | None = None
        self._entry_count: int | None = None

    @classmethod
    def from_user(cls, value: Any, rank: int) -> "Outputs":
        outputs = cls()
        outputs.add_user(value, rank)
        return outputs

    def add_user(self, value: Any, rank: int) -> None:
        """Add the return value of the chunk at position `rank` of the sequential order. Keeps no reference to it."""
        try:
            source = convert_value(value, rank)
        except OutputError as error:
            raise prefix_error(error, ()) from None
        self._merge_root(source)

    def merge(self, other: "Outputs") -> None:
        if other.root is not None:
            self._merge_root(other.root)

    def check_merge(self, other: "Outputs") -> None:
        """Raise the `OutputError` that `merge` would raise, without reading bin contents or changing anything."""
        if other.root is not None:
            self._prepare_merge(other.root)

    def _merge_root(self, source: AnyNode) -> None:
        target, source, self._size = self._prepare_merge(source)
        self.root = merge_nodes(target, source)
        self._byte_count = self._entry_count = None

    def _prepare_merge(self, source: AnyNode) -> tuple[AnyNode, AnyNode, int]:
        """Return the two nodes to merge, and the size of their sum."""
        target = self.root or NoneNode()
        try:
            try:
                size = self._size + check_nodes(target, source)
            except OutputError:  # Matching the lists first would double the time for all other outputs.
                target = match_lists(target, source)
                source = match_lists(source, target)
                size = target.get_size() + check_nodes(target, source)
        except OutputError as error:
            raise prefix_error(error, ()) from None
        if size > MAX_OUTPUT_BYTES:
            raise OutputError(
                f"{_name_largest_output(target, source)} is the largest of outputs that total {size:,} bytes; "
                f"the limit is {MAX_OUTPUT_BYTES:,} bytes"
            )
        return target, source, size

    def copy(self) -> "Outputs":
        return Outputs(self.root and self.root.copy())

    @property
    def byte_count(self) -> int:
        """An estimate of the encoded size that assumes that every stored bin is non-zero."""
        if self._byte_count is None:
            self._byte_count = 0 if self.root is None else self.root.estimate_encoded_size()
        return self._byte_count

    @property
    def entry_count(self) -> int:
        """See `Node.count_entries`."""
        if self._entry_count is None:
            self._entry_count = 0 if self.root is None else self.root.count_entries()
        return self._entry_count

    def round(self) -> "Outputs":
        """Return smaller outputs with the same `to_user()`, for a view. Sums of rounded outputs are not exact."""
        return Outputs(self.root and self.root.round())

    def select(self, selections: Sequence[OutputSelection]) -> "Outputs":
        """Return the selected outputs, with exact slices and sums of histograms. Unknown paths are omitted."""
        return Outputs(self.root and select_nodes(self.root, selections))

    def describe(self) -> list[dict[str, Any]]:
        """Return a JSON-compatible description of each output other than a dict, without bin contents."""
        leaves = () if self.root is None else iter_leaves(self.root)
        with pause_garbage_collection():
            return [{"path": [to_path_key(key) for key in path], **node.describe()} for path, node in leaves]

    def to_user(self) -> Any:
        """Return the rounded sum in the classes that the analysis returned, or an empty dict if nothing was added."""
        with pause_garbage_collection():
            return {} if self.root is None else build_value(self.root)


def _name_largest_output(target: AnyNode, source: AnyNode) -> str:
    target_leaves = dict(iter_leaves(target))
    sizes = {path: node.get_size() for path, node in target_leaves.items()}
    for path, node in iter_leaves(source):
        sizes[path] = sizes.get(path, 0) + check_nodes(target_leaves.get(path, NoneNode()), node)
    return format_path(max(sizes, key=sizes.__getitem__, default=()))
