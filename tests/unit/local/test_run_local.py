import asyncio

import awkward as ak
import numba
import numpy as np
import pytest

import livehist
from livehist.analysis_state.numba_cache import SharingDispatcher
from livehist.environment.profile import build_profile_environment, check_profile, get_profile, list_client_differences
from livehist.errors import VersionMismatchError
from tests.unit.execution_fixtures import create_project  # noqa: F401


def list_chunks(events):
    return [f"{events.metadata['dataset']} {events.metadata['filename']} {len(events)}"]


def test_paths_may_be_one_path_a_glob_a_list_or_a_mapping(project):
    project.write_events("data/dy/a.root", np.arange(3))
    project.write_events("data/dy/b.root", np.arange(4))
    assert livehist.run_local(len, project.directory / "events.root").outputs == 30
    assert livehist.run_local(len, ["data/**/*.root", "./data/dy/a.root"]).outputs == 7
    view = livehist.run_local(list_chunks, {"z": "dy/a.root", "y": project.directory / "data/dy/*.root"}, root="data")
    assert view.outputs == ["y dy/a.root 3", "y dy/b.root 4", "z dy/a.root 3"]
    assert view.coverage == [("y", "dy/a.root", 0, 3), ("y", "dy/b.root", 0, 4), ("z", "dy/a.root", 0, 3)]
    assert (view.status, view.event_count, view.total_event_count) == ("complete", 10, 10)


def test_metadata_belongs_to_the_query_and_data_set_not_the_file(project):
    def analysis(events):
        return {events.metadata["dataset"]: events.metadata["weight"]}

    for weight in (1, 2):
        metadata = {"a": {"weight": weight}, "b": {"weight": 10}}
        view = livehist.run_local(analysis, dict.fromkeys("ab", "events.root"), metadata=metadata)
        assert view.outputs == {"a": weight, "b": 10}


@pytest.mark.skipif(ak.__version__.startswith("2.14."), reason="awkward 2.14 has no numba overload of np.argmax")
def test_numba_code_can_call_argmax_on_an_awkward_array(project):
    def analysis(events):
        return {int(numba.njit(lambda values: np.argmax(values))(ak.Array([1, 3, 2])))}

    assert project.compute_outputs(analysis) == {1}


def test_event_limits_apply_inside_a_running_event_loop(project):
    async def count_events():
        return project.compute_outputs(len, max_events=12), project.compute_outputs(len, fraction=0.5)

    assert asyncio.run(count_events()) == (12, 15)
    assert [path.name for path in project.directory.iterdir()] == ["events.root"]


@pytest.mark.parametrize(
    ("paths", "tree", "expected"),
    [("absent*.root", "Events", "absent"), ("text.root", "Events", "text.root"), ("events.root", "Runs", "Runs")],
)
def test_bad_input_is_a_registration_error(project, paths, tree, expected):
    project.write_file("text.root", "not a ROOT file")
    with pytest.raises(livehist.RegistrationError, match=expected):
        livehist.run_local(len, paths, tree)


def test_crashing_chunk_is_reported_as_missing(project):
    analysis = project.load_cell("import os\nprocess = lambda events: os.abort() if events.x[0] == 10 else len(events)")
    with pytest.raises(livehist.IncompleteResultError, match="SIGABRT") as raised:
        project.compute_outputs(analysis)
    view = raised.value.view
    assert (view.outputs, [(item.start, item.stop) for item in view.missing]) == (20, [(10, 20)])


def test_global_random_generators_are_seeded_per_chunk(project):
    analysis = project.load_cell("import numpy, random\nprocess = lambda _: [numpy.random.random(), random.random()]")
    values = project.compute_outputs(analysis)
    assert len(set(values)) == 6
    assert project.compute_outputs(analysis) == values


def test_executor_has_the_numeric_profile(project):
    def analysis(events):
        target = np.lib.introspect.opt_func_info("cosh", "float32")["cosh"]["ff"]["current"]
        return [hash("a"), numba.config.NUMBA_NUM_THREADS, numba.config.CPU_NAME, target]

    *settings, numpy_target = project.compute_outputs(analysis, max_events=1)
    assert settings == [hash("a"), 1, build_profile_environment()["NUMBA_CPU_NAME"]]
    assert "X86_V4" not in numpy_target


def test_profile_mismatch_names_both_versions():
    local = get_profile()
    with pytest.raises(VersionMismatchError, match=rf"worker-1.*python 3\.99.*{local['python']}"):
        check_profile(local, local | {"python": "3.99"}, "worker-1")
    with pytest.raises(VersionMismatchError, match=rf"python 3\.99.*python{local['python']} -m venv.*pip install awk"):
        list_client_differences(local, local | {"python": "3.99"})


def test_platform_matters_only_between_nodes():
    local, remote = get_profile(), get_profile() | {"instruction set": "riscv64"}
    assert not list_client_differences(local, remote)
    with pytest.raises(VersionMismatchError, match="riscv64"):
        check_profile(local, remote, "worker-1")


def test_random_generator_objects_get_a_stream_per_chunk(project):
    analysis = project.load_cell("""
        import numpy, random
        generators = [numpy.random.default_rng(1), numpy.random.default_rng(2)]
        generators += [numpy.random.RandomState(1), random.Random(1)]
        process = lambda _: [generator.random() for generator in generators]
    """)
    values = project.compute_outputs(analysis)
    assert len(set(values)) == 12
    assert project.compute_outputs(analysis) == values


def test_file_lists_and_filesets_mean_what_they_do_in_a_registration(project):
    project.write_file("files.txt", "# Run 2\r\nevents.root:Events\r\n")
    project.write_file("fileset.json", '{"dy": {"files": {"events.root": "Events"}, "metadata": {"year": 2018}}}')
    assert livehist.run_local(len, "files.txt", tree="Other").outputs == 30
    assert livehist.run_local(lambda events: events.metadata["year"], "fileset.json", tree="Other").outputs == 2018


def test_executors_compile_a_function_that_numba_cannot_cache():
    dispatcher = SharingDispatcher(eval("lambda value: value + 1"), targetoptions={"nopython": True})
    dispatcher.enable_caching()
    assert dispatcher(1) == 2


def test_glob_fails_for_a_broken_symbolic_link_as_on_a_cluster(project):
    (project.directory / "other.root").symlink_to("unmounted/other.root")
    with pytest.raises(livehist.RegistrationError, match=r"other\.root"):
        livehist.run_local(len, "*.root")
