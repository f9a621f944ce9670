"""Confinement of a process with a mount namespace or, where the kernel refuses one, with Landlock."""

import os
import struct
import sys
import tempfile
from collections.abc import Callable, Iterable, Iterator, Sequence
from enum import Enum, auto
from pathlib import Path

import livehist
from livehist.system.linux import call_libc, set_process_option

_CLONE_NEWNS, _CLONE_NEWUSER = 0x20000, 0x10000000
_MS_RDONLY, _MS_REMOUNT, _MS_BIND, _MS_REC, _MS_SLAVE = 1, 32, 1 << 12, 1 << 14, 1 << 19
_MS_NOSUID_NODEV_NOEXEC = 2 | 4 | 8
_PR_SET_DUMPABLE, _PR_SET_NO_NEW_PRIVS = 4, 38
_CAPABILITY_VERSION_3, _CAP_DAC_OVERRIDE = 0x20080522, 1 << 1

_LANDLOCK_CREATE_RULESET, _LANDLOCK_ADD_RULE, _LANDLOCK_RESTRICT_SELF = 444, 445, 446
_LANDLOCK_GET_VERSION, _LANDLOCK_RULE_PATH_BENEATH = 1, 1
_LANDLOCK_SCOPE_SIGNAL, _LANDLOCK_SCOPE_VERSION = 2, 6
_ACCESS_EXECUTE, _ACCESS_WRITE_FILE, _ACCESS_READ_FILE, _ACCESS_READ_DIRECTORY, _ACCESS_TRUNCATE = 1, 2, 4, 8, 1 << 14
_READ_RIGHTS = _ACCESS_EXECUTE | _ACCESS_READ_FILE
_FILE_RIGHTS = _READ_RIGHTS | _ACCESS_WRITE_FILE | _ACCESS_TRUNCATE


class Access(Enum):
    HIDDEN = auto()
    READ_ONLY = auto()
    WRITABLE = auto()


# Ordered by depth. The rule of the nearest ancestor applies to a path.
Rules = dict[Path, Access]


def list_account_paths() -> list[str]:
    """Return the home directory, which has code that a daemon loads, unless it contains the temporary directory."""
    home_directory = os.path.expanduser("~")
    return [] if Path(tempfile.gettempdir()).is_relative_to(home_directory) else [home_directory]


def build_rules(hidden_paths: Iterable[str], readable_paths: Iterable[str], writable_paths: Iterable[str]) -> Rules:
    """Combine the given paths with the Python installation, which is read-only."""
    installation = [sys.prefix, sys.base_prefix, *livehist.__path__]
    rules = {
        Path(path).resolve(): access
        for access, paths in (
            (Access.READ_ONLY, [*installation, *readable_paths]),
            (Access.HIDDEN, hidden_paths),
            (Access.WRITABLE, writable_paths),
        )
        for path in paths
        if os.path.exists(path)
    }
    return dict(sorted(rules.items(), key=lambda rule: len(rule[0].parts)))


def _mount(source: str, target: Path, flags: int, file_system: str = "none") -> None:
    call_libc("mount", os.fsencode(source), bytes(target), file_system.encode(), flags, None)


def _enter_mount_namespace() -> None:
    user_id, group_id = os.geteuid(), os.getegid()
    try:
        call_libc("unshare", _CLONE_NEWNS)
    except PermissionError:
        call_libc("unshare", _CLONE_NEWUSER | _CLONE_NEWNS)
        Path("/proc/self/setgroups").write_text("deny")
        Path("/proc/self/uid_map").write_text(f"{user_id} {user_id} 1")
        Path("/proc/self/gid_map").write_text(f"{group_id} {group_id} 1")
    _mount("none", Path("/"), _MS_REC | _MS_SLAVE)


def _apply_mount_rules(rules: Rules) -> None:
    _enter_mount_namespace()
    # Opened first, because a path inside a hidden directory cannot be resolved afterwards.
    descriptors = {path: os.open(path, os.O_PATH) for path in rules}
    for path, access in rules.items():
        if access is not Access.HIDDEN:
            source = f"/proc/self/fd/{descriptors[path]}"
            path.mkdir(parents=True, exist_ok=True)
            _mount(source, path, _MS_BIND | _MS_REC)
            if access is Access.READ_ONLY:
                locked_flags = os.statvfs(path).f_flag & _MS_NOSUID_NODEV_NOEXEC
                _mount("none", path, _MS_REMOUNT | _MS_BIND | _MS_RDONLY | locked_flags)
        elif path.is_dir():
            _mount("tmpfs", path, 0, "tmpfs")
        elif path.exists():
            _mount(os.devnull, path, _MS_BIND)
    for path, access in rules.items():
        os.close(descriptors[path])
        if access is Access.HIDDEN and path.is_dir() and path.is_mount():
            _mount("none", path, _MS_REMOUNT | _MS_BIND | _MS_RDONLY)


