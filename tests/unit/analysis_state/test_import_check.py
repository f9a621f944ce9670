"""An executor's own import gives the client's values, whatever hash seed, arguments, files and packages it has."""

import importlib
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from unittest import mock

import pytest

from livehist.errors import InvalidRequestError, QueryFailedError
from livehist.shipping.bundle import build_bundle
from tests.unit.execution_fixtures import create_project  # noqa: F401

SET_ORDER_MODULE = """
import enum, functools, hist, numba, numpy, pathlib, re, sys, tempfile, threading
NAMES = list(set("abcdefgh"))
ALIASES = {"names": NAMES, "counts": (COUNTS := [0])}
AXIS = hist.axis.StrCategory(NAMES)
SCALE = 1
SELECTIONS = {name: lambda: SCALE for name in NAMES}
CUT = sys.argv[1:]
LOCKED = [threading.Lock(), *NAMES]
class Options: names = tuple(NAMES)
get_names = functools.cache(lambda: list(set("abcdefgh")))
@functools.cache
def get_config(): return {"names": list(set("abcdefgh"))}
CONFIG = get_config()
def describe_orders(events, names=tuple(NAMES)):
    global SCALE
    SCALE = 2
    orders = NAMES, list(AXIS), list(SELECTIONS), Options.names, names, get_names(), CONFIG, CUT
    links = ALIASES["names"] is NAMES, ALIASES["counts"] is COUNTS, SELECTIONS["a"](), get_config() is CONFIG
    SCALE = 1
    return {repr((orders, links))}
def read_locked(events): return LOCKED[1:]

class Flavor: pass
MUON, NO_CUT, SCRATCH = Flavor(), object(), pathlib.Path(tempfile.gettempdir())
SETTINGS = {"names": list(NAMES), "cut": NO_CUT, "flavor": MUON, "path": pathlib.Path(__file__)}
get_settings = functools.cache(lambda: SETTINGS | {"names": list(set("abcdefgh")), "scratch": tempfile.mkdtemp()})
def describe_parts(events):
    (SCRATCH / "x").touch(), pathlib.Path(get_settings()["scratch"], "x").touch()
    values = [(item["cut"] is NO_CUT, item["flavor"] is MUON, item["names"]) for item in (SETTINGS, get_settings())]
    return {repr((values, SETTINGS["path"] == pathlib.Path(__file__)))}

CODES = numpy.array([float(ord(name)) for name in NAMES])
TABLE = numpy.outer(CODES, numpy.ones(20_000))
get_code = numba.njit("f8(i8)")(lambda index: CODES[index])
Channel = enum.IntEnum("Channel", NAMES)
@functools.cache
def get_first(names=tuple(NAMES)): return names[0]
def read_default(events): return {get_first()}
TOTALS = [[0] for _ in NAMES]
TOTAL_BY_NAME = dict(zip(NAMES, TOTALS))
def read_linked(events): return {NAMES[0]: int(TOTALS[0] is TOTAL_BY_NAME[NAMES[0]])}
class Slotted:
    __slots__ = ("names", "counts")
    def __init__(self): self.names, self.counts = NAMES, COUNTS
    def get_parts(self): return self.names, self.counts
HOLDERS = [Slotted().get_parts, (lambda names, counts: lambda: (names, counts))(NAMES, COUNTS)]
def describe_holders(events): return {repr([(get_parts()[0], get_parts()[1] is COUNTS) for get_parts in HOLDERS])}
LETTERS = frozenset("abcdefgh")
WEIGHTS = [ord(name) for name in LETTERS]
def read_zipped(events): return dict(zip(LETTERS, WEIGHTS))
GRID = numpy.array([[ord(name), 0.0] for name in NAMES])
ROWS, PATTERN = dict(zip(NAMES, GRID)), re.compile("|".join(["x" * 300, *NAMES]))
def read_views(events): return {NAMES[0]: int(numpy.shares_memory(ROWS[NAMES[0]], GRID))}
def describe_pattern(events): return {PATTERN.pattern}
CODE_BY_LETTER = {name: ord(name) for name in LETTERS}
def describe_keys(events): return {(name, CODE_BY_LETTER[name]) for name in LETTERS}
def read_table(events): return {NAMES[0]: TABLE[0, 0]}
def read_compiled(events): return {NAMES[0]: get_code(0)}
def read_enum(events): return {NAMES[0]: Channel(1).value}
"""


