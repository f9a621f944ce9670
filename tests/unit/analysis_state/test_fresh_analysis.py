"""State that an analysis keeps never reaches the next chunk, while expensive read-only objects do."""

import decimal
import functools
import json
import sys

import awkward as ak
import pytest

import livehist
from livehist.errors import QueryFailedError
from tests.unit.execution_fixtures import create_project  # noqa: F401

PRELUDE = """
import collections, dataclasses, enum, functools, hist, io, itertools, numpy, threading, time, types
import awkward, ctypes, decimal, livehist
def create():
    return hist.Hist.new.Reg(3, 0, 30).Double()
"""

STATEFUL_ANALYSES = {
    "global": "total = create()\ndef process(events): return total.fill(events.x)",
    "rebound global": """
total = None
def process(events):
    global total
    total = create() if total is None else total
    return total.fill(events.x)
""",
    "created global": "def process(events): return globals().setdefault('total', create()).fill(events.x)",
    "alias": """
total = create()
registry = {"total": total}
def process(events):
    registry["total"].fill(events.x)
    return total
""",
    "closure": "process = (lambda total: lambda events: total.fill(events.x))(create())",
    "default argument": "def process(events, total=create()): return total.fill(events.x)",
    "function attribute": "def process(events): return vars(process).setdefault('total', create()).fill(events.x)",
    "unbounded cache": "get = functools.cache(create)\ndef process(events): return get().fill(events.x)",
    "bounded cache": "@functools.lru_cache\ndef get(): return create()\nprocess = lambda events: get().fill(events.x)",
    "instance": """
class Year(enum.Enum):
    FIRST = 2016
@dataclasses.dataclass
class Analysis:
    year: Year = Year.FIRST
    total: hist.Hist = dataclasses.field(default_factory=create)
    def __call__(self, events):
        assert self.year is Year.FIRST and isinstance(self, Analysis)
        return self.total.fill(events.x)
process = Analysis()
""",
    "class attribute": """
class Base:
    total = create()
class Analysis(Base):
    @classmethod
    def process(cls, events):
        assert not hasattr(cls, "has_run")
        cls.has_run = True
        return cls.total.fill(events.x)
process = Analysis.process
""",
    "slots": """
class Holder:
    __slots__ = ("total", "has_run")
holder = Holder()
holder.total = create()
def process(events):
    assert not hasattr(holder, "has_run")
    holder.has_run = True
    return holder.total.fill(events.x)
""",
    "bound method": "fill = functools.partial(create().fill, weight=1)\nprocess = lambda events: fill(events.x)",
    "object array": """
totals = numpy.empty(1, object)
totals[0] = create()
def process(events): return totals[0].fill(events.x)
""",
    "library attribute": "def process(events): return vars(numpy).setdefault('total', create()).fill(events.x)",
    "library container": "def process(events): return awkward.behavior.setdefault('total', create()).fill(events.x)",
    "library class attribute": """
def process(events):
    hist.Hist.total = getattr(hist.Hist, "total", create())
    return hist.Hist.total.fill(events.x)
""",
    "library function attribute": """
def process(events): return vars(numpy.ones).setdefault("total", create()).fill(events.x)
""",
    "enum member": """
Year = enum.Enum("Year", "FIRST")
def process(events): return vars(Year.FIRST).setdefault("total", create()).fill(events.x)
""",
    "environment": """
import os
def process(events):
    os.environ["CALLS"] = os.getenv("CALLS", "") + "x"
    return create().fill(events.x, weight=len(os.environ["CALLS"]))
""",
    "histogram view": """
total = create()
view = total.view()
def process(events):
    view[events.x[0] // 10] += len(events)
    return total
""",
}

