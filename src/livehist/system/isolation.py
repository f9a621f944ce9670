"""Confinement of a process with a mount namespace and Landlock, or with the one that the kernel permits.

Only the namespace hides names and sockets, protects file modes and gives private shared memory. Only Landlock covers
a file system that is mounted later, and a hidden file that is replaced later. See journal/executor-isolation.md.
"""

import os
import struct
from collections.abc import Container
from contextlib import suppress
from pathlib import Path

from livehist.system.access_rules import Access, Rules
from livehist.system.landlock import apply_landlock_rules
from livehist.system.linux import PR_SET_NO_NEW_PRIVS, call_libc, set_process_option
from livehist.system.mounts import DEVICES, apply_mount_rules
from livehist.system.seccomp import deny_system_calls
from livehist.tasks import NICE_INCREMENT

MOUNT_NAMESPACE, LANDLOCK = "mount namespace", "Landlock"
MECHANISMS = [MOUNT_NAMESPACE, LANDLOCK]

_PR_SET_DUMPABLE = 4
_CAPABILITY_VERSION_3, _CAP_DAC_OVERRIDE = 0x20080522, 1 << 1


def lower_priority() -> None:
    Path("/proc/self/oom_score_adj").write_text("1000")
    os.nice(NICE_INCREMENT)


def deny_tracing() -> None:
    """Close this process's memory to other processes of its account, until it executes another program."""
    set_process_option(_PR_SET_DUMPABLE, 0)


def _drop_capabilities() -> None:
    """Keep only root's exemption from file modes, so that an executor reads the same data files as its daemon."""
    header = struct.pack("=Ii", _CAPABILITY_VERSION_3, 0)
    permitted = next(line for line in Path("/proc/self/status").read_text().splitlines() if line.startswith("CapPrm"))
    kept = int(permitted.split()[1], 16) & _CAP_DAC_OVERRIDE if os.geteuid() == 0 else 0
    call_libc("capset", header, struct.pack("=6I", kept, kept, 0, 0, 0, 0))


def _get_user_namespace() -> str:
    return os.path.realpath("/proc/self/ns/user")


def isolate_process(mechanisms: Container[str], rules: Rules, is_inspected: bool = False) -> None:
    """Irreversibly confine this single-threaded process and its descendants, and change its directory to /.

    With `is_inspected`, an unprivileged daemon can read its mappings and descriptors, provided that Landlock or user
    namespaces keep the confined processes from tracing each other.
    """
    user_namespace = _get_user_namespace()
    set_process_option(PR_SET_NO_NEW_PRIVS, 1)
    os.chdir("/")  # A working directory inside a hidden path would stay readable.
    paths = {access: rules.list_paths(access) for access in Access}
    if MOUNT_NAMESPACE in mechanisms:
        paths = apply_mount_rules(rules)
    if LANDLOCK in mechanisms:
        apply_landlock_rules(paths[Access.HIDDEN], paths[Access.READ_ONLY], paths[Access.WRITABLE] + DEVICES)
    with suppress(OSError, KeyError):  # A sandbox or architecture without this filter.
        deny_system_calls(has_ipc_namespace=MOUNT_NAMESPACE in mechanisms)
    _drop_capabilities()
    is_separated = LANDLOCK in mechanisms or _get_user_namespace() != user_namespace
    set_process_option(_PR_SET_DUMPABLE, int(is_inspected and is_separated))


def _is_mechanism_available(mechanism: str) -> bool:
    if (pid := os.fork()) == 0:
        exit_code = 1
        try:
            isolate_process([mechanism], Rules([], [], []))
            exit_code = 0
        finally:
            os._exit(exit_code)
    return os.waitpid(pid, 0)[1] == 0


def list_available_mechanisms() -> list[str]:
    """Try each mechanism in a child process."""
    return list(filter(_is_mechanism_available, MECHANISMS))
