"""State of a script's process that no pickled variable holds. The truth is a call in the script's own process."""

import ast
import os
import subprocess
import sys
import textwrap

import pytest

from livehist.errors import QueryFailedError
from livehist.shipping.bundle import build_bundle
from tests.unit.execution_fixtures import create_project  # noqa: F401

HEADER = """
import livehist, sys
def run_query(analysis, **arguments):
    try: return livehist.run_local(analysis, "events.root", **arguments).outputs
    except livehist.errors.LivehistError as error: return str(error)
"""


def run_script(project, source, *arguments):
    """Return the variable `result` of a script that may call `run_query`."""
    project.write_file("script.py", f"{HEADER}{textwrap.dedent(source)}\nprint(repr(result))")
    output = subprocess.check_output([sys.executable, "script.py", *arguments], text=True, timeout=300)
    return ast.literal_eval(output.splitlines()[-1])


def test_function_that_reads_the_arguments_of_the_script_is_refused(project):
    source = "import argparse\nparser = argparse.ArgumentParser()\nparser.add_argument('--cut', default=20, type=int)\n"
    for name in ("imported", "unimported"):
        project.write_file(f"{name}.py", source + "CUT = parser.parse_known_args()[0].cut")
    source = """
        import imported
        def import_module(events):
            import unimported
            return unimported.CUT
        analyses = [lambda _: imported.CUT * bool(sys.argv[0]), lambda _: 20 + ("--cut" in sys.argv), import_module]
        result = [*map(run_query, analyses), run_query(lambda _: imported.parser.parse_args().cut)]
    """
    assert run_script(project, source) == [20] * 4
    cut, *messages = run_script(project, source, "--cut", "50")
    assert (cut, ["reads the command line" in text for text in messages]) == (50, [True] * 3)


def test_cached_options_that_the_script_has_parsed_are_shipped(project):
    source = """
        import argparse, functools, sys
        @functools.cache
        def get_options():
            parser = argparse.ArgumentParser()
            parser.add_argument("--cut", default=20, type=int)
            return parser.parse_known_args()[0]
        def main(arguments=sys.argv[1:], *, copy=sys.argv[1:]): pass
    """
    project.write_file("options.py", source)
    source = (
        "import options\noptions.get_options()\nresult = run_query(lambda _: getattr(options.get_options(), 'cut'))"
    )
    assert run_script(project, source, "--cut", "50", "--token", "example-value") == 50


def test_ignored_warnings_stay_ignored_if_others_raise(project, capfd):
    project.write_file("deprecated.py", "import warnings\nwarnings.warn('old')\nprint('importing')")
    source = """
        import numpy, warnings
        class Harmless(UserWarning): pass
        warnings.simplefilter("error")
        warnings.simplefilter("ignore", Harmless)
        warnings.simplefilter("ignore", numpy.exceptions.RankWarning)
        def process(events):
            import deprecated
            warnings.warn("text", Harmless)
            return len(numpy.polyfit([0, 1], [0, 1], 4))
        result = run_query(process, chunk_size=10)
    """
    assert run_script(project, source) == 15
    assert "imported again" not in capfd.readouterr().err


def test_settings_of_numpy_decimal_and_warnings_apply_to_the_analysis(project):
    source = """
        import decimal, numpy, warnings
        def process(events):
            try: numpy.log(numpy.zeros(1))
            except Exception as error: return [type(error).__name__]
            return [str(numpy.array([1 / 3])), str(decimal.Decimal("2.5").quantize(1))]
        numpy.set_printoptions(precision=2)
        decimal.getcontext().rounding = decimal.ROUND_HALF_UP
        result = run_query(process)
        warnings.simplefilter("error", RuntimeWarning)
        result += run_query(process)
        numpy.seterr(all="raise")
        result += run_query(process)
    """
    assert run_script(project, source) == ["[0.33]", "3", "RuntimeWarning", "FloatingPointError"]


@pytest.mark.parametrize("statement", ["numpy.random.seed(seed); random.seed(seed)", "seeding.seed_all(seed)"])
def test_seed_of_a_global_generator_selects_the_streams(project, statement):
    source = "import numpy as np, random\ndef seed_all(seed): np.random.seed(seed), random.seed(seed)"
    project.write_file("seeding.py", source)
    source = f"""
        import numpy, random, seeding
        result = []
        for seed in (1, 2, 1):
            {statement}
            for _ in range(2):
                numpy.random.random(1000), random.random()
                result.append(run_query(lambda _: [numpy.random.random(), random.random()], chunk_size=15))
    """
    first, repeated, second, _, third, _ = run_script(project, source)
    assert first == repeated == third
    assert len({*first, *second}) == 8


