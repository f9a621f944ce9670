"""Corrections to the classes that uproot generates from a file's streamers."""

import functools
import re
import struct
from collections.abc import Callable, Iterator
from typing import Any, ClassVar

import numpy as np
import uproot
from numpy.typing import NDArray

from livehist.events.decoding.conversions import DTYPE_BY_PACKED_TYPE, decode_numbers, parse_packing
from livehist.events.decoding.root_framing import WORD
from livehist.events.formats.interface import SourceFile, UnsupportedTypeError

PACKED_TYPE = re.compile(
    r"(?P<vector>(?:vector|ROOT::VecOps::RVec)<)?(?P<name>Float16_t|Double32_t)(?:>|(?P<pointer>\*))?"
)

_SYMMETRIC_MATRIX_NAME = "TMatrixTSym<double>"
_ITEM_VERSION = struct.Struct(">6xh")  # It follows the byte count and version of the vector.

_parse_packing_cached = functools.lru_cache(maxsize=1024)(parse_packing)


class Model_PackedFloatElement(uproot.streamers.Model_TStreamerElement):
    """A `Float16_t` or `Double32_t` member of an unsplit object. uproot's own elements ignore its range."""

    def class_code(self, _: Any, index: int, __: Any, *code_lists: Any) -> None:
        """Append this member's statements to the methods of the generated class."""
        read_members, read_member_n, strided_interpretation, awkward_form = code_lists[:4]
        member_names = code_lists[10]
        match = PACKED_TYPE.fullmatch(self.typename)
        assert match is not None
        form = f"NumpyForm({DTYPE_BY_PACKED_TYPE[match['name']]!r})"
        header_size, count, selection = 0, str(self.array_length or 1), "" if self.array_length else "[0]"
        if match["vector"] or match["pointer"]:
            form, selection = f"ListOffsetForm('i64', {form})", ""
            header_size, count = 6, "cursor.field(chunk, struct.Struct('>I'), context)"
            if match["pointer"]:
                header_size, count = 1, f"self.member({self.member('fCountName')!r})"
        elif self.array_length:
            form = f"RegularForm({form}, {self.array_length})"
        statement = (
            f"cursor.skip({header_size}); self._members[{self.name!r}] = file.read_packed_floats("
            f"chunk, cursor, {match['name']!r}, {self.title!r}, {count}){selection}"
        )
        read_members += ["        if forth_obj is not None: raise CannotBeForth()", f"        {statement}"]
        memberwise_statement = "raise NotImplementedError('memberwise vector')" if match["vector"] else statement
        read_member_n.append(f"        if member_index == {index}: {memberwise_statement}")
        strided_interpretation.append("        raise CannotBeStrided('packed floating-point member')")
        awkward_form.append(f"        contents[{self.name!r}] = {form}")
        member_names.append(self.name)


class Model_CharPointerElement(uproot.streamers.Model_TStreamerElement):
    """A `char*` member of an unsplit object. uproot's own element reads it as one number."""

    def class_code(self, _: Any, index: int, __: Any, *code_lists: Any) -> None:
        read_members, read_member_n, strided_interpretation, awkward_form = code_lists[:4]
        size = "cursor.field(chunk, struct.Struct('>I'), context)"
        statement = f"self._members[{self.name!r}] = cursor.string_with_length(chunk, context, {size})"
        read_members += ["        if forth_obj is not None: raise CannotBeForth()", f"        {statement}"]
        read_member_n.append(f"        if member_index == {index}: {statement}")
        strided_interpretation.append("        raise CannotBeStrided('C string')")
        form = "uproot.containers.AsString(False).awkward_form(file, context)"
        awkward_form.append(f"        import uproot; contents[{self.name!r}] = {form}")
        code_lists[10].append(self.name)


class Model_ObjectArrayElement(uproot.streamers.Model_TStreamerElement):
    """A fixed-size array of objects or pointers inside an unsplit object. uproot's own elements read only one."""

    def class_code(self, _: Any, index: int, __: Any, *code_lists: Any) -> None:
        for statements in code_lists[:2]:
            statements.append(f"        raise NotImplementedError({f'the array of objects {self.name}'!r})")
        code_lists[2].append("        raise CannotBeStrided('array of objects')")
        code_lists[10].append(self.name)


