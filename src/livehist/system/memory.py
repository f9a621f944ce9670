"""Memory figures of the machine, of this process's cgroups and of single processes. Reading them needs no privilege."""

import ctypes
import os
import re
from collections import defaultdict
from collections.abc import Collection, Iterator
from contextlib import suppress
from pathlib import Path, PurePosixPath
from typing import NamedTuple

from livehist.system.linux import HUGE_PAGE_BYTES, libc

SEGMENT_TABLE_PATH = "/proc/sysvipc/shm"

_MADV_COLLAPSE = 25
_FILLED_BLOCK_BYTES, _MAX_FILLED_BLOCK_COUNT = 32 << 10, 1024
_ANONYMOUS_MAPPING = re.compile(rb"^(\w+)-(\w+) rw-p \w+ 00:00 0 +(?:\[heap\])?$", re.MULTILINE)
_SHARED_MAPPING = re.compile(rb"^(\w+)-(\w+) .w.s \w+ \S+ (\d+) +(?:/dev/zero |/memfd:|\[anon_shmem:)", re.MULTILINE)
_FIELD = re.compile(rb"(\w+): +(\d+) kB")
_PROCESS_MEMORY = re.compile(rb"\nRssAnon:\s*(\d+).*?\nRssShmem:\s*(\d+).*?\nVmSwap:\s*(\d+)", re.DOTALL)


class _CgroupVersion(NamedTuple):
    limit_file: str
    usage_file: str
    page_cache_fields: tuple[str, str]


# /proc/self/cgroup names no controller for version 2.
_VERSION_BY_CONTROLLER = {
    "": _CgroupVersion("memory.max", "memory.current", ("active_file", "inactive_file")),
    "memory": _CgroupVersion(
        "memory.limit_in_bytes", "memory.usage_in_bytes", ("total_active_file", "total_inactive_file")
    ),
}


class _Cgroup(NamedTuple):
    directory: Path
    version: _CgroupVersion
    limit_bytes: int

    def measure_available_bytes(self) -> int:
        page_cache_bytes = _sum_fields(self.directory / "memory.stat", *self.version.page_cache_fields)
        return self.limit_bytes - int((self.directory / self.version.usage_file).read_bytes()) + page_cache_bytes


def _sum_fields(path: Path, *names: str) -> int:
    words = path.read_bytes().split()
    return sum(int(words[words.index(name.encode()) + 1]) for name in names)


def _iter_limited_cgroups(root: Path, machine_bytes: int) -> Iterator[_Cgroup]:
    for line in (root / "proc/self/cgroup").read_text().splitlines():
        _, controller, name = line.split(":", 2)
        if version := _VERSION_BY_CONTROLLER.get(controller):
            path = PurePosixPath(name).relative_to("/")
            for ancestor in (path, *path.parents):
                directory = root / "sys/fs/cgroup" / controller / ancestor
                with suppress(OSError, ValueError):  # A container hides the directory, or the limit is "max".
                    if (limit_bytes := int((directory / version.limit_file).read_bytes())) < machine_bytes:
                        yield _Cgroup(directory, version, limit_bytes)


class SystemMemory:
    """The memory that the machine and the cgroups of this process allow. `root` contains proc/ and sys/."""

    def __init__(self, root: Path = Path("/")) -> None:
        self._meminfo_path = root / "proc/meminfo"
        machine_bytes = _sum_fields(self._meminfo_path, "MemTotal:") << 10
        self._cgroups = list(_iter_limited_cgroups(root, machine_bytes))
        self.total_bytes = min((cgroup.limit_bytes for cgroup in self._cgroups), default=machine_bytes)
        self._available_bytes = self.total_bytes

    def measure_available_bytes(self) -> int:
        """Return what can still be allocated, counting the page cache as available."""
        with suppress(OSError):  # Without a free descriptor, the last figure stands.
            machine_bytes = _sum_fields(self._meminfo_path, "MemAvailable:") << 10
            self._available_bytes = min([machine_bytes, *(item.measure_available_bytes() for item in self._cgroups)])
        return self._available_bytes


class ProcessMemory(NamedTuple):
    """Memory that the kernel cannot drop. `anonymous_bytes` includes swap, and pages shared with a forked parent."""

    anonymous_bytes: int = 0
    shared_bytes: int = 0


def measure_process_memory(pid: int) -> ProcessMemory | None:
    """Return zeros for an ended process; None while the kernel frees its memory, or if no descriptor is free."""
    try:
        with open(f"/proc/{pid}/status", "rb", 0) as file:
            status = file.read()
    except (FileNotFoundError, ProcessLookupError):
        return ProcessMemory()
    except OSError:
        return None
    if match := _PROCESS_MEMORY.search(status):
        anonymous_bytes, shared_bytes, swap_bytes = (int(value) << 10 for value in match.groups())
        return ProcessMemory(anonymous_bytes + swap_bytes, shared_bytes)
    return ProcessMemory() if b"\nState:\tZ" in status else None