@pytest.mark.parametrize(
    "statement", ["random.Random(1).seed(2)", "random.seed(1); random.seed(); numpy.random.seed()"]
)
def test_streams_do_not_depend_on_generators_that_the_script_does_not_seed(project, statement):
    source = f"""
        import numpy, random
        {statement}
        result = run_query(lambda _: [numpy.random.random(), random.random()])
    """
    assert run_script(project, source) == run_script(project, source)


@pytest.mark.parametrize("function", ["numpy.random.seed", "set_seed"])
def test_later_call_of_seed_without_an_argument_leaves_toys_distinct(project, function):
    source = f"""
        import numpy
        from numpy.random import seed as set_seed
        result = []
        for seed in (1, 2):
            {function}(seed)
            result.append(run_query(lambda _: numpy.random.random()))
        numpy.random.seed()
    """
    assert len(set(run_script(project, source))) == 2


@pytest.mark.parametrize(
    "statement",
    [
        "random.seed(seed); numpy.random.seed([seed, 7])",
        "random.seed(f'toy {seed}'); numpy.random.seed(seed); random.random(), numpy.random.random()",
        "seeding.seed_all(seed)",
    ],
)
def test_any_seed_counts_beside_a_call_without_an_argument(project, statement):
    source = "import numpy as np, random\ndef seed_all(seed): np.random.seed(seed), random.seed(seed)"
    project.write_file("seeding.py", source)
    source = f"""
        import numpy, random, seeding
        result = []
        for seed in (1, 2, 1):
            {statement}
            result.append(run_query(lambda _: [numpy.random.random(), random.random()]))
        random.seed()
    """
    first, second, third = run_script(project, source)
    assert (first, len({*first, *second})) == (third, 4)


@pytest.mark.parametrize("has_drawn", [False, True])
def test_entropy_of_the_script_selects_the_streams_only_after_a_draw(project, has_drawn):
    source = f"""
        import numpy, random
        numpy.random.seed(1), random.seed(1)
        numpy.random.seed(); random.seed()
        if {has_drawn}: random.random(), numpy.random.random(700)
        process = lambda _: [numpy.random.random(), random.random()]
        result = [run_query(process)]
        random.random(), numpy.random.random(700)
        result.append(run_query(process))
    """
    first, second = (run_script(project, source) for _ in range(2))
    assert (first[0], second[0], first != second) == (first[1], second[1], has_drawn)


def test_alias_of_seed_counts_after_a_draw_beside_a_call_without_an_argument(project):
    source = """
        import random
        from random import seed as set_seed
        result = []
        for seed in (1, 2):
            set_seed(seed), random.random()
            result.append(run_query(lambda _: random.random()))
        random.seed()
    """
    assert len(set(run_script(project, source))) == 2


def test_seed_in_a_method_of_the_script_selects_the_streams(project):
    source = """
        import numpy
        class Toy:
            def __init__(self, index): self.index = index
            def set_seed(self): numpy.random.seed(self.index)
        result = []
        for index in (1, 2):
            Toy(index).set_seed()
            result.append(run_query(lambda _: numpy.random.random()))
    """
    assert len(set(run_script(project, source))) == 2


def test_short_string_beside_globals_selects_no_global(project):
    analysis = project.load_cell(
        "api_token, cut_n = 'example-value', 1\nprocess = lambda _: globals()['cut_' + str('n')]"
    )
    assert not any(b"example-value" in content for content in build_bundle(analysis)[1].values())
    assert project.compute_outputs(analysis) == 3


def test_globals_are_found_by_a_computed_name_or_refused(project):
    source = """
        YEAR, SCALE_2018, OFFSET = 2018, 3, 5
        def cut_high(): return 7
        result = [
            run_query(lambda _: globals().get(f"SCALE_{YEAR}", 1)),
            run_query(lambda _: [cut() for name, cut in globals().items() if name.startswith("cut_")]),
            run_query(lambda _: 1 + globals().get("offset".upper(), 0)),
            run_query(lambda _: getattr(sys.modules[__name__], "OFFSET", 0)),
            run_query(lambda _: [hasattr(sys.modules["__main__"], "__file__")]),
        ]
    """
    scale, cuts, offset, attribute, has_file = run_script(project, source)
    assert (scale, cuts, has_file) == (3, [7], [True])
    assert "OFFSET" in offset
    assert "sys.modules" in attribute


