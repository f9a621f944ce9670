"""Compilation of each numba function once per node and code version, with or without `cache=True`.

numba's own disk cache needs a source file, ignores the globals that it freezes into the machine code, and lets every
process that misses it compile. This module relies on numba's private attributes;
tests/unit/analysis_state/test_fresh_analysis.py covers them.
"""

import fcntl
import hashlib
import itertools
import os
import pickle
import secrets
import sys
import warnings
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, ClassVar

import awkward as ak
import numba
from numba.core import bytecode, caching, errors, registry, serialize, target_extension, utils
from numba.core.compiler_lock import global_compiler_lock
from numba.core.runtime.nrt import rtsys

from livehist.analysis_state.bounds_checks import needs_bounds_checks
from livehist.analysis_state.frozen_values import has_stale_helper, record_compilation
from livehist.compiled.program import Program
from livehist.shipping.local_modules import is_local_path
from livehist.shipping.numba_objects import index_registered_functions
from livehist.shipping.pickling import AnalysisPickler


class _DirectoryLocator(caching._CacheLocator):
    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._py_file = str(directory)

    def get_cache_path(self) -> str:
        return str(self._directory)

    def get_source_stamp(self) -> str:
        return self._directory.name

    get_disambiguator = get_source_stamp


def _open_cache(function: object, directory: Path) -> Any:
    """Return a cache that stores the overloads of `function`, and nothing else, in `directory`."""

    class Implementation(caching.CompileResultCacheImpl):
        def __init__(self, _: object) -> None:
            self._lineno, self._locator, self._filename_base = 0, _DirectoryLocator(directory), "overloads"

    class Cache(caching.Cache):
        _impl_class: Any = Implementation

        def _index_key(self, signature: object, codegen: Any) -> object:
            return signature, codegen.magic_tuple()

        def save_overload(self, signature: object, result: object) -> None:
            # The disk is full, or the result holds pointers or unpicklable types: other executors compile it too.
            with suppress(Exception), warnings.catch_warnings(action="ignore", category=errors.NumbaWarning):
                pickle.loads(serialize.dumps(signature))  # A jitclass that refers to itself would break the index.
                super().save_overload(signature, result)

    return Cache(function)


def _has_overload(cache: Any, signature: object) -> bool:
    return isinstance(cache, caching.Cache) and any(key[0] == signature for key in cache._cache_file._load_index())


def _open_installed_cache(function: object) -> Any:
    """Return the cache beside the source file of `function`. numba ignores it if its directory is read-only."""

    class Locator(caching.InTreeCacheLocator):
        def ensure_cache_path(self) -> None:
            pass

    class Implementation(caching.CompileResultCacheImpl):
        _locator_classes = [Locator]

    class Cache(caching.Cache):
        _impl_class: Any = Implementation

    return Cache(function)


class _CacheChain(caching.NullCache):
    """Loads from the first cache that has an overload, and saves to `writable`."""

    def __init__(self, read_only: Any, writable: Any) -> None:
        self._read_only, self._writable = read_only, writable

    @property
    def cache_path(self) -> Any:
        return self._writable.cache_path

    def load_overload(self, signature: object, context: object) -> Any:
        return self._read_only.load_overload(signature, context) or self._writable.load_overload(signature, context)

    def save_overload(self, signature: object, result: object) -> None:
        self._writable.save_overload(signature, result)


class _KernelCacheChain(_CacheChain):
    """Loads livehist's own kernels without numba's compiler, whose registries take 0.4 s and 70 MB to import."""

    def load_overload(self, signature: object, context: Any) -> Any:
        rtsys.initialize(context)
        for cache in (self._read_only, self._writable):
            with suppress(OSError):
                if isinstance(cache, caching.Cache) and (result := cache._load_overload(signature, context)):
                    return result
        return None