def test_order_of_a_set_and_the_command_line_are_those_of_the_client(project):
    project.write_file("config.py", SET_ORDER_MODULE)
    script = """
        import livehist, config
        for name, analysis in list(vars(config).items()):
            if name.startswith(("describe_", "read_")):
                print(name, livehist.run_local(analysis, "events.root").outputs == analysis(None))
    """
    project.write_file("script.py", script)
    environment = os.environ | {"PYTHONHASHSEED": "1", "TMPDIR": str(project.directory.parent)}
    output = subprocess.check_output([sys.executable, "script.py", "300"], env=environment, text=True, timeout=200)
    assert output.count("True") == 13, output


@pytest.mark.parametrize(
    ("name", "message"),
    [
        ("locked", "analysis.LOCKED has another value"),
        ("table", "analysis.TABLE has another value"),
        ("compiled", "compiled into <lambda> has another value"),
        ("enum", "analysis.Channel has another value"),
        ("default", "analysis.get_first has another value"),
        ("linked", "shares with another variable"),
        ("views", "shares with another variable"),
    ],
)
def test_value_that_differs_between_machines_is_refused_where_it_cannot_be_replaced(project, name, message):
    order = "'livehist.executor' in str(sys.modules['__main__'].__spec__)"
    source = SET_ORDER_MODULE.replace('NAMES = list(set("abcdefgh"))', f'NAMES = sorted("abcdefgh", reverse={order})')
    with pytest.raises(QueryFailedError, match=message):
        project.compute_outputs(project.load_module(f"{source}\nprocess = read_{name}"))


def compute_outputs_without_file(project, monkeypatch, source):
    """The file at PATH is deleted after the submission, so the executor is like another machine."""
    with tempfile.TemporaryDirectory(dir="/var/tmp") as directory:
        (path := Path(directory, "scale.txt")).write_text("2")
        analysis = project.load_module(f"import functools, os, pathlib, threading\nPATH = {str(path)!r}\n{source}")
        bundle = build_bundle(analysis)
    monkeypatch.setattr("livehist.local.run.build_bundle", lambda *_: bundle)
    return project.compute_outputs(analysis)


LOAD_SCALE = "float(pathlib.Path(PATH).read_text()) if os.path.exists(PATH) else 1.0"


@pytest.mark.parametrize(
    "source",
    [
        f"SCALE = {LOAD_SCALE}\ndef process(events): return SCALE",
        f"load = functools.cache(lambda: [{LOAD_SCALE}])\nload()\ndef process(events): return load()[0]",
    ],
)
def test_value_from_an_absolute_path_that_the_worker_lacks_is_that_of_the_client(project, monkeypatch, source):
    assert compute_outputs_without_file(project, monkeypatch, source) == 6


@pytest.mark.parametrize(
    "source",
    [
        f"SCALE = [{LOAD_SCALE}, threading.Lock()]\ndef process(events): return SCALE[0]",
        f"load = functools.cache(lambda: [{LOAD_SCALE}, {{threading.Lock()}}])\nload()\ndef process(_): load()",
        "if os.path.exists(PATH):\n def process(events): return 2\nelse:\n def process(events): return 1",
    ],
)
def test_unpicklable_value_from_an_absolute_path_that_the_worker_lacks_is_refused(project, monkeypatch, source):
    with pytest.raises(QueryFailedError, match=r"scale\.txt.*files="):
        compute_outputs_without_file(project, monkeypatch, source)


def test_unnamed_value_from_a_private_file_is_not_sent(project):
    with tempfile.NamedTemporaryFile("w", dir="/var/tmp") as file:
        print("private", file=file, flush=True)
        source = f"import pathlib\nTOKEN = pathlib.Path({file.name!r}).read_text()\n"
        analysis = project.load_module(source + "def process(events): return getattr(events, 'x', 0)")
        assert b"private" not in b"".join(build_bundle(analysis)[1].values())


