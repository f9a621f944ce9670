"""Reads code objects, in a fifth of the time of `dis`. A submission reads every function of the shipped modules."""

import dis
import functools
import importlib.util
import sys
from collections.abc import Iterator
from contextlib import suppress
from types import CodeType
from typing import Any, NamedTuple

JUMP_OPCODES = frozenset(dis.hasjrel)
NAME_OPCODES = frozenset(dis.hasname)
_ARGUMENT_OPCODES = frozenset(getattr(dis, "hasarg", range(dis.HAVE_ARGUMENT, 256)))
# The low bits of these instructions' arguments are flags.
_NAME_SHIFTS = {"LOAD_GLOBAL": 1, "LOAD_ATTR": int(sys.version_info >= (3, 12)), "LOAD_SUPER_ATTR": 2}


class Instruction(NamedTuple):
    """Like `dis.Instruction`. `argval` is a name, a constant or the offset of a jump's target, and otherwise `arg`."""

    opname: str
    opcode: int
    arg: int | None
    argval: Any
    offset: int


def iter_code_objects(code: CodeType) -> Iterator[CodeType]:
    yield code
    for constant in code.co_consts:
        if type(constant) is CodeType:
            yield from iter_code_objects(constant)


@functools.lru_cache(maxsize=8192)
def list_code_names(code: CodeType) -> tuple[str, ...]:
    return tuple(name for nested_code in iter_code_objects(code) for name in nested_code.co_names)


def list_instructions(code: CodeType) -> list[Instruction]:
    """Omit `EXTENDED_ARG`. The instruction that it extends gets its offset, since jumps refer to that."""
    content, names, constants = code.co_code, code.co_names, code.co_consts
    offsets = [2 * index for index, opcode in enumerate(content[::2]) if opcode]  # 0 is an inline cache.
    instructions, high_bits, start = [], 0, 0
    for offset, next_offset in zip(offsets, [*offsets[1:], len(content)], strict=True):
        opcode, argument = content[offset], high_bits | content[offset + 1]
        if opcode == dis.EXTENDED_ARG:
            high_bits = argument << 8
            continue
        name = dis.opname[opcode]
        value: Any = (stored_argument := argument if opcode in _ARGUMENT_OPCODES else None)
        if opcode in NAME_OPCODES:
            value = names[argument >> _NAME_SHIFTS.get(name, 0)]
        elif name == "LOAD_CONST":
            value = constants[argument]
        elif opcode in JUMP_OPCODES:
            value = next_offset + argument * (-2 if "BACKWARD" in name or name == "END_ASYNC_FOR" else 2)
        instructions.append(tuple.__new__(Instruction, (name, opcode, stored_argument, value, start)))
        high_bits, start = 0, next_offset
    return instructions


def iter_imports(outer_code: CodeType, package: str | None, is_recursive: bool = True) -> Iterator[str]:
    """Yield each absolute name that an import statement in `outer_code`, or nested code, might load as a module."""
    for code in iter_code_objects(outer_code) if is_recursive else [outer_code]:
        instructions = list_instructions(code) if dis.opmap["IMPORT_NAME"] in code.co_code[::2] else []
        for level, attributes, item in zip(instructions, instructions[1:], instructions[2:], strict=False):
            if item.opname == "IMPORT_NAME":
                with suppress(ImportError):
                    name = importlib.util.resolve_name("." * level.argval + item.argval, package)
                    yield from (name, *(f"{name}.{attribute}" for attribute in attributes.argval or ()))
