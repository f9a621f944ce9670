"""A module's top level may create a directory beside itself, although that of the workers is read-only."""

import pytest

from livehist.errors import QueryFailedError
from tests.unit.execution_fixtures import create_project  # noqa: F401

HEADER = "import os, pathlib\nHERE = pathlib.Path(__file__).parent\n"


@pytest.mark.parametrize(
    "statement",
    [
        "(HERE / 'plots').mkdir(exist_ok=True)",
        "(HERE / 'plots/2018/muon').mkdir(parents=True, exist_ok=True)",
        "os.makedirs(os.path.join(HERE, 'plots', '2018'), exist_ok=True)",
        "if not os.path.isdir(HERE / 'plots'): os.mkdir(HERE / 'plots')",
        "pathlib.Path('plots/2018').mkdir(parents=True, exist_ok=True)",
    ],
)
def test_import_may_create_a_directory(project, statement):
    analysis = project.load_module(f"{HEADER}{statement}\ndef process(events): return len(events)")
    assert project.compute_outputs(analysis) == 30


@pytest.mark.parametrize("expression", ["(TABLES / 'scale.txt').exists()", "len(list(TABLES.glob('*')))"])
def test_lookup_in_a_directory_that_the_import_creates_needs_its_files(project, expression):
    project.write_file("tables/scale.txt")
    source = f"{HEADER}(TABLES := HERE / 'tables').mkdir(exist_ok=True)\ndef process(events): return int({expression})"
    analysis = project.load_module(source)
    with pytest.raises(QueryFailedError, match="was not shipped"):
        project.compute_outputs(analysis)
    assert project.compute_outputs(analysis, files=["tables"]) == 3


def test_value_that_the_import_reads_from_a_directory_that_it_creates_is_that_of_the_client(project):
    project.write_file("tables/scale.txt")
    source = f"{HEADER}(HERE / 'tables').mkdir(exist_ok=True)\nCOUNT = len(list(HERE.glob('tables/*')))\n"
    assert project.compute_outputs(project.load_module(source + "def process(events): return COUNT")) == 3


@pytest.mark.parametrize(
    "block", ["try: create_cache()\nexcept OSError: pass", "with suppress(OSError): create_cache()"]
)
def test_import_with_a_fallback_for_a_read_only_directory_takes_it(project, block):
    source = f"{HEADER}import tempfile\nfrom contextlib import suppress\ndirectories = [tempfile.gettempdir()]\n"
    source += "def create_cache(): os.makedirs(HERE / 'cache', exist_ok=True); directories.append(HERE / 'cache')\n"
    source += f"{block}\ntempfile.TemporaryFile(dir=directories[-1]).close()\ndel directories\n"
    assert project.compute_outputs(project.load_module(source + "def process(events): return len(events)")) == 30
