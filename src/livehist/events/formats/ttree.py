"""TTree metadata, and the branch types that only uproot reads."""

import contextlib
import functools
from collections import Counter
from collections.abc import Iterable, Iterator
from typing import Any

import awkward as ak
import uproot

from livehist.errors import ReadError
from livehist.events.basket_keys import encode_basket
from livehist.events.formats.flat_tree import FlatTree, parse_flat_tree
from livehist.events.formats.interface import UnsupportedTypeError
from livehist.events.index import IndexBuilder
from livehist.events.schema import Branch, Layout, Stream

_UNKNOWN_FORM = ak.forms.EmptyForm().to_json()


@contextlib.contextmanager
def _translate_type_errors() -> Iterator[None]:
    """uproot raises exceptions of many classes for C++ types that it does not support."""
    try:
        yield
    except (ReadError, MemoryError):
        raise
    except Exception as error:
        raise UnsupportedTypeError(f"uproot raised {type(error).__name__}") from error


def _is_number(interpretation: Any) -> bool:
    """Subclasses of `AsDtype`, leaf lists and types that uproot converts are not plain big-endian numbers."""
    if type(interpretation) is not uproot.AsDtype:
        return False
    stored, decoded = interpretation.from_dtype, interpretation.to_dtype
    return bool(stored.base.kind in "biuf" and stored.itemsize and stored.base == decoded.base.newbyteorder(">"))


@functools.lru_cache(maxsize=256)
def _encode_numeric_form(dtype: str, item_shape: tuple[int, ...], is_list: bool) -> str:
    form = ak.forms.NumpyForm(dtype, item_shape).to_RegularForm()
    return str((ak.forms.ListOffsetForm("i64", form) if is_list else form).to_json())


def _list_baskets(branch: Any, builder: IndexBuilder) -> Iterator[tuple[int, int, int]]:
    stops = branch.entry_offsets[1:]
    stored_count = len(stops) - len(branch.embedded_baskets)
    offsets, sizes = (branch.member(name)[:stored_count].tolist() for name in ("fBasketSeek", "fBasketBytes"))
    yield from zip(offsets, sizes, stops[:stored_count], strict=True)
    for basket, stop in zip(branch.embedded_baskets, stops[stored_count:], strict=True):
        content = encode_basket(basket.data.tobytes(), basket.num_entries, basket.byte_offsets)
        yield builder.embed_basket(content), len(content), stop


def _find_counter(branch: Any, name_by_id: dict[int, str]) -> str | None:
    counter = branch.count_branch
    if counter is None or not _is_number(counter.interpretation) or counter.interpretation.to_dtype.kind not in "iu":
        return None
    return name_by_id.get(id(counter))


def _find_cluster_boundaries(entry_count: int, starts_by_branch: Iterable[list[int]]) -> list[int]:
    """Return the entries at which every branch that has baskets starts one."""
    start_sets = [set(starts) for starts in set(map(tuple, starts_by_branch)) if starts]
    common_starts = set.intersection(*start_sets) if start_sets else set()
    return sorted({0, entry_count, *(entry for entry in common_starts if 0 < entry < entry_count)})


def _index_flat_tree(tree: FlatTree, builder: IndexBuilder) -> None:
    starts_by_branch = []
    for name, dtype, counter, baskets in tree.branches:
        form = _encode_numeric_form(dtype, (), counter is not None)
        layout = Layout.BASKET_FLAT if counter is None else Layout.BASKET_LIST
        values = Stream(builder.add_stream(baskets), dtype)
        builder.branches.append(Branch(name, name, form, layout, values, counter=counter))
        starts_by_branch.append([0, *(stop for _, _, stop in baskets)][:-1])
    builder.cluster_boundaries = _find_cluster_boundaries(tree.entry_count, starts_by_branch)


class ParsedTTree:
    """The tree under uproot's directory `key`. uproot parses it only if `parse_flat_tree` cannot."""

    def __init__(self, key: Any) -> None:
        self._key = key

    @functools.cached_property
    def _tree(self) -> Any:
        return self._key.get()

    @functools.cached_property
    def _branch_by_path(self) -> dict[str, Any]:
        branch_by_path: dict[str, Any] = {}
        for path, branch in self._tree.iteritems(recursive=True, full_paths=True):
            branch_by_path.setdefault(path, branch)
        return branch_by_path

    def fill_index(self, builder: IndexBuilder) -> None:
        record, _ = self._key.get_uncompressed_chunk_cursor()
        if flat_tree := parse_flat_tree(bytes(record.raw_data), self._key.fKeylen):
            _index_flat_tree(flat_tree, builder)
            return
        name_counts = Counter(branch.name for branch in self._branch_by_path.values())
        name_by_id = {
            id(branch): branch.name if name_counts[branch.name] == 1 else path
            for path, branch in self._branch_by_path.items()
        }
        for path, branch in self._branch_by_path.items():
            builder.branches.append(self._describe_branch(path, branch, name_by_id, builder))
        builder.cluster_boundaries = _find_cluster_boundaries(
            int(self._tree.num_entries),
            (branch.member("fBasketEntry")[: branch.num_baskets].tolist() for branch in self._branch_by_path.values()),
        )

    def _describe_branch(self, path: str, branch: Any, name_by_id: dict[int, str], builder: IndexBuilder) -> Branch:
        name = name_by_id[id(branch)]
        try:
            with _translate_type_errors():
                interpretation = branch.interpretation
                is_list = type(interpretation) is uproot.AsJagged
                item = interpretation.content if is_list else interpretation
                # TObject::fBits is followed by a process ID if the object is referenced, so its size varies.
                if not _is_number(item) or branch.name.endswith("fBits"):
                    return Branch(name, path, interpretation.awkward_form(self._tree.file).to_json())
        except UnsupportedTypeError:
            return Branch(name, path, _UNKNOWN_FORM)
        dtype, item_shape = item.to_dtype.base.name, item.to_dtype.shape
        header_size = interpretation.header_bytes if is_list else 0
        return Branch(
            name,
            path,
            _encode_numeric_form(dtype, item_shape, is_list),
            layout=Layout.BASKET_LIST if is_list else Layout.BASKET_FLAT,
            values=Stream(builder.add_stream(_list_baskets(branch, builder)), dtype),
            item_shape=item_shape,
            counter=_find_counter(branch, name_by_id) if is_list and not header_size else None,
            header_size=header_size,
        )

    def read_branch(self, path: str, start: int, stop: int) -> ak.Array:
        branch = self._branch_by_path[path]
        try:
            with _translate_type_errors():
                return branch.array(entry_start=start, entry_stop=stop)
        except UnsupportedTypeError:
            # The type is at fault only if the baskets decompress. Otherwise another replica may be intact.
            for member in (branch, *branch.itervalues(recursive=True)):
                for basket_index, _ in member.entries_to_ranges_or_baskets(start, stop):
                    member.basket(basket_index)
            raise
