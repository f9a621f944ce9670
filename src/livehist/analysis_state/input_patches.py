"""The patches to the standard library that report an analysis's requests to its `WithheldInputGuard`."""

import builtins
import functools
import glob
import io
import os
import pkgutil
import subprocess
import sys
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Any, NamedTuple, cast
from unittest import mock

from livehist.analysis_state.withheld_inputs import WithheldInputGuard
from livehist.environment.library_patches import Function, replace_attributes


class _GuardedEnviron(os._Environ):  # type: ignore[type-arg]
    def __getitem__(self, name: str | bytes) -> object:
        try:
            return super().__getitem__(name)
        except KeyError:
            if guard := WithheldInputGuard.current:
                guard.check_variable(os.fsdecode(name))
            raise

    def __iter__(self) -> Iterator[object]:
        if guard := WithheldInputGuard.current:
            guard.check_environment_copy()
        return super().__iter__()


class _GuardedFunction:
    """Like the built-in `function`, and unlike a Python function, it does not become a method in a class."""

    __livehist_shared__ = True

    def __init__(self, handle_call: Function, function: Function) -> None:
        functools.update_wrapper(self, function)
        self._handle_call, self._function = handle_call, function

    def __call__(self, *arguments: Any, **keywords: Any) -> Any:
        if (guard := WithheldInputGuard.current) is None:
            return self._function(*arguments, **keywords)
        target = arguments[0] if arguments else keywords.get("path", keywords.get("file", "."))
        return self._handle_call(guard, target, functools.partial(self._function, *arguments, **keywords))


class _WithheldEntry(NamedTuple):
    """An `os.DirEntry` of the client. Listing it is harmless; asking for more than its name and kind is refused."""

    name: str
    path: str
    is_directory: bool

    def __fspath__(self) -> str:
        return self.path

    def is_dir(self, follow_symlinks: bool = True) -> bool:
        return self.is_directory

    def is_file(self, follow_symlinks: bool = True) -> bool:
        return not self.is_directory

    def is_symlink(self) -> bool:
        return False

    def is_junction(self) -> bool:
        return False

    def stat(self, follow_symlinks: bool = True) -> os.stat_result:
        return os.stat(self.path)


class _EntryIterator(Iterator[Any], AbstractContextManager[Any]):
    def __init__(self, entries: list[Any]) -> None:
        self._entries = iter(entries)

    def __next__(self) -> Any:
        return next(self._entries)

    def close(self, *exception_info: object) -> None:
        self._entries = iter(())

    __exit__ = close


def _open_path(guard: WithheldInputGuard, path: Any, call: Callable[[], Any]) -> Any:
    guard.check_opened_path(path)
    try:
        return call()
    except FileNotFoundError:
        if not guard.directory.create_withheld_directory(path):
            guard.check_missing_path(path)
            raise
    return call()