# The initial value of X, and a function body that adds the chunk's events to it and returns their number.
COUNTERS = [
    ("collections.Counter()", "X['all'] += len(events); return X['all']"),
    ("collections.OrderedDict(scale=2.0, all=0)", "X['all'] += len(events); return X['all']"),
    (
        "collections.defaultdict(collections.Counter)",
        "X[events.x[0]][0] += len(events); return sum(X.values(), X[''])[0]",
    ),
    ("collections.deque()", "X.extend(events.x.tolist()); return len(X)"),
    ("[]", "X.append(len(events)); return sum(X)"),
    ("[0]", "X[0] += len(events); return X[0]"),
    ("0", "global X; X += len(events); return X"),
    ("set()", "new = set(events.x.tolist()) - X; X.update(new); return len(new)"),
    ("''", "global X; X += 'x' * len(events); return len(X)"),
    ("ctypes.c_long()", "X.value += len(events); return X.value"),
    ("bytearray(1)", "X[0] += len(events); return X[0]"),
    ("numpy.zeros(1)", "X[0] += len(events); return X[0]"),
    ("types.SimpleNamespace(count=0)", "X.count += len(events); return X.count"),
    ("create()", "return (X.fill(events.x) * 1.0).sum()"),
    ("hist.Hist.new.IntCat([], growth=True).Weight()", "return X.fill(events.x).sum().value"),
    ("pandas.DataFrame({'count': [0]})", "X.loc[0, 'count'] += len(events); return X.loc[0, 'count']"),
]


@pytest.mark.parametrize("load", ["load_cell", "load_module"])
@pytest.mark.parametrize("case", STATEFUL_ANALYSES)
def test_kept_histogram_is_counted_once(project, capsys, load, case):
    analysis = getattr(project, load)(PRELUDE + STATEFUL_ANALYSES[case])
    for _ in range(2):
        assert project.compute_outputs(analysis).values().tolist() == [10, 10, 10]
    assert capsys.readouterr().out == ""


@pytest.mark.parametrize("load", ["load_cell", "load_module"])
@pytest.mark.parametrize(("initial_value", "body"), COUNTERS)
def test_counter_is_reset_and_is_refused_after_a_trial_call(project, load, initial_value, body):
    imports = "import pandas\n" * ("pandas" in initial_value)
    analysis = getattr(project, load)(f"{PRELUDE}{imports}X = {initial_value}\ndef process(events): {body}")
    assert project.compute_outputs(analysis) == 30
    analysis(ak.Array([{"x": 1}]))
    with pytest.raises(QueryFailedError, match=r"modifies or returns (X|a ndarray)"):
        project.compute_outputs(analysis)


def test_process_settings_are_reset(project, request):
    request.addfinalizer(functools.partial(decimal.setcontext, decimal.getcontext().copy()))
    analysis = project.load_module("""
        import decimal, numpy
        decimal.getcontext().prec = 10
        def process(events):
            settings = decimal.getcontext().prec, numpy.geterr()["divide"], numpy.get_printoptions()["precision"]
            decimal.getcontext().prec += 1
            numpy.seterr(divide="raise")
            numpy.set_printoptions(precision=2)
            return list(settings)
    """)
    assert project.compute_outputs(analysis) == [10, "warn", 8] * 3


def test_warning_filters_and_locale_are_reset(project):
    analysis = project.load_cell("""
        import locale, warnings
        def process(events):
            warnings.warn("a fit did not converge")
            name = locale.setlocale(locale.LC_NUMERIC)
            warnings.simplefilter("error")
            locale.setlocale(locale.LC_NUMERIC, "C.UTF-8")
            return [name]
    """)
    assert project.compute_outputs(analysis) == ["C"] * 3


def load_processor(project, load, initial_value, body):
    source = f"class process:\n def __init__(self): self.x = {initial_value}\n def __call__(self, events): {body}"
    return getattr(project, load)(PRELUDE + source)()


@pytest.mark.parametrize("load", ["load_cell", "load_module"])
@pytest.mark.parametrize(
    ("initial_value", "body", "expected"),
    [
        ("['nominal']", "self.x += ['up']; return dict.fromkeys(self.x, 10)", {"nominal": 30, "up": 30}),
        ("['nominal']", "self.x += ['up']; return self.x", ["nominal", "up"] * 3),
        ("59.0", "self.x *= 1000; return self.x * len(events)", 59_000 * 30),
        ("dict(pt=20)", "self.x['pt'] += 5; return int(sum(events.x > self.x['pt']))", 4),
        ("numpy.ones(2)", "self.x *= 2; return self.x.sum()", 12),
        ("2.0", "self.x *= events.x; return float(sum(self.x))", 870),
    ],
)
def test_processor_may_modify_what_its_constructor_set(project, load, initial_value, body, expected):
    assert project.compute_outputs(load_processor(project, load, initial_value, body)) == expected


