"""Discovery of the modules that an analysis imports and that workers do not have."""

import functools
import importlib.util
import inspect
import marshal
import os
import re
import struct
import sys
import sysconfig
from collections.abc import Iterator, Mapping
from contextlib import suppress
from pathlib import Path
from types import CodeType, ModuleType
from typing import NamedTuple

from livehist.shipping.bytecode import iter_code_objects, iter_imports, list_instructions

_STANDARD_LIBRARY = os.path.join(sysconfig.get_path("stdlib"), "")
_INSTALLATION_DIRECTORY_NAMES = frozenset({"site-packages", "dist-packages"})
_PACKAGE_DATA_SUFFIXES = (".csv", ".json", ".json.gz", ".npy", ".npz", ".toml", ".txt", ".txt.gz", ".yaml", ".yml")
_BINARY_DATA_SUFFIXES = (".bin", ".coffea", ".onnx", ".pkl", ".pkl.gz", ".root", ".ubj", ".xml")
_IMPORT_STATEMENT = re.compile(r"\bfrom\s+(\w+)|(?:^|[:;\ufeff])\s*import\s([^;]+)")
MAX_PACKAGE_DATA_FILE_BYTES = 8 << 20
# A second write within the resolution of a file system's timestamps would leave them unchanged.
MIN_CACHED_AGE_SECONDS = 3.0


def is_local_path(module_name: str, path: str) -> bool:
    """Return whether the module at `path` is the user's own, rather than part of the Python installation."""
    return not (
        module_name.partition(".")[0] == "livehist"
        or path.startswith((_STANDARD_LIBRARY, "<frozen "))
        or not _INSTALLATION_DIRECTORY_NAMES.isdisjoint(path.split(os.sep))
    )


def is_local_module(module: str | ModuleType) -> bool:
    """Return whether a module, or the imported one of that name, is from a file of the user's own."""
    members = getattr(sys.modules.get(module) if isinstance(module, str) else module, "__dict__", {})
    return bool(path := members.get("__file__")) and is_local_path(str(members.get("__name__")), str(path))


@functools.cache
def has_shared_libraries(package_name: str) -> bool:
    """Return whether an imported package has compiled code, which it may load only at its first use, as ROOT does."""
    directories = inspect.getattr_static(sys.modules[package_name], "__path__", ())
    return any(name.endswith(".so") for path in directories for _, _, names in os.walk(path) for name in names)


class _Source(NamedTuple):
    content: bytes
    relative_path: str
    path: Path


class _SourceSummary(NamedTuple):
    """A module's imports, and the names that it reads."""

    imports: list[str]
    top_level_imports: list[str]
    top_level_names: frozenset[str]
    names: frozenset[str]


def _load_bytecode(path: Path, source: bytes) -> CodeType | None:
    """Return the code in Python's own cache. Its header has only whole seconds, so it must also be the newer file."""
    with suppress(EOFError, OSError, ValueError):
        bytecode_path, status = Path(importlib.util.cache_from_source(path, optimization="")), path.stat()
        header = importlib.util.MAGIC_NUMBER + struct.pack("<3I", 0, int(status.st_mtime) & 0xFFFFFFFF, len(source))
        changed_at = max(status.st_ctime, path.lstat().st_ctime)  # A symbolic link may have a new target.
        if bytecode_path.stat().st_mtime > changed_at + MIN_CACHED_AGE_SECONDS:
            content = bytecode_path.read_bytes()
            return marshal.loads(content[len(header) :]) if content.startswith(header) else None
    return None


def _set_filename(code: CodeType, filename: str) -> CodeType:
    constants = tuple(_set_filename(item, filename) if type(item) is CodeType else item for item in code.co_consts)
    return code.replace(co_filename=filename, co_consts=constants)


@functools.lru_cache(maxsize=1024)
def compile_source(source: bytes, relative_path: str, path: Path) -> CodeType | None:
    """Return None for an invalid file. The executor reports its error if the analysis imports it."""
    try:
        code = _load_bytecode(path, source) or compile(source, relative_path, "exec", dont_inherit=True, optimize=0)
    except (SyntaxError, ValueError):
        return None
    return _set_filename(code, relative_path)


@functools.lru_cache(maxsize=4096)
def _analyze_source(source: bytes, relative_path: str, path: Path) -> _SourceSummary:
    if (code := compile_source(source, relative_path, path)) is None:
        return _SourceSummary([], [], frozenset(), frozenset())
    package = relative_path.rpartition("/")[0].replace("/", ".")
    instructions = list_instructions(code)
    unread = {item.argval for item in instructions if item.opname in ("STORE_GLOBAL", "STORE_NAME")}
    unread -= {item.argval for item in instructions if item.opname in ("LOAD_GLOBAL", "LOAD_NAME")}
    read_names = frozenset(code.co_names) - unread
    all_names = read_names.union(*(item.co_names for item in iter_code_objects(code) if item is not code))
    imports, top_level_imports = (list(iter_imports(code, package, is_recursive)) for is_recursive in (True, False))
    return _SourceSummary(imports, top_level_imports, read_names, all_names)


