"""Reproduces a service manager's system call filter that forbids `ptrace`."""

import errno
import platform

from livehist.system import seccomp
from livehist.system.linux import set_process_option

_PTRACE_NUMBER_BY_MACHINE = {"x86_64": 101, "aarch64": 117}
_PR_SET_NO_NEW_PRIVS = 38
RETURN_EPERM = 0x50000 | errno.EPERM


def forbid_ptrace(action=RETURN_EPERM):
    """Apply the seccomp `action` to `ptrace` in this thread and in the processes that it starts."""
    set_process_option(_PR_SET_NO_NEW_PRIVS, 1)
    number, body = _PTRACE_NUMBER_BY_MACHINE[platform.machine()], [(seccomp.RETURN, 0, 0, action)]
    seccomp.install_filter(seccomp.build_condition(seccomp.NUMBER_OFFSET, seccomp.JUMP_IF_EQUAL, number, body))
