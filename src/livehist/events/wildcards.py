"""The shell's rules for wildcards and for `..`."""

import fnmatch
import functools
import glob
import os
import re

from livehist.errors import InvalidRequestError

_ESCAPED_WILDCARD = re.compile(r"\[([*?[])]")
_BRACKET_EXPRESSION = re.compile(r"\[([!^]?)(\]?(?:\[:[a-z]+:\]|[^]/])*)\]")
_CHARACTER_CLASS = re.compile(r"\[:([a-z]+):\]")
_RANGES_BY_CLASS = {
    "alnum": "0-9A-Za-z",
    "alpha": "A-Za-z",
    "blank": " \t",
    "digit": "0-9",
    "lower": "a-z",
    "space": " \t-\r",
    "upper": "A-Z",
    "xdigit": "0-9A-Fa-f",
}


def unescape_wildcards(pattern: str) -> str:
    """The inverse of `glob.escape`."""
    return _ESCAPED_WILDCARD.sub(r"\1", pattern)


def remove_escapes(pattern: str) -> str:
    """Return `pattern` without its escaped characters, so that every remaining `*`, `?` and `[` is a wildcard."""
    return _ESCAPED_WILDCARD.sub("", pattern)


def _expand_class(match: re.Match[str]) -> str:
    if match[1] not in _RANGES_BY_CLASS:
        raise InvalidRequestError(f"character class {match[0]} is not one of {', '.join(_RANGES_BY_CLASS)}")
    return _RANGES_BY_CLASS[match[1]]


@functools.lru_cache
def translate_brackets(pattern: str) -> str:
    """Rewrite `[^1]` and `[[:digit:]]`, which `fnmatch` and `glob` would take for sets of those characters."""
    return _BRACKET_EXPRESSION.sub(
        lambda match: f"[{match[1] and '!'}{_CHARACTER_CLASS.sub(_expand_class, match[2])}]", pattern
    )


def matches_part(name: str, pattern_part: str) -> bool:
    """As in a shell, a wildcard does not match a leading dot. A name with brackets matches itself."""
    is_hidden = name.startswith(".") and not pattern_part.startswith(".")
    return name == pattern_part or (not is_hidden and fnmatch.fnmatchcase(name, translate_brackets(pattern_part)))


def resolve_parent_directories(pattern: str) -> str:
    """Like `os.path.normpath`, but `..` after a symbolic link is the parent of the link's target."""
    parts = pattern.split("/")
    if ".." not in parts:
        return os.path.normpath(pattern)
    head = "/".join(parts[: len(parts) - parts[::-1].index("..")])
    if os.path.isdir(directory := unescape_wildcards(head)):
        if (target := os.path.realpath(directory)) != os.path.realpath(os.path.normpath(directory)):
            return os.path.normpath(glob.escape(target) + pattern[len(head) :])
    elif glob.has_magic(remove_escapes(head)):
        raise InvalidRequestError(f"pattern {pattern!r} has '..' after a wildcard; name the directory without '..'")
    return os.path.normpath(pattern)