@pytest.mark.parametrize(
    ("initial_value", "body"),
    [
        ("0", "self.x += len(events); return self.x"),
        ("collections.Counter()", "self.x['all'] += len(events); return float(self.x['all'])"),
        ("create()", "return self.x.fill(events.x).sum()"),
        ("0", "self.x += 2 * len(events); return self.x / 2"),
        ("dict(all=0)", "self.x['all'] += len(events); return float(self.x['all'])"),
        ("numpy.zeros(2)", "self.x += len(events); return self.x.mean()"),
        ("[]", "self.x += events.x.tolist(); return len(self.x)"),
        ("0.0", "self.x += 3.0 * sum(events.x % 29 < 2) * (events.x[0] > 0); return self.x + 9"),
    ],
)
def test_accumulator_of_a_processor_is_refused_after_a_trial_call(project, initial_value, body):
    processor = load_processor(project, "load_cell", initial_value, body)
    assert project.compute_outputs(processor) == 30
    processor(ak.Array([{"x": 1}]))
    with pytest.raises(QueryFailedError, match="at submission, for example"):
        project.compute_outputs(processor)


def test_count_of_a_trial_call_in_the_global_behavior_is_refused(project, monkeypatch):
    body = "awkward.behavior['count'] += len(events); return awkward.behavior['count']"
    analysis = project.load_cell(f"import awkward\ndef process(events): {body}")
    monkeypatch.setitem(ak.behavior, "count", 0)
    assert project.compute_outputs(analysis) == 30
    analysis([1])
    with pytest.raises(QueryFailedError, match=r"behavior\['count'\]"):
        project.compute_outputs(analysis)


@pytest.mark.parametrize("load", ["load_cell", "load_module"])
@pytest.mark.parametrize(
    ("initial_value", "body", "expected"),
    [
        ("-1", "global X; X = max(X, *events.x); return livehist.Max(X)", 29),
        ("[999]", "X[0] = min(X[0], *events.x); return livehist.Min(X)", 0),
        ("numpy.zeros(1, int)", "X[0] = max(X[0], *events.x); return livehist.Max(X)", 29),
    ],
)
def test_running_extremum_is_refused_after_a_trial_call(project, load, initial_value, body, expected):
    analysis = getattr(project, load)(f"{PRELUDE}X = {initial_value}\ndef process(events): {body}")
    assert project.compute_outputs(analysis).value == expected
    analysis(ak.Array({"x": [-100, 100]}))
    with pytest.raises(QueryFailedError, match="modifies or returns X"):
        project.compute_outputs(analysis)


def test_running_extremum_is_refused_if_only_a_later_chunk_has_selected_events(project):
    body = "X[0] = max([X[0], *events.x[events.x > 25]]); return livehist.Max(X)"
    analysis = project.load_cell(f"{PRELUDE}X = [100]\ndef process(events): {body}")
    with pytest.raises(QueryFailedError, match="modifies or returns X"):
        project.compute_outputs(analysis)


def test_extremum_of_only_a_constant_is_accepted(project):
    analysis = project.load_cell(f"{PRELUDE}X = [100]\ndef process(events): return livehist.Max(X)")
    assert project.compute_outputs(analysis).value == 100


@pytest.mark.parametrize("floor", ["[100]", "numpy.array([100])"])
def test_constant_bound_of_an_extremum_is_accepted(project, floor):
    analysis = project.load_cell(f"{PRELUDE}X = {floor}\ndef process(events): return livehist.Max([*X, *events.x])")
    assert project.compute_outputs(analysis).value == 100


def test_returned_table_with_the_counts_of_another_data_set_is_refused(project):
    analysis = project.load_cell("""
        counts = {"trial": {"all": 0}, "dy": {"all": 0}}
        def process(events, dataset="dy"):
            counts[dataset]["all"] += len(events)
            return {"counts": counts}
    """)
    assert project.compute_outputs(analysis) == {"counts": {"trial": {"all": 0}, "dy": {"all": 30}}}
    analysis([1], "trial")
    with pytest.raises(QueryFailedError, match=r"counts\['trial'\]\['all'\]"):
        project.compute_outputs(analysis)


