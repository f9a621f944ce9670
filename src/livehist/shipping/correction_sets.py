"""Pickles the text of a large correctionlib set as a buffer, which neither the client nor an executor copies."""

import ctypes
import pickle
import sys
from typing import Any

from livehist.shipping.pieces import MIN_UNSHARED_BYTES

_get_utf8_address = ctypes.PYFUNCTYPE(ctypes.c_void_p, ctypes.py_object, ctypes.POINTER(ctypes.c_ssize_t))(
    ("PyUnicode_AsUTF8AndSize", ctypes.pythonapi)
)


def is_large_correction_set(value: Any) -> bool:
    set_type = getattr(sys.modules.get("correctionlib.highlevel"), "CorrectionSet", None)
    return type(value) is set_type and len(value._data) >= MIN_UNSHARED_BYTES


def reduce_correction_set(value: Any) -> tuple[Any, ...]:
    address = _get_utf8_address(value._data, ctypes.byref(size := ctypes.c_ssize_t()))
    content: Any = (ctypes.c_ubyte * size.value).from_address(address)
    content.owner = value._data
    return _rebuild_correction_set, (type(value), pickle.PickleBuffer(memoryview(content).cast("B").toreadonly()))


def _rebuild_correction_set(set_type: Any, content: Any) -> Any:
    if hasattr(set_type, "__livehist_from_bytes__"):  # See `executor/correction_cache.py`.
        return set_type.__livehist_from_bytes__(content)
    return set_type.from_string(str(content, "utf-8"))
