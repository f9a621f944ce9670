"""The code blocks of docs/tutorial.md, as written, in an empty directory."""

import os
import re
import subprocess
import sys
from pathlib import Path

import uproot

TUTORIAL = (Path(__file__).parents[2] / "docs/tutorial.md").read_text()


def list_code_blocks(language):
    return re.findall(rf"^```{language}\n(.*?)^```", TUTORIAL, re.MULTILINE | re.DOTALL)


def test_tutorial_runs_as_written(tmp_path):
    environment = {name: value for name, value in os.environ.items() if not name.startswith(("LIVEHIST_", "XDG_"))}
    environment |= {"HOME": str(tmp_path), "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}

    def run_command(*arguments):
        return subprocess.check_output(
            arguments, cwd=tmp_path, env=environment, stdin=subprocess.DEVNULL, text=True, timeout=280
        )

    analysis, *session = list_code_blocks("python")
    (tmp_path / "analysis.py").write_text(analysis)
    (tmp_path / "session.py").write_text("\n".join(session))
    try:
        run_command("sh", "-ec", "\n".join(list_code_blocks("sh")))
    finally:
        run_command("livehist", "cluster", "down")
    with uproot.open(tmp_path / "result.root") as file:
        assert 89 < file["mass"].axis().centers()[file["mass"].values().argmax()] < 93
    output = run_command(sys.executable, "session.py")
    assert "complete 320000 of 320000" in output
    assert "{'dy': (160000, 320000)}" in output
