"""A cached function gives each chunk what it gives a single process, with the state that it was computed from."""

import functools

import awkward as ak
import pytest

from livehist.errors import QueryFailedError
from livehist.shipping.bundle import build_bundle
from livehist.shipping.cache_entries import list_cache_entries
from tests.unit.execution_fixtures import create_project  # noqa: F401

LOADERS = pytest.mark.parametrize("load", ["load_cell", "load_module"])
PRELUDE = "import functools, hist, numpy, random\n"
BOOKING = """
get_histograms = functools.cache(lambda: {})
@functools.cache
def book_histogram(name):
    return get_histograms().setdefault(name, hist.Hist.new.Reg(1, 0, 30).Double())
def process(events):
    book_histogram("x").fill(events.x)
    return get_histograms()["x"].sum()
"""
# Each returns the number of events.
NESTED_CACHES = {
    "item in another result": BOOKING,
    "part of a result that is not retained": """
table = {}
get_counts = functools.cache(lambda: table.update(is_loaded=True) or {"all": [0]})
get_count = functools.cache(lambda: get_counts()["all"])
def process(events):
    get_counts()
    table.clear()
    get_count()[0] += len(events)
    return get_counts()["all"][0]
""",
    "result of a modified result": """
get_settings = functools.cache(lambda: {})
get_start = functools.cache(lambda: get_settings()["start"])
def process(events):
    get_settings()["start"] = int(events.x[0])
    return int(events.x[-1]) + 1 - get_start()
""",
}


@LOADERS
@pytest.mark.parametrize("case", NESTED_CACHES)
def test_nested_cached_functions_count_every_event(project, load, case):
    assert project.compute_outputs(getattr(project, load)(PRELUDE + NESTED_CACHES[case])) == 30


@LOADERS
@pytest.mark.parametrize("is_called_on_client", [False, True])
def test_result_does_not_outlive_the_state_that_it_was_computed_from(project, load, is_called_on_client):
    analysis = getattr(project, load)("""
        import functools
        YEAR = 2018
        load_year = functools.lru_cache(lambda: YEAR)
        def process(events):
            global YEAR
            if (year := 2018 - (events.x[0] == 10)) != YEAR:
                YEAR = year
                load_year.cache_clear()
            return [int(load_year())]
    """)
    if is_called_on_client:
        analysis(ak.Array({"x": [0]}))
    assert project.compute_outputs(analysis) == [2018, 2017, 2018]


@pytest.mark.parametrize("holder", ["config['start']", "processor.start", "os.environ['START']"])
def test_result_that_reads_modified_state_is_not_retained(project, holder):
    analysis = project.load_module(f"""
        import functools, os
        class Processor:
            @functools.cache
            def load_start(self): return {holder.replace("processor", "self")}
        config, processor = {{}}, Processor()
        def process(events):
            {holder} = str(events.x[0])
            return [processor.load_start()]
    """)
    assert project.compute_outputs(analysis) == ["0", "10", "20"]


def test_entry_of_the_import_returns_after_a_chunk_has_cleared_it(project):
    analysis = project.load_module("""
        import functools
        get_config = functools.lru_cache(typed=True)(lambda year, *, era: {"cut": 1})
        get_config(2018, era="A")["cut"] = 2
        def process(events):
            cut = get_config(2018, era="A")["cut"]
            get_config.cache_clear()
            return [cut]
    """)
    assert project.compute_outputs(analysis) == [2, 2, 2]


@LOADERS
@pytest.mark.parametrize("decorator", ["functools.cache", "functools.lru_cache(8)"])
@pytest.mark.parametrize("alias", ["{}", "get_config(2018)"])
def test_change_to_a_cached_result_of_the_client_is_shipped(project, load, decorator, alias):
    analysis = getattr(project, load)(f"""
        import functools
        @{decorator}
        def get_config(year): return {{"cut": 1}}
        CONFIG = {alias}
        def process(events):
            CONFIG["name"] = "dy"
            return {{(get_config(2017)["cut"], *get_config(2018).values())}}
    """)
    analysis.__globals__["get_config"](2017)
    analysis.__globals__["get_config"](2018)["cut"] = 5
    assert project.compute_outputs(analysis) == analysis(None)


