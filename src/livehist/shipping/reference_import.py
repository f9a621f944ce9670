"""A second import of the shipped modules, in a child of the client, which shows what a worker's import will give."""

import contextlib
import gc
import importlib
import logging
import os
import pickle
import signal
import sys
import tempfile
import traceback
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from multiprocessing import Pipe
from pathlib import Path
from typing import NamedTuple

from livehist.errors import InvalidRequestError
from livehist.shipping.local_modules import get_module_name
from livehist.shipping.module_settings import apply_settings
from livehist.shipping.module_variables import Variable, iter_variables
from livehist.shipping.value_digests import compute_digest
from livehist.shipping.value_leaves import list_leaf_digests

IMPORT_TIMEOUT_SECONDS = 600
_ACCOUNT_VARIABLES = frozenset({"HOME", "PATH", "TMPDIR", "USER"})  # A worker has its own.


class ImportRequest(NamedTuple):
    """`contents` has the shipped files by relative path. The analysis may never import `optional_module_names`.

    `cached_properties` are evaluated after the import. `repetition` distinguishes the imports of equal requests.
    """

    contents: Mapping[str, bytes]
    settings: Mapping[str, dict[str, str]]
    module_names: Sequence[str]
    optional_module_names: Sequence[str]
    cached_properties: Sequence[tuple[Variable, str]]
    keeps_environment: bool = True
    leaf_digest_variables: Sequence[Variable] = ()
    repetition: int = 0


class Reference(NamedTuple):
    """`library_object_ids` has the variables whose value is the same object in both imports, like `os.environ`."""

    module_names: list[str]
    digests: dict[Variable, bytes]
    library_object_ids: dict[Variable, int]
    leaf_digests: dict[Variable, list[bytes]]


def _import_modules(request: ImportRequest, directory: str) -> Reference:
    shipped_names = {get_module_name(path) for path in request.contents if path.endswith(".py")}
    top_level_names = {name.partition(".")[0] for name in shipped_names}
    client_values = dict(item for name in shipped_names & sys.modules.keys() for item in iter_variables(name))
    for name in [name for name in sys.modules if name.partition(".")[0] in top_level_names]:
        del sys.modules[name]
    if not request.keeps_environment:
        for name in os.environ.keys() - _ACCOUNT_VARIABLES:
            del os.environ[name]
    os.chdir(directory)
    sys.path.insert(0, directory)
    sys.dont_write_bytecode = True
    for name, literals in request.settings.items():
        apply_settings(importlib.import_module(name), literals)
    for name in request.module_names:
        importlib.import_module(name)
    for name in request.optional_module_names:
        with contextlib.suppress(Exception):
            importlib.import_module(name)
    module_names = [name for name in sys.modules if name in shipped_names]
    values = dict(item for name in module_names for item in iter_variables(name))
    digests = {variable: compute_digest(value, [directory]) for variable, value in values.items()}
    leaf_digests = {item: list_leaf_digests(values.get(item), [directory]) for item in request.leaf_digest_variables}
    for variable, name in request.cached_properties:  # Last, so that their effects on other variables are differences.
        with contextlib.suppress(Exception):
            getattr(values[variable], name)
            digests[variable] = compute_digest(values[variable], [directory])
    return Reference(
        module_names,
        digests,
        {
            variable: id(value)
            for variable, value in values.items()
            if client_values.get(variable) is value and not isinstance(value, str)
        },
        leaf_digests,
    )


def _run_child(request: ImportRequest, directory: str) -> Reference | str:
    gc.disable()  # The finalizers of the client's garbage must not run twice.
    logging.disable()
    sys.stdin = sys.stdout = sys.stderr = open(os.devnull, "r+")  # noqa: SIM115
    for descriptor in range(3):
        os.dup2(sys.stdout.fileno(), descriptor)
    try:
        # In the forking thread, OpenMP would wait for the threads of the parent's pool.
        return ThreadPoolExecutor(1).submit(_import_modules, request, directory).result()
    except BaseException as error:
        frames = [frame for frame in traceback.extract_tb(error.__traceback__) if frame.filename.startswith(directory)]
        lines = [*traceback.format_list(frames), *traceback.format_exception_only(error)]
        return "".join(lines).replace(directory + os.sep, "").rstrip()


def _fork_import(request: ImportRequest, directory: str) -> Reference | str:
    """A fork has the client's libraries loaded already; a new interpreter would take seconds."""
    receiver, sender = Pipe(duplex=False)
    if (pid := os.fork()) == 0:
        try:
            sender.send_bytes(pickle.dumps(_run_child(request, directory)))
        finally:
            os._exit(0)
    sender.close()
    try:
        if not receiver.poll(IMPORT_TIMEOUT_SECONDS):
            return f"the import took more than {IMPORT_TIMEOUT_SECONDS} s"
        result: Reference | str = receiver.recv()
        return result
    except EOFError:
        return "the import crashed"
    finally:
        receiver.close()
        os.kill(pid, signal.SIGKILL)
        os.waitpid(pid, 0)


def import_reference(request: ImportRequest) -> Reference:
    """Import the modules in a private working directory, as an executor does."""
    for name in (*request.module_names, *request.optional_module_names):
        if getattr(sys.modules[name].__spec__, "_initializing", False):
            raise InvalidRequestError(
                f"importing {name} submits an analysis that needs {name}, so every worker would submit it again; "
                'move the submission under `if __name__ == "__main__":`'
            )
    with tempfile.TemporaryDirectory(prefix="livehist-") as directory:
        for relative_path, content in request.contents.items():
            path = Path(directory, relative_path)
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(content)
        result = _fork_import(request, os.path.realpath(directory))
    if isinstance(result, str):
        raise InvalidRequestError(
            "the analysis's modules cannot be imported from the shipped files; "
            f"files=[...] ships data files and modules=[...] further modules:\n{result}"
        )
    return result
