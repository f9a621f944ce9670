"""Unmodified coffea processors and filesets on a livehist cluster."""

import importlib.util

if importlib.util.find_spec("coffea") is None:
    raise ModuleNotFoundError("livehist.coffea requires coffea: pip install 'livehist[coffea]'", name="coffea")

from livehist.coffea.adapter import ProcessorAnalysis
from livehist.coffea.executor import Executor
from livehist.coffea.query import ProcessorQuery
from livehist.coffea.runner import Runner

__all__ = ["Executor", "ProcessorAnalysis", "ProcessorQuery", "Runner"]