def _get_landlock_version() -> int:
    try:
        return call_libc("syscall", _LANDLOCK_CREATE_RULESET, None, 0, _LANDLOCK_GET_VERSION)
    except OSError:
        return 0


def _enforce_landlock(attributes: bytes, grants: Iterable[tuple[Path, int]]) -> None:
    ruleset = call_libc("syscall", _LANDLOCK_CREATE_RULESET, attributes, len(attributes), 0)
    for path, rights in grants:
        try:
            descriptor = os.open(path, os.O_PATH | os.O_NOFOLLOW)
        except OSError:
            continue  # Deleted since it was listed, or inaccessible anyway.
        rule = struct.pack("=Qi", rights if path.is_dir() else rights & _FILE_RIGHTS, descriptor)
        call_libc("syscall", _LANDLOCK_ADD_RULE, ruleset, _LANDLOCK_RULE_PATH_BENEATH, rule, 0)
        os.close(descriptor)
    call_libc("syscall", _LANDLOCK_RESTRICT_SELF, ruleset, 0)
    os.close(ruleset)


def _split_around(path: Path, excluded_paths: Sequence[Path]) -> Iterator[Path]:
    """Yield the largest subtrees of `path` without an excluded path, since Landlock can only grant access."""
    if path in excluded_paths or os.path.islink(path):
        return
    if descendants := [excluded for excluded in excluded_paths if excluded.is_relative_to(path)]:
        for child in path.iterdir() if os.access(path, os.R_OK) else ():
            yield from _split_around(child, descendants)
    else:
        yield path


def _apply_landlock_rules(rules: Rules) -> None:
    # Versions 1, 2 and 3 define 13, 14 and 15 rights. Listing a directory stays unrestricted.
    all_rights = ((1 << 12 + min(_get_landlock_version(), 3)) - 1) & ~_ACCESS_READ_DIRECTORY
    paths = {access: [path for path in rules if rules[path] is access] for access in Access}
    hidden, protected = paths[Access.HIDDEN], paths[Access.HIDDEN] + paths[Access.READ_ONLY]
    grants = [(path, all_rights) for path in paths[Access.WRITABLE]]
    for readable in (Path("/"), *paths[Access.READ_ONLY]):
        grants += [(path, _READ_RIGHTS) for path in _split_around(readable, hidden)]
    for temporary in {Path(name).resolve() for name in (tempfile.gettempdir(), "/tmp", "/dev/shm", os.devnull)}:
        if not any(temporary.is_relative_to(path) for path in protected):
            grants += [(path, all_rights) for path in _split_around(temporary, protected)]
    _enforce_landlock(struct.pack("=Q", all_rights), grants)


MECHANISMS: dict[str, Callable[[Rules], None]] = {
    "mount namespace": _apply_mount_rules,
    "Landlock": _apply_landlock_rules,
}


def _drop_capabilities() -> None:
    """Keep only root's exemption from file modes, so that an executor reads the same data files as its daemon."""
    header = struct.pack("=Ii", _CAPABILITY_VERSION_3, 0)
    permitted = next(line for line in Path("/proc/self/status").read_text().splitlines() if line.startswith("CapPrm"))
    kept = int(permitted.split()[1], 16) & _CAP_DAC_OVERRIDE if os.geteuid() == 0 else 0
    call_libc("capset", header, struct.pack("=6I", kept, kept, 0, 0, 0, 0))


def isolate_process(mechanism: str | None, rules: Rules) -> None:
    """Irreversibly confine this single-threaded process and its descendants."""
    set_process_option(_PR_SET_NO_NEW_PRIVS, 1)
    if mechanism is not None:
        MECHANISMS[mechanism](rules)
    if _get_landlock_version() >= _LANDLOCK_SCOPE_VERSION:
        _enforce_landlock(struct.pack("=3Q", 0, 0, _LANDLOCK_SCOPE_SIGNAL), ())
    _drop_capabilities()
    set_process_option(_PR_SET_DUMPABLE, 0)


def is_mechanism_available(mechanism: str) -> bool:
    """Try `mechanism` in a child process."""
    if (pid := os.fork()) == 0:
        exit_code = 1
        try:
            isolate_process(mechanism, build_rules([os.path.dirname(__file__)], [], []))
            exit_code = 0
        finally:
            os._exit(exit_code)
    return os.waitpid(pid, 0)[1] == 0
