"""The file systems that are mounted, and those that this machine's configuration declares."""

import os
import re
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

CONFIGURATION_DIRECTORY = Path("/etc")

_OCTAL_ESCAPE = re.compile(r"\\([0-7]{3})")
_MOUNT_POINT_BY_FILE = {"fstab": r"^\s*[^#\s]\S*[ \t]+(\S+)", "systemd/system/*.mount": r"^\s*Where *= *(.*\S)"}


def _parse_mount_point(field: str) -> Path:
    return Path(_OCTAL_ESCAPE.sub(lambda match: chr(int(match[1], 8)), field))


def read_mount_options() -> dict[Path, str]:
    """Return the options of each mounted file system, by mount point."""
    rows = [os.fsdecode(line).split(" ") for line in Path("/proc/self/mounts").read_bytes().split(b"\n") if line]
    return {_parse_mount_point(row[1]): row[3] for row in rows}


def _iter_declarations() -> Iterator[tuple[Path, Path]]:
    """Yield each declared mount point with the file that declares it."""
    for name_pattern, expression in _MOUNT_POINT_BY_FILE.items():
        for path in CONFIGURATION_DIRECTORY.glob(name_pattern):
            with suppress(OSError):
                fields = re.findall(expression, os.fsdecode(path.read_bytes()), re.MULTILINE)
                yield from ((_parse_mount_point(field), path) for field in fields)


def find_unmounted_declaration(directory: str) -> Path | None:
    """Return the file that declares a mount on `directory`, if nothing is mounted there.

    The links in other mount points are not resolved, since their file systems may hang.
    """
    real_path = Path(directory).resolve()
    for mount_point, declaration_path in _iter_declarations():
        if mount_point in (real_path, Path(directory).absolute()) and real_path not in read_mount_options():
            return declaration_path
    return None
