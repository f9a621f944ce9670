"""What a query knows of the client's environment: the declared variables, and the names of what was not sent."""

import os
import re
from collections.abc import Collection, Iterable, Mapping
from contextlib import suppress
from itertools import islice
from pathlib import Path

from msgspec import Struct

from livehist.environment.profile import build_profile_environment
from livehist.errors import InvalidRequestError

# None declares a variable as unset.
Variables = Mapping[str, str | None]

MAX_ENVIRONMENT_BYTES = 1 << 20
MAX_LISTED_DIRECTORY_COUNT = 16
MAX_LISTED_ENTRY_COUNT = 200
MAX_TEXT_BYTES = 256 << 10  # Of a shipped file that may be code or configuration.
_PRIVATE_DIRECTORIES = frozenset({b"dev", b"proc", b"run", b"sys", b"tmp"})  # Each executor has its own.


class QueryEnvironment(Struct, frozen=True):
    """The artifact that `Code.environment_digest` names.

    `withheld_names` are the client's undeclared variables, and `withheld_paths` is from `list_withheld_paths`. The top
    level of `imported_modules` may use both: the client has run it too, and ships the globals that differ.
    `client_paths` is from `list_client_paths`.
    """

    variables: dict[bytes, bytes] = {}
    withheld_names: list[bytes] = []
    imported_modules: list[str] = []
    withheld_paths: dict[bytes, list[bytes]] = {}
    client_directory: bytes = b""
    client_paths: list[bytes] = []


def encode_variables(variables: Variables) -> dict[bytes, bytes]:
    """Validate the argument `environment`, and return the variables that it sets."""
    if not isinstance(variables, Mapping):
        raise InvalidRequestError(f"environment must be a mapping of names to values, not {type(variables).__name__}")
    profile_variables = build_profile_environment()
    for name, value in variables.items():
        if not isinstance(name, str) or not re.fullmatch(r"[^=\0]+", name):
            raise InvalidRequestError(f"environment has the invalid variable name {name!r}")
        if value is not None and (not isinstance(value, str) or "\0" in value):
            raise InvalidRequestError(f"environment[{name!r}] must be None or a string without null characters")
        if profile_variables.get(name, value) != value:
            raise InvalidRequestError(f"the numeric profile fixes environment[{name!r}] at {profile_variables[name]!r}")
    encoded = {os.fsencode(name): os.fsencode(value) for name, value in sorted(variables.items()) if value is not None}
    if (byte_count := sum(map(len, [*encoded, *encoded.values()]))) > MAX_ENVIRONMENT_BYTES:
        raise InvalidRequestError(f"environment has {byte_count} bytes; the limit is {MAX_ENVIRONMENT_BYTES}")
    return encoded


def _list_entries(directory: bytes, max_count: int | None = None) -> list[bytes]:
    with suppress(OSError), os.scandir(directory) as entries:
        return [entry.name + b"/" * entry.is_dir() for entry in islice(entries, max_count)]
    return []


def list_withheld_paths(shipped_paths: Mapping[str, Path], code: Collection[bytes]) -> dict[bytes, list[bytes]]:
    """Return the names that are not shipped in the working directory and beside `shipped_paths`, by directory.

    Directories are relative to the executor's working directory, and end with "/". A withheld directory is listed too
    if it is small and its name occurs in `code`.
    """
    directories, shipped = {(b"", os.getcwdb())}, set()
    for relative_path, path in shipped_paths.items():
        prefix, directory = os.fsencode(relative_path), bytes(path.absolute())
        while prefix and prefix not in shipped:
            shipped.add(prefix)
            prefix, directory = prefix[: prefix.rfind(b"/", 0, -1) + 1], os.path.dirname(directory)
            if prefix or relative_path.endswith(".py"):
                directories.add((prefix, directory))
    listings = [(prefix, directory, _list_entries(directory)) for prefix, directory in sorted(directories)]
    withheld: dict[bytes, set[bytes]] = {}
    for prefix, directory, entries in listings:  # Grows by the withheld directories.
        names = {name for name in entries if prefix + name not in shipped} - {b"__pycache__/"}
        withheld.setdefault(prefix, set()).update(names)
        for name in sorted(name for name in names if name.endswith(b"/")):
            is_within_limit = len(listings) - len(directories) < MAX_LISTED_DIRECTORY_COUNT
            if is_within_limit and any(name[:-1] in text for text in code):
                members = _list_entries(subdirectory := os.path.join(directory, name), MAX_LISTED_ENTRY_COUNT + 1)
                listings += [(prefix + name, subdirectory, members)] if len(members) <= MAX_LISTED_ENTRY_COUNT else []
    return {prefix: sorted(names) for prefix, names in sorted(withheld.items())}


def list_client_paths(texts: Iterable[bytes]) -> list[bytes]:
    """Return the absolute paths in `texts`, and their ancestors, that exist on this machine."""
    names = b"|".join(map(re.escape, sorted(set(os.listdir(b"/")) - _PRIVATE_DIRECTORIES)))
    matches = {match for text in texts for match in re.findall(rb"/(?:%s)\b[\w./+@=-]*" % names, text)}
    paths = [Path(os.fsdecode(match)) for match in sorted(sorted(matches), key=len)[:MAX_LISTED_ENTRY_COUNT]]
    return sorted(filter(os.path.exists, {bytes(item) for path in paths for item in (path, *path.parents)}))
