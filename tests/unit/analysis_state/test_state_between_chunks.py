"""Seeds, options and large tables carry nothing from one chunk to the next, or the analysis is refused."""

import os
import subprocess
import sys
from types import SimpleNamespace

import pytest

from livehist.errors import QueryFailedError
from tests.unit.execution_fixtures import create_project  # noqa: F401


def load_processor(project, initial_value, body):
    source = f"""
        import functools, numba, random, numpy as np
        @numba.njit
        def seed_compiled(seed): np.random.seed(seed)
        draw_compiled = numba.njit(lambda: np.random.random())
        class process:
            def __init__(self): self.x = {initial_value}
            def __call__(self, events): {body}
    """
    return project.load_cell(source)()


@pytest.mark.parametrize(
    ("initial_value", "body"),
    [
        ("None", "self.x = self.x or np.random.default_rng(42); return {self.x.random()}"),
        ("None", "self.x = self.x or np.random.RandomState(42); return {self.x.random()}"),
        ("{}", "return {self.x.get(1) and self.x[1].random() or self.x.setdefault(1, random.Random(42)).random()}"),
        ("False", "self.x = self.x or not np.random.seed(42); return {np.random.random()}"),
        ("{}", "return {self.x.setdefault(1, np.random.default_rng(42)).random()}"),
        (
            "False",
            "self.x = self.x or not seed_compiled(1); return {draw_compiled()}",
        ),
        ("functools.cache(lambda: (item.random() for item in [random.Random(1)] * 9))", "return {next(self.x())}"),
        ("42", "self.x += 1; return {np.random.default_rng(self.x).random()}"),
        ("0", "random.seed(self.x); self.x += len(events); return {random.random()}"),
    ],
)
def test_seed_that_depends_on_earlier_calls_is_refused(project, initial_value, body):
    with pytest.raises(QueryFailedError, match="same random numbers"):
        project.compute_outputs(load_processor(project, initial_value, body))


@pytest.mark.parametrize(
    ("body", "distinct_count"),
    [
        ("self.x = np.random.default_rng(42); return {self.x.random()}", 1),
        ("self.x = self.x or np.random.default_rng(42).random(); return {self.x}", 1),
        ("self.x = self.x or np.random.default_rng(42).random(); return {self.x + random.random()}", 3),
        ("self.x = self.x or np.random.default_rng(); return {self.x.random()}", 3),
        ("self.x = self.x or np.random.default_rng(random.getrandbits(64)); return {self.x.random()}", 3),
        ("self.x = self.x or random.Random(); return {self.x.random() + random.Random(1).random()}", 3),
        ("self.x = 1; return {draw_compiled()}", 3),
        ("self.x = random.SystemRandom(); return {np.random.default_rng(42).random()}", 1),
        ("self.x = np.random.default_rng(events.x[0]); return {self.x.random()}", 3),
    ],
)
def test_seed_that_gives_the_streams_of_a_single_process_is_accepted(project, body, distinct_count):
    assert len(project.compute_outputs(load_processor(project, "None", body))) == distinct_count


@pytest.mark.parametrize("header", ["import pandas\ndef process(events):", "def process(events):\n import pandas"])
def test_option_of_pandas_is_restored(project, header):
    body = (
        "\n value = pandas.get_option('display.precision'); pandas.set_option('display.precision', 1); return [value]"
    )
    assert project.compute_outputs(project.load_cell(header + body)) == [6, 6, 6]


@pytest.mark.parametrize("statement", ["row['a'] = row.pop('a')", "row['a'] = True", "row['b'][0] = 1.0"])
def test_row_of_a_large_table_is_restored_although_it_still_equals_the_original(project, statement):
    analysis = project.load_module(f"""
        TABLE = [{{"a": 1, "b": [1]}} for _ in range(3000)]
        def process(events):
            text = repr(row := TABLE[7])
            {statement}
            return {{text}}
    """)
    assert project.compute_outputs(analysis) == {"{'a': 1, 'b': [1]}"}


LAZY_ANALYSES = {
    "count of calls": """
        class Processor:
            def __init__(self): self.count = 0
            def __call__(self, events):
                self.count += 1
                return float(self.count) * events.metadata["scale"]
        process = Processor()
    """,
    "attribute": """
        class Processor:
            scale = None
            def __call__(self, events):
                if self.scale is None: self.scale = events.metadata["scale"]
                return self.scale
        process = Processor()
    """,
    "flag": """
        class Processor:
            def __init__(self): self.is_ready = False
            def __call__(self, events):
                if not self.is_ready:
                    self.scale = events.metadata["scale"]
                    self.is_ready = True
                return self.scale
        process = Processor()
    """,
    "global": """
        SCALE = None
        def process(events):
            global SCALE
            if SCALE is None: SCALE = events.metadata["scale"]
            return SCALE
    """,
}