@pytest.fixture(name="client_package")
def install_client_package(project, monkeypatch):
    project.compute_outputs(len)  # The executors' search path is fixed from here on.
    project.write_file("site-packages/corrections.py", "SCALE = 2\ndef get_scale(): return SCALE")
    monkeypatch.syspath_prepend(project.directory / "site-packages")
    yield
    sys.modules.pop("corrections", None)


@pytest.mark.usefixtures("client_package")
def test_value_from_a_package_that_only_the_client_has_is_that_of_the_client(project):
    analysis = project.load_module("""
        try: from corrections import SCALE, get_scale
        except ImportError: SCALE = 1
        def process(events): return SCALE
    """)
    assert project.compute_outputs(analysis) == 6


@pytest.mark.usefixtures("client_package")
@pytest.mark.parametrize(
    "source",
    [
        "try: import corrections\nexcept ImportError: corrections = None\ndef process(_): return [not corrections]",
        "try: from corrections import get_scale\nexcept ImportError: get_scale = int\ndef process(_): get_scale()",
        "def process(events):\n try: import corrections\n except ImportError: return 1\n return 2",
        "def process(events):\n try: import helper\n except ImportError: return 1\n return 2",
        "import importlib.util\ndef process(events): return int(bool(importlib.util.find_spec('corrections')))",
    ],
)
def test_fallback_for_a_package_that_only_the_client_has_is_refused(project, source):
    project.write_file("helper.py", "import corrections")
    importlib.import_module("helper")
    with pytest.raises(QueryFailedError, match=r"package corrections.*requirements="):
        project.compute_outputs(project.load_module(source))


@pytest.mark.parametrize("import_statement", ["import plugins.scale", "importlib.import_module('plugins.scale')"])
def test_module_that_the_client_has_imported_is_imported_with_its_changes(project, import_statement):
    project.write_file("plugins/__init__.py", "class Plugin: pass")
    project.write_file("plugins/scale.py", "import plugins\nclass Scale(plugins.Plugin): factor = 1")
    analysis = project.load_module(f"""
        import importlib, plugins
        def load_plugin(): {import_statement}
        def process(events): return sum(plugin.factor for plugin in plugins.Plugin.__subclasses__())
    """)
    sys.modules["analysis"].load_plugin()
    assert project.compute_outputs(analysis) == 3
    sys.modules["plugins.scale"].Scale.factor = 2
    assert project.compute_outputs(analysis) == 6


def test_modules_are_imported_in_the_order_of_the_client(project):
    for name in ("defaults", "overrides"):
        project.write_file(f"{name}.py", f"import math\nmath.last_import = {name!r}")
    source = (
        "import math, defaults, overrides\ndef process(events): return {(overrides, defaults, math)[2].last_import}"
    )
    try:
        assert project.compute_outputs(project.load_cell(source)) == {"overrides"}
    finally:
        del sys.modules["math"].last_import


def test_default_that_a_module_gives_a_variable_does_not_hide_the_value_of_the_client(project, monkeypatch):
    monkeypatch.setenv("ANALYSIS_CUT", "300")
    source = (
        "import os\nos.environ.setdefault('ANALYSIS_CUT', '100')\ndef process(_): return {os.getenv('ANALYSIS_CUT')}"
    )
    with pytest.raises(QueryFailedError, match="ANALYSIS_CUT"):
        project.compute_outputs(analysis := project.load_module(source))
    monkeypatch.setenv("ANALYSIS_CUT", "100")
    assert project.compute_outputs(analysis) == {"100"}


def test_module_may_read_the_account_name(project, monkeypatch):
    monkeypatch.setenv("USER", "analyst")
    analysis = project.load_module("import os\nOUTPUT = os.environ['USER']\ndef process(events): return {OUTPUT}")
    assert project.compute_outputs(analysis) == {"analyst"}


