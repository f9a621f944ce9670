"""Keeps code that a child of the client repeats from destroying the client's files.

A module's top level may empty its output directory or truncate a log. The user ran that once, and has written results
since. The child therefore skips such removals, and writes to copies. Landlock denies them to commands and C code.
"""

import builtins
import functools
import io
import itertools
import os
import posix
import shutil
import sys
import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Any, TypeVar

from livehist.system.landlock import deny_destruction

T = TypeVar("T")

_WRITE_FLAGS = os.O_WRONLY | os.O_RDWR | os.O_TRUNC


def _is_below(path: str, directories: set[str]) -> bool:
    return any(path == directory or path.startswith(f"{directory}/") for directory in directories)


class FileProtection:
    """The child owns only `directory` and the paths that it creates. Create this before any thread is restricted."""

    def __init__(self, directory: str) -> None:
        self._directory, self._names = directory, map(str, itertools.count())
        self._own_paths, self._removed_paths = {directory}, set[str]()
        self._copy_by_path: dict[str, str] = {}
        self._pid, self._unrestricted_thread = os.getpid(), ThreadPoolExecutor(1)
        self._unrestricted_thread.submit(int).result()
        self._open_file, self._remove_tree = builtins.open, shutil.rmtree
        self._is_removing_own_tree = False

    def call_function(self, function: Callable[[], T]) -> T:
        """Landlock restricts only the calling thread, and what that starts."""
        self._install_patches()
        os.makedirs(temporary_directory := os.path.join(self._directory, ".temporary"), exist_ok=True)
        tempfile.gettempdir()
        os.putenv("TMPDIR", temporary_directory)  # Only for commands, such as a compiler.
        with suppress(OSError):  # The kernel lacks Landlock.
            deny_destruction(self._directory)
        return function()

    def _call_unrestricted(self, call: Callable[..., T], *arguments: Any, **keywords: Any) -> T:
        if os.getpid() != self._pid:  # A fork lacks the thread.
            return call(*arguments, **keywords)
        return self._unrestricted_thread.submit(call, *arguments, **keywords).result()

    def _install_patches(self) -> None:
        handler_by_name: dict[str, Callable[..., Any]] = {
            "open": self._open_descriptor,
            "mkdir": self._create_directory,
            "truncate": self._remove_path,
        }
        handler_by_name |= dict.fromkeys(["remove", "rmdir", "unlink"], self._remove_path)
        handler_by_name |= dict.fromkeys(["link", "symlink"], self._link_path)
        handler_by_name |= dict.fromkeys(["rename", "replace"], self._rename_path)
        for name, handler in handler_by_name.items():
            setattr(os, name, functools.partial(handler, functools.partial(self._call_unrestricted, getattr(os, name))))
        builtins.open = io.open = functools.partial(self._open_stream)
        for module_name, name in (("bz2", "_builtin_open"), ("tarfile", "bltn_open")):  # They hold the original.
            if module_name in sys.modules:
                setattr(sys.modules[module_name], name, builtins.open)
        for method in vars(tempfile._TemporaryFileCloser).values():  # type: ignore[attr-defined]
            if defaults := getattr(method, "__defaults__", None):  # They hold the original too.
                method.__defaults__ = tuple(os.unlink if item is posix.unlink else item for item in defaults)
        shutil.rmtree = self._remove_directory  # type: ignore[assignment]

    def _resolve_path(self, path: Any) -> str:
        """Resolve all links but the last component, as a removal does."""
        parent, name = os.path.split(os.path.abspath(os.fsdecode(path)))
        return os.path.join(os.path.realpath(parent), name)

    def _is_protected(self, path: str) -> bool:
        return os.path.lexists(path) and not _is_below(path, self._own_paths)

    def _redirect_path(self, file: Any, is_written: bool, keeps_content: bool) -> Any:
        if isinstance(file, int):
            return file
        path = os.path.realpath(os.fsdecode(file))
        if is_written and path not in self._copy_by_path:
            if not os.path.lexists(path):
                self._own_paths.add(path)
            elif self._is_protected(path) and os.path.isfile(path):
                copy_path = os.path.join(self._directory, f".copy{next(self._names)}")
                if keeps_content and not _is_below(path, self._removed_paths):
                    shutil.copyfile(path, copy_path)
                elif not _is_below(path, self._removed_paths):
                    self._open_file(copy_path, "w").close()
                self._copy_by_path[path] = copy_path
        return self._copy_by_path.get(path, file)

    def _open_stream(self, file: Any, mode: str = "r", *arguments: Any, **keywords: Any) -> Any:
        file = self._redirect_path(file, not set("wax+").isdisjoint(mode), keeps_content=set("wx").isdisjoint(mode))
        if "w" in mode and not keywords.get("opener"):  # An opener calls `os.open`.
            return self._call_unrestricted(self._open_file, file, mode, *arguments, **keywords)
        return self._open_file(file, mode, *arguments, **keywords)

    def _open_descriptor(
        self, call: Callable[..., int], path: Any, flags: int, *arguments: Any, **keywords: Any
    ) -> int:
        if keywords.get("dir_fd") is None:
            path = self._redirect_path(path, bool(flags & _WRITE_FLAGS), keeps_content=not flags & os.O_TRUNC)
        return call(path, flags, *arguments, **keywords)

    def _create_directory(self, call: Callable[..., None], path: Any, *arguments: Any, **keywords: Any) -> None:
        if not (self._is_protected(resolved := self._resolve_path(path)) and _is_below(resolved, self._removed_paths)):
            call(path, *arguments, **keywords)
            self._own_paths.add(resolved)

    def _link_path(self, call: Callable[..., None], src: Any, dst: Any, *arguments: Any, **keywords: Any) -> None:
        self._create_directory(functools.partial(call, src), dst, *arguments, **keywords)

    def _remove_path(self, call: Callable[..., None], path: Any, *arguments: Any, **keywords: Any) -> None:
        if self._is_removing_own_tree or isinstance(path, int):
            call(path, *arguments, **keywords)
        elif keywords.get("dir_fd") is None:
            if self._is_protected(resolved := self._resolve_path(path)):
                self._removed_paths.add(resolved)
            else:
                call(path, *arguments, **keywords)

    def _remove_directory(self, path: Any, *arguments: Any, **keywords: Any) -> None:
        if self._is_protected(resolved := self._resolve_path(path)):
            self._removed_paths.add(resolved)
            return
        self._is_removing_own_tree = True
        try:
            self._remove_tree(path, *arguments, **keywords)
        finally:
            self._is_removing_own_tree = False

    def _rename_path(self, call: Callable[..., None], src: Any, dst: Any, **keywords: Any) -> None:
        source, destination = self._resolve_path(src), self._resolve_path(dst)
        if self._is_protected(source):
            self._removed_paths.add(source)
        elif self._is_protected(destination):
            if os.path.isfile(source):
                shutil.copyfile(source, destination)  # It writes a copy.
                os.unlink(source)
        else:
            call(src, dst, **keywords)
            self._own_paths.add(destination)
