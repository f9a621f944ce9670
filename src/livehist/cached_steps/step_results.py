"""Pickles a step's result. It refers to the behaviors and attributes of the arguments instead of copying them."""

import io
import pickle
from collections.abc import Iterable, Mapping
from typing import Any

import awkward as ak

from livehist.shipping.aliases import SCALAR_TYPES


def index_shared_objects(arrays: Iterable[ak.Array], classes: Iterable[type]) -> dict[Any, Any]:
    """Return, by a name that is equal in every executor, the objects that a result must not copy."""
    objects: dict[Any, Any] = dict(enumerate(classes))
    for index, array in enumerate(arrays):
        objects[index, None] = array.behavior
        objects |= {(index, key): value for key, value in (array._attrs or {}).items()}
    return {name: value for name, value in objects.items() if type(value) not in SCALAR_TYPES}


def _rebuild_array(form: Any, length: int, buffers: Any, behavior: Any, attrs: Any) -> ak.Array:
    return ak.from_buffers(form, length, buffers, behavior=behavior, attrs=attrs or None)


class _ResultPickler(pickle.Pickler):
    def __init__(self, file: io.BytesIO, shared_objects: Mapping[Any, Any]) -> None:
        super().__init__(file, protocol=5)
        self._name_by_id = {id(value): name for name, value in reversed(list(shared_objects.items()))}

    def persistent_id(self, value: Any) -> Any:
        return self._name_by_id.get(id(value))

    def reducer_override(self, value: Any) -> Any:
        if not isinstance(value, ak.Array):
            return NotImplemented
        buffers = ak.to_buffers(ak.to_packed(value.layout.materialize(), highlevel=False))
        return _rebuild_array, (*buffers, value.behavior, dict(value._attrs or {}))


def dump_result(result: Any, shared_objects: Mapping[Any, Any]) -> bytes:
    _ResultPickler(file := io.BytesIO(), shared_objects).dump(result)
    return file.getvalue()


def load_result(content: bytes, shared_objects: Mapping[Any, Any]) -> Any:
    class ResultUnpickler(pickle.Unpickler):
        def persistent_load(self, name: Any) -> Any:
            return shared_objects[name]

    return ResultUnpickler(io.BytesIO(content)).load()