def test_returned_collection_with_the_items_of_a_trial_call_is_refused(project):
    analysis = project.load_cell("runs = {99}\ndef process(events): runs.add(int(events.x[0])); return {'runs': runs}")
    with pytest.raises(QueryFailedError, match="modifies or returns runs"):
        project.compute_outputs(analysis)


@pytest.mark.parametrize("load", ["load_cell", "load_module"])
def test_prefilled_state_that_does_not_affect_the_outputs_is_accepted(project, capsys, load):
    analysis = getattr(project, load)(
        PRELUDE
        + """
memo, durations, buffer, lookup, calls = {}, [], numpy.zeros(10), create().fill([1, 2]), [0]
def process(events):
    print("called")
    start_time, first = time.perf_counter(), int(events.x[0])
    calls[0] += 1
    buffer[:] = events.x
    durations.append(time.perf_counter() - start_time)
    return {"sum": memo.setdefault(first, 2 * first) + buffer.sum() + lookup.sum(), "seconds": durations[-1]}
"""
    )
    analysis(ak.Array({"x": [1] * 10}))
    assert project.compute_outputs(analysis)["sum"] == 60 + sum(range(30)) + 6
    assert capsys.readouterr().out == "called\n" * 4


@pytest.mark.parametrize("dtype", ["int16", "U1"])
def test_list_of_tables_that_the_analysis_extends_is_accepted(project, dtype):
    body = "tables.append(tables[0].copy()); return len(events)"
    analysis = project.load_cell(f"import numpy\ntables = [numpy.ones(2, {dtype!r})]\ndef process(events): {body}")
    assert project.compute_outputs(analysis) == 30


def test_arrays_that_share_memory_stay_linked(project):
    analysis = project.load_cell("""
        import numpy
        counts = numpy.zeros((2, 3))
        row, reversed_column = counts[1], counts[::-1, 2]
        def process(events):
            reversed_column[0] += len(events)
            return row
    """)
    assert project.compute_outputs(analysis).tolist() == [0, 0, 30]


@pytest.mark.parametrize("expression", ["helper.counts", "helper.counts[:1]"])
def test_global_that_aliases_a_variable_of_a_module_stays_linked(project, expression):
    project.write_file("helper.py", "import numpy\ncounts = numpy.zeros(2)\ndef add_count(count): counts[0] += count")
    analysis = project.load_cell(
        f"import helper\nalias = {expression}\ndef process(events): helper.add_count(len(events)); return alias[0]"
    )
    assert project.compute_outputs(analysis) == 30


def test_reused_buffer_in_the_outputs_keeps_the_values_of_its_chunk(project):
    analysis = project.load_cell("""
        import livehist, numpy
        buffer, row, constant = numpy.zeros(10), {}, numpy.ones(1, int)
        def process(events):
            buffer[:], row["first"] = events.x, int(events.x[0])
            return {"arrays": [buffer], "rows": [row], "column": livehist.Column(buffer), "constant": constant}
    """)
    outputs = project.compute_outputs(analysis)
    assert [array[0] for array in outputs["arrays"]] == [row["first"] for row in outputs["rows"]] == [0, 10, 20]
    assert (outputs["column"].value.tolist(), outputs["constant"].tolist()) == (list(range(30)), [3])


@pytest.mark.parametrize(
    ("initial_value", "body", "is_imported_again"),
    [
        ("threading.local()", "X.count = getattr(X, 'count', 0) + 1; return X.count", False),
        ("__import__('pandas').DataFrame({'scale': [1]}, ['dy'])", "return X.loc['dy', 'scale']", False),
        ("__import__('pandas').Index(['a', 'b']); X.get_loc('a')", "return X.get_loc('b')", False),
        ("open(__file__); X.close()", "return int(X.closed)", False),
        ("itertools.count(1)", "return next(X)", True),
        ("(count for count in range(1, 9))", "return next(X)", True),
        ("io.StringIO()", "X.write('x'); return X.tell()", True),
    ],
)
def test_extension_object_is_reset(project, capsys, initial_value, body, is_imported_again):
    analysis = project.load_module(f"{PRELUDE}X = {initial_value}\ndef process(events): {body}")
    assert project.compute_outputs(analysis) == 3
    assert ("imported again for each chunk" in capsys.readouterr().out) == is_imported_again


