"""File patterns: their validation, and their translation to patterns relative to a storage root."""

import glob
import posixpath
import re
import urllib.parse
from collections.abc import Collection, Iterator

from livehist.errors import InvalidRequestError, RegistrationError
from livehist.events.wildcards import matches_part, remove_escapes
from livehist.model.files import is_url
from livehist.model.urls import (
    HTTP_SCHEMES,
    XROOTD_SCHEMES,
    has_wildcards,
    is_http_url,
    split_parameters,
    strip_credentials,
)

URL_SCHEMES = (*XROOTD_SCHEMES, *HTTP_SCHEMES)
MAX_PATTERN_LENGTH = 4096

_DEFAULT_PORTS = {"root:": ":1094", "roots:": ":1094", "http:": ":80", "https:": ":443"}
_SCHEME_ALIASES = {"xroot:": "root:", "xroots:": "roots:", "dav:": "http:", "davs:": "https:"}
_IPV6_HOST = re.compile(r"^\w+://\[[\w:.%-]+]")


def is_absolute(pattern: str) -> bool:
    return pattern.startswith("/") or is_url(pattern)


def is_explicit_path(pattern: str) -> bool:
    """Return whether the relative `pattern` is spelled as no logical name is."""
    return pattern.startswith("./") or ".." in pattern.split("/")


def normalize_pattern(pattern: str) -> str:
    """Validate `pattern` and remove redundant separators from a path. Only a storage root can resolve its `..`."""
    if not 0 < len(pattern) <= MAX_PATTERN_LENGTH or "\0" in pattern:
        prefix = strip_credentials(pattern)[:100]
        raise InvalidRequestError(f"pattern {prefix!r} must have 1 to {MAX_PATTERN_LENGTH} characters, no NUL")
    if is_url(pattern):
        # In uproot and fsspec, "::" chains protocols. No backend implements that.
        url = strip_credentials(pattern)
        if url.partition("://")[0] not in URL_SCHEMES or "::" in _IPV6_HOST.sub("", url):
            raise InvalidRequestError(f"URL {url!r} must use exactly one of the schemes {', '.join(URL_SCHEMES)}")
        return pattern
    if ".." not in pattern.split("/"):
        return posixpath.normpath(pattern)
    if posixpath.normpath(pattern).split("/")[0] == "..":
        raise InvalidRequestError(
            f"pattern {pattern!r} matches no file from the working directory, and its '..' leaves the storage roots"
        )
    return pattern


def _strip_prefix(parts: list[str], prefix: list[str]) -> Iterator[str]:
    """Yield each remainder of the glob components `parts` after they have matched the directories `prefix`."""
    indexes = {0}
    for directory in prefix:
        next_indexes = set()
        for index, part in enumerate(parts):
            if index not in indexes:
                continue
            if part == "**":
                next_indexes.update([index] if matches_part(directory, part) else [])
                indexes.add(index + 1)
            elif matches_part(directory, part):
                next_indexes.add(index + 1)
        indexes = next_indexes
    return ("/".join(parts[index:]) for index in sorted(indexes) if index < len(parts))


def _split_location(location: str) -> list[str]:
    """Return the components of a path or URL, which are equal for equivalent spellings."""
    parts = [part for part in strip_credentials(location).split("/") if part]
    if is_url(location):
        parts[0] = _SCHEME_ALIASES.get(parts[0], parts[0])
        parts[1:2] = [host.lower().removesuffix(_DEFAULT_PORTS.get(parts[0], "")) for host in parts[1:2]]
    return list(map(urllib.parse.unquote, parts)) if is_http_url(location) else parts


def make_relative(pattern: str, location: str) -> list[str]:
    """Return the relative patterns that match the same files under `location` as the absolute `pattern` does."""
    # Other parameters than the root's may select another file, or grant other access.
    if is_url(pattern) != is_url(location) or split_parameters(pattern)[1] not in ("", split_parameters(location)[1]):
        return []
    parts, prefix = _split_location(pattern), _split_location(location)
    return list(_strip_prefix(list(map(glob.escape, parts)) if is_http_url(pattern) else parts, prefix))


def has_wildcard_above(pattern: str, location: str) -> bool:
    """Return whether the absolute `pattern`, which matches files under `location`, may also match others."""
    pairs = zip(_split_location(pattern), _split_location(location), strict=False)
    return not is_http_url(pattern) and any(
        part != directory and glob.has_magic(remove_escapes(part)) for part, directory in pairs
    )


def matches_name(pattern: str, name: str) -> bool:
    """Return whether the relative glob `pattern` matches the logical name `name`."""
    parts = posixpath.normpath(pattern).split("/") + ["*"] * (posixpath.basename(pattern) == "**")
    return "." in _strip_prefix([*parts, "."], name.split("/"))


def is_literal_match(pattern: str, name: str) -> bool:
    """Return whether `pattern`, which has matched the logical name `name`, spells it out and is no glob."""
    if f"/{strip_credentials(pattern)}".endswith(f"/{name}"):
        return True
    return not (has_wildcards(pattern) if is_url(pattern) else glob.has_magic(pattern))


def prefer_literal_names(pattern: str, names: Collection[str]) -> Collection[str]:
    """Narrow `names`, the matches of `pattern`: a component that exists under its own spelling is not a glob."""
    for part in filter(glob.has_magic, strip_credentials(pattern).split("/")):
        literal_names = [name for name in names if part in strip_credentials(name).split("/")]
        if "*" in part and 0 < len(literal_names) < len(names):
            raise RegistrationError(
                f"{part!r} is both a glob and the name of {strip_credentials(literal_names[0])}; "
                f"write {glob.escape(part)!r} for that name alone, or rename it"
            )
        names = literal_names or names
    return names
