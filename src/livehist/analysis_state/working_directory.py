"""An executor's private working directory, which is deleted with it."""

import functools
import linecache
import os
import posix
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from livehist.model.failures import AnalysisRefusedError
from livehist.shipping.query_environment import MAX_TEXT_BYTES, QueryEnvironment

_MAX_LISTED_FILE_COUNT = 5
_PRIVATE_DEPTH = 4  # The ancestors of a working directory that belong to livehist. They include the shipped files.


def _iter_files(directory: str | Path) -> Iterator[tuple[str, int, int]]:
    """Yield the path, size and modification time of each regular file, without following symbolic links."""
    with posix.scandir(directory) as entries:  # `os.scandir` also lists withheld files.
        for entry in entries:
            if entry.is_dir(follow_symlinks=False):
                yield from _iter_files(entry.path)
            elif entry.is_file(follow_symlinks=False):
                yield entry.path, entry.stat().st_size, entry.stat().st_mtime_ns


def _link_entries(source: str, destination: str, links_packages: bool) -> Iterator[str]:
    """Link each file, since `os.walk` and `Path.rglob` would skip a linked directory. Yield the linked packages."""
    os.mkdir(destination)
    with posix.scandir(source) as entries:
        for entry in entries:
            path = f"{destination}/{entry.name}"
            if entry.is_dir() and not (links_packages and posix.access(f"{entry.path}/__init__.py", os.F_OK)):
                yield from _link_entries(entry.path, path, links_packages)
            else:
                os.symlink(entry.path, path)
                yield from [path] if entry.is_dir() else ()


def _is_bytecode_path(path: str) -> bool:
    """An import writes such a file beside a module that is not in a directory of the shipped modules."""
    return path.endswith(".pyc") and os.path.basename(os.path.dirname(path)) == "__pycache__"