@pytest.mark.parametrize(
    "header", ["import iniconfig\ndef process(events):", "def process(events):\n import iniconfig"]
)
def test_state_in_an_installed_package_is_reset(project, header):
    analysis = project.load_cell(header + "\n iniconfig.__all__.append('x'); return iniconfig.__all__.count('x')")
    assert project.compute_outputs(analysis) == 3


def test_package_that_loads_its_shared_library_at_first_use_is_not_reset(project):
    project.write_file("library/bindings/library.so")
    project.write_file("library/bindings/__init__.py", "load_counts = []")
    analysis = project.load_cell("""
        import sys
        def process(events):
            sys.path.insert(0, "library")
            import bindings
            bindings.__dict__["_".join(["load", "counts"])].append(1)
            return [len(bindings.__dict__["_".join(["load", "counts"])])]
    """)
    assert project.compute_outputs(analysis, files=["library"]) == [1, 2, 3]


def test_state_in_a_module_on_an_added_search_path_is_reset(project):
    project.write_file("library/counter.py", "counts = [0]")
    analysis = project.load_cell("""
        import sys
        def process(events):
            sys.path.insert(0, "library")
            sys.dont_write_bytecode = False  # The default, whatever the environment of the tests.
            from counter import counts
            counts[0] += len(events)
            return counts[0]
    """)
    assert project.compute_outputs(analysis, files=["library"]) == 30


@pytest.mark.parametrize("case", ["closure", "default argument", "function attribute", "instance", "rebound global"])
def test_copy_of_a_histogram_that_a_trial_call_filled_is_refused(project, case):
    analysis = project.load_cell(PRELUDE + STATEFUL_ANALYSES[case])
    analysis(ak.Array([{"x": 1}]))
    with pytest.raises(QueryFailedError, match=r"modifies or returns \S*total, which had entries"):
        project.compute_outputs(lambda events: analysis(events).copy())


def test_large_table_keeps_its_identity_and_is_restored(project):
    analysis = project.load_module("""
        TABLE = {index: {"counts": [0]} for index in range(5000)}
        def process(events):
            TABLE[7]["counts"][0] += 1
            TABLE[int(events.x[0])]["is_used"] = True
            used_count = sum("is_used" in row for row in TABLE.values())
            return {"counts": [TABLE[7]["counts"][0], used_count], "ids": {id(TABLE[99])}}
    """)
    outputs = project.compute_outputs(analysis)
    assert (outputs["counts"], len(outputs["ids"])) == ([1] * 6, 1)


@pytest.mark.parametrize(
    ("table", "target", "change"),
    [
        ("[{'n': [0]} for _ in range(9000)]", "TABLE[INDEX]['n'][0]", None),
        ("[types.SimpleNamespace(n=0) for _ in range(9000)]", "TABLE[INDEX].n", None),
        ("[Row() for _ in range(9000)]", "TABLE[INDEX].n", None),
        ("[[0] * 300 for _ in range(300)]", "TABLE[INDEX % 300][200]", None),
        ("numpy.zeros((9000, 100), int)", "TABLE[INDEX, 5]", None),
        ("numpy.zeros((9000, 100), int)", "TABLE[-1, -1]", "os.readv(open_pipe(), [TABLE[-1, -1:]])"),
        ("[[0] for _ in range(9000)]\nassign = TABLE[INDEX].__setitem__", "sum(map(sum, TABLE))", "assign(0, 1)"),
    ],
)
def test_change_to_a_large_table_in_a_later_chunk_is_restored(project, table, target, change):
    analysis = project.load_module(
        "import numpy, os, types\nINDEX = 4321\nclass Row:\n def __init__(self): self.n = 0\n"
        "def open_pipe(): reader, writer = os.pipe(); os.write(writer, b'1'); return reader\n"
        f"TABLE = {table}\ndef process(events):\n"
        f" if events.x[0] % 9 == 6: {change or f'{target} += 1'}; return 0\n"
        f" return int({target}) if events.x[0] % 9 == 0 else 0"
    )
    assert livehist.run_local(analysis, "events.root", chunk_size=3).outputs == 0


