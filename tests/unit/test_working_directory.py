"""Files that an analysis reads or writes outside its bundle."""

import pytest

from livehist.errors import QueryFailedError
from tests.unit.execution_fixtures import create_project  # noqa: F401


@pytest.mark.parametrize("path", ["out.txt", "ntuples/out.txt"])
def test_file_left_in_the_working_directory_is_refused_by_name(project, path):
    analysis = project.load_cell(f"""
        import pathlib
        def process(events):
            pathlib.Path("ntuples").mkdir(exist_ok=True)
            return pathlib.Path({path!r}).write_text("x")
    """)
    with pytest.raises(QueryFailedError, match=f"it wrote {path}"):
        project.compute_outputs(analysis)


def test_intermediate_files_and_a_changed_directory_do_not_affect_other_chunks(project):
    project.write_file("scale.txt", "2")
    analysis = project.load_module("""
        import os, pathlib, shutil
        shutil.copy("scale.txt", "unpacked.txt")
        def process(events):
            shutil.copy("unpacked.txt", "intermediate.txt")
            scale = int(pathlib.Path("intermediate.txt").read_text())
            os.remove("intermediate.txt")
            os.chdir("/")
            return scale
    """)
    assert project.compute_outputs(analysis, files=["scale.txt"]) == 6


def test_each_query_reads_an_unshipped_file_again(project):
    analysis = project.load_cell(f"""
        import functools, pathlib
        load_scale = functools.cache(lambda: int(pathlib.Path({str(project.directory)!r}, "scale.txt").read_text()))
        def process(events): return load_scale()
    """)
    for scale in (2, 3):
        project.write_file("scale.txt", str(scale))
        assert project.compute_outputs(analysis) == 3 * scale


@pytest.mark.parametrize("path", ["'tables/out.txt'", "pathlib.Path(__file__).with_name('out.txt')"])
def test_file_beside_the_shipped_files_is_refused_by_name(project, path):
    project.write_file("tables/scale.txt")
    analysis = project.load_module(f"import pathlib\ndef process(events): return pathlib.Path({path}).write_text('x')")
    with pytest.raises(QueryFailedError, match=r"out\.txt"):
        project.compute_outputs(analysis, files=["tables"])
