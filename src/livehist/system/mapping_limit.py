"""A seccomp filter that ends a process which asks for one oversized block of memory.

A refused allocation would raise `MemoryError`, and code that catches it would give results that depend on the machine.
"""

import ctypes
import mmap
import platform
import struct

from livehist.system.linux import call_libc

# The audit architecture, and the numbers of seccomp, mmap and mremap.
_NUMBERS_BY_MACHINE = {"x86_64": (0xC000003E, 317, 9, 25), "aarch64": (0xC00000B7, 277, 222, 216)}
_SET_MODE_FILTER, _FLAG_SPEC_ALLOW = 1, 4
_LOAD, _JUMP_IF_EQUAL, _JUMP_IF_GREATER, _JUMP_IF_ANY_BIT, _RETURN = 0x20, 0x15, 0x25, 0x45, 0x06
_ALLOW, _KILL_PROCESS = 0x7FFF0000, 0x80000000
_NUMBER_OFFSET, _ARCHITECTURE_OFFSET, _ARGUMENTS_OFFSET = 0, 4, 16
_MAP_NORESERVE = 0x4000

_Instruction = tuple[int, int, int, int]  # The code, the instructions to skip if true and if false, and the operand.


def _build_size_check(argument_index: int, limit_bytes: int) -> list[_Instruction]:
    offset, (high_word, low_word) = _ARGUMENTS_OFFSET + 8 * argument_index, divmod(limit_bytes, 1 << 32)
    return [
        (_LOAD, 0, 0, offset + 4),
        (_JUMP_IF_GREATER, 3, 0, high_word),
        (_JUMP_IF_EQUAL, 0, 3, high_word),
        (_LOAD, 0, 0, offset),
        (_JUMP_IF_GREATER, 0, 1, low_word),
        (_RETURN, 0, 0, _KILL_PROCESS),
        (_RETURN, 0, 0, _ALLOW),
    ]


def _build_condition(
    offset: int, code: int, operand: int, body: list[_Instruction], *, is_negated: bool = False
) -> list[_Instruction]:
    jump = (code, len(body), 0, operand) if is_negated else (code, 0, len(body), operand)
    return [(_LOAD, 0, 0, offset), jump, *body]


def limit_mapping_size(limit_bytes: int) -> None:
    """From now on, a writable anonymous mapping of more than `limit_bytes` kills its process with SIGSYS.

    Mappings of files and mere reservations of address space stay allowed. The caller must have set no_new_privs.
    """
    architecture, seccomp_number, mmap_number, mremap_number = _NUMBERS_BY_MACHINE[platform.machine()]
    protection_offset, flags_offset = _ARGUMENTS_OFFSET + 16, _ARGUMENTS_OFFSET + 24
    body = _build_size_check(1, limit_bytes)
    body = _build_condition(protection_offset, _JUMP_IF_ANY_BIT, mmap.PROT_WRITE, body)
    body = _build_condition(flags_offset, _JUMP_IF_ANY_BIT, mmap.MAP_ANONYMOUS, body)
    body = _build_condition(flags_offset, _JUMP_IF_ANY_BIT, _MAP_NORESERVE, body, is_negated=True)
    body = _build_condition(_NUMBER_OFFSET, _JUMP_IF_EQUAL, mmap_number, body)
    body += _build_condition(_NUMBER_OFFSET, _JUMP_IF_EQUAL, mremap_number, _build_size_check(2, limit_bytes))
    body = [*_build_condition(_ARCHITECTURE_OFFSET, _JUMP_IF_EQUAL, architecture, body), (_RETURN, 0, 0, _ALLOW)]
    instructions = ctypes.create_string_buffer(b"".join(struct.pack("=HBBI", *item) for item in body))
    program = struct.pack("HP", len(body), ctypes.addressof(instructions))
    call_libc("syscall", seccomp_number, _SET_MODE_FILTER, _FLAG_SPEC_ALLOW, program)