def test_subclasses_that_the_script_defines_are_found_in_their_order(project):
    project.write_file(
        "cuts.py", "class Cut: pass\nclass First(Cut): pass\ndef list_cuts(): return Cut.__subclasses__()"
    )
    source = """
        import cuts
        class Second(cuts.Cut): pass
        class Third(cuts.Cut): pass
        class Nested(Second): pass
        def process(events): return [item.__name__ for item in (Third, *cuts.list_cuts(), *Second.__subclasses__())]
        result = run_query(process, chunk_size=15)
    """
    assert run_script(project, source) == ["Third", "First", "Second", "Third", "Nested"] * 2


def test_assignment_to_a_package_in_a_module_that_only_the_script_imports_is_repeated(project):
    source = "import cachetools\nFILE = open('script.py')\ncachetools.SCALE, cachetools.plot = 3, lambda: FILE"
    project.write_file("common_setup.py", source)
    source = "import cachetools, common_setup\nresult = run_query(lambda _: cachetools.SCALE)"
    assert run_script(project, source) == 3


@pytest.mark.parametrize("launcher", ["cProfile -o profile.out", "IPython --HistoryManager.enabled=False"])
def test_assignment_to_a_package_is_repeated_under_a_launcher(project, launcher):
    pytest.importorskip(launcher.split()[0])
    source = "import cachetools\ncachetools.SCALE = 3\nprint(run_query(lambda _: cachetools.SCALE))"
    project.write_file("script.py", HEADER + source)
    command, variables = [sys.executable, "-m", *launcher.split(), "script.py"], {"IPYTHONDIR": str(project.directory)}
    assert subprocess.check_output(command, env=os.environ | variables, text=True, timeout=300).endswith("3\n")


def test_setting_from_a_configuration_is_not_taken_for_that_of_a_trial_call(project):
    project.write_file(
        "analysis.py",
        """
        class Processor:
            def __init__(self, config=None):
                self.scale = None
                if config: self.load_config(config)
            def load_config(self, config): self.scale = config["scale"]
            def __call__(self, events):
                if self.scale is None: self.scale = len(events)
                return self.scale
        """,
    )
    project.write_file(
        "driver.py",
        """
        def main(processor, options, run_query):
            processor.scale = options.scale
            return run_query(processor)
        """,
    )
    header = "import analysis, driver, types\nprocessor = analysis.Processor.__new__(analysis.Processor)\n"
    for source in (
        "result = run_query(analysis.Processor({'scale': 5}))",
        "for name in ['scale']: setattr(processor, name, 5)\nresult = run_query(processor)",
        "result = [driver.main][0](processor, types.SimpleNamespace(scale=5), run_query)",
    ):
        assert run_script(project, header + source) == 5


CONFIGURABLE_ANALYSIS = """
    import json
    class Processor:
        def __init__(self, **options):
            self.scale = None
            configure(self, options)
        def get_scale(self, events):
            if self.scale is None: self.scale = len(events)
            return self.scale
        def process(self, events): return self.get_scale(events)
        __call__ = process
    def configure(target, options):
        for name, value in options.items(): setattr(target, name, value)
    def load_options(target, path):
        with open(path) as file: configure(target, json.load(file))
    def set_default_scale(target): setattr(target, "scale", 5)
    def run_trial(function): return function(range(7))
"""


@pytest.mark.parametrize(
    "trial_call",
    [
        "processor(range(7))",
        "processor.process(range(7))",
        "processor.get_scale(range(7))",
        "run_trial(processor)",
        pytest.param(
            "list(map(processor, [range(7)]))",
            marks=pytest.mark.xfail(strict=True, reason="the script shows no call of the processor"),
        ),
    ],
)
def test_call_of_setattr_does_not_hide_the_attribute_of_a_trial_call(project, trial_call):
    project.write_file("analysis.py", CONFIGURABLE_ANALYSIS)
    source = f"from analysis import *\nprocessor = Processor(year=2018)\n{trial_call}\nresult = run_query(processor)"
    assert "by a trial call" in str(run_script(project, source))