@pytest.mark.parametrize("is_file", [False, True])
def test_local_time_is_that_of_the_client(project, monkeypatch, is_file):
    analysis = project.load_cell("import time\ndef process(events): return {time.localtime(0).tm_hour}")
    zone_file = Path(pytest.importorskip("tzdata").__path__[0], "zoneinfo/Asia/Tokyo")
    (copy := project.directory / "zone").write_bytes(zone_file.read_bytes())
    with monkeypatch.context() as context:
        context.setenv("TZ", str(copy) if is_file else "JST-9")
        time.tzset()
        bundle = build_bundle(analysis)
    time.tzset()
    copy.unlink()
    monkeypatch.setattr("livehist.local.run.build_bundle", lambda *_: bundle)
    assert project.compute_outputs(analysis) == {9}


def test_file_that_only_the_home_directory_of_the_client_has_is_refused(project, monkeypatch):
    project.compute_outputs(len)  # The executors' home directory is fixed from here on.
    project.write_file("home/livehist-tables/scale.json")
    monkeypatch.setenv("HOME", str(project.directory / "home"))
    source = (
        "import pathlib\ndef process(events): return [(pathlib.Path.home() / 'livehist-{}' / 'scale.json').exists()]"
    )
    assert project.compute_outputs(project.load_cell(source.format("absent"))) == [False] * 3
    with pytest.raises(QueryFailedError, match=r"scale\.json was not shipped"):
        project.compute_outputs(project.load_cell(source.format("tables")))


@pytest.mark.parametrize(
    ("shipped_path", "shipped_expression", "other_expression"),
    [("config.json", "read_own()", "library.read_own()"), ("lib/config.json", "library.read_own()", "read_own()")],
)
def test_file_is_not_taken_for_one_of_its_name_in_another_directory(
    project, monkeypatch, shipped_path, shipped_expression, other_expression
):
    project.write_file("config.json", "config.json")
    project.write_file("lib/config.json", "lib/config.json")
    project.write_file(
        "lib/library.py", "import pathlib\nread_own = pathlib.Path(__file__).with_name('config.json').read_text"
    )
    monkeypatch.syspath_prepend(project.directory / "lib")
    monkeypatch.setitem(sys.modules, "library", importlib.import_module("library"))
    source = "import library, pathlib\nread_own = pathlib.Path('config.json').read_text\nprocess = lambda _: {{{}}}"
    try:
        analysis = project.load_cell(source.format(f"library and {shipped_expression}"))
        assert project.compute_outputs(analysis, files=[shipped_path]) == {shipped_path}
        with pytest.raises(QueryFailedError, match=r"config\.json, but another file"):
            project.compute_outputs(
                project.load_cell(source.format(f"library and {other_expression}")), files=[shipped_path]
            )
    finally:
        monkeypatch.undo()
        del sys.modules["library"]


@pytest.mark.parametrize(
    ("source", "change"),
    [
        ("X = 1\ndef process(_): return len(pandas.DataFrame({'x': range(9)}).query('x < @X'))", "X = 5"),
        ("def process(_): return 5 if hasattr(sys.modules[__name__], 'X') else 1", "X = 0"),
        ("create = lambda x: lambda x=x: x\nget = create(1)\ndef process(_): return get()", "get = create(5)"),
        (
            "def scale(x): return x\nget = functools.update_wrapper(functools.partial(scale, 1), scale)\n"
            "def process(_): return get()",
            "get = functools.update_wrapper(functools.partial(scale, 5), scale)",
        ),
    ],
)
def test_change_that_only_a_string_or_an_argument_shows_is_shipped(project, source, change):
    analysis = project.load_module(f"import functools, pandas, sys\n{source}")
    exec(change, analysis.__globals__)
    assert project.compute_outputs(analysis) == 15


def test_function_that_was_compiled_without_its_module_equals_the_one_in_the_file(project):
    """IPython's autoreload replaces the code of an edited function in this way."""
    template = "def process(events):\n    for _ in range(2):\n        count = math.floor({}.5)\n    return count\n"
    analysis = project.load_module("import math\n" + template.format(1))
    project.write_file("analysis.py", "import math\n" + template.format(5))
    exec(template.format(5), namespace := {})
    analysis.__code__ = namespace["process"].__code__
    assert project.compute_outputs(analysis) == 15