@LOADERS
def test_cached_histogram_may_be_booked_but_not_filled_on_the_client(project, load):
    analysis = getattr(project, load)(PRELUDE + BOOKING)
    analysis.__globals__["book_histogram"]("x")
    assert project.compute_outputs(analysis) == 30
    analysis(ak.Array({"x": [1]}))
    with pytest.raises(QueryFailedError, match="had entries"):
        project.compute_outputs(analysis)


def test_cache_that_an_import_filled_has_the_result_of_the_variables_of_the_client(project, monkeypatch):
    monkeypatch.setenv("ANALYSIS_SCALE", "2")
    analysis = project.load_module("""
        import functools, os
        load_scales = functools.cache(lambda: {"muon": int(os.getenv("ANALYSIS_SCALE", 1))})
        NAMES = list(load_scales())
        def process(events): return load_scales()["muon"]
    """)
    assert project.compute_outputs(analysis) == 6


def test_declared_variable_is_not_overridden_by_the_client(project):
    analysis = project.load_module("""
        import functools, os
        SCALE = float(os.getenv("ANALYSIS_SCALE", 1))
        SCALES, load_scale = [SCALE], functools.cache(lambda: SCALE)
        def process(events): return SCALES[0] * load_scale()
    """)
    assert project.compute_outputs(analysis, environment={"ANALYSIS_SCALE": "2"}) == 12
    analysis(None)
    with pytest.raises(QueryFailedError, match="cache_clear"):
        project.compute_outputs(analysis, environment={"ANALYSIS_SCALE": "2"})


@pytest.mark.parametrize("maxsize", [None, 4])
@pytest.mark.parametrize("is_typed", [False, True])
def test_entries_of_a_cache_are_read_in_order(maxsize, is_typed):
    function = functools.lru_cache(maxsize, is_typed)(lambda *arguments, **keywords: {"call": (arguments, keywords)})
    calls = [((), {}), ((1,), {}), (((1, 2),), {"a": 1, "b": (2,)}), ((1.5, "x"), {})]
    results = [function(*arguments, **keywords) for arguments, keywords in calls]
    entries = [((call.arguments, dict(call.keywords)), result) for call, result in list_cache_entries(function)]
    assert entries == list(zip(calls, results, strict=True))


@pytest.mark.parametrize(
    "draw", ["generator.random()", "numpy.random.random()", "random.random()", "get_generator().random()"]
)
def test_cached_random_numbers_are_equal_in_all_chunks_and_leave_their_streams_independent(project, draw):
    analysis = project.load_cell(f"""
        import functools, numpy, random
        generator, get_generator = numpy.random.default_rng(1), functools.cache(lambda: numpy.random.default_rng(2))
        draw_toy = functools.cache(lambda index: {draw})
        def process(events):
            before = {{{draw}}} if events.x[0] else set()
            return {{"toys": {{draw_toy(0), draw_toy(1)}}, "noise": before | {{{draw}}}}}
    """)
    outputs = project.compute_outputs(analysis)
    assert (len(outputs["toys"]), len(outputs["noise"] - outputs["toys"])) == (2, 5)


def test_random_cache_that_each_chunk_clears_gives_new_numbers_or_is_refused(project):
    source = PRELUDE + "draw = functools.cache(lambda: random.random())\ndef process(events): return {{{}}} - {{None}}"
    assert len(project.compute_outputs(project.load_cell(source.format("draw.cache_clear(), draw()")))) == 3
    with pytest.raises(QueryFailedError, match="random numbers are the same in every chunk"):
        project.compute_outputs(project.load_cell(source.format("draw(), draw.cache_clear()")))


@pytest.mark.parametrize(
    ("definition", "expression"),
    [
        ("class C:\n @functools.cache\n def get(self): return {'cut': 1}\nc = C()", "c.get()"),
        ("class C:\n @property\n @functools.cache\n def get(self): return {'cut': 1}\nc = C()", "c.get"),
        ("class C:\n @classmethod\n @functools.cache\n def get(cls): return {'cut': 1}", "C.get()"),
        ("LOADERS = {year: functools.cache(lambda: {'cut': 1}) for year in (2017, 2018)}", "LOADERS[2018]()"),
    ],
)
def test_change_to_a_result_of_a_cached_method_or_closure_is_shipped(project, definition, expression):
    analysis = project.load_module(f"{PRELUDE}{definition}\ndef process(events): return {expression}['cut']")
    eval(expression, analysis.__globals__)["cut"] = 5
    assert project.compute_outputs(analysis) == 15


