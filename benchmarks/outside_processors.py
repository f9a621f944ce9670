"""Loads public coffea processors, unmodified, from a checkout of their repository."""

import ast
import functools
import importlib
import os
import sys
from typing import NamedTuple


class OutsideAnalysis(NamedTuple):
    process: object
    metadata: dict
    files: tuple[str, ...] = ()  # Opened by the processor, relative to the working directory.


def enter_directory(directory):
    os.chdir(directory)
    sys.path.insert(0, str(directory))


def load_classes(script):
    """Run only the class definitions of `script`, and the imports that they use."""
    statements = ast.parse(script.read_text()).body
    classes = [node for node in statements if isinstance(node, ast.ClassDef)]
    used_names = {node.id for tree in classes for node in ast.walk(tree) if isinstance(node, ast.Name)}
    imports = [
        node
        for node in statements
        if isinstance(node, ast.Import | ast.ImportFrom)
        and any((alias.asname or alias.name) in used_names for alias in node.names)
    ]
    namespace = {"__name__": "__main__"}
    exec(compile(ast.Module(imports + classes, []), script, "exec"), namespace)
    return namespace


def load_agc(checkout, use_inference):
    """iris-hep/analysis-grand-challenge. It imports cabinetry, and xgboost with scikit-learn for `use_inference`."""
    directory = checkout / "analyses/cms-open-data-ttbar"
    enter_directory(directory)
    processor = load_classes(directory / "ttbar_analysis_pipeline.py")["TtbarAnalysis"](use_inference, False)
    metadata = {"process": "ttbar", "variation": "nominal", "nevts": 1_000_000, "xsec": 729.84}
    return OutsideAnalysis(processor.process, metadata, ("models",) if use_inference else ())


def load_wr(checkout):
    """UMN-CMS/WrCoffea, a search for right-handed W bosons."""
    enter_directory(checkout)
    processor = importlib.import_module("wrcoffea.analyzer").WrAnalysis(mass_point=None)
    metadata = {"era": "RunIISummer20UL18", "datatype": "mc", "physics_group": "tt_tW", "sample": "TTTo2L2Nu"}
    return OutsideAnalysis(processor.process, metadata | {"xsec": 88.3, "genEventSumw": 1e6}, ("data/jsonpog",))


LOADERS = {
    "agc": functools.partial(load_agc, use_inference=False),
    "agc-ml": functools.partial(load_agc, use_inference=True),
    "wr": load_wr,
}
