"""Restarts a starting client of livehist with the hash seed 0, for which workers keep warm executors.

`livehist_startup.pth` imports this module in every interpreter of the environment, before any user code runs and before
standard input is read. It therefore imports neither livehist nor any module that `site` has not loaded.
See journal/client-hash-seed.md.
"""

import os
import sys

SEED_VARIABLE = "PYTHONHASHSEED"
# Set only between the two starts. It has the process's name, which `exec` resets.
RESTART_VARIABLE = "LIVEHIST_RESTARTED_PROCESS"
MAX_SCANNED_FILE_COUNT = 64
MAX_SCANNED_FILE_BYTES = 1 << 20

# Nodes and `web` keep a random secret, which protects their dicts from keys that are chosen to collide.
_CLIENT_COMMANDS = ("cluster", "demo", "draw", "query", "run")
_INTERACTIVE_PROGRAMS = ("IPython", "ipykernel", "ipykernel_launcher", "ipython", "ipython3")
_MULTIPROCESSING_COMMANDS = ("from multiprocessing.spawn import", "from multiprocessing.forkserver import")


def _read_file(path: str, max_bytes: int = -1) -> bytes:
    """Return no bytes unless `path` is a readable regular file. A read from a pipe would consume the script."""
    try:
        if os.path.isfile(path):
            with open(path, "rb") as file:
                return file.read(max_bytes)
    except OSError:
        pass
    return b""


def _list_imported_names(source: bytes) -> list[str]:
    """Return each dotted name in the import statements of `source`. Parsing it would take 50 times as long."""
    names: list[str] = []
    lines = source.decode("utf-8-sig", "replace").splitlines()
    for statement in (part for line in lines if "import" in line for part in line.partition("#")[0].split(";")):
        match statement.rpartition(":")[2].replace(",", " ").replace("(", " ").split():
            case ["import", *words]:
                names += words
            case ["from", module_name, "import", *words]:
                names += [module_name, *(f"{module_name.removesuffix('.')}.{word}" for word in words)]
    return names


def _list_module_files(name: str, directories: list[str]) -> list[str]:
    """Return the source files that an import of `name` from `directories` may execute."""
    parts = name.lstrip(".").split(".")
    stems = (os.path.join(directory, *parts[: index + 1]) for directory in directories for index in range(len(parts)))
    return [path for stem in stems for path in (f"{stem}.py", f"{stem}/__init__.py") if os.path.isfile(path)]


def _imports_livehist(source: bytes, paths: list[str], directory: str) -> bool:
    """Return whether `source` or a file in `paths` imports livehist, directly or through modules below `directory`."""
    for index, path in enumerate(paths := ["", *paths]):  # Grows by the imported files.
        names = _list_imported_names(_read_file(path, MAX_SCANNED_FILE_BYTES) if index else source)
        if any(name.partition(".")[0] == "livehist" for name in names):
            return True
        for name in dict.fromkeys(names) if len(paths) < MAX_SCANNED_FILE_COUNT else ():
            root = os.path.dirname(path) + "/.." * (len(name) - len(name.lstrip(".")) - 1)
            files = _list_module_files(name, [root if name.startswith(".") else directory])
            paths += [file for file in map(os.path.normpath, files) if file not in paths]
    return False


def _is_client() -> bool:
    """Decide by the command line. `sys.argv[0]` is still "-c", "-m", the script's path, or empty."""
    mode, target = sys.argv[0], sys.orig_argv[-len(sys.argv)]
    if mode in ("", "-"):
        return bool(sys.flags.interactive) or os.isatty(0)
    if mode in ("-c", "-m") and target.startswith("-"):  # As in `python -Bmname`.
        target = target.partition(mode[1])[2]
    program = os.path.basename(target)
    if mode != "-c" and program == "livehist":
        return any(command in sys.argv[1:2] for command in _CLIENT_COMMANDS)
    if sys.flags.interactive or (mode != "-c" and program in _INTERACTIVE_PROGRAMS):
        return True
    if mode == "-m":
        paths = _list_module_files(f"{target}.__main__", [os.getcwd(), *sys.path])
        return not target.startswith("livehist.") and _imports_livehist(b"", paths, os.getcwd())
    if mode != "-c":
        path = os.path.realpath(target)
        return _imports_livehist(b"", [path], os.path.dirname(path))
    if any(command in target for command in _MULTIPROCESSING_COMMANDS):  # It imports its parent's script again.
        return f"{RESTART_VARIABLE}=".encode() in _read_file(f"/proc/{os.getppid()}/environ")
    return _imports_livehist(os.fsencode(target), [], os.getcwd())


def _is_starting_interpreter() -> bool:
    """Return False in a program that embeds Python, and if user code has called `site.addsitedir`."""
    frame = sys._getframe()
    while frame.f_back is not None:
        frame = frame.f_back
    is_starting = frame.f_code.co_filename == "<frozen importlib._bootstrap>"
    return is_starting and bool(sys.orig_argv) and os.path.samefile("/proc/self/exe", sys.executable)


def _restart_client() -> None:
    if (process_name := os.environ.pop(RESTART_VARIABLE, None)) is not None:
        os.environ.pop(SEED_VARIABLE, None)  # The client's subprocesses are other programs.
        with open("/proc/self/comm", "wb") as file:
            file.write(os.fsencode(process_name))
        return
    may_set_seed = SEED_VARIABLE not in os.environ and not sys.flags.ignore_environment
    if may_set_seed and _is_starting_interpreter() and _is_client():
        # The interpreter and other .pth files may have modified `os.environ`.
        items = (item.partition(b"=") for item in _read_file("/proc/self/environ").split(b"\0"))
        variables = {name: value for name, _, value in items if name} or dict(os.environb)
        variables[SEED_VARIABLE.encode()] = b"0"
        variables[RESTART_VARIABLE.encode()] = _read_file("/proc/self/comm").rstrip(b"\n")
        os.execve(sys.executable, sys.orig_argv, variables)


try:  # noqa: SIM105
    _restart_client()
except OSError:  # The process keeps its secret, with which its queries start later.
    pass
