import os
import subprocess
import sys
import textwrap

import pytest

PROGRAM = """
    import sys
    from pathlib import Path

    import numpy as np

    from livehist import Column
    from livehist.outputs.partial import Partial, merge_partials
    from livehist.system import spool
    from tests.unit.output_samples import create_partial

    directory, kind, operation, bit = sys.argv[1:]
    spool.configure_spool(Path(directory), 0)
    values = np.random.default_rng(0).random(300_000)
    output = {"array": values, "column": Column(values), "dict": dict.fromkeys(range(100_000), 1)}[kind]
    total = Partial.decode(spool.store_buffers(create_partial(output, 0).encode()))
    for file in spool._budget.files._files:
        np.frombuffer(file.mapping, np.uint8)[100_000::100_000] ^= int(bit)
    if operation == "merge":
        total = merge_partials([total, create_partial(output, 1)])
    total.encode()
"""


@pytest.mark.parametrize(
    ("kind", "operation"), [("array", "merge"), ("array", "encode"), ("column", "merge"), ("dict", "merge")]
)
def test_process_exits_before_it_uses_a_corrupt_spill_file(tmp_path, pytestconfig, kind, operation):
    for bit, expected_status in (("0", 0), ("1", os.EX_IOERR)):
        command = [sys.executable, "-c", textwrap.dedent(PROGRAM), tmp_path, kind, operation, bit]
        process = subprocess.run(command, cwd=pytestconfig.rootpath, capture_output=True, text=True)
        assert process.returncode == expected_status, process.stderr
    assert "spill file" in process.stderr
