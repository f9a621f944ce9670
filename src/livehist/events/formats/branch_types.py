"""The type of a TTree branch: numbers that livehist decodes, or objects that uproot deserializes."""

import contextlib
import itertools
import re
import threading
import types
from collections.abc import Sequence
from typing import Any, NamedTuple

import awkward as ak
import numpy as np
import uproot
from uproot.interpretation.identify import interpretation_of, parse_typename

from livehist.events.decoding.basket_keys import SerializedEntries
from livehist.events.decoding.conversions import parse_packing
from livehist.events.decoding.root_framing import BYTE_COUNT_FLAG, VECTOR_HEADER, WORD
from livehist.events.formats.entry_sizes import SizeCheckedModel, check_string_sizes
from livehist.events.formats.flat_tree import DTYPE_BY_LEAF_CLASS
from livehist.events.formats.interface import UnsupportedTypeError
from livehist.events.formats.streamers import PACKED_TYPE, ObjectVector
from livehist.events.index.schema import VECTOR_HEADER_SIZE, Conversion

_PACKED_TYPE_BY_LEAF_CLASS = {"TLeafF16": "Float16_t", "TLeafD32": "Double32_t"}
_VECTOR_MODELS = uproot.containers.AsVector, uproot.containers.AsRVec
_IS_MEMBERWISE = 0x4000
_IS_REFERENCED = 0x10
_STRING_SIZE_FORMATS = {uproot.const.kTString: "1-5", uproot.const.kCharStar: "4"}  # By streamer type.
_DIMENSION = re.compile(r"\[(\d+)\]")
_NESTED_DOUBLE32 = re.compile(r"(vector<){2,}Double32_t[ >]+")


class NumericType(NamedTuple):
    """`dtype` is the stored type. `header_size` is the number of bytes before each list, or None without lists."""

    dtype: str
    conversion: Conversion | None
    item_shape: tuple[int, ...]
    header_size: int | None


def _parse_shape(branch: Any, leaf: Any) -> tuple[int, ...]:
    """Return the fixed dimensions. A range replaces them in the leaf's title, but not in the branch's."""
    declarations = (text for text in branch.title.split(":") if text.startswith(f"{leaf.member('fName')}["))
    for title in (leaf.member("fTitle"), *declarations):
        if shape := tuple(map(int, _DIMENSION.findall(title))):
            return shape
    return (int(leaf.member("fLen")),) if leaf.member("fLen") > 1 else ()


def describe_leaf(branch: Any, leaf: Any) -> NumericType:
    """Return the type of a leaf that is not a member of a class."""
    if packed_type := _PACKED_TYPE_BY_LEAF_CLASS.get(leaf.classname):
        dtype, conversion = parse_packing(packed_type, leaf.member("fTitle"))
    elif signed_dtype := DTYPE_BY_LEAF_CLASS.get(leaf.classname.encode()):
        is_unsigned = leaf.member("fIsUnsigned") and "int" in signed_dtype
        dtype, conversion = f"u{signed_dtype}" if is_unsigned else signed_dtype, None
    else:
        raise UnsupportedTypeError(f"a leaf list with a {leaf.classname}")
    return NumericType(dtype, conversion, _parse_shape(branch, leaf), None if leaf.member("fLeafCount") is None else 0)


def get_type_name(branch: Any) -> str:
    """Return the C++ type of a `TBranchElement`, and "" for other branches."""
    if not branch.has_member("fID"):
        return ""
    if branch.top_level:
        return str(branch.member("fClassName"))
    return "" if branch.streamer is None else str(branch.streamer.typename)


def _holds_object_bits(branch: Any) -> bool:
    return bool(branch.member("fStreamerType", none_if_missing=True) == uproot.const.kBits)


def _is_in_collection(branch: Any) -> bool:
    return branch.member("fType", none_if_missing=True) in (31, 41)


def _is_counted_pointer(branch: Any) -> bool:
    """Return whether `branch` is a member such as `float *values; //[size]`."""
    streamer_type = branch.member("fStreamerType", none_if_missing=True)
    return streamer_type in range(uproot.const.kOffsetP + 1, uproot.const.kObject)


def _is_object_array(branch: Any) -> bool:
    """Return whether `branch` is a member such as `TVector3 ends[2]`, which uproot puts in a list of size 1."""
    is_member = get_type_name(branch) and not branch.top_level and not _is_in_collection(branch)
    return bool(is_member and branch.streamer.array_length and branch.streamer.fType > uproot.const.kObject)


