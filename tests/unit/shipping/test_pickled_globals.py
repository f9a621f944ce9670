"""The globals of a script or notebook mean in an executor what they mean in the client."""

import importlib.util
import sys

import pytest

from tests.unit.execution_fixtures import create_project  # noqa: F401

DRAW_SOURCES = [
    "from numpy.random import normal as draw",
    "from random import gauss as draw",
    "from scipy.stats import norm; draw = norm(0, 1).rvs",
]


@pytest.mark.parametrize("source", DRAW_SOURCES)
def test_imported_random_function_uses_the_global_generator(project, source):
    analysis = project.load_cell(f"""
        import numpy, random
        {source}
        def process(events):
            unseeded = draw()
            numpy.random.seed(1), random.seed(1)
            return {{"unseeded": {{float(unseeded)}}, "seeded": {{float(draw())}}}}
    """)
    outputs = project.compute_outputs(analysis)
    assert (len(outputs["unseeded"]), outputs["seeded"]) == (3, analysis(None)["seeded"])
    assert project.compute_outputs(analysis) == outputs


def test_two_modules_with_one_name_keep_their_own_values(project, monkeypatch):
    modules = []
    for year in (2017, 2018):
        project.write_file(f"years/{year}.py", f"YEAR = {year}\ndef get_year(): return YEAR")
        specification = importlib.util.spec_from_file_location("config", project.directory / f"years/{year}.py")
        modules.append(importlib.util.module_from_spec(specification))
        monkeypatch.setitem(sys.modules, "config", modules[-1])
        specification.loader.exec_module(modules[-1])
    outputs = project.compute_outputs(lambda events: {(module.YEAR, module.get_year()) for module in modules})
    assert outputs == {(2017, 2017), (2018, 2018)}


@pytest.mark.parametrize(
    ("definitions", "expression"),
    [
        ("CUT, SELECTION = 5, 'CUT + 0'", "eval(SELECTION)"),
        ("cut = 5\ndef keep(cut): return cut", "keep(len(pandas.DataFrame({'x': range(9)}).query('x < @cut')))"),
        ("CUT = 5", "len(pandas.DataFrame({'x': range(9)}).query('x < @CUT'))"),
        ("class Year(enum.Enum):\n A = 2018, 5\n def __init__(self, _, scale): self.scale = scale", "Year.A.scale"),
        ("numpy.savez('scale.npz', muon=5); SCALES = numpy.load('scale.npz')", "int(SCALES['muon'])"),
        ("class Table:\n @functools.cached_property\n def scale(self): return 5", "Table().scale"),
    ],
)
def test_ordinary_global_of_a_script_is_shipped(project, definitions, expression):
    source = f"import enum, functools, numpy, pandas\n{definitions}\ndef process(events): return {expression}"
    assert project.compute_outputs(project.load_cell(source)) == 15
