"""The files of a bundle. A repeated submission reads them again only if a file or directory has changed."""

import functools
import importlib.util
import marshal
import os
import sys
import threading
import time
from collections.abc import Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path, PurePosixPath
from typing import NamedTuple

from cachetools import LRUCache

from livehist.errors import InvalidRequestError
from livehist.shipping.local_modules import MIN_CACHED_AGE_SECONDS, ModuleCollector, compile_source, list_import_roots
from livehist.shipping.pieces import HASHING_THREAD_COUNT, MIN_PAYLOAD_BYTES, compute_digests, read_pieces

MAX_BUNDLE_BYTES = 2 << 30
MAX_BUNDLE_FILE_COUNT = 5000
# Beyond this, the binary files of a package are more likely events than tables.
MAX_BYTES_WITH_BINARY_FILES = 128 << 20
MIN_COMPILED_SOURCE_BYTES = 1 << 10  # Each executor would take about 0.8 ms to compile that.
_CHECKED_HASH_FLAGS = b"\3\0\0\0"
# In Python 3.11, versions after 2 depend on the reference counts of names, so equal sources could have different
# digests. The constant slices of Python 3.14 need version 5.
_MARSHAL_VERSION = 2 if marshal.version < 5 else marshal.version
MAX_SMALL_FILE_BYTES = 1 << 20
_CACHE_BYTES = 2 * MAX_BUNDLE_BYTES  # One submission can make two requests. Both caches share the contents.
_MAX_REQUEST_COUNT = 64
_ENTRY_BYTES = 4 << 10  # Per file.

Pieces = list[tuple[str, bytes]]  # Each with its SHA-256 digest.


class BundleRequest(NamedTuple):
    module_names: tuple[str, ...]
    forced_module_names: tuple[str, ...]
    data_paths: tuple[str, ...]


class BundleFiles(NamedTuple):
    """The dicts have the local path, content and pieces of each shipped file, by its relative path.

    Bytecode files have no local path. `contents` omits the data files above `MAX_SMALL_FILE_BYTES`.
    """

    collector: ModuleCollector
    paths: dict[str, Path]
    contents: dict[str, bytes]
    pieces: dict[str, Pieces]

    def compute_sizes(self) -> dict[str, int]:
        return {name: sum(len(piece) for _, piece in pieces) for name, pieces in self.pieces.items()}

    def list_digests(self) -> tuple[tuple[str, str], ...]:
        return tuple((name, digest) for name, pieces in self.pieces.items() for digest, _ in pieces)


class _Stamp(NamedTuple):
    inode: int = 0
    size: int = 0
    ctime_ns: int = 0


class _CacheEntry(NamedTuple):
    files: BundleFiles
    stamps: dict[str, _Stamp]
    module_files: dict[str, object]


def _count_bytes(pieces: Pieces) -> int:
    return _ENTRY_BYTES + sum(len(piece) for _, piece in pieces)


_cache = LRUCache[object, _CacheEntry](
    _CACHE_BYTES, lambda entry: _CACHE_BYTES // _MAX_REQUEST_COUNT + sum(map(_count_bytes, entry.files.pieces.values()))
)
_pieces_cache = LRUCache[tuple[str, _Stamp], Pieces](MAX_BUNDLE_BYTES + _ENTRY_BYTES, _count_bytes)
_cache_lock = threading.Lock()


def _read_stamp(path: str) -> _Stamp:
    try:
        status = os.stat(path)
    except OSError:
        return _Stamp()
    return _Stamp(status.st_ino, status.st_size, status.st_ctime_ns)


def _is_settled(stamp: _Stamp, started_at: float) -> bool:
    return stamp.ctime_ns < (started_at - MIN_CACHED_AGE_SECONDS) * 1e9


def _read_file(path: Path) -> Pieces:
    started_at, key = time.time(), (os.path.abspath(path), stamp := _read_stamp(str(path)))
    with _cache_lock:
        if (pieces := _pieces_cache.get(key)) is not None:
            return pieces
    contents = read_pieces(path)
    pieces = list(zip(compute_digests(contents), contents, strict=True))
    if _is_settled(stamp, started_at) and stamp == _read_stamp(str(path)):
        with _cache_lock:
            _pieces_cache[key] = pieces
    return pieces


def _get_module_files(names: Iterable[str]) -> dict[str, object]:
    return {name: getattr(sys.modules.get(name), "__file__", None) for name in names}


def _iter_destinations(path: Path, import_roots: Iterable[Path]) -> Iterator[Path]:
    """Yield the relative paths under which an analysis may look for `path`."""
    absolute_path = Path(os.path.abspath(path))
    for directory in (Path.cwd(), *import_roots):
        if absolute_path.is_relative_to(directory):
            yield absolute_path.relative_to(directory)
    if not absolute_path.is_relative_to(Path.cwd()):
        yield Path(absolute_path.name)


