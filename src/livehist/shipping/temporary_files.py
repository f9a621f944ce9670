"""The temporary files that a module's import creates. Each executor's import creates its own, at other paths."""

import gc
import os
import re
import tempfile
from collections.abc import Collection, Mapping
from pathlib import Path
from typing import Any

import psutil

from livehist.shipping.aliases import list_reachable_objects
from livehist.shipping.value_digests import compute_digest

MAX_SHIPPED_BYTES = 16 << 20  # Per variable.


def list_matching_paths(value: Any, patterns: Collection[str]) -> list[str]:
    """Return the matches of the regular expressions `patterns` in the strings and paths that `value` holds."""
    texts = {str(part) for part in gc.get_referents(*list_reachable_objects([value])) if isinstance(part, str)}
    texts |= {str(part) for part in list_reachable_objects(value) if isinstance(part, Path)}
    return sorted({path for text in texts for pattern in patterns for path in re.findall(pattern, text)})


def _find_files(path: str) -> dict[bytes, Path]:
    """Return the file at `path`, or the files below it, by relative path."""
    files = filter(Path.is_file, [Path(path), *sorted(Path(path).rglob("*"))])
    return {bytes(file.relative_to(path)): file for file in files}


def compute_file_digests(path: str) -> dict[bytes, bytes]:
    """Return a digest of each file by relative path. It ignores `path` in the content."""
    files = _find_files(path).items()
    return {name: compute_digest(file.read_bytes().replace(os.fsencode(path), b"")) for name, file in files}


def read_changed_files(
    paths: list[str], imported_digests: list[dict[bytes, bytes]], secrets: Collection[bytes]
) -> dict[bytes, bytes] | None:
    """Return the contents that differ from those of a new import, or None if they cannot replace an executor's."""
    digests = list(map(compute_file_digests, paths))
    if sorted(map(compute_digest, digests)) == sorted(map(compute_digest, imported_digests)):
        return {}
    if (len(digests), len(imported_digests)) != (1, 1) or digests[0].keys() != imported_digests[0].keys():
        return None
    files = {
        name: file for name, file in _find_files(paths[0]).items() if digests[0][name] != imported_digests[0][name]
    }
    if sum(file.stat().st_size for file in files.values()) > MAX_SHIPPED_BYTES:
        return None
    contents = {name: file.read_bytes() for name, file in files.items()}
    secrets = [secret for secret in secrets if not os.path.isdir(secret)]
    return None if any(secret in content for content in contents.values() for secret in secrets) else contents


def write_changed_files(value: Any, contents: Mapping[bytes, bytes]) -> bool:
    """Overwrite the files at the temporary path in `value`, or return False. An open file's reader has old offsets."""
    if len(paths := list_matching_paths(value, [f"{re.escape(tempfile.gettempdir())}/[^/:]+"])) != 1:
        return False
    files, open_paths = _find_files(paths[0]), {item.path for item in psutil.Process().open_files()}
    if not all(name in files and str(files[name].resolve()) not in open_paths for name in contents):
        return False
    for name, content in contents.items():
        files[name].write_bytes(content)
    return True
