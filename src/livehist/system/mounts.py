"""Enforcement of access rules in a new mount namespace."""

import glob
import os
import stat
import struct
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from livehist.system.access_rules import SHARED_MEMORY_DIRECTORY, Access, Rules
from livehist.system.linux import call_libc
from livehist.system.mount_table import read_mount_options

_CLONE_NEWNS, _CLONE_NEWIPC, _CLONE_NEWUSER = 0x20000, 0x8000000, 0x10000000
_MS_RDONLY, _MS_REMOUNT, _MS_BIND, _MS_REC, _MS_SLAVE = 1, 32, 1 << 12, 1 << 14, 1 << 19
_MOUNT_SETATTR, _AT_FDCWD, _AT_RECURSIVE = 442, -100, 0x8000
_LOCKED_FLAG_BY_OPTION = {"nosuid": 2, "nodev": 4, "noexec": 8}  # A user namespace may not clear these.
_DEVICE_PATTERNS = ("full", "null", "nvidia*", "random", "urandom", "zero")
_TARGET_BY_DEVICE_LINK = {"fd": "/proc/self/fd", "stdin": "fd/0", "stdout": "fd/1", "stderr": "fd/2"}
_TEMPORARY_DIRECTORY, _HOST_TEMPORARY_DIRECTORY = Path("/tmp"), Path("/dev/host/tmp")

# Those that a confined process may use. They exclude disks and terminals.
DEVICES = [Path(path) for pattern in _DEVICE_PATTERNS for path in glob.glob(f"/dev/{pattern}")]


def _mount(source: str, target: Path, flags: int, file_system: str = "none", options: bytes | None = None) -> None:
    call_libc("mount", os.fsencode(source), bytes(target), file_system.encode(), flags, options)


def _enter_namespaces() -> None:
    user_id, group_id = os.geteuid(), os.getegid()
    try:
        call_libc("unshare", _CLONE_NEWNS | _CLONE_NEWIPC)
    except PermissionError:
        call_libc("unshare", _CLONE_NEWUSER | _CLONE_NEWNS | _CLONE_NEWIPC)
        Path("/proc/self/setgroups").write_text("deny")
        Path("/proc/self/uid_map").write_text(f"{user_id} {user_id} 1")
        Path("/proc/self/gid_map").write_text(f"{group_id} {group_id} 1")
    _mount("none", Path("/"), _MS_REC | _MS_SLAVE)


def _bind_descriptor(descriptor: int, target: Path) -> None:
    source = f"/proc/self/fd/{descriptor}"
    if not target.exists():
        target.parent.mkdir(parents=True, exist_ok=True)
        (target.mkdir if os.path.isdir(source) else target.touch)()
    _mount(source, target, _MS_BIND | _MS_REC)
    os.close(descriptor)


def _set_read_only(path: Path, is_read_only: bool, flags: int = 0) -> None:
    attributes = struct.pack("=4Q", is_read_only, not is_read_only, 0, 0)  # The bit of MOUNT_ATTR_RDONLY is 1.
    call_libc("syscall", _MOUNT_SETATTR, _AT_FDCWD, bytes(path), flags, attributes, len(attributes))


def _make_mounts_read_only(excluded_paths: set[Path]) -> None:
    """All mounts of a machine take one kernel lock, so this makes one call instead of one per mount."""
    writable_paths = [path for path in excluded_paths if path.exists() and not os.statvfs(path).f_flag & os.ST_RDONLY]
    try:
        _set_read_only(Path("/"), True, _AT_RECURSIVE)
    except OSError:  # Linux 5.12 added this call.
        _remount_read_only(excluded_paths)
        return
    for path in writable_paths:
        with suppress(OSError):  # It is no mount point in this namespace.
            _set_read_only(path, False)


def _remount_read_only(excluded_paths: set[Path]) -> None:
    for path, options in read_mount_options().items():
        if path not in excluded_paths:
            locked_flags = sum(_LOCKED_FLAG_BY_OPTION.get(option, 0) for option in options.split(","))
            try:
                _mount("none", path, _MS_REMOUNT | _MS_BIND | _MS_RDONLY | locked_flags)
            except OSError:
                if os.path.ismount(path):  # Otherwise it is inaccessible, or another mount covers it.
                    raise