class SharingDispatcher(registry.CPUDispatcher):
    """The class of every `@numba.jit` function in the template and the executors."""

    cache_directory: ClassVar[Path | None] = None
    _cache: Any

    def __init__(self, *arguments: Any, **keywords: Any) -> None:
        super().__init__(*arguments, **keywords)
        if needs_bounds_checks(self.py_func, self.targetoptions):
            # A parallel loop would discard the IndexError, and gains nothing with one thread.
            self.targetoptions.update(boundscheck=True, parallel=False)

    def enable_caching(self) -> None:
        if is_local_path(self.py_func.__module__ or "", self.py_func.__code__.co_filename):
            return  # numba's key lacks the globals, which another query may have set differently.
        with suppress(RuntimeError):  # Neither the installation nor the home directory is writable.
            super().enable_caching()
        with suppress(RuntimeError):  # The function has no source file.
            chain_class = _KernelCacheChain if str(self.py_func.__module__).startswith("livehist.") else _CacheChain
            self._cache = chain_class(_open_installed_cache(self.py_func), self._cache)

    def compile(self, signature: Any) -> Any:
        directory = self.cache_directory
        if directory is None:
            return super().compile(signature)
        record_compilation(self.py_func)
        if global_compiler_lock.is_locked():  # A callee is linked into its caller, and cached with it.
            return self._compile_with_cache(signature, caching.NullCache())
        with global_compiler_lock, (directory / "lock").open("w") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            shared_cache = self._open_shared_cache(directory)
            if _has_overload(shared_cache, signature):  # Executors load in parallel.
                fcntl.flock(lock_file, fcntl.LOCK_UN)
            return self._compile_with_cache(signature, shared_cache)

    def _compile_with_cache(self, signature: Any, shared_cache: object) -> Any:
        own_cache = self._cache
        self._cache = _CacheChain(own_cache, shared_cache)
        try:
            return super().compile(signature)
        finally:
            self._cache = own_cache

    def _open_shared_cache(self, directory: Path) -> Any:
        if Path(self._cache.cache_path or "/").is_relative_to(directory):
            return self._cache
        try:
            if (program := Program(self.py_func)).has_extensions or has_stale_helper(program):
                return caching.NullCache()
            # A pickle has only the name of an importable function or module; the program's key has their values.
            parts = (self.py_func, program.key, self.locals, self.targetoptions)
            definition = AnalysisPickler().dump_bytes(parts)
        except Exception:
            return caching.NullCache()  # It refers to an object that cannot be hashed by value.
        return _open_cache(self.py_func, directory / hashlib.sha256(definition).hexdigest())


def install_dispatcher() -> None:
    """Make `numba.jit` create `SharingDispatcher` objects from now on."""
    target = target_extension.target_registry["cpu"]
    del target_extension.dispatcher_registry[target]
    target_extension.dispatcher_registry[target] = SharingDispatcher
    # numba assigns a function to this module if its own is absent, and imports the module when it loads the function.
    sys.modules[utils._dynamic_modname] = utils._dynamic_module
    # numba tries overloads in their order of registration, and its own `np.argmax` raises for an awkward array.
    ak.numba.register_and_check()


def verify_dispatcher() -> bool:
    return isinstance(numba.njit(lambda: None), SharingDispatcher)


def load_compiler() -> None:
    """Import what numba needs for any compilation."""
    registry.cpu_target.target_context.refresh()
    index_registered_functions()


@contextmanager
def cache_compilations(directory: Path) -> Iterator[bool]:
    """In a template, keep what libraries compile in `directory`. Yield whether that is writable."""
    with suppress(OSError):
        directory.mkdir(parents=True, exist_ok=True)
        (directory / "lock").touch()
        _share_compilations(directory)
    try:
        yield SharingDispatcher.cache_directory is not None
    finally:
        SharingDispatcher.cache_directory = None


def set_cache_directory(directory: Path) -> None:
    """Share this executor's compilations through `directory`."""
    os.environ["NUMBA_CACHE_DIR"] = numba.config.CACHE_DIR = str(directory)  # type: ignore[attr-defined]
    _share_compilations(directory)


def _share_compilations(directory: Path) -> None:
    SharingDispatcher.cache_directory = directory
    # Symbol names include this counter. If forked processes continued from one value, two closures of one function
    # could get the same symbol, and a process that loads both would call the wrong one.
    bytecode.FunctionIdentity._unique_ids = itertools.count(secrets.randbits(60))
