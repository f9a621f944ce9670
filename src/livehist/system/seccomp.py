"""Construction and installation of seccomp filters."""

import ctypes
import errno
import os
import platform
import struct
from typing import NamedTuple

from livehist.system.linux import call_libc

LOAD, JUMP_IF_EQUAL, JUMP_IF_GREATER, JUMP_IF_ANY_BIT, RETURN = 0x20, 0x15, 0x25, 0x45, 0x06
ALLOW, KILL_PROCESS = 0x7FFF0000, 0x80000000
NUMBER_OFFSET, ARCHITECTURE_OFFSET, ARGUMENTS_OFFSET = 0, 4, 16
_RETURN_ERROR = 0x50000
_SET_MODE_FILTER, _FLAG_SPEC_ALLOW = 1, 4
_X32_BIT = 0x40000000

Instruction = tuple[int, int, int, int]  # The code, the instructions to skip if true and if false, and the operand.


class SystemCallNumbers(NamedTuple):
    audit_architecture: int
    seccomp: int
    mmap: int
    mremap: int
    memfd_create: int
    shmget: int
    userfaultfd: int
    keyring_calls: tuple[int, ...]  # add_key, request_key and keyctl.


_NUMBERS_BY_MACHINE = {
    "x86_64": SystemCallNumbers(0xC000003E, 317, 9, 25, 319, 29, 323, (248, 249, 250)),
    "aarch64": SystemCallNumbers(0xC00000B7, 277, 222, 216, 279, 194, 282, (217, 218, 219)),
}


def get_system_call_numbers() -> SystemCallNumbers:
    """Raises `KeyError` on an unknown architecture."""
    return _NUMBERS_BY_MACHINE[platform.machine()]


def build_condition(
    offset: int, code: int, operand: int, body: list[Instruction], *, is_negated: bool = False
) -> list[Instruction]:
    jump = (code, len(body), 0, operand) if is_negated else (code, 0, len(body), operand)
    return [(LOAD, 0, 0, offset), jump, *body]


def install_filter(body: list[Instruction]) -> None:
    """Allow each system call for which `body` does not return. The caller must have set no_new_privs."""
    body = [*body, (RETURN, 0, 0, ALLOW)]
    instructions = ctypes.create_string_buffer(b"".join(struct.pack("=HBBI", *item) for item in body))
    program = struct.pack("HP", len(body), ctypes.addressof(instructions))
    call_libc("syscall", get_system_call_numbers().seccomp, _SET_MODE_FILTER, _FLAG_SPEC_ALLOW, program)


def deny_system_calls(has_ipc_namespace: bool) -> None:
    """Make the keyring calls fail as on a kernel without them, and all calls of other ABIs, whose numbers differ.

    Unless this is root, `memfd_create` fails too: only root can see, and so limit, the files of an untraceable process.
    Without `has_ipc_namespace`, so does `shmget`, whose segments could not be attributed and would outlive the process.
    """
    numbers, deny = get_system_call_numbers(), [(RETURN, 0, 0, _RETURN_ERROR | errno.ENOSYS)]
    body = build_condition(ARCHITECTURE_OFFSET, JUMP_IF_EQUAL, numbers.audit_architecture, deny, is_negated=True)
    body += build_condition(NUMBER_OFFSET, JUMP_IF_ANY_BIT, _X32_BIT, deny)
    memory_calls = ([numbers.memfd_create] if os.geteuid() else []) + ([] if has_ipc_namespace else [numbers.shmget])
    for number in (*numbers.keyring_calls, *memory_calls):
        body += build_condition(NUMBER_OFFSET, JUMP_IF_EQUAL, number, deny)
    install_filter(body)