@pytest.mark.parametrize("load", ["load_cell", "load_module"])
@pytest.mark.parametrize("case", LAZY_ANALYSES)
def test_value_that_a_trial_call_initialized_is_refused_if_it_changes_the_outputs(project, load, case):
    analysis = getattr(project, load)(LAZY_ANALYSES[case])
    assert project.compute_outputs(analysis, metadata={"scale": 2}) == 6
    analysis(SimpleNamespace(metadata={"scale": 5}))
    with pytest.raises(QueryFailedError, match="by a trial call"):
        project.compute_outputs(analysis, metadata={"scale": 2})
    if case != "count of calls":
        assert project.compute_outputs(analysis, metadata={"scale": 5}) == 15


@pytest.mark.parametrize("default", ["1", "DEFAULT", "abs(self.default)", "int(open('scale.txt').read() or events)"])
def test_setting_with_a_default_that_the_first_call_applies_is_accepted(project, default):
    project.write_file("scale.txt", "1")
    analysis = project.load_cell(f"""
        DEFAULT = 1
        class Processor:
            def __init__(self): self.scale, self.default = None, 1
            def __call__(self, events):
                if self.scale is None: self.scale = {default}
                return self.scale
        process = Processor()
        process.scale = 5
    """)
    assert project.compute_outputs(analysis) == 15


@pytest.mark.parametrize("owner", ["logging.getLogger('analysis')", "numba.njit(lambda: 1)"])
def test_attribute_of_a_logger_or_numba_function_is_restored(project, owner):
    body = "X.count = getattr(X, 'count', 0) + 1; return X.count"
    analysis = project.load_module(f"import logging, numba\nX = {owner}\ndef process(events): {body}")
    assert project.compute_outputs(analysis) == 3


@pytest.mark.parametrize("load", ["load_cell", "load_module"])
@pytest.mark.parametrize("decorator", ["numba.njit", "numba.vectorize"])
def test_numba_function_does_not_keep_the_global_of_an_earlier_chunk(project, load, decorator):
    analysis = getattr(project, load)(f"""
        import numba
        START = 0
        @{decorator}
        def get_start(_): return START
        def process(events):
            global START
            START = int(events.x[0])
            return [int(get_start(0))]
    """)
    assert project.compute_outputs(analysis) == [0, 10, 20]


def test_changes_of_a_module_to_a_package_do_not_accumulate_when_it_is_imported_for_each_chunk(project):
    project.write_file(
        "script.py",
        """
        import livehist, analysis
        print(livehist.run_local(analysis.process, "events.root", chunk_size=10).outputs)
    """,
    )
    project.write_file("site-packages/library.py", "CORRECTIONS, SCALE = [], 1")
    project.write_file(
        "analysis.py",
        """
        import itertools, library
        COUNTS = itertools.count()
        library.CORRECTIONS.append(lambda: next(COUNTS))
        library.SCALE *= 2
        def process(events): return [(library.SCALE, *[correct() for correct in library.CORRECTIONS])]
    """,
    )
    environment = os.environ | {"PYTHONPATH": str(project.directory / "site-packages")}
    output = subprocess.check_output([sys.executable, "script.py"], env=environment, text=True, timeout=200)
    assert output.endswith(f"{[(2, 0)] * 3}\n")


def test_setting_of_the_script_or_the_constructor_may_replace_a_value_from_the_events(project):
    project.write_file(
        "script.py",
        """
        import livehist
        SCALE = 5
        class Processor:
            def __init__(self, offset):
                if offset: self.offset = offset
                else: self.offset = None
            def __call__(self, events):
                global SCALE
                if SCALE is None: SCALE = len(events)
                if self.offset is None: self.offset = len(events)
                return SCALE + self.offset
        class Scaled:
            factor = None
            def __call__(self, events):
                if self.factor is None: self.factor = len(events)
                return self.factor * self.processor(events)
        def main():
            scaled = Scaled()
            scaled.factor, scaled.processor = 1, Processor(1)
            print(livehist.run_local(scaled, "events.root").outputs)
        main()
    """,
    )
    assert subprocess.check_output([sys.executable, "script.py"], text=True, timeout=200) == "6\n"


def test_numba_function_may_seed_the_generator_of_python(project):
    analysis = project.load_cell("""
        import numba, random
        @numba.njit
        def draw(seed): random.seed(seed); return random.random()
        def process(events): return {draw(1)}
    """)
    assert project.compute_outputs(analysis) == analysis(None)
