"""Fixtures of the tests that ship code to `run_local`."""

import importlib
import sys
import textwrap

import numpy as np
import pytest
import uproot

import livehist


class Project:
    """A user's working directory, on `sys.path`, with the file events.root: 30 events with x = 0 to 29."""

    def __init__(self, directory):
        self.directory = directory
        self.write_events("events.root", np.arange(30))

    def write_events(self, name, values):
        (self.directory / name).parent.mkdir(parents=True, exist_ok=True)
        with uproot.recreate(self.directory / name) as file:
            file.mktree("Events", {"x": values.dtype}).extend({"x": values})

    def write_file(self, name, text=""):
        (self.directory / name).parent.mkdir(parents=True, exist_ok=True)
        (self.directory / name).write_text(textwrap.dedent(text))
        importlib.invalidate_caches()

    def load_module(self, source):
        """Return `process` as defined by `source` in the module analysis."""
        self.write_file("analysis.py", source)
        return importlib.import_module("analysis").process

    def load_cell(self, source):
        """Return `process` as defined by `source` in a notebook."""
        namespace = {"__name__": "__main__"}
        exec(textwrap.dedent(source), namespace)
        return namespace["process"]

    def compute_outputs(self, analysis, **arguments):
        """Run `analysis` on three chunks."""
        return livehist.run_local(analysis, "events.root", chunk_size=10, **arguments).outputs


@pytest.fixture(name="project")
def create_project(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.syspath_prepend(tmp_path)
    yield Project(tmp_path)
    local_names = {path.name.removesuffix(".py") for path in tmp_path.iterdir()}
    for name in [name for name in sys.modules if name.partition(".")[0] in local_names]:
        del sys.modules[name]
