"""ROOT's RDataFrame with implicit multithreading. The graphs are typed and compiled beforehand, untimed."""

import hashlib
import shlex
import subprocess
import sys
from pathlib import Path

import ROOT


def _build_library(directory):
    programs, source = Path(sys.executable).parent, Path(__file__).with_suffix(".cxx")
    digest = hashlib.sha256(source.read_bytes() + f"{programs} {ROOT.__version__}".encode()).hexdigest()
    if (library := directory / f"libadl-{digest[:8]}.so").exists():
        return library
    config = subprocess.check_output([programs / "root-config", "--cxx", "--cflags", "--libs"], text=True)
    compiler, *flags = shlex.split(config)
    options = ["-O3", "-march=native", "-fno-math-errno", "-shared", "-fPIC", "-o", library]
    subprocess.run([compiler, source, *options, *flags], check=True)
    return library


class Engine:
    def __init__(self, task, stack):
        ROOT.gROOT.SetBatch(True)
        ROOT.gSystem.Load(str(_build_library(task.directory.parent)))
        ROOT.gInterpreter.Declare(
            "std::vector<std::vector<double>> RunAdlQuery(int, const std::vector<std::string> &);"
        )
        ROOT.EnableImplicitMT(len(task.cores))
        self._paths = [str(Path(task.root, name)) for name in task.file_names]
        self.settings = [10, 1]

    def run_query(self, query, tasks_per_thread):
        """Return the bin counts of each histogram, flow bins included."""
        ROOT.ROOT.TTreeProcessorMT.SetTasksPerWorkerHint(tasks_per_thread)
        return [list(counts) for counts in ROOT.RunAdlQuery(int(query.removeprefix("q")), self._paths)]