class WorkingDirectory:
    """Creates `path`, with a symbolic link to each entry of `files_directory`."""

    def __init__(self, path: Path, files_directory: Path, environment: QueryEnvironment) -> None:
        self._package_links = list(_link_entries(str(files_directory), str(path), links_packages=True))
        self.path = path
        self.files_directory = files_directory
        self._roots = [f"{root}/" for item in (path, files_directory) for root in (item, item.resolve())]
        self._environment = environment
        self._output_prefixes: tuple[str, ...] = ()
        self._initial_files: set[tuple[str, int, int]] = set()

    def enter_directory(self) -> None:
        os.chdir(self.path)
        # numba caches the source of what it compiles by relative path, which `pdb` would look for in this directory.
        for name, entry in list(linecache.cache.items()):
            if len(entry) == 4 and entry[1] is not None and not os.path.isabs(entry[3]):
                del linecache.cache[name]

    def clear_subdirectory(self, name: str) -> None:
        """Create the directory `name`, or delete its files. An analysis may create its subdirectories only once."""
        self._output_prefixes = (os.path.join(os.path.normpath(name), ""),)
        directory = self.path / name
        if directory.resolve() != self.path.resolve() / name or (self.files_directory / name).exists():
            raise AnalysisRefusedError(f"its output_directory={name!r} is also the path of files that were shipped")
        directory.mkdir(parents=True, exist_ok=True)
        for path, _, _ in list(_iter_files(directory)):
            os.unlink(path)

    def accept_files(self) -> None:
        """Exempt the existing files from `check_files`: loading an analysis may unpack its inputs."""
        self._initial_files = set(_iter_files(self.path))

    def check_files(self) -> None:
        """Refuse a chunk that left files, which would reach the next chunk and never the client."""
        paths = sorted(path for path, _, _ in set(_iter_files(self.path)) - self._initial_files)
        if paths := [path for path in paths if not _is_bytecode_path(path)]:
            names = ", ".join(os.path.relpath(path, self.path) for path in paths[:_MAX_LISTED_FILE_COUNT])
            raise AnalysisRefusedError(
                f"it wrote {names} in its working directory, which is deleted with the query and never reaches the "
                "client. Return the data as an output, or submit with output_directory=. Create intermediate files "
                "with tempfile."
            )

    def iter_shipped_texts(self) -> Iterator[str]:
        """Yield the content of each shipped file that may be code or configuration."""
        for path, size, _ in _iter_files(self.files_directory):
            if size <= MAX_TEXT_BYTES and b"\0" not in (content := Path(path).read_bytes()):
                yield content.decode(errors="replace")

    @functools.cached_property
    def times_by_inode(self) -> dict[tuple[int, int], tuple[int, int]]:
        """The client's modification and change times of the shipped files, by their device and inode here."""
        times = self._environment.file_times
        statuses = {name: posix.stat(os.path.join(bytes(self.files_directory), name)) for name in times}
        return {(status.st_dev, status.st_ino): times[name] for name, status in statuses.items()}

    def expand_package_links(self) -> None:
        """A package may have thousands of files, so those are linked only once the analysis lists a directory."""
        while self._package_links:
            target = os.readlink(link := self._package_links.pop())
            os.unlink(link)
            list(_link_entries(target, link, links_packages=False))

    def list_withheld_names(self, directory: Any) -> list[str]:
        """Return the names in the client's counterpart of `directory` that were not shipped. Directories end in "/"."""
        prefix = None if isinstance(directory, bytes) else self._find_prefix(directory, self._roots)
        return [] if prefix is None else self._withheld_names_by_prefix.get(prefix, [])

    def create_withheld_directory(self, path: Any) -> bool:
        """Create the missing `path` if it is a withheld directory whose names are known. Return whether it did."""
        prefix = self._find_prefix(path, self._roots)
        if not prefix or prefix not in self._withheld_names_by_prefix:
            return False
        try:
            os.makedirs(path)
        except OSError:  # It is among the shipped files, which are read-only.
            return False
        return posix.access(path, os.F_OK)  # During an import, `os.mkdir` ignores that error.

    def find_withheld_path(self, missing_path: Any, is_named_by_user: Callable[[], bool]) -> str | None:
        """Return the path of the client's file or directory that `missing_path` refers to or may be in."""
        if (prefix := self._find_prefix(missing_path, self._roots)) is None:
            client_root = os.path.join(os.fsdecode(self._environment.client_directory), "")
            prefix = self._find_prefix(missing_path, [client_root] if client_root else [])
            if prefix is None:
                return path if (path := self._find_external_path(missing_path)) and is_named_by_user() else None
            if not prefix or posix.access(client_root + prefix.partition("/")[0], os.F_OK) or not is_named_by_user():
                return None
            if posix.access(self.files_directory / prefix, os.F_OK):
                return prefix[:-1]
        parent = ""
        for name in prefix.split("/")[:-1]:
            names, path = self._withheld_names_by_prefix.get(parent, []), parent + name
            parent = f"{path}/"
            is_last_known_level = parent == prefix or parent not in self._withheld_names_by_prefix
            if name in names or (f"{name}/" in names and is_last_known_level):
                return path
        return None

    def find_ambiguous_path(self, path: Any) -> str | None:
        """Return the client's file that `path` may stand for, if that is not the shipped file at `path`."""
        if not self._environment.ambiguous_paths or (prefix := self._find_prefix(path, self._roots)) is None:
            return None
        is_beside_module = self._find_prefix(path, self._roots[:2]) is None
        other_path = self._environment.ambiguous_paths.get(os.fsencode("./" * (not is_beside_module) + prefix[:-1]))
        return None if other_path is None else os.fsdecode(other_path)

    def is_private_ancestor(self, directory: Any) -> bool:
        """Return whether `directory` stands for one above the client's working directory or modules."""
        return (
            isinstance(directory, str | Path)
            and Path(directory).resolve() in self.path.resolve().parents[:_PRIVATE_DEPTH]
        )

    def _find_external_path(self, missing_path: Any) -> str | None:
        """Return `missing_path`, which is outside the working directory, if the client may have it."""
        if missing_path is None or isinstance(missing_path, int):
            return None
        path = Path(os.path.abspath(text := os.fsdecode(missing_path)))
        absent = next((item for item in (*reversed(path.parents), path) if not posix.access(item, os.F_OK)), path)
        leaves_working_directory = text.startswith("../") or self.is_private_ancestor(absent.parent)
        # An executor may have its own /tmp.
        is_listed = bytes(absent) in self._environment.client_paths and not absent.is_relative_to("/tmp")
        is_client_path = is_listed or self._is_in_client_home(path)
        return text if leaves_working_directory or is_client_path else None

    def _is_in_client_home(self, missing_path: Path) -> bool:
        """Return whether the client's home directory has the first part of `missing_path` that the worker's lacks."""
        if not self._environment.home_paths or not missing_path.is_relative_to(home := Path.home()):
            return False
        path = missing_path.relative_to(home)
        absent = next(
            (item for item in (*reversed(path.parents[:-1]), path) if not posix.access(home / item, os.F_OK)), path
        )
        return bytes(absent) in self._environment.home_paths

    @functools.cached_property
    def _withheld_names_by_prefix(self) -> dict[str, list[str]]:
        items = self._environment.withheld_paths.items()
        return {os.fsdecode(prefix): list(map(os.fsdecode, names)) for prefix, names in items}

    def _find_prefix(self, path: Any, roots: list[str]) -> str | None:
        """Return `path` relative to one of `roots`, with a final "/", unless it is in the output directory."""
        text = "" if path is None or isinstance(path, int) else os.path.join(os.path.abspath(os.fsdecode(path)), "")
        prefix = next((text.removeprefix(root) for root in roots if text.startswith(root)), None)
        return None if prefix is None or prefix.startswith(self._output_prefixes) else prefix