def _list_member_readers(model: Any, items: list[Any], read_empty: Any, file: Any) -> Iterator[Callable[..., None]]:
    """Yield one function per member and item, in the order of memberwise serialization."""
    for name, version in model.base_names_versions:
        base_model = file.class_named(name, version if isinstance(version, int) else "max")
        bases = [read_empty(base_model) for _ in items]
        for item, base in zip(items, bases, strict=True):
            item.bases.append(base)
        if name == "TObject":
            yield from (base.read_members for base in bases)
        else:
            yield from _list_member_readers(base_model, bases, read_empty, file)
    for index, _ in enumerate(model.member_names, len(model.base_names_versions)):
        yield from (functools.partial(item.read_member_n, member_index=index) for item in items)


class ObjectVector(uproot.containers.AsVector):
    """A `std::vector` of objects that may be stored memberwise: the first member of all items, then the second."""

    def read(self, chunk: Any, cursor: Any, context: Any, file: Any, selffile: Any, parent: Any) -> Any:
        start = cursor.index
        size, _, is_memberwise = uproot.deserialization.numbytes_version(chunk, cursor, context, move=False)
        if not is_memberwise:
            return super().read(chunk, cursor, context, file, selffile, parent)
        version = cursor.field(chunk, _ITEM_VERSION, context)
        cursor.skip(0 if version > 0 else WORD.size)  # A class without a version has a checksum.
        model = file.class_named(uproot.model.classname_decode(self.values.__name__)[0], version or "max")
        item_count = cursor.field(chunk, WORD, context)
        if item_count > size:
            raise UnsupportedTypeError(f"a memberwise {self.typename} with {item_count} items in {size} bytes")

        def read_empty(model: Any) -> Any:
            return model.read(chunk, cursor, dict(context, reading=False), file, selffile, parent)

        items = [read_empty(model) for _ in range(item_count)]
        for read_member in _list_member_readers(model, items, read_empty, file):
            read_member(chunk, cursor, context, file)
        if cursor.index - start != size:
            raise UnsupportedTypeError(f"a memberwise {self.typename} whose members do not fill its {size} bytes")
        return uproot.containers.STLVector(np.fromiter(items, object))


_UPROOT_SYMMETRIC_MATRIX = uproot.models.TMatrixT.Model_TMatrixTSym_3c_double_3e__v5


class Model_TMatrixTSym_3c_double_3e__v5(_UPROOT_SYMMETRIC_MATRIX):  # type: ignore[misc, valid-type]
    """A file has only the upper triangle, which ROOT mirrors. uproot derives the C++ name from that of this class."""

    def read_members(self, *arguments: Any) -> None:
        super().read_members(*arguments)
        rows, columns = np.triu_indices(size := self.member("fNrows"))
        elements = np.empty((size, size))
        elements[rows, columns] = elements[columns, rows] = self.member("fElements")
        self._members["fElements"] = elements.ravel()


class Model_TMatrixTSym_3c_double_3e_(uproot.model.DispatchByVersion):
    known_versions: ClassVar[dict[int, Any]] = {5: Model_TMatrixTSym_3c_double_3e__v5}


class RootFile(uproot.ReadOnlyFile):
    """A file with its own generated classes: two files may define one class name and version differently."""

    def __init__(self, file: SourceFile) -> None:
        built_in = {name: model for name, model in uproot.classes.items() if model.__module__ != "uproot.dynamic"}
        built_in[_SYMMETRIC_MATRIX_NAME] = Model_TMatrixTSym_3c_double_3e_
        super().__init__(file, object_cache=None, array_cache=None, custom_classes=built_in, use_threads=False)

    @functools.cached_property
    def streamers(self) -> Any:
        streamers = super().streamers
        for streamer in (streamer for versions in streamers.values() for streamer in versions.values()):
            for element in streamer.elements:
                if element.array_length > 1 and not isinstance(element, uproot.streamers.Model_TStreamerBasicType):
                    element.__class__ = Model_ObjectArrayElement
                elif PACKED_TYPE.fullmatch(element.typename):
                    element.__class__ = Model_PackedFloatElement
                elif element.fType == uproot.const.kCharStar:
                    element.__class__ = Model_CharPointerElement
        return streamers

    def read_packed_floats(self, chunk: Any, cursor: Any, type_name: str, title: str, count: int) -> NDArray[Any]:
        dtype, conversion = _parse_packing_cached(type_name, title)
        return decode_numbers(cursor.bytes(chunk, count * np.dtype(dtype).itemsize, {}), dtype, conversion)
