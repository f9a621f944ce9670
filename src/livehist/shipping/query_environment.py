"""What a query knows of the client's environment: the declared variables, and the names of what was not sent."""

import filecmp
import functools
import os
import re
import sys
import time
from collections.abc import Collection, Iterable, Mapping
from contextlib import suppress
from itertools import islice
from pathlib import Path

from msgspec import Struct

from livehist.environment.profile import build_profile_environment
from livehist.errors import InvalidRequestError
from livehist.shipping.local_modules import is_local_path, list_import_roots
from livehist.shipping.set_literals import SetLayout

# None declares a variable as unset.
Variables = Mapping[str, str | None]

MAX_ENVIRONMENT_BYTES = 1 << 20
MAX_LISTED_DIRECTORY_COUNT = 16
MAX_LISTED_ENTRY_COUNT = 200
MAX_TEXT_BYTES = 256 << 10  # Of a shipped file that may be code or configuration.
_PRIVATE_DIRECTORIES = frozenset({b"dev", b"proc", b"run", b"sys"})  # Each executor has its own.
_ACCOUNT_NAME_VARIABLES = ("LOGNAME", "USER")
_MAX_HOME_DEPTH = 4
_MIN_CACHED_TEXT_BYTES, _MAX_CACHED_SEARCH_COUNT = 1 << 10, 8192


class QueryEnvironment(Struct, frozen=True):
    """The artifact that `Code.environment_digest` names.

    `withheld_names` are the client's undeclared variables, and `withheld_paths` is from `list_withheld_paths`. The top
    level of `imported_modules` may use both: the client has run it too, and ships the globals that differ.
    The other fields are from the functions of their names.
    """

    variables: dict[bytes, bytes] = {}
    withheld_names: list[bytes] = []
    imported_modules: list[str] = []
    withheld_paths: dict[bytes, list[bytes]] = {}
    client_directory: bytes = b""
    client_paths: list[bytes] = []
    home_paths: list[bytes] = []
    ambiguous_paths: dict[bytes, bytes] = {}
    installed_packages: list[str] = []
    time_zone: bytes = b""
    set_orders: dict[int, list[int]] = {}
    module_set_orders: bytes = b""
    call_settings: str = ""
    generator_digests: dict[str, bytes] = {}
    has_arguments: bool = False
    file_times: dict[bytes, tuple[int, int]] = {}
    pickled_layouts: dict[int, SetLayout] = {}
    module_layouts: dict[str, list[SetLayout]] = {}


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


def read_time_zone() -> bytes:
    """Return the file of this process's time zone. It is empty for UTC, and if `TZ` spells out the rule."""
    name = os.environ.get("TZ", "/etc/localtime").removeprefix(":")
    with suppress(OSError):
        content = Path(os.environ.get("TZDIR", "/usr/share/zoneinfo"), name).read_bytes()
        return content if content.startswith(b"TZif") and time.tzname != ("UTC", "UTC") else b""
    return b""


def get_default_variables() -> dict[str, str]:
    """Return the variables that are sent without a declaration. The standard library reads them unobserved."""
    return {name: os.environ[name] for name in (*_ACCOUNT_NAME_VARIABLES, "TZ") if name in os.environ}


def _list_entries(directory: bytes, max_count: int | None = None) -> list[bytes]:
    with suppress(OSError), os.scandir(directory) as entries:
        return [entry.name + b"/" * entry.is_dir() for entry in islice(entries, max_count)]
    return []


@functools.lru_cache(maxsize=_MAX_CACHED_SEARCH_COUNT)
def _remove_mentioned_names(names: frozenset[bytes], text: bytes) -> frozenset[bytes]:
    mentioned = [name for name in names if name.rstrip(b"/") in text]
    return names.difference(mentioned) if mentioned else names