def _read_status(guard: WithheldInputGuard, path: Any, call: Callable[[], os.stat_result]) -> os.stat_result:
    """A shipped file has the client's times, by which an analysis may select the newest."""
    status: os.stat_result = _open_path(guard, path, call)
    if not (times := guard.directory.times_by_inode.get((status.st_dev, status.st_ino))):
        return status
    items, fields = cast(tuple[Any, Any], status.__reduce__()[1])
    for name, nanoseconds in zip(("st_mtime", "st_ctime"), times, strict=True):
        fields |= {name: nanoseconds // 10**9 + nanoseconds % 10**9 * 1e-9, f"{name}_ns": nanoseconds}
    return os.stat_result((*items[:-2], *(nanoseconds // 10**9 for nanoseconds in times)), fields)


class _ShippedEntry:
    """An `os.DirEntry` whose `stat` has the client's times. `isinstance` consults `__class__`."""

    __class__: Any = property(lambda _: os.DirEntry)

    def __init__(self, entry: os.DirEntry[Any]) -> None:
        self._entry = entry

    def __getattr__(self, name: str) -> Any:
        return getattr(self._entry, name)

    def __fspath__(self) -> Any:
        return self._entry.path

    def __repr__(self) -> str:
        return repr(self._entry)

    def stat(self, follow_symlinks: bool = True) -> os.stat_result:
        return os.stat(self._entry.path, follow_symlinks=follow_symlinks)


def _test_access(guard: WithheldInputGuard, path: Any, call: Callable[[], bool]) -> bool:
    return call() or (os.path.exists(path) and call())


def _list_directory(guard: WithheldInputGuard, path: Any, call: Callable[[], list[str]]) -> list[str]:
    names = _open_path(guard, path, call)
    return list(dict.fromkeys([*names, *(name.rstrip("/") for name in guard.list_withheld_names(path))]))


def _scan_directory(guard: WithheldInputGuard, path: Any, call: Callable[[], Any]) -> Any:
    iterator, entries = _open_path(guard, path, call), {}
    if guard.directory.times_by_inode and not isinstance(path, int):
        iterator = _EntryIterator(list(map(_ShippedEntry, iterator)))
    for text in guard.list_withheld_names(path):
        name = text.rstrip("/")
        entries[name] = _WithheldEntry(name, os.path.join(path, name), name != text)
    return _EntryIterator([*(entries | {entry.name: entry for entry in iterator}).values()]) if entries else iterator


def _create_directory(guard: WithheldInputGuard, path: Any, call: Callable[[], None]) -> None:
    try:
        call()
    except OSError as error:
        if not guard.tolerate_missing_directory(path, error):
            raise


def _find_importer(guard: WithheldInputGuard, path: Any, call: Callable[[], Any]) -> Any:
    """The import system would take a withheld directory for an absent one, without calling `os.stat`."""
    os.path.isdir(path)
    return call()


def _run_command(guard: WithheldInputGuard, command: Any, call: Callable[[], Any]) -> Any:
    guard.check_command(str(command))
    return call()


def _start_subprocess(process: Any, command: Any, *arguments: Any) -> None:
    if guard := WithheldInputGuard.current:
        guard.check_command(str(command))
    _execute_child(process, command, *arguments)


_execute_child = subprocess.Popen._execute_child  # type: ignore[attr-defined]
_HANDLER_BY_ATTRIBUTE: dict[tuple[Any, str], Function] = {
    **dict.fromkeys([(builtins, "open"), (io, "open"), (os, "open")], _open_path),
    **dict.fromkeys([(os, "stat"), (os, "lstat")], _read_status),
    (os, "access"): _test_access,
    (os, "listdir"): _list_directory,
    (os, "mkdir"): _create_directory,
    (os, "scandir"): _scan_directory,
    (os, "system"): _run_command,
    (pkgutil, "get_importer"): _find_importer,
}
if sys.version_info[:2] == (3, 13):  # Its `Path.glob` holds the original functions.
    _HANDLER_BY_ATTRIBUTE[glob._StringGlobber, "scandir"] = _scan_directory
    _HANDLER_BY_ATTRIBUTE[glob._StringGlobber, "lstat"] = _open_path


def _observe_event(event: str, arguments: tuple[Any, ...]) -> None:
    """Unlike a patch, an audit hook also sees the libraries that hold the original `open`, as numpy does."""
    if event == "open" and (guard := WithheldInputGuard.current):
        guard.opened_files.add_path(arguments[0])
    elif event == "pickle.find_class" and (guard := WithheldInputGuard.current):
        guard.opened_files.add_unpickled_name(*arguments)


def install_input_patches() -> None:
    sys.addaudithook(_observe_event)
    functions = {key: _GuardedFunction(handler, getattr(*key)) for key, handler in _HANDLER_BY_ATTRIBUTE.items()}
    for supported in (os.supports_dir_fd, os.supports_effective_ids, os.supports_fd, os.supports_follow_symlinks):
        supported.update([function for key, function in functions.items() if getattr(*key) in supported])
    replace_attributes({**functions, (subprocess.Popen, "_execute_child"): _start_subprocess})
    os.environ.__class__ = os.environb.__class__ = _GuardedEnviron  # Libraries hold references to these objects.


def verify_input_patches() -> bool:
    """Return whether the standard library's higher-level functions reach the guard."""
    guard, path = mock.Mock(**{"list_withheld_names.return_value": ["absent"]}), Path("/proc/self/absent")
    guard.directory.create_withheld_directory.return_value, guard.directory.times_by_inode = False, {}
    with mock.patch.object(WithheldInputGuard, "current", guard):
        is_absent = os.getenv(path.name) is None and not (path.exists() or os.path.isfile(path))
        listings = [list(map(Path, glob.glob(f"{path}*"))), list(path.parent.glob(f"{path.name}*"))]
    call_counts = guard.check_variable.call_count, guard.check_missing_path.call_count
    return is_absent and listings == [[path], [path]] and call_counts == (1, 2)
