"""A node's built environments: for each lock, a virtual environment that falls back on the node's installation."""

import asyncio
import fcntl
import hashlib
import os
import shutil
import site
import sys
import sysconfig
import tempfile
import venv
from collections.abc import AsyncIterator, Iterator
from contextlib import ExitStack, asynccontextmanager, contextmanager, suppress
from pathlib import Path
from weakref import WeakValueDictionary

from livehist.environment.package_index import run_uv_pip
from livehist.errors import RequirementsError, UnavailableError
from livehist.model.queries import Lock
from livehist.system.disk_usage import measure_disk_usage
from livehist.system.durable_files import sync_tree
from livehist.tasks import run_with_background

FORMAT_VERSION = 1  # Part of each digest, so environments of another version are only evicted.
DEFAULT_ENVIRONMENT_CACHE_BYTES = 30 << 30
BUILD_TIMEOUT_SECONDS = 1800.0
SIZE_CHECK_INTERVAL_SECONDS = 2.0

_STAGING_PREFIX = "staging-"
_SIZE_FILE = "byte_count"  # Its modification time is that of the environment's last use.


def _list_installation_directories() -> list[str]:
    python_path = [os.path.abspath(path) for path in os.environ.get("PYTHONPATH", "").split(os.pathsep) if path]
    return [*python_path, *([site.getusersitepackages()] if site.ENABLE_USER_SITE else []), *site.getsitepackages()]


@contextmanager
def _try_lock_directory(path: Path, operation: int) -> Iterator[bool]:
    """Yield whether `path` exists and `flock` has locked it. A use takes a shared lock, a deletion an exclusive."""
    with ExitStack() as resources:
        try:
            resources.callback(os.close, descriptor := os.open(path, os.O_RDONLY))
            fcntl.flock(descriptor, operation | fcntl.LOCK_NB)
            is_locked = os.path.samestat(os.fstat(descriptor), path.stat())
        except (BlockingIOError, FileNotFoundError):
            is_locked = False
        yield is_locked


class EnvironmentStore:
    """Processes may share `directory`. Unused environments are deleted when the total exceeds `limit_bytes`."""

    def __init__(
        self, directory: Path, package_index: str | None = None, limit_bytes: int = DEFAULT_ENVIRONMENT_CACHE_BYTES
    ) -> None:
        self.directory = directory
        self._package_index = package_index
        self._limit_bytes = limit_bytes
        self._mutex_by_path: WeakValueDictionary[Path, asyncio.Lock] = WeakValueDictionary()

    @asynccontextmanager
    async def open_environment(self, lock: Lock) -> AsyncIterator[Path]:
        """Yield the prefix of the environment, built if necessary. Raises `UnavailableError` if this node cannot."""
        identity = FORMAT_VERSION, sys.executable, sys.version, _list_installation_directories(), lock
        path = self.directory / hashlib.sha256(repr(identity).encode()).hexdigest()
        with ExitStack() as locks:
            async with self._mutex_by_path.setdefault(path, asyncio.Lock()):
                while not locks.enter_context(_try_lock_directory(path, fcntl.LOCK_SH)):
                    await self._build_environment(lock, path)
            os.utime(path / _SIZE_FILE)
            yield path

    async def evict_environments(self) -> bool:
        """Delete the least recently used environments that are not open. Return whether the rest is within limit."""
        for path in list(self.directory.glob(f"{_STAGING_PREFIX}*")):  # Those of crashed processes are not locked.
            await self._delete_unused(path)
        entries = []
        for path in self.directory.glob(f"*/{_SIZE_FILE}"):
            with suppress(FileNotFoundError):
                entries.append((path.stat().st_mtime, path.parent, int(path.read_text())))
        total_bytes = sum(byte_count for *_, byte_count in entries)
        for _, path, byte_count in sorted(entries):
            if total_bytes > self._limit_bytes and await self._delete_unused(path):
                total_bytes -= byte_count
        return total_bytes <= self._limit_bytes

    async def _delete_unused(self, path: Path) -> bool:
        with _try_lock_directory(path, fcntl.LOCK_EX) as is_unused:
            if is_unused:
                async with self._create_staging_directory() as staging:
                    path.rename(staging / "evicted")
        return is_unused

    @asynccontextmanager
    async def _create_staging_directory(self) -> AsyncIterator[Path]:
        """Environments enter and leave the store by a rename, so a crash leaves no incomplete one."""
        self.directory.mkdir(parents=True, exist_ok=True)
        path = Path(tempfile.mkdtemp(prefix=_STAGING_PREFIX, dir=self.directory))
        with _try_lock_directory(path, fcntl.LOCK_SH):
            try:
                yield path
            finally:
                await asyncio.to_thread(shutil.rmtree, path, ignore_errors=True)

    async def _build_environment(self, lock: Lock, path: Path) -> None:
        async with self._create_staging_directory() as staging:
            prefix = staging / "prefix"
            try:
                async with asyncio.timeout(BUILD_TIMEOUT_SECONDS):
                    await run_with_background(self._install_wheels(lock, prefix), self._monitor_size(staging))
                (prefix / _SIZE_FILE).write_text(str(await self._check_size(prefix)))
                await asyncio.to_thread(sync_tree, prefix)
                if not path.exists():  # Another process may have built it too.
                    prefix.rename(path)
            except (RequirementsError, OSError) as error:
                reason = str(error) or f"it took more than {BUILD_TIMEOUT_SECONDS:g} s"
                raise UnavailableError(f"cannot build the environment: {reason}") from None

    async def _monitor_size(self, directory: Path) -> None:
        while True:
            await asyncio.sleep(SIZE_CHECK_INTERVAL_SECONDS)
            await self._check_size(directory)

    async def _check_size(self, directory: Path) -> int:
        if (byte_count := await asyncio.to_thread(measure_disk_usage, [directory], os.getpid())) > self._limit_bytes:
            raise RequirementsError(f"it exceeds the worker's environment_cache_bytes of {self._limit_bytes}")
        return byte_count

    async def _install_wheels(self, lock: Lock, prefix: Path) -> None:
        await asyncio.to_thread(venv.create, prefix, symlinks=True)
        # With --prefix, uv never starts the environment's interpreter, which would execute the packages' .pth files.
        options = [f"--prefix={prefix}", "--no-deps", "--require-hashes", "--compile-bytecode", "--link-mode=hardlink"]
        await run_uv_pip(prefix.parent, self._package_index, lock, "install", *options, "--requirements")
        packages = Path(sysconfig.get_path("purelib", "venv", {"base": prefix}))
        lines = [f"import site; site.addsitedir({path!a})\n" for path in _list_installation_directories()]
        (packages / "livehist-installation.pth").write_text("".join(lines))
