"""The index of a TTree, with its friends and aliases."""

import functools
import itertools
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

import awkward as ak
import uproot
from msgspec.structs import replace

from livehist.events.decoding.basket_keys import SerializedEntries
from livehist.events.decoding.compression import decompress_prefix
from livehist.events.formats import branch_types
from livehist.events.formats.flat_tree import FlatTree, count_branches, parse_flat_tree
from livehist.events.formats.interface import UnsupportedTypeError, translate_type_errors
from livehist.events.formats.relations import Friend, add_aliases, list_friends
from livehist.events.formats.tree_record import (
    is_reshuffled,
    read_basket_file_name,
    read_embedded_baskets,
    read_relations,
)
from livehist.events.formats.validity_masks import apply_validity_masks
from livehist.events.forms import UNKNOWN_FORM, parse_form
from livehist.events.index.file_index import EntryOrder, IndexBuilder
from livehist.events.index.schema import VECTOR_HEADER_SIZE, WILDCARD_NAME, Branch, Layout, Leaf, Stream

# A record of this size takes tens of milliseconds to decompress and parse. If it is that of a wide tree, its first
# branches define the cluster boundaries. Reads are correct at any boundaries.
MIN_SAMPLED_RECORD_BYTES = 2 << 20
MIN_SAMPLED_TREE_WIDTH = 256
SAMPLED_BRANCH_COUNT = 32
_TREE_HEADER_BYTES = 16 << 10
_CODEC_BLOCK_BYTES = 129 << 10  # zstd decodes only whole blocks.


@functools.lru_cache(maxsize=256)
def _encode_numeric_form(dtype: str, item_shape: tuple[int, ...], is_list: bool) -> str:
    form = ak.forms.NumpyForm(dtype, item_shape).to_RegularForm()
    return str((ak.forms.ListOffsetForm("i64", form) if is_list else form).to_json())


def _encode_form(numbers: branch_types.NumericType) -> str:
    dtype = numbers.conversion.dtype if numbers.conversion else numbers.dtype
    return _encode_numeric_form(dtype, numbers.item_shape, numbers.header_size is not None)


def _encode_record_form(form_by_field: dict[str, str]) -> str:
    if UNKNOWN_FORM in form_by_field.values():
        return UNKNOWN_FORM
    return str(ak.forms.RecordForm(list(map(parse_form, form_by_field.values())), list(form_by_field)).to_json())


def _list_baskets(branch: Any, builder: IndexBuilder) -> Iterator[tuple[int, int, int]]:
    offsets = list(itertools.takewhile(bool, branch.member("fBasketSeek")[: branch.member("fWriteBasket")].tolist()))
    file_name = read_basket_file_name(branch) if offsets else ""
    first_offset, stop = builder.add_external_file(file_name) if file_name else 0, 0
    sizes, stops = branch.member("fBasketBytes").tolist(), branch.member("fBasketEntry")[1:].tolist()
    for offset, size, stop in zip(offsets, sizes, stops, strict=False):
        yield first_offset + offset, size, stop
    if stop < branch.num_entries:
        for content, entry_count in read_embedded_baskets(branch, len(offsets)):
            stop += entry_count
            yield builder.embed_basket(content), len(content), stop


def _find_cluster_boundaries(entry_count: int, stops_by_branch: Iterable[list[int]]) -> list[int]:
    """Return the entries at which every branch that has baskets starts one."""
    start_sets = [{0, *stops[:-1]} for stops in set(map(tuple, stops_by_branch)) if stops]
    common_starts = set.intersection(*start_sets) if start_sets else set()
    return sorted({0, entry_count, *(entry for entry in common_starts if 0 < entry < entry_count)})


def _index_flat_tree(tree: FlatTree, builder: IndexBuilder) -> None:
    first_id = builder.add_streams(tree.block_table, (branch.basket_count for branch in tree.branches))
    for stream_id, (name, dtype, counter, title, *_) in enumerate(tree.branches, first_id):
        form = _encode_numeric_form(dtype, (), counter is not None)
        layout = Layout.BASKET_FLAT if counter is None else Layout.BASKET_LIST
        builder.branches.append(
            Branch(name, name, form, layout, Stream(stream_id, dtype), counter=counter, title=title)
        )
    builder.cluster_boundaries = _find_cluster_boundaries(tree.entry_count, tree.list_distinct_stops())


def _map_branches(tree: Any, prefix: str) -> dict[str, Any]:
    """Return uproot's branches by `prefix` and path. Of two branches with one path, the first is kept."""
    branch_by_path: dict[str, Any] = {}
    for path, branch in tree.iteritems(recursive=True, full_paths=True):
        branch_by_path.setdefault(prefix + path, branch)
    return branch_by_path


def _is_pointer_collection(branch: Any) -> bool:
    """Return whether `branch` is a `TBranchSTL`, or is inside one."""
    return isinstance(branch, uproot.TBranch) and (
        branch.classname == "TBranchSTL" or _is_pointer_collection(branch.parent)
    )