def _mount_private_temporary_directory(rules: Rules) -> None:
    """Make /tmp an overlay whose changes are stored with the shared memory.

    Its existing directories become links to the host's, which keep their rules and show other processes' changes.
    """
    upper, work, shared_memory = (SHARED_MEMORY_DIRECTORY / name for name in ("upper", "work", "shm"))
    for path in list(SHARED_MEMORY_DIRECTORY.iterdir()):  # Paths that `rules` expose there must stay visible.
        _bind_descriptor(os.open(path, os.O_PATH), shared_memory / path.name)
    for path in (upper, work, shared_memory, _HOST_TEMPORARY_DIRECTORY):
        path.mkdir(parents=True, exist_ok=True)

    def link_entries(names: Iterable[str]) -> None:
        for name in names:
            os.symlink(f"{_HOST_TEMPORARY_DIRECTORY}/{name}", f"{upper}/{name}")

    entries = list(os.scandir(_TEMPORARY_DIRECTORY))
    file_names = {entry.name for entry in entries if entry.is_file(follow_symlinks=False)}
    ruled_paths = [path for path in rules.access_by_path if path.is_relative_to(_TEMPORARY_DIRECTORY)]
    ruled_names = {path.relative_to(_TEMPORARY_DIRECTORY).parts[0] for path in ruled_paths}  # Some may be absent.
    file_names -= ruled_names
    link_entries({entry.name for entry in entries} - file_names)
    for name in ruled_names.difference(entry.name for entry in entries):
        with suppress(PermissionError):  # Such a kernel refuses the overlay too.
            os.mknod(upper / name, stat.S_IFCHR, 0)  # A whiteout, which hides the host's later entry.
    _mount(str(_TEMPORARY_DIRECTORY), _HOST_TEMPORARY_DIRECTORY, _MS_BIND | _MS_REC)
    options = f"lowerdir={_TEMPORARY_DIRECTORY},upperdir={upper},workdir={work}".encode()
    try:
        _mount("overlay", _TEMPORARY_DIRECTORY, 0, "overlay", options)
    except OSError:  # In a user namespace before Linux 5.11, or with mounts below /tmp. Existing files stay read-only.
        link_entries(file_names)
        _mount(str(upper), _TEMPORARY_DIRECTORY, _MS_BIND)
    _mount(str(shared_memory), SHARED_MEMORY_DIRECTORY, _MS_BIND | _MS_REC)


def _get_host_path(path: Path) -> Path:
    is_temporary = path.is_relative_to(_TEMPORARY_DIRECTORY)
    return _HOST_TEMPORARY_DIRECTORY / path.relative_to(_TEMPORARY_DIRECTORY) if is_temporary else path


def apply_mount_rules(rules: Rules) -> dict[Access, list[Path]]:
    """Enforce `rules`, with a private /tmp and a /dev that has only `DEVICES` and private shared memory.

    Return the real paths of the rules in the new namespace. They omit the hidden directories, which are empty now.
    """
    _enter_namespaces()
    access_by_path = {Path("/dev"): Access.HIDDEN} | dict.fromkeys(DEVICES, Access.READ_ONLY) | rules.access_by_path
    # Opened first, because a path inside a hidden directory cannot be resolved afterwards.
    descriptors = {path: os.open(path, os.O_PATH) for path in access_by_path if access_by_path[path] != Access.HIDDEN}
    for path, access in sorted(access_by_path.items()):
        if path == SHARED_MEMORY_DIRECTORY:
            path.mkdir()
        if access is not Access.HIDDEN:
            _bind_descriptor(descriptors[path], path)
        elif path.is_dir():
            _mount("tmpfs", path, 0, "tmpfs", b"size=100%")  # The memory limit applies, not the default of 50%.
        elif path.exists():
            _mount(os.devnull, path, _MS_BIND)
    for name, target in _TARGET_BY_DEVICE_LINK.items():
        Path("/dev", name).symlink_to(target)
    for alias, real_path in sorted(rules.real_path_by_alias.items()):
        if not os.path.exists(alias) and real_path.exists():  # It passed through a link in a hidden directory.
            link = alias.resolve()
            link.parent.mkdir(parents=True, exist_ok=True)
            link.symlink_to(real_path)
    if os.path.exists("/proc/keys"):
        _mount(os.devnull, Path("/proc/keys"), _MS_BIND)
    paths = {access: rules.list_paths(access) for access in Access}
    paths[Access.HIDDEN] = [path for path in paths[Access.HIDDEN] if not path.is_dir()]
    if _TEMPORARY_DIRECTORY not in rules.access_by_path:
        _mount_private_temporary_directory(rules)
        paths = {access: list(map(_get_host_path, items)) for access, items in paths.items()}
        paths[Access.WRITABLE].append(_TEMPORARY_DIRECTORY)
    paths[Access.WRITABLE].append(SHARED_MEMORY_DIRECTORY)
    _make_mounts_read_only({*paths[Access.WRITABLE], *rules.list_paths(Access.WRITABLE)})
    return paths