def _iter_imported_packages(source: bytes) -> Iterator[str]:
    """Yield a superset of the top-level names that `source` imports, in a fiftieth of the time of compiling it."""
    for line in source.replace(b"\\\r\n", b" ").replace(b"\\\n", b" ").splitlines():
        for package, names in _IMPORT_STATEMENT.findall(line.decode(errors="replace")) if b"import" in line else ():
            yield from [package] if package else re.findall(r"(?:^|,)\s*(\w+)", names)


def get_module_name(relative_path: str) -> str:
    return relative_path.removesuffix(".py").removesuffix("/__init__").replace("/", ".")


def list_import_roots(module_paths: Mapping[str, Path]) -> set[Path]:
    items = module_paths.items()
    return {Path(*parts) for parts in {path.parts[: -1 - relative_path.count("/")] for relative_path, path in items}}


def _locate_top_level(name: str) -> tuple[str | None, list[str]]:
    """Return the file and the search path of a top-level module, without importing it."""
    if (module := sys.modules.get(name)) is not None:
        return inspect.getattr_static(module, "__file__", None), list(inspect.getattr_static(module, "__path__", []))
    if not name or (specification := importlib.util.find_spec(name)) is None:
        return None, []
    path = specification.origin if specification.has_location else None
    return path, list(specification.submodule_search_locations or [])


