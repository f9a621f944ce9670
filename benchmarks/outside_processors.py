"""Loads public coffea processors, unmodified, from a checkout of their repository, and writes their input files."""

import ast
import functools
import importlib
import json
import os
import sys
from collections.abc import Callable
from pathlib import Path
from types import SimpleNamespace
from typing import NamedTuple

import awkward as ak
import numpy as np
import uproot
from coffea.nanoevents import NanoAODSchema, PHYSLITESchema

from livehist.testing.nanoaod import write_nanoaod

PHYSLITE_BRANCHES = (
    r"/^(Analysis(Electrons|Muons|Jets)AuxDyn\.(pt|eta|phi|m)"
    r"|BTagging_AntiKt4EMPFlowAuxDyn\.DL1dv01_p[bcu]|EventInfoAuxDyn\.mcEventWeights)$/"
)


class OutsideAnalysis(NamedTuple):
    processor: object
    metadata: dict
    files: tuple[str, ...] = ()  # Opened by the processor, relative to the working directory.
    schema: type = NanoAODSchema
    write_file: Callable = write_nanoaod
    dataset: str = "sample"
    draws_numbers: bool = False


def enter_directory(directory):
    os.chdir(directory)
    sys.path.insert(0, str(directory))


def load_definitions(source, filename):
    """Run only the classes, functions and literal constants of a script, and the imports that they use."""
    statements = ast.parse(source).body
    definitions = [
        node
        for node in statements
        if isinstance(node, ast.ClassDef | ast.FunctionDef)
        or (isinstance(node, ast.Assign) and (type(node.targets[0]), type(node.value)) == (ast.Name, ast.Constant))
    ]
    used_names = {node.id for tree in definitions for node in ast.walk(tree) if isinstance(node, ast.Name)}
    imports = [
        node
        for node in statements
        if isinstance(node, ast.Import | ast.ImportFrom)
        and any((alias.asname or alias.name) in used_names for alias in node.names)
    ]
    namespace = {"__name__": "__main__"}
    exec(compile(ast.Module(imports + definitions, []), filename, "exec"), namespace)
    return namespace


def load_agc(checkout, use_inference):
    """iris-hep/analysis-grand-challenge. It imports cabinetry, and xgboost with scikit-learn for `use_inference`."""
    script = checkout / "analyses/cms-open-data-ttbar/ttbar_analysis_pipeline.py"
    enter_directory(script.parent)
    processor = load_definitions(script.read_text(), script)["TtbarAnalysis"](use_inference, False)
    metadata = {"process": "ttbar", "variation": "nominal", "nevts": 1_000_000, "xsec": 729.84}
    return OutsideAnalysis(processor, metadata, ("models",) if use_inference else (), draws_numbers=True)


def load_wr(checkout):
    """UMN-CMS/WrCoffea, a search for right-handed W bosons."""
    enter_directory(checkout)
    processor = importlib.import_module("wrcoffea.analyzer").WrAnalysis(mass_point=None)
    metadata = {"era": "RunIISummer20UL18", "datatype": "mc", "physics_group": "tt_tW", "sample": "TTTo2L2Nu"}
    return OutsideAnalysis(processor, metadata | {"xsec": 88.3, "genEventSumw": 1e6}, ("data/jsonpog",))


def load_btv(checkout):
    """cms-btv-pog/BTVNanoCommissioning, installed from the checkout: dileptonic ttbar with weight variations."""
    enter_directory(checkout)
    campaigns = importlib.import_module("BTVNanoCommissioning.utils.AK4_parameters").correction_config
    campaigns["2018-UL"] = {"default": {"DC": campaigns["2018-UL"]["default"]["DC"]}}  # The others require CVMFS.
    workflow = importlib.import_module("BTVNanoCommissioning.workflows.ttdilep_valid_sf")
    files = ("src/BTVNanoCommissioning/helpers/sf_ttsemilep_likelihoods_pas.root",)
    return OutsideAnalysis(workflow.NanoProcessor("2018", "2018-UL", isSyst="weight_only"), {}, files)