@pytest.mark.parametrize("create", ["Scale().draw", "functools.cache(lambda: random.random())"])
def test_cached_random_numbers_of_one_object_do_not_depend_on_the_calls_of_another(project, create):
    analysis = project.load_cell(f"""
        import functools, random
        class Scale:
            @functools.cache
            def draw(self): return random.random()
        draw_first, draw_second = {create}, {create}
        def process(events): return {{"first": {{draw_first()}} if events.x[0] else set(), "second": {{draw_second()}}}}
    """)
    outputs = project.compute_outputs(analysis)
    assert len(outputs["first"]) == len(outputs["second"]) == len(outputs["first"] - outputs["second"]) == 1


def test_change_to_a_large_cached_table_is_shipped_or_refused(project, monkeypatch):
    source = "load = functools.cache(lambda: numpy.sqrt(numpy.arange(1, 300_000)))\ndef process(_): return load()[0]"
    analysis = project.load_module(PRELUDE + source)
    assert 3 * analysis(None) == project.compute_outputs(analysis)
    assert sum(map(len, build_bundle(analysis)[1].values())) < 1 << 20
    analysis.__globals__["load"]()[0] = 2
    assert project.compute_outputs(analysis) == 6
    monkeypatch.setattr("livehist.shipping.client_caches._MAX_CHANGED_BYTES", 2 << 20)
    with pytest.raises(QueryFailedError, match="cache_clear"):
        project.compute_outputs(analysis)


def test_change_to_a_large_cached_object_of_a_library_is_shipped(project):
    pytest.importorskip("scipy")
    analysis = project.load_module("""
        import functools, numpy, scipy.interpolate
        load = functools.cache(lambda: scipy.interpolate.interp1d(*numpy.random.default_rng(1).random((2, 200_000))))
        def process(events): return [load().bounds_error]
    """)
    analysis.__globals__["load"]().bounds_error = False
    assert project.compute_outputs(analysis) == [False] * 3


def test_repeated_call_of_a_cached_function_leaves_the_files_of_the_client(project):
    analysis = project.load_module("""
        import functools, numpy, os
        @functools.cache
        def load(descriptor):
            open(os.urandom(4).hex() + ".log", "w").close(), os.read(descriptor, 1)
            return numpy.ones(300_000)
        def process(events): return load
    """)
    with open("events.root", "rb", buffering=0) as file:
        analysis(None)(file.fileno())
        build_bundle(analysis)
        assert (file.tell(), len(list(project.directory.glob("*.log")))) == (1, 1)


def test_trial_call_may_have_filled_a_large_cached_buffer(project):
    analysis = project.load_module("""
        import functools, numpy
        get_buffer = functools.cache(lambda: numpy.zeros(300_000))
        def process(events): return len(numpy.sqrt(numpy.asarray(events["x"]), out=get_buffer()[: len(events["x"])]))
    """)
    analysis({"x": range(300_000)})
    assert project.compute_outputs(analysis) == 30


def test_large_cached_object_that_the_client_has_used_is_loaded_once_and_gets_its_changes(project, capsys):
    analysis = project.load_module("""
        import functools, numpy, threading
        class Corrector:
            def __init__(self):
                print("loading")
                self.table, self.lock, self.scales = numpy.exp(numpy.linspace(0, 1, 200_000)), threading.Lock(), {}
        load = functools.cache(lambda: Corrector())
        def process(events):
            load().table[0] += 1
            return load().table[0] * load().scales.setdefault(2018, 1)
    """)
    analysis.__globals__["load"]().scales[2018] = 5
    assert project.compute_outputs(analysis) == 3 * 2 * 5
    assert capsys.readouterr().out == "loading\n" * 2


def test_recursive_cached_function_reaches_the_depth_of_a_plain_process(project):
    source = "count = functools.cache(lambda depth: depth and 1 + count(depth - 1))\ndef process(_): return count(300)"
    assert project.compute_outputs(project.load_module(PRELUDE + source)) == 900


def test_change_to_a_cached_path_in_an_installed_package_is_shipped(project):
    analysis = project.load_module("""
        import functools, numpy, pathlib
        get_config = functools.cache(lambda: {"table": pathlib.Path(numpy.__file__)})
        def process(events): return {get_config()["table"].name}
    """)
    config = analysis.__globals__["get_config"]()
    config["table"] = config["table"].with_name("version.py")
    assert project.compute_outputs(analysis) == {"version.py"}