def describe_numbers(branch: Any) -> NumericType | None:
    """Return the type of a branch with one leaf, if it holds numbers or lists of numbers."""
    (leaf,) = branch.member("fLeaves")
    if leaf.classname in _PACKED_TYPE_BY_LEAF_CLASS:
        return describe_leaf(branch, leaf)
    if _is_counted_pointer(branch):
        if _is_in_collection(branch) or (branch.streamer is not None and branch.streamer.array_length):
            raise UnsupportedTypeError(f"several {get_type_name(branch)} per entry")
        if branch.member("fStreamerType") == uproot.const.kOffsetP + uproot.const.kChar:  # uproot expects a C string.
            return NumericType("int8", None, (), 1)
    if match := PACKED_TYPE.fullmatch(get_type_name(branch)):
        header_size = None if leaf.member("fLeafCount") is None else 0
        if match["vector"] or match["pointer"]:
            if _is_in_collection(branch):  # A member of a split collection has several lists per entry.
                raise UnsupportedTypeError(f"{match[0]} inside a split collection")
            header_size = VECTOR_HEADER_SIZE if match["vector"] else 1
        title = "" if match["vector"] else branch.streamer.title
        return NumericType(*parse_packing(match["name"], title), _parse_shape(branch, leaf), header_size)
    interpretation = branch.interpretation
    is_list = type(interpretation) is uproot.AsJagged
    item = interpretation.content if is_list else interpretation
    if type(item) is not uproot.AsDtype or _holds_object_bits(branch):
        return None
    stored, decoded = item.from_dtype, item.to_dtype
    if stored.base.kind not in "biuf" or not stored.itemsize or stored.base != decoded.base.newbyteorder(">"):
        return None
    return NumericType(decoded.base.name, None, decoded.shape, interpretation.header_bytes if is_list else None)


def _skip_no_header(model: Any, *_: Any) -> None:
    model._instance_version = model.class_version


def _has_several_bases(model: Any, file: Any) -> bool:
    bases = getattr(model, "base_names_versions", ())
    return len(bases) > 1 or any(_has_several_bases(file.class_named(name, "max"), file) for name, _ in bases)


def _has_inner_headers(strided: Any, file: Any) -> bool:
    """Return whether the header of a member or base class can follow a value."""
    return _has_several_bases(strided.model, file) or any(
        isinstance(member, uproot.AsStridedObjects) and (index or _has_inner_headers(member, file))
        for index, (_, member) in enumerate(strided.members)
    )


def _adapt_to_object_headers(branch: Any, parts: Sequence[SerializedEntries]) -> Any:
    """uproot assumes that all headers precede the first value of a simple object, and in a split collection has none.

    Return an interpretation that parses each object if the first entry of `parts` contradicts either assumption.
    """
    interpretation = branch.interpretation
    is_list = type(interpretation) is uproot.AsJagged and _is_in_collection(branch)
    strided = interpretation.content if is_list else interpretation
    if type(strided) is not uproot.AsStridedObjects:
        return interpretation
    bounds = ((part, *pair) for part in parts if part.offsets is not None for pair in itertools.pairwise(part.offsets))
    entry = next((part.data[start:stop] for part, start, stop in bounds if stop > start), None)
    if entry is None:
        return interpretation
    if is_list:
        item_size = WORD.size + (int.from_bytes(entry[: WORD.size].tobytes()) ^ BYTE_COUNT_FLAG)
        array = interpretation.original
        if item_size <= strided.itemsize or len(entry) % item_size or type(array) is not uproot.containers.AsArray:
            return interpretation
        model = uproot.containers.AsArray(False, False, array.values, array.inner_shape)
    elif all((part.compute_entry_sizes() == len(entry)).all() for part in parts) and (
        len(entry) == strided.itemsize or not _has_inner_headers(strided, branch.file)
    ):
        return interpretation
    else:
        model = interpretation_of(branch, branch.context, simplify=False).model
    interpretation = uproot.AsObjects(model, branch)
    interpretation._forth = False
    return interpretation


def _find_interpretation(branch: Any, parts: Sequence[SerializedEntries] = ()) -> tuple[Any, bool]:
    """Return uproot's interpretation, and whether its float32 values stand for `Double32_t`."""
    interpretation, type_name = _adapt_to_object_headers(branch, parts), get_type_name(branch)
    if _is_in_collection(branch) and (size_format := _STRING_SIZE_FORMATS.get(branch.member("fStreamerType"))):
        strings = uproot.containers.AsArray(False, False, uproot.containers.AsString(False, size_format), ())
        return uproot.AsObjects(strings, branch), False
    if _NESTED_DOUBLE32.fullmatch(type_name) and branch.count_leaf is None:
        stored_type = type_name.replace("Double32_t", "float")
        return uproot.AsObjects(parse_typename(stored_type, outer_header=True), branch), True
    is_unsplit = type_name and branch.top_level and (branch.member("fID"), branch.member("fType")) == (-1, 0)
    if is_unsplit and type(interpretation) is uproot.AsObjects and hasattr(interpretation.model, "known_versions"):
        # Such an object has no byte count and version, but uproot takes its first member for them if it can.
        is_compiled = interpretation._forth
        model = branch.file.class_named(type_name, int(branch.member("fClassVersion")))
        interpretation = uproot.AsObjects(
            type(model.__name__, (model,), {"read_numbytes_version": _skip_no_header}), branch
        )
        # uproot's compiled reader assumes that either all TObjects are referenced, and so 2 bytes longer, or none.
        interpretation._forth = is_compiled and not model.base_names_versions
    return interpretation, False


