"""The code blocks of the tutorials, as written, in an empty directory."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest
import uproot

DOCS_DIRECTORY = Path(__file__).parents[2] / "docs" / "user"


def list_code_blocks(language, page="tutorial.md"):
    return re.findall(rf"^```{language}\n(.*?)^```", (DOCS_DIRECTORY / page).read_text(), re.MULTILINE | re.DOTALL)


@pytest.fixture
def run_command(tmp_path):
    environment = {name: value for name, value in os.environ.items() if not name.startswith(("LIVEHIST_", "XDG_"))}
    environment |= {"HOME": str(tmp_path), "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}

    def run_command(*arguments):
        return subprocess.check_output(
            arguments, cwd=tmp_path, env=environment, stdin=subprocess.DEVNULL, text=True, timeout=280
        )

    return run_command


def test_tutorial_runs_as_written(tmp_path, run_command):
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


def test_skim_tutorial_runs_as_written(tmp_path, run_command):
    expected = 'print("scored", len(pairs), "of which", (model.predict(training_data) >= 0.5).sum(), "pass")'
    (tmp_path / "session.py").write_text("\n".join([*list_code_blocks("python", "skim-tutorial.md"), expected]))
    try:
        run_command("sh", "-ec", "\n".join(list_code_blocks("sh", "skim-tutorial.md")))
        kept_line, scored_line, events_line, expected_line = run_command(sys.executable, "session.py").splitlines()
    finally:
        run_command("livehist", "cluster", "down")
    counts = [uproot.open(path)["Events"]["nMuon"].array(library="np") for path in tmp_path.glob("data/*/dy/*.root")]
    assert kept_line == f"kept {sum((item == 2).sum() for item in counts)} of 320000"
    assert scored_line == expected_line
    assert events_line.count("'mass'") == 3


def test_iteration_tutorial_runs_as_written(tmp_path, run_command):
    run_command("sh", "-ec", "\n".join(list_code_blocks("sh", "iteration-tutorial.md")))
    (tmp_path / "session.py").write_text("\n".join(list_code_blocks("python", "iteration-tutorial.md")))
    output = run_command(sys.executable, "session.py")
    assert "KeyError" in output and "complete True" in output
    assert re.search(r"Lines\n.* score = np.sin\(score\)", output)
    assert re.search(r"computed \d+ loaded [1-9]", output)
    assert "reused 240000 of 320000" in output
