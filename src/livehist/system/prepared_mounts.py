"""A mount namespace that a spare executor fills before it has code. See journal/query-latency.md.

All mounts of a machine take one kernel lock, so the executors of a query would otherwise wait for each other.
"""

import os
import select
import struct
from collections.abc import Container, Mapping
from contextlib import ExitStack
from pathlib import Path

from livehist.system.access_rules import Access, Rules, list_installation_paths
from livehist.system.linux import call_libc
from livehist.system.mounts import bind_descriptor, enter_namespaces, get_user_namespace, mount_ruled_paths

_OPENAT2, _RESOLVE_IN_ROOT = 437, 0x10
_OPEN_OPTIONS = struct.pack("=3Q", os.O_PATH | os.O_CLOEXEC, 0, _RESOLVE_IN_ROOT)


def _identify_file(root_descriptor: int, path: str) -> tuple[int, int] | None:
    """Return the device and inode that `path` has in the mount namespace of `root_descriptor`."""
    try:
        arguments = root_descriptor, os.fsencode(path), _OPEN_OPTIONS, len(_OPEN_OPTIONS)
        descriptor = call_libc("syscall", _OPENAT2, *arguments)
    except OSError:
        return None
    try:
        status = os.fstat(descriptor)
        return status.st_dev, status.st_ino
    except OSError:
        return None
    finally:
        os.close(descriptor)


def can_prepare_mounts() -> bool:
    """Return whether the kernel permits `openat2`, which Linux 5.6 added."""
    descriptor = os.open("/", os.O_PATH)
    try:
        return _identify_file(descriptor, "/") is not None
    finally:
        os.close(descriptor)


class PreparedMounts:
    """Moves this process to a namespace with the mounts of `rules`. `isolate_process` must complete it.

    `code_root` is one of `hidden_paths`. Until `expose_paths`, the process has descriptors that bypass the rules.
    """

    def __init__(
        self, hidden_paths: list[str], readable_paths: list[str], renewed_paths: Container[str], code_root: str
    ) -> None:
        self.original_user_namespace = get_user_namespace()
        self._hidden_paths, self._code_root = hidden_paths, code_root
        self._descriptors, self._mount_tables = ExitStack(), select.poll()
        self._host_root = self._open_path("/", os.O_PATH)
        self._watch_mount_table()
        paths = {os.path.abspath(path) for path in (*hidden_paths, *readable_paths, *list_installation_paths())}
        self._identities = {path: _identify_file(self._host_root, path) for path in paths}
        self.rules = Rules(hidden_paths, readable_paths, [], renewed_paths)
        enter_namespaces()
        self._code_descriptor = self._open_path(code_root, os.O_PATH)
        mount_ruled_paths(self.rules)
        self._watch_mount_table()  # Deleting a hidden path removes its mount, and a new one may reuse its inode.

    def wait_until_readable(self, descriptor: int) -> bool:
        """Return False as soon as a mount changes, since this namespace may keep an unmounted file system in use."""
        self._mount_tables.register(descriptor, select.POLLIN)
        ready_descriptors = [item for item, _ in self._mount_tables.poll()]
        self._mount_tables.unregister(descriptor)
        return ready_descriptors == [descriptor]

    def is_current(self, hidden_paths: list[str]) -> bool:
        """Return whether a new namespace for `hidden_paths` would get the same mounts."""
        return (
            hidden_paths == self._hidden_paths
            and all(_identify_file(self._host_root, path) == item for path, item in self._identities.items())
            and not self._mount_tables.poll(0)
        )

    def locate_path(self, path: str | Path) -> Path:
        """Return a path through which `path`, which is below `code_root`, is accessible until `expose_paths`."""
        return Path(f"/proc/self/fd/{self._code_descriptor}", Path(path).relative_to(self._code_root))

    def expose_paths(self, access_by_path: Mapping[Path, Access]) -> None:
        """Add rules for those of these real paths below `code_root` that exist. Ancestors must be first."""
        with self._descriptors:
            for path, access in access_by_path.items():
                if (source := self.locate_path(path)).exists():
                    bind_descriptor(os.open(source, os.O_PATH), path)
                    self.rules.access_by_path[path] = access

    def _open_path(self, path: str, flags: int) -> int:
        self._descriptors.callback(os.close, descriptor := os.open(path, flags))
        return descriptor

    def _watch_mount_table(self) -> None:
        self._mount_tables.register(self._open_path("/proc/self/mountinfo", os.O_RDONLY), select.POLLPRI)
