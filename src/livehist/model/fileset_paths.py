"""The paths that a coffea fileset gives its files, which the cluster knows by their logical names.

They are shipped as a file that the code's key omits, so that a change to one data set leaves the others reusable.
"""

from collections import Counter
from collections.abc import Mapping
from typing import Self

from msgspec import Struct

FILESET_PATHS_FILE = ".livehist-fileset"  # An encoded `dict[str, DatasetPaths]`.


class DatasetPaths(Struct, frozen=True, array_like=True):
    """A file's path is `prefix` and its logical name, unless `path_by_name` has it."""

    __livehist_shared__ = True

    prefix: str = ""
    path_by_name: dict[str, str] = {}

    @classmethod
    def from_paths(cls, path_by_name: Mapping[str, str]) -> Self:
        prefixes = Counter(path.removesuffix(name) for name, path in path_by_name.items() if path.endswith(name))
        prefix = max(prefixes, key=prefixes.__getitem__, default="")
        return cls(prefix, {name: path for name, path in path_by_name.items() if path != prefix + name})

    def get_path(self, logical_name: str) -> str:
        return self.path_by_name.get(logical_name) or self.prefix + logical_name