def _list_mentioned_names(names: Iterable[bytes], texts: Collection[bytes]) -> list[bytes]:
    """Return the sorted `names` that occur in `texts`. It caches by text, since an edit changes few files."""
    other_names, uncached_texts = (names := frozenset(names)), []
    for text in texts:
        if not other_names:
            break
        if _MIN_CACHED_TEXT_BYTES <= len(text) <= MAX_TEXT_BYTES:
            other_names = _remove_mentioned_names(other_names, text)
        else:
            uncached_texts.append(text)
    return sorted(names - _remove_mentioned_names.__wrapped__(other_names, b"\0".join(uncached_texts)))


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
        for name in _list_mentioned_names((name for name in names if name.endswith(b"/")), code):
            if len(listings) - len(directories) < MAX_LISTED_DIRECTORY_COUNT:
                members = _list_entries(subdirectory := os.path.join(directory, name), MAX_LISTED_ENTRY_COUNT + 1)
                listings += [(prefix + name, subdirectory, members)] if len(members) <= MAX_LISTED_ENTRY_COUNT else []
    return {prefix: sorted(names) for prefix, names in sorted(withheld.items())}


def list_client_paths(texts: Iterable[bytes]) -> list[bytes]:
    """Return the absolute paths in `texts`, and their ancestors, that exist on this machine."""
    names = b"|".join(map(re.escape, sorted(set(os.listdir(b"/")) - _PRIVATE_DIRECTORIES)))
    pattern = re.compile(rb"/(?:%s)\b[\w./+@=-]*" % names)
    matches = {match for text in texts for match in pattern.findall(text)}
    paths = [Path(os.fsdecode(match)) for match in sorted(sorted(matches), key=len)[:MAX_LISTED_ENTRY_COUNT]]
    return sorted(filter(os.path.exists, {bytes(item) for path in paths for item in (path, *path.parents)}))


def list_home_paths(texts: Collection[bytes]) -> list[bytes]:
    """Return the existing paths, relative to the home directory, all of whose names occur in `texts`."""
    if not any(word in text for text in texts for word in (b"home", b"HOME", b"expanduser")):
        return []
    home, paths = os.path.expanduser(b"~"), [b""]
    for prefix in paths:  # Grows by the mentioned entries.
        if prefix.count(b"/") < _MAX_HOME_DEPTH and len(paths) < MAX_LISTED_ENTRY_COUNT:
            names = _list_entries(os.path.join(home, prefix), MAX_LISTED_ENTRY_COUNT**2)
            paths += [prefix + name for name in _list_mentioned_names(names, texts)]
    return [path.rstrip(b"/") for path in paths[1:]]


def list_ambiguous_paths(
    shipped_paths: Mapping[str, Path], module_paths: Mapping[str, Path], contents: Mapping[str, bytes]
) -> dict[bytes, bytes]:
    """Return, by relative path of a shipped file, another file of the client for which an analysis could take it.

    An executor has the same files in its working directory, for which a key starts with "./", and beside all modules.
    """
    located_paths = {name: path for name, path in module_paths.items() if b"__file__" in contents.get(name, b"")}
    ambiguous: dict[bytes, bytes] = {}
    for prefix, directory in [(b"./", Path.cwd()), *((b"", root) for root in sorted(list_import_roots(located_paths)))]:
        top_level_names = {os.fsdecode(name).rstrip("/") for name in _list_entries(bytes(directory))}
        for name, path in shipped_paths.items():
            if name in module_paths or name.partition("/")[0] not in top_level_names:
                continue
            is_other_file = (other := directory / name) != path and other.is_file() and not other.samefile(path)
            if is_other_file and not filecmp.cmp(other, path, False):
                ambiguous[prefix + os.fsencode(name)] = bytes(other)
    return ambiguous


def list_installed_packages() -> list[str]:
    """Return the top-level names in this process's installation directories."""
    directories = [path for path in sys.path if isinstance(path, str) and not is_local_path("", os.path.join(path, ""))]
    return list(_parse_package_names(tuple(name for path in directories for name in _list_entries(os.fsencode(path)))))


@functools.lru_cache(maxsize=1)
def _parse_package_names(entries: tuple[bytes, ...]) -> list[str]:
    texts = map(os.fsdecode, entries)
    names = {name.rstrip("/").partition(".")[0] for name in texts if name.endswith(("/", ".py", ".so"))}
    return sorted(filter(str.isidentifier, names - sys.stdlib_module_names - {"__pycache__"}))
