"""The values that numba has compiled into this process's functions, which keep them whatever a later chunk assigns."""

import weakref
from typing import Any

from livehist.compiled.program import Program, is_library_object

# By Python function, the keys of its programs that this process has compiled. A caller is linked with any of them.
_compiled_keys: weakref.WeakKeyDictionary[Any, set[int | None]] = weakref.WeakKeyDictionary()
_new_functions: weakref.WeakSet[Any] = weakref.WeakSet()  # Those that the current chunk has compiled.


def _compute_key_hash(function: Any) -> int | None:
    try:
        return hash(Program(function).key)
    except (TypeError, ValueError):  # A value cannot be hashed, or an enclosing variable is not assigned yet.
        return None


def record_compilation(function: Any) -> None:
    if not is_library_object(function):
        _compiled_keys.setdefault(function, set()).add(_compute_key_hash(function))
        _new_functions.add(function)


class FrozenValueWatch:
    """Finds numba functions whose globals a chunk has left with other values than the chunk that compiled them."""

    def __init__(self) -> None:
        self._keys: weakref.WeakKeyDictionary[Any, int | None] = weakref.WeakKeyDictionary()
        self._had_changes = False

    def find_stale_function(self, has_changes: bool) -> str | None:
        """Call this after each chunk, which has modified state if `has_changes`."""
        self._had_changes |= has_changes
        for function in list(_compiled_keys):
            if function in _new_functions or function not in self._keys:
                self._keys[function] = _compute_key_hash(function)
            elif self._had_changes and self._keys[function] != _compute_key_hash(function):
                return str(function.__qualname__)
        _new_functions.clear()
        return None


def has_stale_helper(program: Program) -> bool:
    """Return whether a helper has machine code with other values than those in the key of `program`."""
    return any(_compiled_keys[item] != {_compute_key_hash(item)} for item in program.helpers if item in _compiled_keys)


def compute_current_keys() -> dict[Any, int | None]:
    """Return, for each function that has been compiled, a hash of the values that a new compilation would have."""
    return {function: _compute_key_hash(function) for function in list(_compiled_keys)}