@pytest.mark.parametrize(
    "statements",
    [
        "load_options(processor, 'options.json')",
        "processor = Processor(scale=5); processor(range(7))",
        "configure(processor, {'scale': 5}); processor(range(7))",
        "set_default_scale(processor); processor(range(7))",
        pytest.param(
            "load_options(processor, 'options.json'); processor(range(7))",
            marks=pytest.mark.xfail(strict=True, reason="the trial call may have set the attribute"),
        ),
    ],
)
def test_attribute_that_setattr_has_assigned_is_accepted(project, statements):
    project.write_file("analysis.py", CONFIGURABLE_ANALYSIS)
    project.write_file("options.json", '{"scale": 5}')
    source = f"from analysis import *\nprocessor = Processor()\n{statements}"
    assert run_script(project, source + "\nresult = run_query(processor)") == 5


@pytest.mark.parametrize(
    ("statement", "is_accepted"),
    [
        ("analysis = processor_class()", True),
        ("runner = object.__new__(Runner); is_submitted and runner({}, analysis)", True),
        ("analysis(range(7))", False),
        pytest.param(
            "name = arguments.process",
            True,
            marks=pytest.mark.xfail(strict=True, reason="the attribute has the name of a processor's method"),
        ),
    ],
)
def test_local_class_or_runner_of_the_submitting_function_makes_no_trial_call(project, statement, is_accepted):
    pytest.importorskip("coffea")
    project.write_file("analysis.py", CONFIGURABLE_ANALYSIS)
    project.write_file("options.json", '{"scale": 5}')
    source = f"""
        import argparse
        from analysis import *
        from livehist.coffea import Runner
        def main(processor_class, arguments, is_submitted=False):
            analysis = Processor()
            {statement}
            load_options(analysis, "options.json")
            return run_query(analysis)
        result = main(Processor, argparse.Namespace(process="dy"))
    """
    result = run_script(project, source)
    assert result == 5 if is_accepted else "by a trial call" in result


@pytest.mark.parametrize("key", ["os.path.getmtime", "lambda path: pathlib.Path(path).stat().st_mtime_ns"])
def test_shipped_files_have_the_times_of_the_client(project, key):
    for name, seconds in {"a": 3000, "b": 1000, "c": 2000}.items():
        project.write_file(f"models/{name}.txt")
        os.utime(f"models/{name}.txt", (seconds, seconds))
    analysis = project.load_cell(f"""
        import glob, os, pathlib
        def process(events):
            entries = sorted(os.scandir("models"), key=lambda entry: entry.stat().st_mtime)
            paths = sorted(glob.glob("models/*"), key={key})
            descriptions = [repr(entry) for entry in entries if isinstance(entry, os.DirEntry)]
            return [*paths, *map(os.fspath, entries), *descriptions, os.path.getctime("models/a.txt")]
    """)
    assert project.compute_outputs(analysis, files=["models"]) == analysis(None) * 3


@pytest.mark.parametrize("method", ["jumped", "advance"])
def test_jump_by_a_count_of_calls_is_refused(project, method):
    source = f"""
        import numpy
        call_count = 0
        def process(events):
            global call_count
            call_count += 1
            return [numpy.random.Generator(numpy.random.PCG64(1).{method}(DISTANCE)).random()]
    """
    with pytest.raises(QueryFailedError, match="count of its calls"):
        project.compute_outputs(project.load_cell(source.replace("DISTANCE", "call_count")))
    assert len(set(project.compute_outputs(project.load_cell(source.replace("DISTANCE", "int(events.x[0])"))))) == 3


def test_generic_function_of_a_cell_keeps_its_implementations(project):
    analysis = project.load_cell("""
        import functools
        @functools.singledispatch
        def count_items(value): return 1
        @count_items.register
        def _(value: list): return sum(map(count_items, value))
        def process(events): return count_items([1, [2, 3]])
    """)
    assert project.compute_outputs(analysis) == 9


@pytest.mark.xfail(strict=True, reason="behaviors are part of the pickle, which is loaded after the modules")
@pytest.mark.parametrize("statement", ["X = BEAM.x", "pass"])
def test_import_of_a_module_has_the_behaviors_of_vector_that_the_script_registers(project, statement):
    project.write_file("weights.py", "class Weight: pass")
    source = "import awkward, weights\nclass Pileup(weights.Weight): pass\n"
    source += f"BEAM = awkward.zip(dict(rho=[2.0], phi=[0.0]), with_name='Vector2D')\n{statement}"
    project.write_file("beam.py", source)
    source = """
        import vector
        vector.register_awkward()
        import beam, weights
        result = run_query(lambda _: [float(beam.BEAM.x[0]), len(weights.Weight.__subclasses__())], chunk_size=15)
    """
    assert run_script(project, source) == [2.0, 1] * 2


