"""A seccomp filter that ends a process which asks for one oversized block of memory.

A refused allocation would raise `MemoryError`, and code that catches it would give results that depend on the machine.
"""

import mmap

from livehist.system import seccomp
from livehist.system.seccomp import JUMP_IF_ANY_BIT, JUMP_IF_EQUAL, JUMP_IF_GREATER, LOAD, RETURN, build_condition

_MAP_NORESERVE = 0x4000


def _build_size_check(argument_index: int, limit_bytes: int) -> list[seccomp.Instruction]:
    offset, (high_word, low_word) = seccomp.ARGUMENTS_OFFSET + 8 * argument_index, divmod(limit_bytes, 1 << 32)
    return [
        (LOAD, 0, 0, offset + 4),
        (JUMP_IF_GREATER, 3, 0, high_word),
        (JUMP_IF_EQUAL, 0, 3, high_word),
        (LOAD, 0, 0, offset),
        (JUMP_IF_GREATER, 0, 1, low_word),
        (RETURN, 0, 0, seccomp.KILL_PROCESS),
        (RETURN, 0, 0, seccomp.ALLOW),
    ]


def limit_mapping_size(limit_bytes: int) -> None:
    """From now on, a writable anonymous mapping of more than `limit_bytes` kills its process with SIGSYS.

    Mappings of files and mere reservations of address space stay allowed. The caller must have set no_new_privs.
    """
    numbers = seccomp.get_system_call_numbers()
    protection_offset, flags_offset = seccomp.ARGUMENTS_OFFSET + 16, seccomp.ARGUMENTS_OFFSET + 24
    body = _build_size_check(1, limit_bytes)
    body = build_condition(protection_offset, JUMP_IF_ANY_BIT, mmap.PROT_WRITE, body)
    body = build_condition(flags_offset, JUMP_IF_ANY_BIT, mmap.MAP_ANONYMOUS, body)
    body = build_condition(flags_offset, JUMP_IF_ANY_BIT, _MAP_NORESERVE, body, is_negated=True)
    body = build_condition(seccomp.NUMBER_OFFSET, JUMP_IF_EQUAL, numbers.mmap, body)
    body += build_condition(seccomp.NUMBER_OFFSET, JUMP_IF_EQUAL, numbers.mremap, _build_size_check(2, limit_bytes))
    body = build_condition(seccomp.ARCHITECTURE_OFFSET, JUMP_IF_EQUAL, numbers.audit_architecture, body)
    seccomp.install_filter(body)