@pytest.mark.parametrize("load", ["load_cell", "load_module"])
def test_cached_loader_runs_once_although_its_result_is_modified(project, capsys, load):
    analysis = getattr(project, load)("""
        import functools
        counts = [0]
        @functools.cache
        def load_table():
            print("loading")
            return {"scale": 1}
        def process(events):
            counts[0] += 1
            load_table()["scale"] += counts[0]
            return load_table()["scale"]
    """)
    assert project.compute_outputs(analysis) == 6
    assert capsys.readouterr().out == "loading\n"


def test_cached_function_with_side_effects_runs_in_each_chunk(project):
    analysis = project.load_cell("""
        import functools, numpy
        table = {}
        initialize = functools.cache(lambda: table.update(scale=2))
        draw_offset = functools.cache(lambda: numpy.random.random())
        get_generator = functools.cache(lambda: numpy.random.default_rng(1))
        get_row = functools.cache(lambda index: [])
        def process(events):
            initialize()
            for index in range(100): get_row(index).append(0)
            return {"scale": table["scale"] * len(get_row(99)), "draws": {draw_offset(), get_generator().random()}}
    """)
    outputs = project.compute_outputs(analysis)
    assert (outputs["scale"], len(outputs["draws"])) == (6, 1 + 3)


def test_import_inside_the_analysis_runs_once_and_keeps_its_effects(project, capsys):
    project.write_file("plugins/__init__.py", "registry = {}")
    project.write_file("plugins/scale.py", "import plugins\nprint('importing')\nplugins.registry['scale'] = SCALE = 2")
    analysis = project.load_module("""
        import plugins
        def process(events):
            import plugins.scale
            return plugins.registry["scale"] + plugins.scale.SCALE
    """)
    assert project.compute_outputs(analysis) == 12
    assert capsys.readouterr().out == "importing\n"


def test_module_imported_inside_the_analysis_is_reset(project):
    project.write_file("helper.py", PRELUDE + "total = create()")
    analysis = project.load_cell("def process(events):\n import helper\n return helper.total.fill(events.x)")
    assert project.compute_outputs(analysis).values().tolist() == [10, 10, 10]


def test_corrections_are_loaded_once(project, capsys):
    correction = {"name": "scale", "version": 1, "inputs": [], "output": {"name": "w", "type": "real"}, "data": 1.5}
    project.write_file("scale.json", json.dumps({"schema_version": 2, "corrections": [correction]}))
    analysis = project.load_module("""
        import correctionlib, functools
        from awkward import behavior
        def load():
            print("loading")
            return correctionlib.CorrectionSet.from_file("scale.json")
        eager, load_once, load_recent = {"scale": load()["scale"]}, functools.cache(load), functools.lru_cache(load)
        def process(events):
            assert behavior is __import__("awkward").behavior
            return eager["scale"].evaluate() + load_once()["scale"].evaluate() + load_recent()["scale"].evaluate()
    """)
    capsys.readouterr()
    assert project.compute_outputs(analysis, files=["scale.json"]) == 3 * 4.5
    assert capsys.readouterr().out == "loading\n" * 3


def test_marked_object_is_shared_between_chunks(project):
    analysis = project.load_cell("""
        class Table(list):
            __livehist_shared__ = True
        table = Table()
        def process(events):
            table.append(0)
            return [len(table)]
    """)
    assert project.compute_outputs(analysis) == [1, 2, 3]


@pytest.mark.parametrize("load", ["load_cell", "load_module"])
@pytest.mark.parametrize("signature", ["", "'int64(int64)'"])
def test_numba_function_is_compiled_once_per_node(project, load, signature):
    analysis = getattr(project, load)(f"""
        import numba
        @numba.njit
        def double(value): return 2 * value
        @numba.njit({signature})
        def scale(value): return double(value) + 1
        def process(events):
            value = scale(len(events))
            return {{"value": value, "compiled": [sum(scale.stats.cache_misses.values())]}}
    """)
    first = project.compute_outputs(analysis)
    assert (first["value"], first["compiled"]) == (63, [1, 1, 1])
    second = project.compute_outputs(analysis)
    assert (second["value"], second["compiled"]) == (63, [0, 0, 0])