@pytest.mark.xfail(strict=True, reason="the script's classes are part of the pickle, which is loaded after the modules")
def test_import_of_a_module_may_use_a_behavior_that_the_script_defines(project):
    project.write_file("beam.py", "import awkward\nX = awkward.zip({'rho': [2.0]}, with_name='Beam').x")
    source = """
        import awkward
        awkward.behavior['*', 'Beam'] = type('Beams', (awkward.Array,), {'x': property(lambda self: self.rho)})
        import beam
        result = run_query(lambda _: float(beam.X[0]))
    """
    assert run_script(project, source) == 2.0


def test_modules_of_a_withheld_directory_are_listed(project):
    project.write_file("plugins/muon.py")
    analysis = project.load_cell(
        "import pkgutil\nprocess = lambda _: [m.name for m in pkgutil.iter_modules(['plugins'])]"
    )
    assert project.compute_outputs(analysis) == ["muon"] * 3


@pytest.mark.xfail(strict=True, reason="a worker does not have the arguments, so it cannot tell that one is absent")
def test_function_may_test_for_an_absent_option(project):
    assert run_script(project, "result = run_query(lambda _: ['--debug' in sys.argv])", "sample") == [False]


@pytest.mark.xfail(
    strict=True, reason="a generator does not keep its seed, and the search for its old state is bounded"
)
def test_many_draws_between_two_queries_keep_their_streams(project):
    source = """
        import numpy
        numpy.random.seed(1)
        result = [run_query(lambda _: numpy.random.random())]
        for _ in range(150): numpy.random.random(100_000)
        result.append(run_query(lambda _: numpy.random.random()))
    """
    assert len(set(run_script(project, source))) == 1


@pytest.mark.xfail(strict=True, reason="the client's settings are applied again for each call")
def test_settings_of_a_module_that_a_function_imports_override_those_of_the_script(project, capfd):
    project.write_file(
        "quiet.py",
        """
        import decimal, numpy, warnings
        numpy.seterr(divide="ignore")
        numpy.set_printoptions(precision=3)
        decimal.getcontext().prec = 5
        warnings.filterwarnings("ignore", category=UserWarning)
        warnings.filterwarnings("ignore", category=FutureWarning, append=True)
        """,
    )
    source = """
        import decimal, numpy, warnings
        numpy.seterr(all="raise")
        numpy.set_printoptions(precision=2, sign="+")
        decimal.getcontext().prec = 4
        warnings.simplefilter("ignore", UserWarning)
        warnings.simplefilter("error")
        def is_raised(category):
            try: warnings.warn("text", category)
            except category: return True
            return False
        def process(events):
            import quiet
            values = numpy.geterr(), numpy.array([1 / 3]), decimal.Decimal(1) / 3
            return [*map(str, values), is_raised(UserWarning), is_raised(FutureWarning)]
        result = run_query(process, chunk_size=10), process(None) * 3
    """
    actual, expected = run_script(project, source)
    assert actual == expected
    assert expected[1:5] == ["[+0.333]", "0.33333", False, True]
    assert "imported again" not in capfd.readouterr().err


def test_settings_of_an_import_end_with_a_block_around_it(project):
    project.write_file(
        "quiet.py", "import numpy, warnings\nnumpy.seterr(all='ignore')\nwarnings.simplefilter('ignore')"
    )
    source = """
        import numpy, warnings
        numpy.seterr(all="raise")
        warnings.simplefilter("ignore")
        warnings.simplefilter("error", UserWarning)
        def process(events):
            with numpy.errstate(), warnings.catch_warnings():
                import quiet
            try: warnings.warn("text")
            except UserWarning: return [numpy.geterr()["divide"]]
            return ["not raised"]
        result = run_query(process, chunk_size=10)
    """
    assert run_script(project, source) == ["raise"] * 3


@pytest.mark.xfail(strict=True, reason="what an import sets becomes the initial state of later chunks")
def test_settings_of_an_import_end_with_a_block_around_it_if_the_script_has_none(project):
    project.write_file("strict.py", "import decimal, numpy\nnumpy.seterr(all='raise')\ndecimal.getcontext().prec = 5")
    source = """
        import decimal, numpy
        def process(events):
            with numpy.errstate():
                import strict
            return [numpy.geterr()["divide"], decimal.getcontext().prec]
        result = run_query(process, chunk_size=10)
    """
    assert run_script(project, source) == ["warn", 5] * 3