def _adapt_to_vector_headers(interpretation: Any, branch: Any, parts: Sequence[SerializedEntries]) -> Any:
    """uproot assumes that a vector of objects is stored item by item, and that simple items have a certain size.

    Return an interpretation that parses each object if the headers in `parts` contradict either assumption.
    """
    is_strided = type(interpretation) is uproot.AsJagged
    vector = interpretation.original if is_strided else getattr(interpretation, "model", None)
    if not isinstance(vector, _VECTOR_MODELS) or not vector.header or not isinstance(vector.values, type):
        return interpretation
    for part in parts:
        assert part.offsets is not None
        headers = part.data[part.offsets[:-1, None] + np.arange(VECTOR_HEADER_SIZE)].view(VECTOR_HEADER).ravel()
        sizes = np.diff(part.offsets) - VECTOR_HEADER_SIZE
        if (headers["version"] & _IS_MEMBERWISE).any() or (
            is_strided and (headers["item_count"] * interpretation.content.itemsize != sizes).any()
        ):
            interpretation = uproot.AsObjects(ObjectVector(True, vector.values), branch)
            interpretation._forth = False
            break
    return interpretation


def _add_empty_string_sizes(part: SerializedEntries) -> SerializedEntries:
    """An empty C string has no bytes at all, but uproot expects its size."""
    if part.offsets is None:
        return part
    is_empty = np.diff(part.offsets) == 0
    offsets = part.offsets + np.append(0, np.cumsum(is_empty)).astype(np.int32)
    return part._replace(data=np.insert(part.data, part.offsets[:-1][is_empty], 0), offsets=offsets)


def _remove_process_ids(part: SerializedEntries) -> SerializedEntries:
    """The four bytes of `TObject::fBits` are followed by a two-byte process ID if the object is referenced."""
    content, position, starts = part.data.tobytes(), 0, []
    while position < len(content):
        starts.append(position)
        position += 6 if content[position + 3] & _IS_REFERENCED else 4
    data = part.data[(np.array(starts, np.int64)[:, None] + np.arange(4)).ravel()]
    offsets = None if part.offsets is None else 4 * np.searchsorted(starts, part.offsets).astype(np.int32)
    return part._replace(data=data, offsets=offsets)


def describe_objects(branch: Any) -> ak.forms.Form:
    interpretation, is_double32 = _find_interpretation(branch)
    form = interpretation.awkward_form(branch.file)
    if _is_object_array(branch):
        if not isinstance(form, ak.forms.ListOffsetForm) or not form.content.is_regular:
            raise UnsupportedTypeError(f"an array of {get_type_name(branch)}")
        form = form.content
    return ak.values_astype(form.length_zero_array(), "float64").layout.form if is_double32 else form


def _run_interpretation(interpretation: Any, branch: Any, parts: Sequence[SerializedEntries]) -> ak.Array:
    library, options = uproot.interpretation.library.Awkward(), {"ak_add_doc": False}
    context = {**branch.context, "forth": threading.local()}
    arrays = {}
    for index, part in enumerate(parts):
        if type(interpretation) is uproot.AsStrings:
            check_string_sizes(interpretation, part)
        basket = types.SimpleNamespace(basket_num=index, byte_offsets=part.offsets, counts=None)
        arrays[index] = interpretation.basket_array(
            part.data, part.offsets, basket, branch, dict(context), part.position, library, options
        )
        if len(arrays[index]) != part.entry_count:
            raise UnsupportedTypeError(f"uproot returned {len(arrays[index])} of {part.entry_count} entries")
    boundaries = list(itertools.accumulate((part.entry_count for part in parts), initial=0))
    return interpretation.final_array(arrays, 0, boundaries[-1], boundaries, library, branch, options)


def _parse_objects(interpretation: Any, branch: Any, parts: Sequence[SerializedEntries]) -> ak.Array:
    """uproot generates invalid AwkwardForth for some classes, such as `TMatrixD`, which it can read in Python."""
    if interpretation._forth:
        with contextlib.suppress(ValueError, AssertionError):
            return _run_interpretation(uproot.AsObjects(SizeCheckedModel(interpretation.model), branch), branch, parts)
    interpretation = uproot.AsObjects(SizeCheckedModel(interpretation.model), branch)
    interpretation._forth = False
    return _run_interpretation(interpretation, branch, parts)


def deserialize_objects(branch: Any, parts: Sequence[SerializedEntries]) -> ak.Array:
    interpretation, is_double32 = _find_interpretation(branch, parts)
    interpretation = _adapt_to_vector_headers(interpretation, branch, parts)
    if _holds_object_bits(branch):
        parts = list(map(_remove_process_ids, parts))
    elif branch.member("fLeaves")[0].classname == "TLeafC":
        parts = list(map(_add_empty_string_sizes, parts))
    read_parts = _parse_objects if type(interpretation) is uproot.AsObjects else _run_interpretation
    array = read_parts(interpretation, branch, parts)
    if _is_object_array(branch):
        if not ak.all(ak.num(array) == 1):
            raise UnsupportedTypeError(f"an array of {get_type_name(branch)}")
        array = ak.flatten(array)
    return ak.values_astype(array, "float64") if is_double32 else array