def _read_process_file(pid: int, name: str) -> bytes:
    """Return nothing if the process has ended or no descriptor is free. Raises `PermissionError`."""
    try:
        return Path(f"/proc/{pid}/{name}").read_bytes()
    except PermissionError:
        raise
    except OSError:
        return b""


class _AnonymousMemory(NamedTuple):
    private_bytes: int
    proportional_bytes: int  # Each page is divided among the processes that map it.
    total_bytes: int


def _measure_anonymous_memory(pid: int) -> _AnonymousMemory:
    try:
        sizes = {name: int(value) << 10 for name, value in _FIELD.findall(_read_process_file(pid, "smaps_rollup"))}
    except PermissionError:  # It is untraceable, so all its pages count as private.
        total_bytes = (measure_process_memory(pid) or ProcessMemory()).anonymous_bytes
        return _AnonymousMemory(total_bytes, total_bytes, total_bytes)
    private_bytes = sizes.get(b"Private_Dirty", 0)
    proportional_bytes = sizes.get(b"Pss_Anon", private_bytes)  # Linux 5.3 added it.
    return _AnonymousMemory(min(private_bytes, proportional_bytes), proportional_bytes, sizes.get(b"Anonymous", 0))


def measure_descendant_bytes(pid: int, descendant_pids: Collection[int]) -> int:
    """Return the resident anonymous memory that `descendant_pids` hold beyond that of `pid`. Slow.

    The private sum omits pages that descendants share with each other, and the proportional sum a part of those that
    `pid` shares with its parent.
    """
    if not descendant_pids:
        return 0
    ancestor, *descendants = map(_measure_anonymous_memory, (pid, *descendant_pids))
    proportional_bytes = sum(item.proportional_bytes for item in (ancestor, *descendants)) - ancestor.total_bytes
    return max(proportional_bytes, sum(item.private_bytes for item in descendants))


def measure_shared_mappings(pid: int) -> dict[int, int]:
    """Return the size by inode of the writable mappings of anonymous shared memory and memory files.

    Such memory keeps its pages whether or not a process has them in its page table, so only the size bounds it.
    """
    try:
        mappings = _SHARED_MAPPING.findall(_read_process_file(pid, "maps"))
    except PermissionError:  # It is untraceable, so all its shared pages count, under a key that is no inode.
        return {-pid: (measure_process_memory(pid) or ProcessMemory()).shared_bytes}
    size_by_inode: dict[int, int] = defaultdict(int)
    for start, stop, inode in mappings:
        size_by_inode[int(inode)] += int(stop, 16) - int(start, 16)
    return size_by_inode


def measure_segment_bytes(table_descriptor: int) -> tuple[int, int]:
    """Return the attached and detached System V memory of the IPC namespace that opened `SEGMENT_TABLE_PATH`."""
    with open(table_descriptor, "rb", 0, closefd=False) as file:
        file.seek(0)
        rows = [line.split() for line in file.read().splitlines()[1:]]
    byte_counts = [0, 0]
    for _key, _id, _mode, _size, _creator, _last_user, attach_count, *_, resident_bytes, swap_bytes in rows:
        byte_counts[attach_count == b"0"] += int(resident_bytes) + int(swap_bytes)
    return byte_counts[0], byte_counts[1]


def list_pids_by_group() -> defaultdict[int, list[int]]:
    """Return the members of each process group, without its leader."""
    pids_by_group = defaultdict(list)
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with suppress(OSError):
            if (group := os.getpgid(pid)) != pid:
                pids_by_group[group].append(pid)
    return pids_by_group


def collapse_into_huge_pages() -> None:
    """Move this process's anonymous memory into huge pages, which its forks share with one page table entry each."""
    for start, stop in _ANONYMOUS_MAPPING.findall(Path("/proc/self/maps").read_bytes()):
        for index in range(-(-int(start, 16) // HUGE_PAGE_BYTES), int(stop, 16) // HUGE_PAGE_BYTES):
            # One call for the whole mapping would stop at its first empty page. Before Linux 6.1, every call fails.
            libc.madvise(ctypes.c_void_p(index * HUGE_PAGE_BYTES), HUGE_PAGE_BYTES, _MADV_COLLAPSE)


def fill_heap() -> None:
    """Leak the heap's free blocks up to the next huge page, without touching them.

    A fork's arrays then start in a new huge page, instead of copying small pages of this process one fault at a time.
    """
    malloc, sbrk = (ctypes.CFUNCTYPE(ctypes.c_size_t, ctypes.c_size_t)((name, libc)) for name in ("malloc", "sbrk"))
    end = -(-sbrk(0) // HUGE_PAGE_BYTES) * HUGE_PAGE_BYTES
    for _ in range(_MAX_FILLED_BLOCK_COUNT):
        if malloc(_FILLED_BLOCK_BYTES) + 2 * _FILLED_BLOCK_BYTES > end:
            break
