"""Enforcement of access rules with Landlock, which also denies access to other processes' memory and environment."""

import os
import stat
import struct
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

from livehist.system.linux import PR_SET_NO_NEW_PRIVS, call_libc, set_process_option

_CREATE_RULESET, _ADD_RULE, _RESTRICT_SELF = 444, 445, 446
_GET_VERSION, _RULE_PATH_BENEATH = 1, 1
_SCOPE_ABSTRACT_SOCKETS_AND_SIGNALS, _SCOPE_VERSION = 1 | 2, 6
_ACCESS_EXECUTE, _ACCESS_WRITE_FILE, _ACCESS_READ_FILE, _ACCESS_READ_DIRECTORY, _ACCESS_TRUNCATE = 1, 2, 4, 8, 1 << 14
_ACCESS_REMOVE_DIRECTORY, _ACCESS_REMOVE_FILE, _TRUNCATE_VERSION = 1 << 4, 1 << 5, 3
_READ_RIGHTS = _ACCESS_EXECUTE | _ACCESS_READ_FILE
_FILE_RIGHTS = _READ_RIGHTS | _ACCESS_WRITE_FILE | _ACCESS_TRUNCATE


def _split_around(directory: str, excluded_paths: Sequence[str]) -> Iterator[str]:
    """Yield the largest subtrees of `directory` without an excluded path, since Landlock can only grant access."""
    if directory in excluded_paths:
        return
    prefix = os.path.join(directory, "")
    if descendants := [path for path in excluded_paths if path.startswith(prefix)]:
        for name in os.listdir(directory) if os.access(directory, os.R_OK) else ():
            yield from _split_around(prefix + name, descendants)
    else:
        yield directory


def _add_rule(ruleset: int, path: str | Path, rights: int) -> None:
    try:
        descriptor = os.open(path, os.O_PATH | os.O_NOFOLLOW)
        is_directory = stat.S_ISDIR(os.fstat(descriptor).st_mode)
    except OSError:
        return  # Deleted since it was listed, or inaccessible anyway.
    rule = struct.pack("=Qi", rights if is_directory else rights & _FILE_RIGHTS, descriptor)
    call_libc("syscall", _ADD_RULE, ruleset, _RULE_PATH_BENEATH, rule, 0)
    os.close(descriptor)


def deny_destruction(own_directory: str) -> None:
    """Deny this thread, and what it starts, removing, replacing and truncating files outside `own_directory`."""
    version = call_libc("syscall", _CREATE_RULESET, None, 0, _GET_VERSION)
    rights = _ACCESS_REMOVE_DIRECTORY | _ACCESS_REMOVE_FILE | _ACCESS_TRUNCATE * (version >= _TRUNCATE_VERSION)
    ruleset = call_libc("syscall", _CREATE_RULESET, struct.pack("=Q", rights), 8, 0)
    _add_rule(ruleset, own_directory, rights)
    set_process_option(PR_SET_NO_NEW_PRIVS, 1)
    call_libc("syscall", _RESTRICT_SELF, ruleset, 0)
    os.close(ruleset)


def apply_landlock_rules(
    hidden_paths: Iterable[Path], readable_paths: Iterable[Path], writable_paths: Iterable[Path]
) -> None:
    """Allow writes only under `writable_paths`, and reads under `readable_paths` and outside `hidden_paths`."""
    version = call_libc("syscall", _CREATE_RULESET, None, 0, _GET_VERSION)
    # Versions 1, 2 and 3 define 13, 14 and 15 rights. Listing a directory stays unrestricted.
    all_rights = ((1 << 12 + min(version, 3)) - 1) & ~_ACCESS_READ_DIRECTORY
    scopes = _SCOPE_ABSTRACT_SOCKETS_AND_SIGNALS if version >= _SCOPE_VERSION else 0
    attributes = struct.pack("=3Q", all_rights, 0, scopes)
    ruleset = call_libc("syscall", _CREATE_RULESET, attributes, len(attributes), 0)
    for writable_path in writable_paths:
        _add_rule(ruleset, writable_path, all_rights)
    excluded_paths = list(map(str, hidden_paths))
    for readable_path in ("/", *map(str, readable_paths)):
        for path in _split_around(readable_path, excluded_paths):
            _add_rule(ruleset, path, _READ_RIGHTS)
    call_libc("syscall", _RESTRICT_SELF, ruleset, 0)
    os.close(ruleset)
