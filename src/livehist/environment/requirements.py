"""Parses `requirements=`: strings, or a file in pip's format."""

import codecs
import os
import re
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

from packaging.requirements import InvalidRequirement, Requirement
from packaging.utils import canonicalize_name

from livehist.errors import InvalidRequestError

RequirementsArgument = str | os.PathLike[str] | Iterable[str | os.PathLike[str]] | None

MAX_REQUIREMENT_COUNT = 2000
MAX_TEXT_BYTES = 4 << 20
MAX_SPECIFICATION_LENGTH = 1000

_COMMENT = re.compile(r"(^|\s)#.*", re.MULTILINE)
_HASH_OPTION = re.compile(r"\s--hash[= ]sha256:([0-9a-f]{64})\b")
_INCLUDE_OPTION = re.compile(r"(?:-r\s*|--requirement[=\s]+)(.+)")
_FILE_NAME = re.compile(r"[^-\n][^\n]*\.(txt|in|lock)")
_OWN_EDITABLE_INSTALL = re.compile(r"(-e|--editable)\s.*[=/]livehist")  # As `pip freeze` lists it.


class HashedRequirement(NamedTuple):
    """If there are `hashes`, only a wheel with one of these SHA-256 digests satisfies `requirement`."""

    requirement: Requirement
    hashes: frozenset[str] = frozenset()

    @property
    def name(self) -> str:
        return canonicalize_name(self.requirement.name)

    def __str__(self) -> str:
        return " --hash=sha256:".join([str(self.requirement), *sorted(self.hashes)])


def parse_requirements(lines: list[str]) -> list[HashedRequirement]:
    """Accept only names with versions, so that a user cannot direct uv to a path or host. livehist is omitted."""
    if len(lines) > MAX_REQUIREMENT_COUNT or sum(map(len, lines)) > MAX_TEXT_BYTES:
        raise InvalidRequestError(f"requirements exceeds {MAX_REQUIREMENT_COUNT} items or {MAX_TEXT_BYTES} bytes")
    return [item for item in map(_parse_requirement, lines) if item.name != "livehist"]


def _parse_requirement(line: str) -> HashedRequirement:
    specification = _HASH_OPTION.sub("", line).strip()
    if len(specification) > MAX_SPECIFICATION_LENGTH or len(specification.splitlines()) > 1:
        raise InvalidRequestError(f"a requirement must be one line of at most {MAX_SPECIFICATION_LENGTH} characters")
    if specification.startswith("-"):
        unsupported = f"the option {re.split('[ =]', specification)[0]}"
    else:
        try:
            requirement = Requirement(specification)
        except (InvalidRequirement, RecursionError) as error:
            raise InvalidRequestError(f"requirements has an item that is not like 'name==1.0': {error}") from None
        if requirement.url is None or requirement.name == "livehist":
            return HashedRequirement(requirement, frozenset(_HASH_OPTION.findall(line)))
        unsupported = f"a URL for {requirement.name}"
    raise InvalidRequestError(
        f"requirements cannot have {unsupported}: packages come by name from the cluster's package_index. "
        "Ship your own code with modules=."
    )


def load_requirements(argument: RequirementsArgument) -> list[str]:
    """On the client, return one normalized line for each requirement in `argument` and the files that it names."""
    if argument is None:
        return []
    lines: list[str] = []
    for item in argument if isinstance(argument, Iterable) and not isinstance(argument, str | dict) else [argument]:
        if isinstance(item, os.PathLike) or (isinstance(item, str) and _FILE_NAME.fullmatch(item)):
            lines += _iter_file_lines(Path(item).expanduser(), set())
        elif isinstance(item, str):
            lines += _iter_lines(item, Path(), set())
        else:
            raise InvalidRequestError(f"requirements must be strings or a file's path, not {type(item).__name__}")
    return list(map(str, parse_requirements(lines)))


def _iter_file_lines(path: Path, visited_paths: set[Path]) -> Iterator[str]:
    if path.resolve() in visited_paths:
        return
    visited_paths.add(path.resolve())
    try:
        with path.open("rb") as file:
            content = file.read(MAX_TEXT_BYTES + 1)
        if len(content) > MAX_TEXT_BYTES:
            raise InvalidRequestError(f"the requirements file {path} exceeds {MAX_TEXT_BYTES} bytes")
        is_utf16 = content.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))  # PowerShell's `>` writes it.
        text = content.decode("utf-16" if is_utf16 else "utf-8-sig")
    except (OSError, UnicodeError) as error:
        raise InvalidRequestError(f"cannot read the requirements file {path}: {error}") from None
    yield from _iter_lines(text, path.parent, visited_paths)


def _iter_lines(text: str, directory: Path, visited_paths: set[Path]) -> Iterator[str]:
    for line in map(str.strip, re.sub(r"\\[ \t\r]*(\n|\Z)", " ", _COMMENT.sub(r"\1", text)).splitlines()):
        if include := _INCLUDE_OPTION.fullmatch(line):
            yield from _iter_file_lines(directory / include[1], visited_paths)
        elif line and not _OWN_EDITABLE_INSTALL.fullmatch(line):
            yield line