def load_pocket(checkout):
    """PocketCoffea/PocketCoffea, installed from the checkout: its tests' workflow, without corrections from CVMFS."""
    enter_directory(checkout / "tests/test_full_configs/test_categorization")
    from pocket_coffea.lib import cut_functions
    from pocket_coffea.parameters import cuts, defaults, histograms
    from pocket_coffea.utils.configurator import Configurator

    parameters = defaults.merge_parameters_from_files(
        defaults.get_default_parameters(), "params/object_preselection.yaml", "params/triggers.yaml", update=True
    )
    parameters.jets_calibration.jet_types = {"MC": {}, "Data": {}}
    parameters.jets_calibration.collection["2018"] = {}
    configuration = Configurator(
        workflow=importlib.import_module("workflow").BasicProcessor,
        parameters=parameters,
        datasets={"jsons": ["datasets/datasets_cern.json"], "filter": {"samples": ["TTTo2L2Nu"], "year": ["2018"]}},
        skim=[cut_functions.get_nPVgood(1), cut_functions.eventFlags],
        preselections=[cuts.passthrough],
        categories={f"{count}b": [cut_functions.get_nObj_min(count, coll="BJetGood")] for count in range(3)},
        weights={"common": {"inclusive": ["genWeight", "lumi", "XS"]}},
        variations={"weights": {"common": {"inclusive": []}}},
        variables=histograms.ele_hists() | histograms.jet_hists() | histograms.count_hist("JetGood"),
    )
    configuration.load()
    ((dataset, entry),) = configuration.filesets.items()
    return OutsideAnalysis(configuration.processor_instance, entry["metadata"], dataset=dataset)


def load_adl(checkout):
    """CoffeaTeam/coffea-benchmarks: the ADL queries in one pass, except Q5 and Q8, which fail on current coffea."""
    script = checkout / "coffea-adl-benchmarks.py"
    definitions = load_definitions(script.read_text(), script)
    queries = {name: definitions[f"{name}Processor"]() for name in ("Q1", "Q2", "Q3", "Q4", "Q6", "Q7")}
    processor = SimpleNamespace(process=lambda events: {name: item.process(events) for name, item in queries.items()})
    return OutsideAnalysis(processor, {})


def write_physlite(path, *, seed, file_index, event_count, compression):
    """Draw events with replacement from PHYSLITE_example.root in the benchmark's directory."""
    with uproot.open({path.parents[1] / "PHYSLITE_example.root": "CollectionTree"}) as tree:
        events = tree.arrays(filter_name=PHYSLITE_BRANCHES)
    events = events[np.random.default_rng([seed, file_index]).integers(len(events), size=event_count)]
    columns = {name: ak.to_packed(events[name]) for name in events.fields}
    with uproot.recreate(path, compression=getattr(uproot, compression.upper())(5)) as file:
        tree = file.mktree(
            "Events",
            {name: column.type.content for name, column in columns.items()},
            counter_name=lambda name: f"n{list(columns).index(name)}",
        )
        for start in range(0, event_count, 1000):
            tree.extend({name: column[start : start + 1000] for name, column in columns.items()})


def load_physlite(checkout):
    """iris-hep/agc-physlite, the ttbar analysis of ATLAS open data."""
    cells = json.loads(Path(checkout, "main_code.ipynb").read_text())["cells"]
    lines = [line.rstrip() for cell in cells if cell["cell_type"] == "code" for line in cell["source"]]
    source = "\n".join(line for line in lines if not line.startswith(("%", "!")))
    metadata = {
        "crossSection_pb": 730,
        "genFiltEff": 0.5,
        "kFactor": 1.1,
        "process-label": "tt",
        "variation": "nominal",
    }
    processor = load_definitions(source, "<notebook>")["create_histograms"]()
    return OutsideAnalysis(processor, metadata, schema=PHYSLITESchema, write_file=write_physlite)


LOADERS = {
    "adl": load_adl,
    "agc": functools.partial(load_agc, use_inference=False),
    "agc-ml": functools.partial(load_agc, use_inference=True),
    "btv": load_btv,
    "physlite": load_physlite,
    "pocket": load_pocket,
    "wr": load_wr,
}
