"""The decoder of code objects, and the use of Python's cached bytecode."""

import argparse
import asyncio.base_events
import contextlib
import dis
import inspect
import marshal
import os
import py_compile
import time

import pytest

from livehist.shipping.bytecode import JUMP_OPCODES, NAME_OPCODES, iter_code_objects, list_instructions
from livehist.shipping.local_modules import compile_source

ASYNC_LOOP = "async def iterate(items):\n    async for item in items: yield super().name"


@pytest.mark.parametrize("module", [argparse, asyncio.base_events, contextlib])
def test_instructions_equal_those_of_dis(module):
    for code in iter_code_objects(compile(inspect.getsource(module) + ASYNC_LOOP, "module.py", "exec")):
        expected, offset = [], None
        for item in dis.get_instructions(code):
            offset = item.offset if offset is None else offset
            if item.opname != "EXTENDED_ARG":
                is_resolved = item.opcode in {*JUMP_OPCODES, *NAME_OPCODES, dis.opmap["LOAD_CONST"]}
                expected.append((item.opname, item.opcode, item.arg, item.argval if is_resolved else item.arg, offset))
                offset = None
        assert list_instructions(code) == expected


@pytest.mark.parametrize(("age_seconds", "expected"), [(0, "new"), (10, "old")])
def test_cached_bytecode_is_used_only_if_it_was_written_well_after_its_source(tmp_path, age_seconds, expected):
    (path := tmp_path / "cuts.py").write_bytes(b"def get_cut(): return 'old'")
    bytecode_path, status = py_compile.compile(path), path.stat()
    path.write_bytes(source := b"def get_cut(): return 'new'")
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    os.utime(bytecode_path, (time.time() + age_seconds,) * 2)
    code = compile_source(source, "cuts.py", path)
    assert expected in code.co_consts[0].co_consts
    assert os.fsencode(tmp_path) not in marshal.dumps(code)


def test_cached_bytecode_is_not_used_after_a_link_has_got_another_target(tmp_path, monkeypatch):
    monkeypatch.setattr("livehist.shipping.local_modules.MIN_CACHED_AGE_SECONDS", 0.0)
    for name in ("old", "new"):
        (tmp_path / f"{name}.py").write_text(f"CUT = {name!r}")
        os.utime(tmp_path / f"{name}.py", (1e9, 1e9))
    (path := tmp_path / "cuts.py").symlink_to("old.py")
    os.utime(py_compile.compile(path), (time.time() + 0.001,) * 2)
    time.sleep(0.05)  # File times have the resolution of a clock tick.
    path.unlink()
    path.symlink_to("new.py")
    assert "new" in compile_source(path.read_bytes(), "cuts.py", path).co_consts
