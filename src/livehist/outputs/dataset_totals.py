"""Outputs that keep each data set's sum under a key of its own, so that a later query can reuse some of them."""

from livehist.errors import OutputError
from livehist.outputs.nodes.key_table import MIN_TABLE_LENGTH
from livehist.outputs.nodes.keys import encode_lookup_key
from livehist.outputs.nodes.mapping import AnyNode, DictNode
from livehist.outputs.partial import Partial
from livehist.outputs.tree import Outputs

MAX_DATASET_COUNT = MIN_TABLE_LENGTH - 1  # More sums that are plain numbers would move into a `KeyTable`.


def format_dataset_key(dataset: str, is_cut: bool) -> str:
    """It appears in the path of an `OutputError`. A chunk that `is_cut` is kept apart, since a full run lacks it."""
    return f"<cut chunk of {dataset}>" if is_cut else f"<data set {dataset}>"


def index_totals(outputs: Outputs) -> dict[str, AnyNode]:
    """Return the sums by `format_dataset_key`. They share the memory of `outputs`."""
    return dict(outputs.root.list_items()) if isinstance(outputs.root, DictNode) else {}


def wrap_total(key: str, node: AnyNode) -> Outputs:
    root = Outputs.from_user({key: None}, 0).root
    assert isinstance(root, DictNode)
    root.entries[encode_lookup_key(key)].node = node
    return Outputs(root)


def sum_datasets(partials: list[Partial]) -> Partial:
    """Return the only item of `partials` as users see it. Raise `OutputError` if two data sets cannot be added."""
    (partial,), outputs = partials, Outputs()
    for key, node in index_totals(partial.outputs).items():
        try:
            outputs.merge(Outputs(node))
        except OutputError as error:
            raise OutputError(f"{error} (while adding {key})") from None
    return Partial(partial.coverage, outputs, partial.splits, partial.moments, partial.derived)