def test_settings_of_a_module_that_each_chunk_imports_do_not_accumulate(project):
    project.write_file("toys.py", "import decimal, random\nOFFSET = random.random()\ndecimal.getcontext().prec += 2")
    source = """
        import decimal
        decimal.getcontext().prec = 4
        def process(events):
            import toys
            return [decimal.getcontext().prec]
        result = run_query(process, chunk_size=10)
    """
    assert run_script(project, source) == [6] * 3


def test_error_callback_of_a_module_that_a_function_imports_does_not_fail_later_chunks(project):
    project.write_file("handler.py", "import numpy\nnumpy.seterrcall(lambda *_: None)\nnumpy.seterr(divide='call')")
    source = """
        import numpy
        numpy.seterr(over="raise")
        def process(events):
            import handler
            return [str(numpy.log(numpy.zeros(1))[0])]
        result = run_query(process, chunk_size=10)
    """
    assert run_script(project, source) == ["-inf"] * 3


def test_module_may_register_a_behavior_that_the_script_later_replaces(project):
    source = "import awkward\nclass Fallback(awkward.Array): pt = property(lambda self: self.px)\n"
    source += "awkward.behavior.setdefault(('*', 'Momentum2D'), Fallback)\n"
    project.write_file("beam.py", source + "BEAM = awkward.zip(dict(px=[3.0], py=[4.0]), with_name='Momentum2D')")
    source = "import beam, vector\nvector.register_awkward()\nresult = run_query(lambda _: float(beam.BEAM.pt[0]))"
    assert run_script(project, source) == 3.0


@pytest.mark.parametrize(
    "source",
    [
        "result = runpy.run_path('inner.py', {'run_query': run_query})['result']",
        "result = run_query(runpy.run_path('inner.py', {'run_query': id})['process'])",
        "result = runpy.run_module('inner', {'run_query': run_query})['result']",
        "runpy.run_path('inner.py', {'run_query': id}); import uhi; result = run_query(lambda _: uhi.SCALE)",
        "exec(open('inner.py').read(), {'run_query': id}); import uhi; result = run_query(lambda _: uhi.SCALE)",
    ],
)
def test_assignment_to_a_library_by_a_script_that_another_runs_is_shipped(project, source):
    inner = "import uhi\nuhi.SCALE = 4\ndef process(_): return getattr(uhi, 'SCALE', 1)\nresult = run_query(process)"
    project.write_file("inner.py", inner)
    assert run_script(project, f"import runpy\n{source}") == 4


def test_plot_settings_of_the_script_apply_to_the_analysis(project):
    source = """
        import matplotlib.pyplot as plt, mplhep
        plt.style.use(mplhep.style.CMS)
        plt.rc("lines", linewidth=7, solid_capstyle="round")
        def process(events): return sorted(repr(item) for item in dict.items(plt.rcParams) if item[0] != "backend")
        result = run_query(process), process(None)
    """
    actual, expected = run_script(project, source)
    assert actual == expected


def test_withheld_variable_has_its_type_and_no_representation(project):
    source = "import sys\nTOKEN = (sys.argv[1:] or [None])[-1]\ndef get_variable(name): return globals()[name.upper()]"
    project.write_file("options.py", source)
    source = """
        import collections.abc, options
        def process(_): return [isinstance(options.get_variable("token"), item) for item in classes]
        classes = str, int, collections.abc.Sequence
        result = run_query(process), run_query(lambda _: [repr(options.get_variable("token"))])
    """
    matches, message = run_script(project, source, "--token", "example-value")
    assert (matches, "it reads options.TOKEN" in message) == ([True, False, True], True)


def test_assignment_to_a_library_that_only_a_dynamically_imported_module_uses_is_shipped(project):
    project.write_file("channels/__init__.py", "import importlib\nload = lambda name: importlib.import_module(name)")
    project.write_file("channels/muon.py", "import uhi\nget_scale = lambda: getattr(uhi, 'SCALE', 1)")
    source = "import channels, uhi\nuhi.SCALE = 4\n"
    assert run_script(project, source + "result = run_query(lambda _: channels.load('channels.muon').get_scale())") == 4
