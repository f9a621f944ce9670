"""The file systems that are mounted, and those that this machine mounts when it boots."""

import os
import re
from collections.abc import Container, Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

CONFIGURATION_DIRECTORY = Path("/etc")

_OCTAL_ESCAPE = re.compile(r"\\([0-7]{3})")
_UNIT_SETTING = re.compile(r"^\s*(\w+) *= *(.*\S)", re.MULTILINE)


class MountDeclaration(NamedTuple):
    """An entry of the configuration file at `path`."""

    path: Path
    source: Path
    mount_point: Path
    options: list[str]


def _parse_path(field: str) -> Path:
    return Path(_OCTAL_ESCAPE.sub(lambda match: chr(int(match[1], 8)), field))


def read_mount_options() -> dict[Path, str]:
    """Return the options of each mounted file system, by mount point."""
    rows = [os.fsdecode(line).split(" ") for line in Path("/proc/self/mounts").read_bytes().split(b"\n") if line]
    return {_parse_path(row[1]): row[3] for row in rows}


def _iter_declarations() -> Iterator[MountDeclaration]:
    """Yield the entries of fstab(5) without `noauto`, and the enabled mount units of systemd."""
    with suppress(OSError):
        for line in os.fsdecode((path := CONFIGURATION_DIRECTORY / "fstab").read_bytes()).splitlines():
            source, mount_point, _, options, *_ = *line.split(), "", "", "", ""
            if mount_point.startswith("/") and not source.startswith("#") and "noauto" not in options.split(","):
                yield MountDeclaration(path, _parse_path(source), _parse_path(mount_point), options.split(","))
    for path in CONFIGURATION_DIRECTORY.glob("systemd/system/*/*.mount"):
        with suppress(OSError, KeyError):
            unit = dict(_UNIT_SETTING.findall(os.fsdecode(path.read_bytes())))
            yield MountDeclaration(path, Path(unit["What"]), Path(unit["Where"]), unit.get("Options", "").split(","))


def _resolve_links(path: Path, mount_points: Container[Path]) -> Path:
    """This does not look up a path that is among `mount_points`, since its file system may hang."""
    if path in mount_points or (path := Path(os.path.realpath(path.parent), path.name)) in mount_points:
        return path
    return Path(os.path.realpath(path))


def _has_visible_files(directory: Path) -> bool:
    return any(not name.startswith(".") for _, _, names in os.walk(directory) for name in names)


def find_unmounted_declaration(directory: str, searched_root: str) -> MountDeclaration | None:
    """Return the entry of an unmounted file system that should hold `directory`, or the source of its bind mount.

    Files that are below both a mount point and `searched_root` show that its entry is outdated. Others, such as the
    node's state, may have been written in the absence of the file system.
    """
    if not (declarations := list(_iter_declarations())):
        return None
    mount_points, paths = read_mount_options(), [Path(os.path.realpath(directory))]
    root = Path(os.path.realpath(searched_root))
    for path in paths:
        for item in list(declarations):
            if not path.is_relative_to(mount_point := _resolve_links(item.mount_point, mount_points)):
                continue
            declarations.remove(item)  # A directory may be bound to itself.
            searched_directory = root if root.is_relative_to(mount_point) else mount_point
            if mount_point not in mount_points and not _has_visible_files(searched_directory):
                return item
            if {"bind", "rbind"}.intersection(item.options):
                paths.append(Path(os.path.realpath(item.source / path.relative_to(mount_point))))
    return None