class ModuleCollector:
    """Follows imports from the given modules. A regular package is taken whole, with its small data files.

    `paths` maps each file's path on the executor's `sys.path` to its local path. It also depends on `searched_paths`,
    and on the `locations` of top-level modules.
    """

    def __init__(self) -> None:
        self.paths: dict[str, Path] = {}
        self.binary_paths: dict[str, Path] = {}  # Like `paths`, for the models and tables that are shipped if they fit.
        self.searched_paths: set[Path] = set()
        self.locations: dict[str, tuple[str | None, list[str]]] = {}
        self.root_names: list[str] = []
        self.sources: dict[str, _Source] = {}  # By module.
        self._installed_names: set[str] = set()
        self._visited_names = {"", "__main__"}
        self._pending_names: list[str] = []

    def add_module(self, name: str) -> None:
        self.root_names.append(name)
        self._pending_names.append(name)
        while self._pending_names:
            if (name := self._pending_names.pop()) not in self._visited_names:
                self._visited_names.add(name)
                self._visit_module(name, is_forced=False)
                self._pending_names += self._list_dependencies(name)

    def get_summary(self, name: str) -> _SourceSummary:
        """It is computed on demand, since an analysis may import few modules of a large package."""
        return _analyze_source(*self.sources[name])

    def _list_dependencies(self, name: str) -> list[str]:
        return [name.rpartition(".")[0], *(self.get_summary(name).imports if name in self.sources else ())]

    def force_module(self, name: str) -> bool:
        """Add a module even if it is installed on this machine. Return whether it has Python source files."""
        self._visit_module(name, is_forced=True)
        self.add_module(name)
        prefix = name.replace(".", "/")
        return any(path == f"{prefix}.py" or path.startswith(f"{prefix}/") for path in self.paths)

    def list_reachable_names(self, module_names: list[str]) -> set[str]:
        """Return `module_names` and what they may import, ignoring unused members of local packages."""
        names, pending_names = {""}, list(module_names)
        while pending_names:
            if (name := pending_names.pop()) not in names:
                names.add(name)
                pending_names += self._list_dependencies(name)
        return names

    def find_module_paths(self, module_names: list[str]) -> dict[str, Path]:
        """Return the file of each shipped module among `module_names` and what they may import."""
        names = self.list_reachable_names(module_names)
        return {name: source.path for name, source in self.sources.items() if name in names}

    def sort_cycles(self, module_names: list[str]) -> list[str]:
        """`module_names` are in the order in which their imports ended. Put the first to start in each cycle first.

        A module that ended before one that its top level imports has run inside the import of that one.
        """
        index_by_name, ordered_names = {name: index for index, name in enumerate(module_names)}, dict[str, None]()
        for name in module_names:
            imported_names = [name]
            for member in imported_names:  # Grows by what they import.
                imports = dict.fromkeys(self.get_summary(member).top_level_imports)
                imported_names += [item for item in imports if item in index_by_name and item not in imported_names]
            ordered_names |= dict.fromkeys([max(imported_names, key=index_by_name.__getitem__), name])
        return list(ordered_names)

    def list_libraries(self) -> list[str]:
        return sorted(self.list_reachable_names(self.root_names) & self._installed_names)

    def list_member_libraries(self) -> list[str]:
        """Like `list_libraries`, with those that a dynamically imported member of a package may import."""
        names = {name for source in self.sources.values() for name in _iter_imported_packages(source.content)}
        names -= {name.partition(".")[0] for name in self.sources}
        return sorted({*self.list_libraries(), *(name for name in names if not is_local_module(name))})

    def iter_directory_files(self, directory: Path) -> Iterator[Path]:
        """Yield the files below `directory`, except hidden files and bytecode."""
        self.searched_paths.add(directory)
        for entry in sorted(os.scandir(directory), key=lambda entry: entry.name):
            path = directory / entry.name
            if entry.name.startswith(".") or entry.name == "__pycache__":
                continue
            if entry.is_file():
                yield path
            elif entry.is_dir() and not (entry.is_symlink() and directory.resolve().is_relative_to(path.resolve())):
                yield from self.iter_directory_files(path)

    def _locate_package(self, name: str) -> tuple[str | None, list[str]]:
        if name not in self.locations:
            path, directories = self.locations[name] = _locate_top_level(name)
            if name not in sys.modules or (path is None and directories):
                self.searched_paths.update(map(Path, sys.path))
        return self.locations[name]

    def _is_local_package(self, name: str) -> bool:
        path, directories = self._locate_package(name)
        return any(is_local_path(name, item) for item in filter(None, [path, *directories]))

    def _visit_module(self, name: str, *, is_forced: bool) -> None:
        top_level, *parts = name.split(".")
        path, directories = self._locate_package(top_level)
        is_absent = path is None and not directories and top_level not in ("", *sys.builtin_module_names)
        directories = [directory for directory in directories if is_forced or is_local_path(name, directory)]
        if is_absent or not (path is None or is_forced or is_local_path(name, path)):  # Workers may have an absent one.
            self._installed_names.update([top_level, ".".join([top_level, *parts[:1]])])
        elif path is None:
            for directory in directories:
                self._visit_namespace_package(Path(directory), top_level, parts, is_forced=is_forced)
        elif directories:
            self._add_package(Path(path).parent, top_level)
        elif path.endswith(".py"):
            self._add_file(Path(path), f"{top_level}.py")

    def _visit_namespace_package(self, directory: Path, prefix: str, parts: list[str], *, is_forced: bool) -> None:
        """Any directory on `sys.path` can be imported, so only the named members of such a package are taken."""
        self.searched_paths.add(directory)
        if (directory / "__init__.py").is_file() or (is_forced and not parts and directory.is_dir()):
            self._add_package(directory, prefix)
        elif parts and (path := directory / f"{parts[0]}.py").is_file():
            self._add_file(path, f"{prefix}/{path.name}")
        elif parts:
            self._visit_namespace_package(directory / parts[0], f"{prefix}/{parts[0]}", parts[1:], is_forced=is_forced)

    def _add_package(self, directory: Path, prefix: str) -> None:
        if f"{prefix}/__init__.py" in self.paths:
            return
        for path in self.iter_directory_files(directory):
            if path.name.endswith((".py", *_PACKAGE_DATA_SUFFIXES, *_BINARY_DATA_SUFFIXES)):
                self.searched_paths.add(path)
                if path.suffix == ".py" or path.stat().st_size <= MAX_PACKAGE_DATA_FILE_BYTES:
                    self._add_file(path, f"{prefix}/{path.relative_to(directory).as_posix()}")

    def _add_file(self, path: Path, relative_path: str) -> None:
        if relative_path not in self.paths and path.suffix == ".py":
            name, content = get_module_name(relative_path), path.read_bytes()
            self.sources[name], package = _Source(content, relative_path, path.absolute()), name.partition(".")[0]
            is_whole = self.locations[package][0] is not None  # Unlike a namespace package.
            # A member that nothing imports by name may be imported dynamically, and then needs its own imports.
            if not is_whole:
                self._pending_names += self.get_summary(name).imports
            elif any(map(self._is_local_package, set(_iter_imported_packages(content)) - {package})):
                imports = self.get_summary(name).imports  # The other members pass through this method themselves.
                self._pending_names += [item for item in imports if item.partition(".")[0] != package]
        paths = self.binary_paths if path.name.endswith(_BINARY_DATA_SUFFIXES) else self.paths
        paths[relative_path] = path.absolute()