class _TreeIndexer:
    """Describes the branches of one tree that uproot has parsed. Each of their names starts with `prefix`."""

    def __init__(self, tree: Any, prefix: str, builder: IndexBuilder) -> None:
        self._entry_count, self._builder = int(tree.num_entries), builder
        self._branch_by_path = _map_branches(tree, prefix)
        name_counts = Counter(branch.name for branch in self._branch_by_path.values())
        self._path_by_id = {id(branch): path for path, branch in self._branch_by_path.items()}
        self._name_by_path = {
            path: prefix + branch.name if name_counts[branch.name] == 1 else path
            for path, branch in self._branch_by_path.items()
        }
        self._path_by_leaf_id = {
            id(leaf): path for path, branch in self._branch_by_path.items() for leaf in branch.member("fLeaves")
        }
        self._baskets = {path: list(_list_baskets(branch, builder)) for path, branch in self._branch_by_path.items()}
        self._described: dict[str, Branch] = {}

    def find_cluster_boundaries(self) -> list[int]:
        stops_by_branch = ([stop for _, _, stop in baskets] for baskets in self._baskets.values())
        return _find_cluster_boundaries(self._entry_count, stops_by_branch)

    def list_branches(self) -> list[Branch]:
        """Return the tree's branches in order, followed by the unlisted size branches of split collections."""
        branches = {path: self._get_branch(path) for path in self._branch_by_path}
        return list((branches | self._described).values())

    def _get_branch(self, path: str) -> Branch:
        if path not in self._described:
            title = str(self._branch_by_path[path].title)
            self._described[path] = unknown = Branch(self._name_by_path[path], path, UNKNOWN_FORM, title=title)
            try:
                with translate_type_errors("uproot"):
                    self._described[path] = self._describe_branch(unknown, self._branch_by_path[path])
            except UnsupportedTypeError as error:
                self._described[path] = replace(unknown, refusal=f"has an unsupported type: {error}")
        return self._described[path]

    def _add_stream(self, path: str, dtype: str) -> Stream:
        return Stream(self._builder.add_stream(self._baskets[path]), dtype)

    def _describe_branch(self, base: Branch, branch: Any) -> Branch:
        if _is_pointer_collection(branch):
            raise UnsupportedTypeError("a split collection of pointers, whose members have one entry per object")
        if branch.branches and branch_types.get_type_name(branch) != "TClonesArray":  # That one holds its size.
            return self._describe_split_object(base, branch)
        if len(branch.member("fLeaves")) > 1:
            described = self._describe_leaf_list(base, branch)
        elif numbers := branch_types.describe_numbers(branch):
            is_counted = numbers.header_size not in (None, VECTOR_HEADER_SIZE)
            described = replace(
                base,
                form=_encode_form(numbers),
                layout=Layout.BASKET_FLAT if numbers.header_size is None else Layout.BASKET_LIST,
                values=self._add_stream(base.path, numbers.dtype),
                item_shape=numbers.item_shape,
                counter=self._find_counter(branch) if is_counted else None,
                header_size=numbers.header_size or 0,
                conversion=numbers.conversion,
            )
        else:
            form, values = branch_types.describe_objects(branch).to_json(), self._add_stream(base.path, "uint8")
            described = replace(base, form=form, layout=Layout.BASKET_OBJECTS, values=values)
        entry_count = max((stop for _, _, stop in self._baskets[base.path]), default=0)
        if entry_count < self._entry_count:  # ROOT does not record at which entry a branch was added.
            return replace(base, form=described.form, missing_entry_count=self._entry_count - entry_count)
        return described

    def _describe_split_object(self, base: Branch, branch: Any) -> Branch:
        children = (child for child in branch.branches if id(child) in self._path_by_id)
        members = {child.name: self._get_branch(self._path_by_id[id(child)]) for child in children}
        form = _encode_record_form({field: member.form for field, member in members.items()})
        names = tuple((field, member.name) for field, member in members.items())
        return replace(base, form=form, layout=Layout.SPLIT_OBJECT, members=names)

    def _describe_leaf_list(self, base: Branch, branch: Any) -> Branch:
        leaves, form_by_field = [], dict[str, str]()
        for leaf in branch.member("fLeaves"):
            name, numbers = leaf.member("fName"), branch_types.describe_leaf(branch, leaf)
            counter = counter_leaf = None
            if (count_leaf := leaf.member("fLeafCount")) is not None:
                counter_leaf, path = count_leaf.member("fName"), self._path_by_leaf_id[id(count_leaf)]
                counter = None if path == base.path else self._name_by_path[path]
            leaves.append(Leaf(name, numbers.dtype, numbers.conversion, numbers.item_shape, counter, counter_leaf))
            form_by_field.setdefault(name, _encode_form(numbers))
        form, values = _encode_record_form(form_by_field), self._add_stream(base.path, "uint8")
        return replace(base, form=form, layout=Layout.LEAF_LIST, values=values, leaves=tuple(leaves))

    def _find_counter(self, branch: Any) -> str | None:
        if (path := self._path_by_leaf_id.get(id(branch.count_leaf))) is None:
            return None
        if self._branch_by_path[path].branches:  # The baskets of a split collection hold its sizes.
            name = f"{path}@size"
            if name not in self._described:
                form, values = _encode_numeric_form("int32", (), False), self._add_stream(path, "int32")
                self._described[name] = Branch(name, name, form, Layout.BASKET_FLAT, values, is_listed=False)
            return name if self._baskets[path] else None
        counter = self._get_branch(path)
        is_scalar = counter.layout is Layout.BASKET_FLAT and not counter.item_shape and not counter.conversion
        return counter.name if is_scalar and counter.values and "int" in counter.values.dtype else None


