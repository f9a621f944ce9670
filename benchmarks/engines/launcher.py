"""Runs an engine in its own process tree, with its own interpreter and environment."""

import json
import os
import pickle
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import psutil

from benchmarks.datasets import create_links
from livehist.environment.profile import build_profile_environment

REPOSITORY = Path(__file__).resolve().parents[2]
# The module and the form of the analyses of each engine.
ENGINES = {
    "livehist-awkward": ("livehist_cluster", "awkward"),
    "livehist-compiled": ("livehist_cluster", "compiled"),
    "loop-awkward": ("livehist_loop", "awkward"),
    "loop-compiled": ("livehist_loop", "compiled"),
    "coffea": ("coffea_dask", "awkward"),
    "uproot": ("uproot_pool", "awkward"),
    "uproot-open": ("uproot_open", "awkward"),
    "rdataframe": ("rdataframe", "compiled"),
}
# glibc then reuses the memory of large arrays, instead of unmapping it and faulting it in again.
TUNING_VARIABLES = {
    "MALLOC_TRIM_THRESHOLD_": "4000000000",
    "MALLOC_MMAP_THRESHOLD_": "1000000000",
    "OMP_NUM_THREADS": "1",
    "OPENBLAS_NUM_THREADS": "1",
}
_MEMORY_SAMPLE_INTERVAL = 0.25


def _build_environment(module, interpreter):
    environment = os.environ | (build_profile_environment() if module == "livehist_loop" else {})
    if module != "livehist_cluster":  # The cluster runs at its defaults.
        environment |= TUNING_VARIABLES
    search_path = os.pathsep.join([str(Path(interpreter).parent), os.environ["PATH"]])
    return environment | {"PYTHONPATH": f"{REPOSITORY}{os.pathsep}{REPOSITORY / 'src'}", "PATH": search_path}


def _measure_peak_memory(process):
    """Return the peak summed proportional set size of a process tree, in which a shared page counts once."""
    peak_bytes = 0
    while process.poll() is None:
        with suppress(psutil.Error):  # A process has just ended.
            members = [process, *process.children(recursive=True)]
            peak_bytes = max(peak_bytes, sum(member.memory_full_info().pss for member in members))
        time.sleep(_MEMORY_SAMPLE_INTERVAL)
    return peak_bytes


def run_engine(
    engine,
    dataset,
    queries,
    *,
    cores,
    root_python=None,
    setting_by_query=None,
    pass_count_by_query=None,
    measures_memory=False,
):
    """Return the measurements of each query, at its setting or the fastest one. Memory sampling slows the engine.

    livehist's engines then repeat each query of `pass_count_by_query` in one long run over hard links to the files.
    """
    pass_count_by_query = pass_count_by_query or {}
    (module, form), (root,) = ENGINES[engine], dataset.roots.values()
    task = {
        "module": module,
        "form": form,
        "root": str(root),
        "file_names": [item.file for item in dataset.ranges],
        "link_names": create_links(dataset, max(pass_count_by_query.values(), default=1) - 1),
        "events_per_file": max(item.stop for item in dataset.ranges),
        "queries": queries,
        "setting_by_query": setting_by_query or {},
        "pass_count_by_query": pass_count_by_query,
        "cores": cores,
    }
    interpreter = root_python if engine == "rdataframe" else sys.executable
    with tempfile.TemporaryDirectory(dir=root.parents[1]) as directory:
        Path(directory, "task.json").write_text(json.dumps(task))
        command = [interpreter, "-m", "benchmarks.engines", directory]
        with psutil.Popen(command, cwd=REPOSITORY, env=_build_environment(module, interpreter)) as process:
            memory = {"peak_bytes": _measure_peak_memory(process)} if measures_memory else {}
        if process.returncode:
            raise subprocess.CalledProcessError(process.returncode, command)
        results = pickle.loads(Path(directory, "results.pickle").read_bytes())
    return {query: result | memory for query, result in results.items()}