@pytest.mark.parametrize("load", ["load_cell", "load_module"])
@pytest.mark.parametrize("caller_decorator", ["", "@numba.njit", "@livehist.jit"])
def test_numba_function_checks_indexes_unless_it_opts_out(project, load, caller_decorator):
    source = f"""
        import livehist, numba, numpy
        @numba.njit
        def read_checked(values): return values[2]
        @numba.njit(boundscheck=False)
        def read_unchecked(values): return values[2]
        {caller_decorator}
        def read_value(values, is_checked): return read_checked(values) if is_checked else read_unchecked(values)
        def process(events): return [read_value(numpy.arange(3)[:2], events.metadata["is_checked"])]
    """
    analysis = getattr(project, load)(source)
    can_opt_out = caller_decorator != "@livehist.jit"
    if can_opt_out:
        assert project.compute_outputs(analysis, metadata={"is_checked": False}) == [2, 2, 2]
    with pytest.raises(QueryFailedError, match="IndexError"):
        project.compute_outputs(analysis, metadata={"is_checked": can_opt_out})


def test_parallel_numba_loop_reports_an_index_out_of_range(project):
    analysis = project.load_cell("""
        import numba, numpy
        @numba.njit(parallel=True)
        def gather_values(values, indexes):
            result = numpy.empty(len(indexes))
            for position in numba.prange(len(indexes)): result[position] = values[indexes[position]]
            return result
        def process(events): return gather_values(numpy.ones(3), numpy.array(events.metadata["indexes"]))
    """)
    assert project.compute_outputs(analysis, metadata={"indexes": [0, 2]}).tolist() == [3, 3]
    with pytest.raises(QueryFailedError, match="IndexError"):
        project.compute_outputs(analysis, metadata={"indexes": [0, 5, 1]})


def test_cached_numba_closures_keep_their_own_constants(project):
    analysis = project.load_cell("""
        import numba
        def build(factor): return numba.njit(lambda value: value * factor)
        def process(events):
            return {"values": [build(factor)(1) for factor in events.metadata["factors"]]}
    """)
    for factors in ([2], [3], [2, 3, 4]):
        outputs = project.compute_outputs(analysis, metadata={"factors": factors}, max_events=1)
        assert outputs["values"] == factors


@pytest.mark.parametrize("factor", ["FACTOR", "config.FACTOR"])
def test_cached_numba_function_keeps_the_globals_that_it_was_compiled_with(project, factor):
    project.write_file("config.py")
    analysis = project.load_module(f"""
        import config, numba
        def scale(value): return value * {factor}
        def process(events):
            global FACTOR
            FACTOR = config.FACTOR = events.metadata["entrystop"]
            return [numba.njit(scale)(1)]
    """)
    assert project.compute_outputs(analysis) == [10, 20, 30]


def test_generator_of_a_module_imported_by_a_chunk_does_not_depend_on_earlier_chunks(project):
    project.write_file("smearing.py", "import numpy\nGENERATOR = numpy.random.default_rng(1)")
    analysis = project.load_cell("def process(events):\n import smearing\n return [smearing.GENERATOR.random()]")
    in_new_executor = project.compute_outputs(analysis)
    assert len(set(in_new_executor)) == 3
    assert project.compute_outputs(analysis) == in_new_executor


def test_generator_beside_an_unpicklable_object_differs_between_chunks(project):
    analysis = project.load_module("""
        import numpy
        STREAM, GENERATOR = open(__file__), numpy.random.default_rng(1)
        def process(events): return [GENERATOR.random()]
    """)
    with sys.modules["analysis"].STREAM:
        assert len(set(project.compute_outputs(analysis))) == 3


def test_histogram_filled_in_a_notebook_can_be_read_but_not_returned(project):
    source = PRELUDE + "total = create().fill([1, 2])\ndef process(events): return {}"
    assert project.compute_outputs(project.load_cell(source.format("total.sum()"))) == 6
    with pytest.raises(QueryFailedError, match=r"\['x'\] had entries"):
        project.compute_outputs(project.load_cell(source.format("dict(x=total.fill(events.x))")))