class ParsedTTree:
    """The tree under uproot's directory `key`. uproot parses it only if `parse_flat_tree` cannot."""

    def __init__(self, key: Any) -> None:
        self._key = key

    @functools.cached_property
    def _tree(self) -> Any:
        return self._key.get()

    @functools.cached_property
    def _friends_and_branches(self) -> tuple[list[Friend], dict[str, Any]]:
        """The friends, and uproot's branches of all trees by path. A friend is renamed if its paths are taken."""
        friends, branch_by_path = [], _map_branches(self._tree, "")
        for friend in list_friends(self._tree):
            name = friend.name
            taken_names = {*branch_by_path, *(branch.name for branch in branch_by_path.values())}
            while any(taken_name.startswith(f"{name}.") for taken_name in taken_names):
                name += "_"
            if friend.tree is not None:
                branch_by_path |= _map_branches(friend.tree, f"{name}.")
            friends.append(friend._replace(name=name))
        return friends, branch_by_path

    def _read_record_prefix(self, size: int) -> bytes:
        key, start = self._key, self._key.data_cursor.index
        stop = start + min(key.data_compressed_bytes, size + _CODEC_BLOCK_BYTES)
        payload = bytes(key.file.chunk(start, stop).raw_data)
        return decompress_prefix(payload, size) if key.is_compressed else payload[:size]

    def sample_boundaries(self) -> list[int]:
        record_size = self._key.data_uncompressed_bytes
        if record_size < MIN_SAMPLED_RECORD_BYTES:
            return []
        if (branch_count := count_branches(self._read_record_prefix(_TREE_HEADER_BYTES))) < MIN_SAMPLED_TREE_WIDTH:
            return []
        prefix = self._read_record_prefix(_TREE_HEADER_BYTES + 2 * SAMPLED_BRANCH_COUNT * record_size // branch_count)
        tree = parse_flat_tree(prefix, self._key.fKeylen, SAMPLED_BRANCH_COUNT)
        return _find_cluster_boundaries(tree.entry_count, tree.list_distinct_stops()) if tree else []

    def fill_index(self, builder: IndexBuilder) -> None:
        record = bytes(self._key.get_uncompressed_chunk_cursor()[0].raw_data)
        flat_tree = parse_flat_tree(record, self._key.fKeylen)
        index_expressions = () if flat_tree else read_relations(self._tree).index_expressions
        builder.entry_order = EntryOrder(index_expressions, is_reshuffled(record))
        builder.title = self._key.fTitle
        if flat_tree:
            _index_flat_tree(flat_tree, builder)
            builder.branches = apply_validity_masks(builder.branches, self._key)
        else:
            self._index_with_uproot(builder)
        # A file's chunks must not depend on whether it had an index when it was registered.
        builder.cluster_boundaries = self.sample_boundaries() or builder.cluster_boundaries

    def _index_with_uproot(self, builder: IndexBuilder) -> None:
        indexer = _TreeIndexer(self._tree, "", builder)
        builder.cluster_boundaries = indexer.find_cluster_boundaries()
        branch_by_name = {branch.name: branch for branch in apply_validity_masks(indexer.list_branches(), self._key)}
        for friend in self._friends_and_branches[0]:
            if friend.tree is None:
                refused = Branch(WILDCARD_NAME, WILDCARD_NAME, UNKNOWN_FORM, refusal=friend.refusal, is_listed=False)
                branch_by_name.setdefault(WILDCARD_NAME, refused)
                continue
            prefix = f"{friend.name}."
            for branch in _TreeIndexer(friend.tree, prefix, builder).list_branches():
                for name in (branch.name.removeprefix(prefix), branch.name):
                    refused = Branch(name, name, branch.form, refusal=friend.refusal, is_listed=False)
                    branch_by_name.setdefault(name, refused if friend.refusal else replace(branch, name=name))
        add_aliases(self._tree.aliases, branch_by_name)
        builder.branches = list(branch_by_name.values())

    def deserialize_entries(self, path: str, parts: Sequence[SerializedEntries]) -> ak.Array:
        branch = self._friends_and_branches[1][path]
        with translate_type_errors("uproot"):
            return branch_types.deserialize_objects(branch, parts)
