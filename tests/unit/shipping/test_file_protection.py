"""The client's second import of a module leaves the files that the user has written since the first."""

import os

import pytest

from livehist.shipping.bundle import build_bundle
from livehist.system.isolation import LANDLOCK, list_available_mechanisms
from tests.unit.execution_fixtures import create_project  # noqa: F401


def run_second_import(project, statement):
    """Return the contents of the output directory after a submission."""
    (directory := project.directory / "results").mkdir()
    (directory / "first.txt").write_text("old")
    header = f"import os, pathlib, shutil, uproot\nDIRECTORY = {str(directory)!r}\nPATH = DIRECTORY + '/first.txt'\n"
    analysis = project.load_module(f"{header}{statement}\ndef process(events): return 1")
    (directory / "first.txt").write_text("result")
    build_bundle(analysis)
    return {path.name: path.read_text() for path in directory.iterdir() if path.name != "first.txt.old"}


@pytest.mark.parametrize(
    "statement",
    [
        "shutil.rmtree(DIRECTORY); os.makedirs(DIRECTORY)",
        "for path in pathlib.Path(DIRECTORY).iterdir(): path.unlink()",
        "os.remove(PATH); open(PATH, 'x').close()",
        "with open(PATH, 'w') as file: file.write('new')\nassert open(PATH).read() == 'new'",
        "with open(PATH, 'a') as file: file.write('new')\nassert len(open(PATH).read()) > 3",
        "os.close(os.open(PATH, os.O_WRONLY | os.O_TRUNC))",
        "import bz2; bz2.open(PATH, 'w').close()",
        "uproot.recreate(PATH).close()",
        "os.rename(PATH, PATH + '.old')",
        "pathlib.Path(PATH + '.new').write_text('new'); os.replace(PATH + '.new', PATH)",
    ],
)
def test_second_import_does_not_destroy_results(project, statement):
    assert run_second_import(project, statement) == {"first.txt": "result"}


def test_second_import_removes_its_own_temporary_files(project, monkeypatch):
    (directory := project.directory / "temporary").mkdir()
    monkeypatch.setattr("tempfile.tempdir", str(directory))
    source = "import tempfile\nwith tempfile.TemporaryDirectory() as path: open(path + '/table', 'w').close()\n"
    run_second_import(project, source + "tempfile.NamedTemporaryFile().close()")
    assert os.listdir(directory) == []


@pytest.mark.parametrize(
    "statement",
    [
        "os.system(f'rm -r {DIRECTORY}; mkdir {DIRECTORY}')",
        "os.system(f'echo new > {PATH}')",
        "import ctypes; ctypes.CDLL(None).truncate(PATH.encode(), 0)",
    ],
)
def test_command_of_the_second_import_does_not_destroy_results(project, statement):
    if LANDLOCK not in list_available_mechanisms():
        pytest.skip("the kernel has no Landlock")
    assert run_second_import(project, statement) == {"first.txt": "result"}


def test_command_of_the_second_import_may_replace_its_own_temporary_file(project):
    run_second_import(project, "assert os.system('file=$(mktemp) && echo text > $file && rm $file') == 0")