LIBRARY_STATEMENTS = [
    "if library: library.A = 2",
    "library.B, library.C = 2, 2",
    "def configure():\n    import library as alias\n    alias.D = 2\nconfigure()",
    "setattr(library, 'E', 2)",
    "library.CUTS['pt'] = numpy.float64(2)",
    "for name in ['eta']: library.LIMITS[name] = float('inf')",
    "from library import YEARS\nYEARS.append(2)",
    "import settings\nlibrary.F = 2",
    "eras = library.ERAS\neras['A'] = 2",
    "library.STYLE.update({'size': 2}, width=2)",
    "pandas.set_option('display.precision', 2)",
]
NOTEBOOK_CELLS = [
    "get_ipython().run_cell_magic('time', '', 'library.G = 2')",
    "get_ipython().run_line_magic('run', 'more.py')",
]


def test_assignment_to_the_standard_library_is_shipped_if_the_analysis_names_it(project):
    script = """
        import livehist, statistics, string, sys, threading
        statistics.fmean, string.digits = lambda values: 2.0, "01"
        string.unused = sys.lock = threading.Lock()
        process = lambda events: {statistics.fmean([1.0]), string.digits, hasattr(sys, "lock") and sys.lock}
        print(livehist.run_local(process, "events.root").outputs == {2.0, "01", False})
    """
    project.write_file("script.py", script)
    assert subprocess.check_output([sys.executable, "script.py"], text=True, timeout=200) == "True\n"


def test_assignment_to_an_installed_package_is_shipped_in_any_syntax(project):
    library = """
        import collections, threading
        A = B = C = D = E = F = G = H = 1
        CUTS, LIMITS, YEARS = {"lock": threading.Lock()}, {}, []
        ERAS, STYLE = {}, collections.UserDict()
        def describe(): return repr([A, B, C, D, E, F, G, H, CUTS["pt"], LIMITS, YEARS, ERAS, STYLE])
    """
    project.write_file("site-packages/library.py", library)
    project.write_file("settings.py", "import library\nlibrary.F = 3")
    project.write_file("more.py", "library.H = 2")
    script = f"""
        import livehist, library, numpy, pandas
        _ih = {LIBRARY_STATEMENTS + NOTEBOOK_CELLS}
        exec("\\n".join([*_ih[:-2], "library.G = library.H = 2"]))
        process = lambda events: {{settings and library.describe(), pandas.get_option("display.precision")}}
        print(livehist.run_local(process, "events.root").outputs ^ process(None))
    """
    project.write_file("script.py", script)
    environment = os.environ | {"PYTHONPATH": str(project.directory / "site-packages")}
    assert subprocess.check_output([sys.executable, "script.py"], env=environment, text=True, timeout=200) == "set()\n"


def test_edited_signature_of_a_numba_function_is_refused_until_a_reload(project):
    template = "import numba\n@numba.njit('{}(int64)')\ndef halve(x): return x / 2\ndef process(_): return halve(1)"
    analysis = project.load_module(template.format("float64"))
    project.write_file("analysis.py", template.format("int64"))
    with pytest.raises(InvalidRequestError, match=r"analysis\.halve differs"):
        build_bundle(analysis)


def test_module_that_the_analysis_does_not_need_may_require_an_argument(project, monkeypatch):
    monkeypatch.setattr(sys, "argv", ["script.py", "2018"])
    project.write_file("options.py", "import sys\nYEAR = sys.argv[1] if sys.argv[1:] else sys.exit(2)")
    importlib.import_module("options")
    assert project.compute_outputs(project.load_module("def plot(): import options\ndef process(_): return 1")) == 3