def _add_data_files(collector: ModuleCollector, files: Iterable[str]) -> dict[str, Path]:
    paths = dict(collector.paths)
    import_roots = list_import_roots(collector.paths)
    for given_path in (Path(file).expanduser() for file in files):
        members = list(collector.iter_directory_files(given_path)) if given_path.is_dir() else [given_path]
        for destination in _iter_destinations(given_path, import_roots):
            for member in members:
                relative_path = (destination / member.relative_to(given_path)).as_posix()
                if not (other := paths.setdefault(relative_path, member)).samefile(member):
                    raise InvalidRequestError(f"{other} and {member} would both be shipped as {relative_path}")
    return paths


def check_bundle_size(sizes: Mapping[str, int]) -> None:
    if (byte_count := sum(sizes.values())) > MAX_BUNDLE_BYTES:
        raise InvalidRequestError(
            f"the analysis and its files have {byte_count} bytes; the limit is {MAX_BUNDLE_BYTES}. "
            f"The largest part is {max(sizes, key=sizes.__getitem__)}"
        )


@functools.lru_cache(maxsize=1024)
def _compile_module(relative_path: str, source: bytes, source_path: Path) -> dict[str, bytes]:
    """Return the module's bytecode file by its path. Python uses it only if it has the hash of the source (PEP 552)."""
    if (code := compile_source(source, relative_path, source_path)) is None:
        return {}
    path = PurePosixPath(relative_path)
    bytecode_path = path.parent / f"__pycache__/{path.stem}.{sys.implementation.cache_tag}.pyc"
    header = importlib.util.MAGIC_NUMBER + _CHECKED_HASH_FLAGS + importlib.util.source_hash(source)
    return {str(bytecode_path): header + marshal.dumps(code, _MARSHAL_VERSION)}


def _read_files(request: BundleRequest) -> BundleFiles:
    collector = ModuleCollector()
    for name in request.forced_module_names:
        if not collector.force_module(name):
            raise InvalidRequestError(f"cannot ship module {name!r}: it has no Python source file on this machine")
    for name in request.module_names:
        collector.add_module(name)
    paths = _add_data_files(collector, request.data_paths)
    extended_paths = collector.binary_paths | paths
    byte_count = sum(path.stat().st_size for path in extended_paths.values())
    if len(extended_paths) <= MAX_BUNDLE_FILE_COUNT and byte_count <= MAX_BYTES_WITH_BINARY_FILES:
        paths = extended_paths
    if len(paths) > MAX_BUNDLE_FILE_COUNT:
        raise InvalidRequestError(f"the analysis has {len(paths)} files; the limit is {MAX_BUNDLE_FILE_COUNT}")
    check_bundle_size(sizes := {name: path.stat().st_size for name, path in paths.items()})
    large_paths = list({paths[name] for name, size in sizes.items() if size >= MIN_PAYLOAD_BYTES})
    with ThreadPoolExecutor(HASHING_THREAD_COUNT) as pool:
        pieces_by_path = dict(zip(large_paths, pool.map(_read_file, large_paths), strict=True))
    pieces = {name: pieces_by_path.get(path) or _read_file(path) for name, path in sorted(paths.items())}
    contents = {
        name: b"".join(piece for _, piece in items)
        for name, items in pieces.items()
        if name.endswith(".py") or len(items[0][1]) <= MAX_SMALL_FILE_BYTES
    }
    imported_paths = set(collector.find_module_paths(collector.root_names).values())
    for name, path in sorted(paths.items()):
        if path in imported_paths and len(contents[name]) >= MIN_COMPILED_SOURCE_BYTES:
            contents |= _compile_module(name, contents[name], path)
    pieces |= {
        name: [(compute_digests([contents[name]])[0], contents[name])] for name in contents if name not in pieces
    }
    return BundleFiles(collector, paths, contents, pieces)


def load_bundle_files(request: BundleRequest) -> BundleFiles:
    """Return the current files, which the caller must not modify. Unchanged ones cost one `stat` each."""
    key = request, os.getcwd(), tuple(sys.path)
    with _cache_lock:
        entry = _cache.get(key)
    if (
        entry is not None
        and entry.module_files == _get_module_files(entry.module_files)
        and all(_read_stamp(path) == stamp for path, stamp in entry.stamps.items())
    ):
        return entry.files
    started_at = time.time()
    try:
        files = _read_files(request)
    except OSError as error:
        raise InvalidRequestError(f"cannot ship {error.filename}: {error.strerror}") from error
    stamps = {path: _read_stamp(path) for path in map(str, {*files.paths.values(), *files.collector.searched_paths})}
    if all(_is_settled(stamp, started_at) for stamp in stamps.values()):
        with _cache_lock:
            _cache[key] = _CacheEntry(files, stamps, _get_module_files(files.collector.locations))
    return files
