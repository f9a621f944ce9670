import contextlib
import os
import subprocess

import pytest

import livehist
from livehist.errors import InvalidRequestError
from tests.unit.execution_fixtures import create_project  # noqa: F401


def test_each_run_has_the_declared_variables(project, monkeypatch):
    monkeypatch.setenv("CUT", "1")

    def count_selected(events):
        return int(sum(events.x >= int(os.getenv("CUT", "0"))))

    counts = [project.compute_outputs(count_selected, environment={"CUT": cut}) for cut in ("20", "25", None)]
    assert counts == [10, 5, 30]


@pytest.mark.parametrize(
    "expression",
    [
        "os.environ['CUT_PT']",
        "os.getenv('CUT_PT', '0')",
        "os.environ.get('_'.join(['CUT', 'PT']))",
        "'CUT_PT' in os.environ",
        "os.environb.get(b'CUT_PT')",
        "os.environ.setdefault('CUT_PT', '0')",
        "os.path.expandvars('$CUT_PT')",
        "dict(os.environ).get('CUT_PT')",
        "os.environ.copy().get('CUT_PT')",
        "(lambda settings: settings['CUT_PT'])({**os.environ})",
        "os.system('echo $CUT_PT')",
        "os.popen('echo $CUT' + '_PT'.upper()).read()",
        "[name for name in os.environ if name.startswith('CUT_')]",
    ],
)
def test_undeclared_variable_of_the_client_is_refused_by_name(project, monkeypatch, expression):
    monkeypatch.setenv("CUT_PT", "client-value")
    analysis = project.load_cell(f"import os\ndef process(events): return [str({expression})]")
    with pytest.raises(livehist.QueryFailedError, match="CUT_PT is set on the client") as error:
        project.compute_outputs(analysis)
    assert "client-value" not in str(error.value)


def test_refusal_cannot_be_caught(project, monkeypatch):
    monkeypatch.setenv("CUT", "1")

    def read_cut(events):
        with contextlib.suppress(BaseException):
            return int(os.environ["CUT"])
        return 0

    with pytest.raises(livehist.QueryFailedError, match="CUT is set on the client"):
        project.compute_outputs(read_cut)


def test_top_level_of_a_module_may_read_a_variable_only_if_the_client_has_run_it(project, monkeypatch):
    monkeypatch.setenv("SCALE", "5")
    project.write_file("config.py", "import os\nSCALE = int(os.getenv('SCALE', '1'))")
    analysis = project.load_cell("def process(events):\n    import config\n    return config.SCALE")
    with pytest.raises(livehist.QueryFailedError, match="SCALE is set on the client"):
        project.compute_outputs(analysis)
    assert project.compute_outputs(analysis, environment={"SCALE": "2"}) == 6
    assert analysis(None) == 5
    assert project.compute_outputs(analysis) == 15


def test_declared_variable_reaches_the_top_level_of_an_imported_module(project):
    analysis = project.load_module("import os\nSCALE = int(os.getenv('SCALE', '1'))\ndef process(events): return SCALE")
    assert project.compute_outputs(analysis, environment={"SCALE": "2"}) == 6


def test_installed_library_may_read_only_variables_that_describe_the_machine(project, monkeypatch):
    def build_analysis(name):
        monkeypatch.setenv(name, "1")
        source, filename = f"os.getenv({name!r}, 'unset')", "/python/site-packages/library.py"
        return lambda events: {eval(compile(source, filename, "eval"), {"os": os, "__name__": "library"})}

    for name in ("DISPLAY", "DASK_ROOT_CONFIG"):
        assert project.compute_outputs(build_analysis(name)) == {"unset"}
    with pytest.raises(livehist.QueryFailedError, match="YEAR is set on the client"):
        project.compute_outputs(build_analysis("YEAR"))


def test_undeclared_variable_of_a_shipped_script_is_refused(project, monkeypatch):
    monkeypatch.setenv("CUT", "5")
    project.write_file("cut.sh", "echo ${CUT:-0}")
    analysis = project.load_cell("import os\ndef process(events): return int(os.popen('sh cut.sh').read())")
    with pytest.raises(livehist.QueryFailedError, match="CUT is set on the client"):
        project.compute_outputs(analysis, files=["cut.sh"])
    assert project.compute_outputs(analysis, files=["cut.sh"], environment={"CUT": "5"}) == 15


def test_subprocess_inherits_the_declared_variables(project):
    def run_subprocess(events):
        return {subprocess.check_output("echo $YEAR $ERA", shell=True, env=os.environ | {"ERA": "B"}, text=True)}

    assert project.compute_outputs(run_subprocess, environment={"YEAR": "2018"}) == {"2018 B\n"}


@pytest.mark.parametrize(
    "environment", [["YEAR"], {"YEAR": 2018}, {"A=B": ""}, {"A": "\0"}, {"OMP_NUM_THREADS": "8"}, {"A": "a" * 2**20}]
)
def test_invalid_environment_is_refused(project, environment):
    with pytest.raises(InvalidRequestError, match="environment"):
        project.compute_outputs(len, environment=environment)
