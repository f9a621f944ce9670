"""An analysis may refer to the client's standard streams and consoles. On a worker, it has the executor's."""

import functools
import io
import os
import sys
import threading
import weakref

import pytest

from tests.unit.execution_fixtures import create_project  # noqa: F401


class KernelStream(io.TextIOBase):
    """Like that of a Jupyter kernel, it has no pickle, and refers to filled caches and to dead proxies."""

    def __init__(self):
        self.lock, self.proxy = threading.Lock(), weakref.proxy(threading.Event())
        self.prepare_statement = functools.cache(lambda text: text)
        self.prepare_statement("select")

    def write(self, text):
        return len(text)


@pytest.mark.parametrize("name", ["stdout", "stderr"])
@pytest.mark.parametrize(
    ("loader", "source"),
    [
        ("load_module", "def report(text, file=sys.{name}): print(text, file=file)"),
        ("load_cell", "def report(text, file=sys.{name}): print(text, file=file)"),
        ("load_module", "from sys import {name}\ndef report(text): {name}.write(text)"),
        ("load_module", "HANDLER = logging.StreamHandler(sys.{name})\ndef report(text): HANDLER.flush()"),
        ("load_module", "SINKS = [sys.{name}.write]\ndef report(text): SINKS[0](text)"),
    ],
)
def test_analysis_can_refer_to_a_stream_of_a_kernel(project, monkeypatch, name, loader, source):
    monkeypatch.setattr(sys, name, KernelStream())
    source = f"import logging, sys\n{source.format(name=name)}\ndef process(events): report('chunk'); return 1"
    assert project.compute_outputs(getattr(project, loader)(source)) == 3


def test_module_can_hold_a_dead_proxy(project):
    source = "import threading, weakref\nPROXIES = [weakref.proxy(threading.Event())]\n"
    assert project.compute_outputs(project.load_module(source + "def process(events): return len(PROXIES)")) == 3


def test_module_can_create_a_console_in_a_terminal(project, monkeypatch):
    monkeypatch.setenv("TERM", "xterm-256color")
    source = "import rich.console\nCONSOLE = rich.console.Console()\ndef process(events): CONSOLE.print(); return 1"
    controller, terminal = os.openpty()
    with open(controller, "rb"), open(terminal, "w") as stream, monkeypatch.context() as patch:
        patch.setattr(sys, "stdout", stream)
        analysis = project.load_module(source)
    assert analysis.__globals__["CONSOLE"].color_system is not None
    assert project.compute_outputs(analysis) == 3
