"""A script's call that configures an installed package in pure Python has its effect on the workers."""

import os
import subprocess
import sys

import pytest

from tests.unit.execution_fixtures import create_project  # noqa: F401

SOURCE_BY_PACKAGE = {
    "by_global": "def configure(year):\n global YEAR\n YEAR = year\nYEAR = 0\ndef get_year(): return YEAR",
    "by_item": "def configure(year): ITEMS['year'] = year\nITEMS = {'year': 0}\ndef get_year(): return ITEMS['year']",
    "by_list": "def configure(year): YEARS.append(year)\nYEARS = [0]\ndef get_year(): return YEARS[-1]",
    "by_method": """
        class Config:
            year = 0
            def configure(self, year): self.year = year
        CONFIG = Config()
        configure = CONFIG.configure
        def get_year(): return CONFIG.year
    """,
    "by_class": """
        class Config:
            year = 0
            @classmethod
            def configure(cls, year): cls.year = year
        configure = Config.configure
        def get_year(): return Config.year
    """,
    "stateless": "def configure(year): print(end='')\ndef get_year(): return 2018",
    "loguru": "def add(path): SINKS.append(open(path, 'w'))\nSINKS = []\ndef get_year(): list(SINKS); return 2018",
    "seaborn": "def catplot(): FIGURES.append(1)\nFIGURES = []\ndef get_year(): return 2018",
}


def test_package_that_a_call_of_the_script_modifies_is_shipped(project):
    for name, source in SOURCE_BY_PACKAGE.items():
        project.write_file(f"site-packages/{name}/__init__.py", source)
    names = ", ".join(SOURCE_BY_PACKAGE)
    script = f"""
        import livehist, {names}
        from by_list import configure
        by_global.configure(2018); configure(2018); by_method.CONFIG.configure(2018); stateless.configure(2018)
        def main():
            by_item.configure(2018)
            by_class.Config.configure(2018)
            loguru.add("run.log"); seaborn.catplot()
            process = lambda _: [(item.get_year(), "site-packages" in item.__file__) for item in ({names})]
            print(livehist.run_local(process, "events.root").outputs)
        main()
    """
    project.write_file("script.py", script)
    environment = os.environ | {"PYTHONPATH": str(project.directory / "site-packages")}
    output = subprocess.check_output([sys.executable, "script.py"], env=environment, text=True, timeout=200)
    assert output == f"{[(2018, False)] * 5 + [(2018, True)] * 3}\n"


def test_module_may_hold_a_copy_of_the_plot_style(project):
    pytest.importorskip("matplotlib")
    project.write_file("styles.py", "import matplotlib\nSTYLE = matplotlib.rcParams.copy()")
    script = "import livehist, styles; styles.STYLE['font.size'] = 7; "
    script += "print(livehist.run_local(lambda _: styles.STYLE['font.size'], 'events.root').outputs)"
    environment = {name: value for name, value in os.environ.items() if name != "MPLBACKEND"}
    assert subprocess.check_output([sys.executable, "-c", script], env=environment, text=True, timeout=300) == "7.0\n"


def test_module_may_hold_an_object_whose_dict_is_none(project):
    source = "class Proxy:\n __slots__ = ()\n def __getattr__(self, name): return None\nPROXY = Proxy()\n"
    assert project.compute_outputs(project.load_module(source + "def process(_): return [PROXY.cut]")) == [None] * 3