def test_path_in_an_installed_package_is_that_of_the_worker(project):
    analysis = project.load_module("""
        import iniconfig, pathlib, sys
        PATHS = [pathlib.Path(iniconfig.__file__), sys.executable]
        def process(events): return [pathlib.Path(path).exists() for path in PATHS]
    """)
    with (
        mock.patch("iniconfig.__file__", "/client/site-packages/iniconfig/__init__.py"),
        mock.patch("sys.executable", "/client/python"),
    ):
        bundle = build_bundle(importlib.reload(sys.modules["analysis"]).process)
    with mock.patch("livehist.local.run.build_bundle", lambda *_: bundle):
        assert project.compute_outputs(analysis) == [True] * 6


def test_circular_import_runs_once_and_a_magic_call_may_have_keywords(project):
    project.write_file("helper.py", "from analysis import SCALE")
    project.write_file(
        "analysis.py",
        """
        import math
        math.import_count = getattr(math, "import_count", 0) + 1
        SCALE = 1
        import helper
        def process(events): return math.import_count
    """,
    )
    project.write_file(
        "script.py",
        """
        from analysis import process
        import livehist
        def set_up(shell): shell.run_line_magic(magic_name="matplotlib", line="inline")
        print(livehist.run_local(process, "events.root").outputs)
    """,
    )
    assert subprocess.check_output([sys.executable, "script.py"], text=True, timeout=200) == "1\n"


def test_module_may_set_a_variable_to_a_new_value_in_each_import(project, monkeypatch):
    monkeypatch.setenv("ANALYSIS_ID", "")
    source = "import os\nos.environ['ANALYSIS_ID'] = str(os.getpid())\n"
    source += "def process(_): return [bool(os.environ['ANALYSIS_ID'])]"
    assert project.compute_outputs(project.load_module(source)) == [True] * 3


def test_value_that_differs_only_by_rounding_stays_that_of_the_worker(project):
    analysis = project.load_module("""
        import hist, numpy, os
        def create_edges(): return numpy.logspace(0, 1, 5) * (1 + 2**-52 * bool(os.getenv("PYTHONHASHSEED") == "0"))
        CONFIG = {"axis": hist.axis.Variable(create_edges()), "limit": float(create_edges()[1])}
        def process(events):
            edges = create_edges()
            return [CONFIG["axis"] == hist.axis.Variable(edges), bool(CONFIG["limit"] == edges[1])]
    """)
    assert project.compute_outputs(analysis) == [True] * 6


def test_value_from_another_version_of_a_package_is_that_of_the_worker(project):
    with mock.patch("pytest.__version__", "0"):
        analysis = project.load_module("import pytest\nVERSION = pytest.__version__\ndef process(_): return {VERSION}")
        bundle = build_bundle(analysis)
    with mock.patch("livehist.local.run.build_bundle", lambda *_: bundle):
        assert project.compute_outputs(analysis) == {pytest.__version__}


def test_another_version_of_a_package_exempts_only_the_values_that_derive_from_it(project, capsys):
    with mock.patch("pytest.__version__", "0"):
        analysis = project.load_module("""
            import os, pytest as library
            def get_version(): return library.__version__
            VERSIONS = []
            VERSIONS.append(get_version())
            NICENESS = os.nice(0)
            def process(_): return {(*VERSIONS, NICENESS)}
        """)
        bundle = build_bundle(analysis)
    with mock.patch("livehist.local.run.build_bundle", lambda *_: bundle):
        assert project.compute_outputs(analysis) == {(pytest.__version__, os.nice(0))}
    assert "analysis.VERSIONS differ" in capsys.readouterr().out


def test_change_of_the_installation_in_a_path_is_shipped(project):
    analysis = project.load_module("PATH = '/first/site-packages/table'\ndef process(_): return {PATH}")
    analysis.__globals__["PATH"] = "/second/site-packages/table"
    assert project.compute_outputs(analysis) == {"/second/site-packages/table"}


def test_change_to_a_typed_list_is_shipped(project):
    analysis = project.load_module("import numba\nSCALES = numba.typed.List([1])\ndef process(_): return SCALES[0]")
    assert project.compute_outputs(analysis) == 3
    analysis.__globals__["SCALES"][0] = 2
    assert project.compute_outputs(analysis) == 6
