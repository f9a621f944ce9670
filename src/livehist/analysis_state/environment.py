"""The environment variables of an analysis: those that its query declares, not the client's or the worker's."""

import os
import re
import sys
import tempfile
import time
from pathlib import Path

from livehist.environment.library_patches import SWITCH_VARIABLE
from livehist.environment.profile import build_profile_environment
from livehist.shipping.query_environment import QueryEnvironment

# They locate the node's installation, so an executor keeps its node's values.
_INSTALLATION_VARIABLES = (
    "HOME",
    "LD_LIBRARY_PATH",
    "PATH",
    "PYTHONHOME",
    "PYTHONNOUSERSITE",
    "PYTHONPATH",
    "PYTHONUSERBASE",
)
_CACHE_VARIABLES = ("PYTHONDONTWRITEBYTECODE", "PYTHONPYCACHEPREFIX", "TMPDIR", "XDG_CACHE_HOME")
SCRATCH_VARIABLES = ("TMPDIR", "XDG_CACHE_HOME", "XDG_CONFIG_HOME")
# These describe a terminal or machine, or adapt a library to one. The client's values do not apply to an executor.
MACHINE_VARIABLE = re.compile(
    r"(ABSL|ARROW|AWKWARD|AWS|BEARER|BOKEH|COFFEA|_?CONDA|_?CONDOR|CUDA|CUPY|DASK|DBUS|DISTRIBUTED|FSSPEC|GIT|GLOG|GRPC|HF"
    r"|IPY|JAX|JOBLIB|JPY|JUPYTER|JUPYTERHUB|KMP|LC|LD|LOKY|MALLOC|MKL|NPY|NUMBA|NUMEXPR|NUMPY|NVIDIA|OMP|OPENBLAS|ORT"
    r"|PANDAS|PARSL|PIP|PYARROW|PYDANTIC|PYDEVD|PYTEST|PYTORCH|QT|RUCIO|SCIPY|SKLEARN|SLURM|SSH|TF|TORCH|TQDM|UPROOT|UV"
    r"|VSCODE|X509|XDG|XGBOOST|XLA|XRD)_.*|(KRB5|MPL|PYTHON|TERM|VIRTUAL_ENV).*"
    r"|.*(COLOR|DISPLAY|PAGER|_CA_|_CERT|_PROXY|_proxy).*"
    r"|CC|CI|COLUMNS|CXX|EDITOR|HOSTNAME|LANGUAGE|LINES|LOGNAME|OLDPWD|PWD|SHELL|SHLVL|TEMP|TMP|USER|USERNAME|_"
)


def _build_base_environment(*inherited_names: str) -> dict[str, str]:
    names = (*_INSTALLATION_VARIABLES, SWITCH_VARIABLE, *inherited_names)
    inherited = {name: os.environ[name] for name in names if name in os.environ}
    root_settings = {"ROOTENV_USER_PATH": str(Path(__file__).with_name("root_settings"))}
    return inherited | build_profile_environment() | root_settings | {"LANG": "C.UTF-8", "TZ": "UTC"}


def build_template_environment() -> dict[str, str]:
    """Return the template's variables. They stay in its executors' memory and in /proc/self/environ."""
    return _build_base_environment(*_CACHE_VARIABLES)


def set_analysis_variables(environment: QueryEnvironment) -> None:
    """Replace this executor's variables with the base ones and those of the query, and drop its own arguments."""
    base_environment = _build_base_environment("NUMBA_CACHE_DIR")
    os.environ.clear()
    os.environ.update(base_environment | dict.fromkeys(SCRATCH_VARIABLES, tempfile.gettempdir()))
    os.environb.update(environment.variables)
    if environment.time_zone:  # The worker may lack the zone's file, and the C library would then assume UTC.
        (path := Path(tempfile.gettempdir(), ".time-zone")).write_bytes(environment.time_zone)
        os.environ["TZ"] = f":{path}"
    del sys.argv[1:]
    time.tzset()
